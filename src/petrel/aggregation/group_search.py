"""The matrix operations of the searches for groups of sites, in C. All results are exact."""

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation._group_search import add_member_rows, fill_largest, fill_residual_products
from petrel.aggregation.levels import Doubles, Floats, Mask
from petrel.protocol.codes import Codes

BLOCK_SIZE, CACHE_LINE_BYTES = 4, 64


def multiply_residuals(
    votes: Codes, centers: NDArray[np.int32], bounds: tuple[Codes, Codes], amplitudes: Doubles
) -> Doubles:
    """Return [site, site]: the products of the rows rint((clipped vote - center) * amplitude).

    `votes` is [site, image], the others are [image], and an abstention counts as 0. No row's sum of
    squares may exceed 2**30. Releases the GIL.
    """
    site_count, image_count = votes.shape
    row_size = -(-2 * image_count // CACHE_LINE_BYTES) * CACHE_LINE_BYTES
    size = -(-site_count // BLOCK_SIZE) * BLOCK_SIZE * row_size
    buffer = np.zeros(size + CACHE_LINE_BYTES, np.uint8)
    residuals = buffer[-buffer.ctypes.data % CACHE_LINE_BYTES :][:size]
    images = np.array([centers, *bounds, amplitudes], np.float32)
    products = np.empty((site_count, site_count))
    fill_residual_products(np.ascontiguousarray(votes), images, residuals, products)
    return products


def sum_member_rows(is_member: Mask, similarities: Floats) -> Floats:
    """Return `is_member @ similarities`, for few members [candidate, site]."""
    sums = np.zeros(is_member.shape, np.float32)
    masks, matrix = np.ascontiguousarray(is_member), np.ascontiguousarray(similarities)
    add_member_rows(len(similarities), masks, matrix, sums)
    return sums


def select_largest(values: Doubles, sizes: NDArray[np.int64]) -> Mask:
    """Return where `values` [row, site] exceed their row's value of rank `sizes` [row] + 1."""
    is_selected = np.empty(values.shape, np.bool_)
    bound = max(values.max(), -values.min()) + 1
    fill_largest(bound, np.ascontiguousarray(values), sizes.astype(np.int64), is_selected)
    return is_selected
