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

MAX_SATURATION_GROWTH = 8
"""A conversion saturates at most this many votes for each that would be wrong without a mark."""
MAX_HARMLESS_LOGITS = 1.5
"""A vote is wrong if its score is further than this from its level."""
MIN_UNCAPPED_SHARE = 1 / 3
"""A finding is rare if a smaller share of its blocks has a range that does not saturate."""
MIN_CLUSTERING_RATIO = 6
"""Blocks count as sorted if a random order has this many times their changes of saturation."""
MIN_RANGE_DISTANCE = 0.2
"""In widths of a range, to that of another image type. It exceeds any rounding phase's shift."""
TAIL_SIGNS = np.array([-1, 1], np.float32)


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
    """Return the ranges of vote version 1 [block, finding, 2] for the target set of `mapping`.

    `ranges` are those of an upload on `image_count` images. The result must depend on no other
    part of the upload, because withholding reads it without noise.

    Only its range marks a vote as saturated. So of the blocks whose images it has, a target block
    keeps the range that saturates first. If none does, or the finding is common, it gets the
    smallest range that contains theirs.
    """
    source_step = votes.get_block_image_count(image_count, ranges.shape[1])
    step = votes.get_block_image_count(len(mapping.rows), len(mapping.columns))
    blocks = np.split(mapping.rows, range(step, len(mapping.rows), step))
    sources_by_block = [np.unique(rows[rows >= 0] // source_step) for rows in blocks]
    result = np.full((len(blocks), len(mapping.columns), 2), votes.NO_FIXED_RANGE, np.int32)
    for column in np.flatnonzero(mapping.columns >= 0):
        source_ranges = ranges[:, mapping.columns[column]]
        starts, stops, _ = votes.decode_ranges(source_ranges)
        has_scores = (source_ranges != votes.DEFAULT_RANGE).any(axis=1)
        tail_logits = _compute_tail_logits(source_ranges).min(axis=1)
        is_capped = tail_logits < TAIL_LOGIT
        affected_count = sum(is_capped[sources].any() for sources in sources_by_block)
        should_saturate = affected_count and not _is_common_finding(
            source_ranges[has_scores], is_capped[has_scores], affected_count * step / source_step
        )
        for index, sources in enumerate(sources_by_block):
            if should_saturate and is_capped[sources].any():
                result[index, column] = source_ranges[sources[tail_logits[sources].argmin()]]
            elif len(sources):
                scored = sources[has_scores[sources]] if has_scores[sources].any() else sources
                result[index, column] = starts[scored].min(), stops[scored].max()
    return result


def _compute_tail_logits(ranges: NDArray[np.uint16]) -> NDArray[np.float32]:
    """Return [block, 2]: the negated lowest level and the highest level of `ranges`."""
    return votes.compute_levels(ranges)[:, [0, votes.ABSTENTION - 1]] * TAIL_SIGNS


def _is_common_finding(
    ranges: NDArray[np.uint16], is_capped: NDArray[np.bool_], affected_block_count: float
) -> bool:
    """Return whether a finding's `ranges` [block, 2] imply that few saturated votes need a mark.

    At least one range `is_capped`. The target blocks that have images of such blocks are as large
    as `affected_block_count` source blocks.
    """
    if (~is_capped).mean() < MIN_UNCAPPED_SHARE:
        return False
    ends = votes.compute_levels(ranges)[:, [votes.START_VOTE, votes.STOP_VOTE]]
    if _is_sorted_by_image_type(ends, is_capped):
        return True
    # The ends of the uncapped ranges show which share of outlying scores lies far beyond the cap.
    caps = _compute_tail_logits(ranges).min(axis=0)
    is_far = (ends[~is_capped] * TAIL_SIGNS > caps + MAX_HARMLESS_LOGITS) & (caps < TAIL_LOGIT)
    far_share = (is_far.any(axis=1).sum() + 1) / (len(is_far) + 1)
    return bool(affected_block_count > MAX_SATURATION_GROWTH * is_capped.sum() * far_share)


def _is_sorted_by_image_type(ends: NDArray[np.float32], is_capped: NDArray[np.bool_]) -> bool:
    """Return whether the capped blocks differ from the others by more than sampling explains.

    They do if they are consecutive, or lie outside the others' `ends` [block, 2], in logits.
    """
    expected_transition_count = 2 * is_capped.sum() * (~is_capped).mean()
    if MIN_CLUSTERING_RATIO * np.diff(is_capped).sum() <= expected_transition_count:
        return True
    # Medians ignore a block that has images of both types.
    start, stop = np.median(ends[~is_capped], axis=0)
    midpoint = np.median(ends[is_capped].mean(axis=1))
    return bool(max(start - midpoint, midpoint - stop) > MIN_RANGE_DISTANCE * (stop - start))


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
