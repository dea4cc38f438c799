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
    get_decoding_table,
)
from petrel.protocol.proxy_set import CellMapping
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT, quantize_logits

MAX_SATURATION_GROWTH = 8
"""A conversion saturates at most this many votes for each that would be wrong without a mark."""
MAX_HARMLESS_LOGITS = 1.5
"""A vote is wrong if its score is further than this from its level."""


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
    """Return the ranges that a node uses if it converts `predictions` of vote version 1.

    `rows` and `columns` have the index in `predictions` of each image and finding of the round's
    proxy set, or -1 for none. Raises like `round_predictions`.
    """
    blocks = _encode_predictions(predictions, rounding_phase, 1)
    ranges = np.array([votes.get_ranges(block_rows) for block_rows, _ in blocks])
    mapping = CellMapping(np.asarray(rows), np.asarray(columns))
    values = round_predictions(predictions, rounding_phase, 1)
    return convert_ranges(values, ranges, mapping)


def convert_ranges(
    values: votes.Probabilities, ranges: NDArray[np.uint16], mapping: CellMapping
) -> votes.FixedRanges:
    """Return the ranges of vote version 1 [block, finding, 2] for the target set of `mapping`.

    `values` [image, finding] are the decoded votes of an upload with `ranges`. Only its range marks
    a vote as saturated. So of the blocks whose images it has, a target block keeps the range that
    saturates first, if any does. That saturates other votes too, and is omitted for a finding if
    they would be nearly all. Only the target's range images decide that.
    """
    levels = votes.compute_levels(ranges)[:, mapping.columns][..., [0, votes.ABSTENTION - 1]]
    tail_logits = levels * (-1, 1)
    limits = np.stack([levels, levels + np.array([-1, 1], np.float32) * MAX_HARMLESS_LOGITS])
    limit_values = get_decoding_table()[quantize_logits(limits, MIN_LOGIT, 1 / CODES_PER_LOGIT)]
    limit_values[:, tail_logits >= TAIL_LOGIT] = np.nan
    tail_logits, columns = tail_logits.min(axis=-1), np.arange(len(mapping.columns))
    source_step = votes.get_block_image_count(*values.shape)
    step = votes.get_block_image_count(len(mapping.rows), len(columns))
    blocks = np.split(mapping.rows, range(step, len(mapping.rows), step))
    result = np.full((len(blocks), len(columns), 2), votes.NO_FIXED_RANGE, np.int32)
    counts = np.zeros((3, len(columns)), np.int64)
    for fixed_ranges, rows in zip(result, blocks, strict=True):
        if not len(sources := np.unique(rows[rows >= 0] // source_step)):
            continue
        selected = sources[tail_logits[sources].argmin(axis=0)]
        is_capped = (tail_logits[selected, columns] < TAIL_LOGIT) & (mapping.columns >= 0)
        fixed_ranges[is_capped] = ranges[selected, mapping.columns][is_capped]
        range_rows = rows[votes.list_range_indices(len(rows))]
        scores = CellMapping(range_rows, mapping.columns).convert_cells(values, np.nan)
        counts += [
            ((scores <= ends[..., 0]) | (scores >= ends[..., 1])).sum(axis=0)
            for ends in (
                limit_values[0, range_rows // source_step],
                *limit_values[:, selected, columns],
            )
        ]
    # The newly saturated votes show which share of such scores lies far beyond the level.
    old_counts, new_counts, far_counts = counts
    wrong_counts = old_counts * (far_counts + 1) / ((new_counts - old_counts).clip(min=0) + 1)
    result[:, new_counts > MAX_SATURATION_GROWTH * wrong_counts] = votes.NO_FIXED_RANGE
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
