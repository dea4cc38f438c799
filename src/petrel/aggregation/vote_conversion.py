"""What a node reads from 4-bit votes that it cannot store as they are."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from petrel.aggregation.clipped_sums import unpack_votes
from petrel.aggregation.saturation import TAIL_LOGIT
from petrel.protocol import votes
from petrel.protocol.codes import (
    CODES_PER_LOGIT,
    MIN_LOGIT,
    Codes,
    convert_to_float16,
    decode_codes,
)
from petrel.protocol.proxy_set import CellMapping
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT, quantize_logits


def convert_to_codes(rows: votes.Rows, image_count: int) -> Codes:
    """Return the 8-bit codes of one block of 4-bit votes."""
    pairs, levels = FOUR_BIT_FORMAT.read_tile(rows)
    tables = quantize_logits(levels, MIN_LOGIT, 1 / CODES_PER_LOGIT)
    return unpack_votes(np.ascontiguousarray(pairs), tables, image_count)


def round_predictions(
    predictions: ArrayLike, rounding_phase: int, vote_version: int = votes.VOTE_VERSION
) -> votes.Probabilities:
    """Return the values that a node converts if it gets `predictions` as votes on another set.

    `predictions` is [image, finding], in the order of the upload's proxy set, and so is the result.
    Raises ValueError if it is no matrix, and ApiError for a value that is no probability.
    """
    blocks = _encode_predictions(predictions, rounding_phase, vote_version)
    return decode_codes(np.hstack([convert_to_codes(*block) for block in blocks])).T


def compute_fixed_ranges(
    predictions: ArrayLike, rounding_phase: int, rows: ArrayLike, columns: ArrayLike
) -> votes.FixedRanges:
    """Return the ranges that a node keeps if it converts `predictions` of vote version 1.

    `rows` and `columns` have the index in `predictions` of each image and finding of the round's
    proxy set, or -1 for none. Raises like `round_predictions`.
    """
    blocks = _encode_predictions(predictions, rounding_phase, 1)
    ranges = np.array([votes.get_ranges(block_rows) for block_rows, _ in blocks])
    mapping = CellMapping(np.asarray(rows), np.asarray(columns))
    return convert_ranges(ranges, np.shape(predictions)[0], mapping)


def convert_ranges(
    ranges: NDArray[np.uint16], image_count: int, mapping: CellMapping
) -> votes.FixedRanges:
    """Map the `ranges` [block, finding, 2] of `image_count` images to the target set's blocks.

    Only its range marks a vote as saturated. So of the blocks whose images it has, a target block
    keeps the range that saturates first, if any does. The result depends on no other score.
    """
    levels = votes.compute_levels(ranges)
    tail_logits = np.minimum(-levels[..., 0], levels[..., votes.ABSTENTION - 1])
    source_step = votes.get_block_image_count(image_count, ranges.shape[1])
    step = votes.get_block_image_count(len(mapping.rows), len(mapping.columns))
    blocks = np.split(mapping.rows, range(step, len(mapping.rows), step))
    result = np.full((len(blocks), len(mapping.columns), 2), votes.NO_FIXED_RANGE, np.int32)
    for fixed_ranges, rows in zip(result, blocks, strict=True):
        if len(sources := np.unique(rows[rows >= 0] // source_step)):
            selected = (
                sources[tail_logits[sources].argmin(axis=0)][mapping.columns],
                mapping.columns,
            )
            is_capped = (tail_logits[selected] < TAIL_LOGIT) & (mapping.columns >= 0)
            fixed_ranges[is_capped] = ranges[selected][is_capped]
    return result


def _encode_predictions(
    predictions: ArrayLike, rounding_phase: int, vote_version: int
) -> list[tuple[votes.Rows, int]]:
    """Return the rows and the image count of each block."""
    values = np.asarray(predictions, np.float32)
    if values.ndim != 2 or not values.size:
        raise ValueError(f"predictions has shape {values.shape}; expected [image, finding]")
    step = votes.get_block_image_count(*values.shape)
    blocks = np.split(convert_to_float16(values, 0).T, range(step, len(values), step), axis=1)
    return [
        (votes.encode_block(block, rounding_phase, vote_version), block.shape[1])
        for block in blocks
    ]
