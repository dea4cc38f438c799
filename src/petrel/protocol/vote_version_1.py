"""The decoder for the stored uploads of rounds that releases 0.2.0 to 0.4.0 opened.

Nodes refuse these rows in an upload (journal/vote-version-1.md). The SDK encodes them only to
compare predictions with the digest of an unresolved upload in its state directory.

- A row of vote version 1 has the range (start, stop). Its outer votes can be *capped*: they stand
  for any score beyond their threshold, although their level is far from 0 or 1.
- A *split row* is release 0.4.0's conversion of such rows to another proxy set. Its header has
  SPLIT_MARKER in the highest byte, and below it two ranges in 6-bit fields.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from petrel.protocol import votes
from petrel.protocol.votes import ABSTENTION, MAX_POSITION

Floats = NDArray[np.float32]
Ranges = NDArray[np.uint16]

MIN_UNCAPPED_LOGIT = 3
SPLIT_MARKER = 0xFF
SPLIT_LEVEL_COUNTS = (6, 9)
MAX_FIELD = 63
FIELD_SHIFTS = np.array([[0, 6], [12, 18]])
FIXED_LOGITS = np.array([-6, -4, -2, 0, 2, 4.4], np.float32)


def compute_stored_levels(headers: Ranges) -> Floats:
    """Like `votes.compute_levels`, for `headers` [..., 2] of any release."""
    levels, is_version_1 = votes.compute_levels(headers), votes.select_version_1(headers)
    levels[is_version_1] = _compute_levels(headers[is_version_1])
    is_split = headers[..., 1] >> 8 == SPLIT_MARKER
    fields = headers[is_split].view("<u4")[..., None] >> FIELD_SHIFTS & MAX_FIELD
    ranges = (fields * MAX_POSITION // MAX_FIELD).astype(np.uint16)
    parts = map(_compute_split_levels, ranges.swapaxes(0, 1), SPLIT_LEVEL_COUNTS)
    levels[is_split, :ABSTENTION] = np.hstack(list(parts))
    return levels


def list_capped_votes(levels: Floats, sign: int) -> Iterator[tuple[int, NDArray[np.bool_]]]:
    """Yield each vote that can end a range in the direction `sign`, and the rows that cap it."""
    first_count = SPLIT_LEVEL_COUNTS[0]
    is_split = levels[..., first_count] < levels[..., first_count - 1]
    outer, inner = (ABSTENTION - 1, first_count - 1) if sign > 0 else (0, first_count)
    yield outer, sign * levels[..., outer] < MIN_UNCAPPED_LOGIT
    yield inner, is_split & (sign * levels[..., inner] < MIN_UNCAPPED_LOGIT)


def encode_block(probabilities: votes.Probabilities, phase: int) -> votes.Rows:
    """Like `votes.encode_block`, in vote version 1."""
    range_scores = probabilities[:, votes.list_range_indices(probabilities.shape[1])]
    score_ranges, has_scores = votes.compute_score_ranges(range_scores)
    shifted = votes.shift_ranges(score_ranges, phase)
    ranges = np.where(has_scores, shifted, votes.DEFAULT_RANGE).astype("<u2")
    widths = ranges[:, 1] - ranges[:, 0]
    thresholds = votes.compute_level_thresholds(_compute_level_positions(ranges), widths)
    return np.hstack([ranges.view(np.uint8), votes.pack_votes(probabilities, thresholds)])


def _compute_levels(ranges: Ranges) -> Floats:
    return votes.convert_to_logits(_compute_level_positions(ranges))


def _compute_level_positions(ranges: Ranges) -> Floats:
    starts, stops = ranges.astype(np.float32).T
    levels = (stops - starts)[:, None] * votes.LEVEL_OFFSETS + starts[:, None]
    levels[:, 0] = np.minimum(levels[:, 0], starts - starts / 3)
    levels[:, 13] = np.maximum(levels[:, 13], stops + (MAX_POSITION - stops) / 6)
    levels[:, 14] = np.maximum(levels[:, 14], stops + (MAX_POSITION - stops) / 2)
    return np.asarray(levels.clip(0, MAX_POSITION))


def _compute_split_levels(ranges: Ranges, level_count: int) -> Floats:
    """Return [row, level]. A capped end keeps two levels, and any other reaches FIXED_LOGITS."""
    source = _compute_levels(ranges)
    starts, stops = source[:, votes.START_VOTE, None], source[:, votes.STOP_VOTE, None]

    def space_levels(count: int) -> Floats:
        return np.asarray(starts + (stops - starts) * (np.arange(count, dtype="f4") / (count - 1)))

    inner, count = space_levels(level_count - 2), len(FIXED_LOGITS)
    lower_capped = np.hstack([source[:, :2], inner])
    np.maximum(lower_capped[:, -1], FIXED_LOGITS[-1], out=lower_capped[:, -1])
    upper_capped = np.hstack([inner, source[:, ABSTENTION - 2 : ABSTENTION]])
    np.minimum(upper_capped[:, :2], FIXED_LOGITS[1:3], out=upper_capped[:, :2])
    uncapped = space_levels(level_count)
    np.minimum(uncapped[:, :count], FIXED_LOGITS, out=uncapped[:, :count])
    np.maximum(uncapped[:, -count:], FIXED_LOGITS, out=uncapped[:, -count:])
    has_caps = source[:, :1] > -MIN_UNCAPPED_LOGIT, source[:, -2:-1] < MIN_UNCAPPED_LOGIT
    return np.select(has_caps, [lower_capped, upper_capped], uncapped)
