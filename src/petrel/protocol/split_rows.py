"""Rows of 4-bit votes with two ranges. Only a node writes them, when it converts an upload.

A reordered block has images of several blocks of vote version 1, which saturate at different
levels or not at all. So each vote of a *split row* also says which of two ranges its image has:
the votes below SECOND_RANGE_VOTE are the levels of the first, and the others those of the second.

The header is a little-endian integer: SPLIT_MARKER in the highest byte, and below it the two starts
and stops in 6 bits each. No valid range has that byte, so no site can send such a row.

Invariant: the first range saturates, and at its lower end if the second does. Its last level is
therefore above the next level, whereas the levels of any other row ascend.
"""

import numpy as np
from numpy.typing import NDArray

from petrel.protocol import votes
from petrel.protocol.codes import CODES_PER_LOGIT, MIN_LOGIT, NAN_CODE, encode_by_finding

Floats = NDArray[np.float32]
Ranges = NDArray[np.uint16]

TAIL_LOGIT = 3
"""A more extreme score differs by under 0.05. Vote version 2 reaches it at both ends."""
SECOND_RANGE_VOTE = 6
RANGE_VOTES = (range(SECOND_RANGE_VOTE), range(SECOND_RANGE_VOTE, votes.ABSTENTION))
SPLIT_MARKER = 0xFF
MAX_FIELD = 63
FIELD_SHIFTS = np.array([[0, 6], [12, 18]])
FIXED_LOGITS = np.array([-6, -4, -2, 0, 2, 4.4], np.float32)
MAX_INWARD_ERROR = 1
"""In logits. A value further beyond the last unsaturated level gets the saturated vote."""


def compute_tail_logits(ranges: Ranges) -> Floats:
    """Return [..., 2]: the negated lowest level and the highest level of ordinary `ranges`."""
    ends = votes.compute_levels(ranges)[..., [0, votes.ABSTENTION - 1]]
    return np.asarray(ends * (-1, 1), np.float32)


def build_header(ranges: Ranges) -> Ranges:
    """Return the header for two `ranges` [2, 2] of vote version 1.

    A range that saturates is rounded inward and any other outward, so that both keep that property.
    """
    positions = ranges.astype(np.int64) * MAX_FIELD
    floors, ceilings = positions // votes.MAX_POSITION, -(-positions // votes.MAX_POSITION)
    has_lower_cap, has_upper_cap = (compute_tail_logits(ranges) < TAIL_LOGIT).T[..., None]
    fields = np.select(
        [has_lower_cap, has_upper_cap],
        [np.maximum(floors, ceilings[:, :1]), np.minimum(ceilings, floors[:, 1:])],
        np.hstack([floors[:, :1], ceilings[:, 1:]]),
    )
    return np.array([(fields << FIELD_SHIFTS).sum() | SPLIT_MARKER << 24], "<u4").view("<u2")


def select_split_rows(headers: NDArray[np.integer]) -> NDArray[np.bool_]:
    return np.asarray(headers[..., 1] >> 8 == SPLIT_MARKER)


def compute_row_levels(headers: Ranges) -> Floats:
    """Like `votes.compute_levels`, for the `headers` [..., 2] of split and ordinary rows."""
    levels = votes.compute_levels(headers)
    if (is_split := select_split_rows(headers)).any():
        fields = headers[is_split].view("<u4")[..., None] >> FIELD_SHIFTS & MAX_FIELD
        ranges = (fields * votes.MAX_POSITION // MAX_FIELD).astype(np.uint16)
        parts = map(_compute_range_levels, ranges.swapaxes(0, 1), map(len, RANGE_VOTES))
        levels[is_split, : votes.ABSTENTION] = np.hstack(list(parts))
    return levels


def encode_split_rows(
    rows: votes.Rows, probabilities: votes.Probabilities, fixed_ranges: votes.FixedRanges
) -> None:
    """Write the votes of those `rows` of a block for which `fixed_ranges` [row] has two ranges."""
    image_count = probabilities.shape[1]
    for index in np.flatnonzero(select_split_rows(fixed_ranges["header"])):
        [levels] = compute_row_levels(votes.get_ranges(rows[index, None]))
        tables = np.full((len(RANGE_VOTES), NAN_CODE + 1), votes.ABSTENTION, np.uint8)
        for table, indices in zip(tables, RANGE_VOTES, strict=True):
            table[:NAN_CODE] = indices.start + _round_codes(levels[indices])
        [codes] = encode_by_finding(probabilities[index, :, None])
        values = tables[fixed_ranges["range_indices"][index, :image_count], codes]
        values = np.pad(values, (0, image_count % 2))
        rows[index, votes.RANGE_SIZE :] = values[::2] | values[1::2] << 4


def _round_codes(levels: Floats) -> NDArray[np.intp]:
    """Return the index in one range's `levels` for each 8-bit code."""
    logits = np.arange(NAN_CODE) / CODES_PER_LOGIT + MIN_LOGIT
    indices: NDArray[np.intp] = np.abs(logits[:, None] - levels).argmin(axis=1)
    if levels[0] > -TAIL_LOGIT:
        indices[logits < levels[1] - MAX_INWARD_ERROR] = 0
    if levels[-1] < TAIL_LOGIT:
        indices[logits > levels[-2] + MAX_INWARD_ERROR] = len(levels) - 1
    return indices


def _compute_range_levels(ranges: Ranges, level_count: int) -> Floats:
    """Return [row, level]. An end that saturates keeps its last two levels, and so its threshold.

    Any other end reaches beyond TAIL_LOGIT, by way of FIXED_LOGITS as in vote version 2.
    """
    source = votes.compute_levels(ranges)
    starts, stops = source[:, votes.START_VOTE, None], source[:, votes.STOP_VOTE, None]

    def space_levels(count: int) -> Floats:
        return np.asarray(starts + (stops - starts) * (np.arange(count, dtype="f4") / (count - 1)))

    has_lower_cap, has_upper_cap = (compute_tail_logits(ranges) < TAIL_LOGIT).T[..., None]
    inner, count = space_levels(level_count - 2), len(FIXED_LOGITS)
    lower_capped = np.hstack([source[:, :2], inner])
    np.maximum(lower_capped[:, -1], FIXED_LOGITS[-1], out=lower_capped[:, -1])
    upper_capped = np.hstack([inner, source[:, votes.ABSTENTION - 2 : votes.ABSTENTION]])
    np.minimum(upper_capped[:, :2], FIXED_LOGITS[1:3], out=upper_capped[:, :2])
    uncapped = space_levels(level_count)
    np.minimum(uncapped[:, :count], FIXED_LOGITS, out=uncapped[:, :count])
    np.maximum(uncapped[:, -count:], FIXED_LOGITS, out=uncapped[:, -count:])
    return np.select([has_lower_cap, has_upper_cap], [lower_capped, upper_capped], uncapped)
