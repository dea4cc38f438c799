"""What a node reads from 4-bit votes that it cannot store as they are."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from petrel.aggregation.clipped_sums import unpack_votes
from petrel.protocol import split_rows, votes
from petrel.protocol.codes import (
    CODES_PER_LOGIT,
    MAX_LOGIT,
    MIN_LOGIT,
    Codes,
    convert_to_float16,
    decode_codes,
)
from petrel.protocol.proxy_set import CellMapping
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT, quantize_logits

MAX_CAP_DIFFERENCE = 1
"""In logits. Blocks whose saturated levels are this close share one range, with all 15 levels."""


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
    return convert_ranges(ranges, sum(image_count for _, image_count in blocks), mapping)


def convert_ranges(
    ranges: NDArray[np.uint16], image_count: int, mapping: CellMapping
) -> votes.FixedRanges:
    """Return the ranges of vote version 1 [block, finding] for the target set of `mapping`.

    `ranges` are those of an upload on `image_count` images. The result must depend on no other
    part of the upload, because withholding reads it without noise.

    Only its range marks a vote as saturated. So a target block gets a split row if the blocks whose
    images it has do not saturate alike.
    """
    source_step = votes.get_block_image_count(image_count, ranges.shape[1])
    step = votes.get_block_image_count(len(mapping.rows), len(mapping.columns))
    result = votes.create_fixed_ranges(len(mapping.rows), len(mapping.columns))
    has_scores, gaps = (ranges != votes.DEFAULT_RANGE).any(axis=2), _compute_cap_gaps(ranges)
    for index, rows in enumerate(np.split(mapping.rows, range(step, len(mapping.rows), step))):
        if not len(all_sources := np.unique(rows[rows >= 0] // source_step)):
            continue
        for column in np.flatnonzero(mapping.columns >= 0):
            source_column = mapping.columns[column]
            is_scored = has_scores[all_sources, source_column]
            sources = all_sources[is_scored] if is_scored.any() else all_sources
            groups = [sources[group] for group in _group_blocks(gaps[sources, source_column])]
            merged = [
                _merge_ranges(ranges[i, source_column], gaps[i, source_column]) for i in groups
            ]
            if len(groups) == 1:
                result["header"][index, column] = merged[0]
            else:
                result["header"][index, column] = split_rows.build_header(np.array(merged))
                is_second = np.isin(rows // source_step, groups[1])
                result["range_indices"][index, column, : len(rows)] = is_second
    return result


def _compute_cap_gaps(ranges: NDArray[np.uint16]) -> NDArray[np.int64]:
    """Return how many codes the saturated level of each range lacks to a magnitude of MAX_LOGIT.

    The result is negative at the lower end, and 0 for a range that does not saturate.
    """
    tail_logits = split_rows.compute_tail_logits(ranges)
    gaps = np.rint((MAX_LOGIT - tail_logits) * CODES_PER_LOGIT).astype(np.int64)
    return np.asarray(np.diff(gaps * (tail_logits < split_rows.TAIL_LOGIT))[..., 0])


def _group_blocks(gaps: NDArray[np.int64]) -> list[NDArray[np.intp]]:
    """Return one or two groups of indices of `gaps`, in the order of a split row's ranges.

    A group saturates like its block with the largest gap, so the split minimizes the added gaps.
    """
    if np.ptp(gaps) <= MAX_CAP_DIFFERENCE * CODES_PER_LOGIT:
        return [np.arange(len(gaps))]
    gaps = gaps if gaps.min() < 0 else -gaps
    order = np.argsort(gaps, kind="stable")
    gaps, sizes = gaps[order], np.arange(1, len(gaps))
    totals = sizes * -gaps[0] + sizes[::-1] * np.maximum(-gaps[1:], gaps[-1])
    # No range saturates at both ends.
    is_valid = (gaps[:-1] <= 0) & (gaps[1:] * gaps[-1] >= 0)
    return np.split(order, [sizes[is_valid][totals[is_valid].argmin()]])


def _merge_ranges(ranges: NDArray[np.uint16], gaps: NDArray[np.int64]) -> NDArray[np.uint16]:
    """Return the one of `ranges` that saturates first, or else the smallest that contains all."""
    if gaps.any():
        return np.asarray(ranges[np.abs(gaps).argmax()])
    starts, stops, _ = votes.decode_ranges(ranges)
    return np.array([starts.min(), stops.max()])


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
