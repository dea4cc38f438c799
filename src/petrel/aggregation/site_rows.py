"""Exact reductions of matrices [site, image], which give the same result on every CPU."""

from math import isqrt

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation._site_rows import add_code_counts, fill_products
from petrel.aggregation.levels import Doubles, Mask
from petrel.aggregation.threads import list_blocks
from petrel.protocol.codes import NAN_CODE, Codes

BLOCK_ROW_COUNT = 128
"""A block stays in the CPU's cache, and its column counts fit into a byte."""


def list_row_blocks(row_count: int) -> list[slice]:
    return list_blocks(row_count, BLOCK_ROW_COUNT)


def multiply_exactly(matrix: NDArray[np.uint8 | np.bool_], integers: Doubles) -> Doubles:
    """Return `matrix @ integers`, whose sums must stay below 2**53. Releases the GIL."""
    products = np.zeros((len(matrix), *integers.shape[1:]))
    if integers.size:
        columns = np.ascontiguousarray(integers.T, np.float64)
        fill_products(len(integers), np.ascontiguousarray(matrix), columns, products)
    return products


def count_codes(votes: Codes) -> NDArray[np.int32]:
    """Return each site's histogram [site, code]."""
    counts = np.zeros((len(votes), NAN_CODE + 1), np.int32)
    add_code_counts(votes.shape[1], np.ascontiguousarray(votes), counts)
    return counts


def count_selected(is_selected: Mask) -> Doubles:
    """Return the sum of each row."""
    return multiply_exactly(is_selected, np.ones(is_selected.shape[1]))


def count_votes(votes: Codes, is_counted: Mask) -> NDArray[np.int64]:
    """Return [image]: the votes of the sites with `is_counted`, without abstentions."""
    rows, counts = np.flatnonzero(is_counted), np.zeros(votes.shape[1], np.int64)
    for block in list_row_blocks(len(rows)):
        counts += (votes[rows[block]] != NAN_CODE).view(np.uint8).sum(axis=0, dtype=np.uint8)
    return counts


def compute_voter_medians(values: Doubles, weights: NDArray[np.int64], has_voted: Mask) -> Doubles:
    """Return [image]: the median of `values` [site] over the image's voters, with `weights` <= 32.

    It finds each median's block of the sorted sites, and then its site within that block.
    """
    rows = np.flatnonzero(weights)
    rows, size = rows[np.argsort(values[rows], kind="stable")], isqrt(len(rows))
    padding = (0, -len(rows) % size)
    blocks = np.pad(rows, padding).reshape(-1, size)
    block_weights = np.pad(weights[rows].astype(np.uint8), padding).reshape(-1, size)
    totals = np.zeros((len(blocks) + 1, has_voted.shape[1]), np.uint32)
    for index, block in enumerate(blocks):
        weighted = has_voted[block].view(np.uint8) * block_weights[index, :, None]
        totals[index + 1] = totals[index] + weighted.sum(axis=0, dtype=np.uint16)
    images, halves = np.arange(has_voted.shape[1]), totals[-1] // 2
    indices = (totals[1:] > halves).argmax(axis=0)
    sums = (has_voted[blocks[indices], images[:, None]] * block_weights[indices]).cumsum(axis=1)
    positions = (sums > (halves - totals[indices, images])[:, None]).argmax(axis=1)
    return np.asarray(values[blocks[indices, positions]])
