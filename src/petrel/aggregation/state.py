"""The 16-bit state of a cell: its *center*, which is a noisy estimate, and its published code.

| Bits  | Content                                                             |
| ----- | ------------------------------------------------------------------- |
| 8..15 | the published code                                                  |
| 3..7  | the center minus the published code, in eighths of a code, plus 16  |
| 2     | 1 if any version so far has published the cell as trusted           |
| 0..1  | the Tier in this version                                            |

The published code moves by a multiple of a *stride* of up to 3 codes, once the offset exceeds a
deadband of 2/3 of the stride. Both keep patches small (journal/teacher-wait.md).
A cell that was never released has state 0.

A saturated cell publishes no code. Bits 8..15 have its rounded center, bits 3..4 the remainder in
quarters of a code plus 2, and bits 5..7 its *converged count*: the updates that found it near the
votes, minus those that did not.
"""

from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.levels import Mask
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, NAN_CODE, Codes

State = NDArray[np.uint16]

CENTER_BITS = 3
"""A center is in codes << CENTER_BITS."""
CENTERS_PER_LOGIT = CODES_PER_LOGIT * (1 << CENTER_BITS)
MAX_STRIDE = 3
MAX_CONVERGED_COUNT = 7

_DEADBAND = 2 << CENTER_BITS
_CODE_SHIFT = 8
_OFFSET_SHIFT = 3
_CONVERGED_COUNT_SHIFT = 5
_HALF_CODE = 1 << CENTER_BITS - 1
_TRUSTED_BEFORE_FLAG = 0b100
_TIER_MASK = 0b11


class Tier(IntEnum):
    SATURATED = 0
    """Withheld, because the center follows saturated votes or has not yet left their level."""
    WITHHELD = 1
    PROVISIONAL = 2
    TRUSTED = 3


def get_teacher_codes(state: State, include_provisional: bool = False) -> Codes:
    """Return the published code of each cell, or NAN_CODE where it is withheld."""
    min_tier = Tier.PROVISIONAL if include_provisional else Tier.TRUSTED
    is_withheld: Mask = (state & _TIER_MASK) < min_tier.value
    return (state >> _CODE_SHIFT).astype(np.uint8) | is_withheld * np.uint8(NAN_CODE)


def get_centers(state: State) -> Integers:
    """The result is meaningless where the state is 0."""
    offsets = state >> _OFFSET_SHIFT & 2 * _DEADBAND - 1
    is_saturated = select_saturated_cells(state)
    offsets[is_saturated] = offsets[is_saturated] % _HALF_CODE * 2 + (_DEADBAND - _HALF_CODE)
    return ((state >> _CODE_SHIFT << CENTER_BITS) + offsets).astype(np.int32) - _DEADBAND


def round_centers(centers: Integers) -> Integers:
    """Return the nearest codes."""
    return (centers + _HALF_CODE) >> CENTER_BITS


def select_previously_trusted_cells(state: State) -> Mask:
    is_trusted_before: Mask = state & _TRUSTED_BEFORE_FLAG != 0
    return is_trusted_before


def select_released_cells(parent: State, tiers: Codes) -> tuple[Mask, Mask]:
    """Return the cells whose center is updated, and those whose center is found from scratch.

    Colluders may control a provisional cell's votes. So a cell starts again when `tiers` first has
    it as trusted, and from then on moves only while it is trusted.
    """
    min_update_tiers = select_previously_trusted_cells(parent) + np.uint8(Tier.PROVISIONAL)
    is_first_release = tiers >= min_update_tiers + (parent != 0)
    return (tiers >= min_update_tiers) & ~is_first_release, is_first_release


def update_state(
    parent: State,
    centers: Integers,
    tiers: Codes,
    is_exact: Mask,
    strides: Integers | int = MAX_STRIDE,
) -> State:
    """Return the state with the new `centers` and `tiers`. `is_exact` cells have no deadband."""
    codes = (parent >> _CODE_SHIFT).astype(np.int32)
    offsets = centers - (codes << CENTER_BITS)
    deadbands, units = (_DEADBAND * strides + 2) // MAX_STRIDE, strides << CENTER_BITS
    is_changed = (offsets < -deadbands) | (offsets >= deadbands)
    codes += (is_changed * ((offsets + units // 2) // units * strides)).astype(np.int32, copy=False)
    codes = np.where(is_exact, round_centers(centers), codes.clip(0, MAX_CODE))
    flags = parent & _TRUSTED_BEFORE_FLAG | tiers
    flags |= (tiers == Tier.TRUSTED.value) * np.uint16(_TRUSTED_BEFORE_FLAG)
    state: State = _pack_fields(codes, centers, flags) * (
        (tiers != Tier.WITHHELD.value) | (parent != 0)
    )
    return state


def mark_saturated_cells(state: State, is_saturated: Mask, converged_counts: Integers) -> State:
    """Lower only this version's tier. A cell keeps its center, so it repeats no first release."""
    codes, remainders = np.divmod(get_centers(state) + _HALF_CODE, 1 << CENTER_BITS)
    fields = codes << _CODE_SHIFT | remainders // 2 << _OFFSET_SHIFT | state & _TRUSTED_BEFORE_FLAG
    fields |= converged_counts << _CONVERGED_COUNT_SHIFT
    return np.where(is_saturated, fields.astype(np.uint16), state)


def get_converged_counts(state: State) -> Integers:
    """The result is meaningless where the cell is not saturated."""
    return (state >> _CONVERGED_COUNT_SHIFT & MAX_CONVERGED_COUNT).astype(np.int32)


def select_saturated_cells(state: State) -> Mask:
    is_saturated: Mask = (state & _TIER_MASK == Tier.SATURATED.value) & (state != 0)
    return is_saturated


def has_later_first_release(earlier: State, later: State) -> bool:
    """Return whether a return to `earlier` would let some cell repeat a first release."""
    is_newly_trusted = later & ~earlier & _TRUSTED_BEFORE_FLAG
    return bool(is_newly_trusted.any() or later[earlier == 0].any())


def estimate_state(trusted_codes: Codes, all_codes: Codes) -> State:
    """Return a state that publishes these codes, for a version whose own state is deleted."""
    flags = np.where(
        trusted_codes == NAN_CODE, Tier.PROVISIONAL.value, Tier.TRUSTED | _TRUSTED_BEFORE_FLAG
    )
    codes = all_codes.astype(np.int32)
    state: State = _pack_fields(codes, codes << CENTER_BITS, flags) * (all_codes != NAN_CODE)
    return state


def convert_version_2_state(state: State) -> State:
    """Return the equivalent of a state of the rule's version 2, which had only trusted labels.

    That state has its average in bits 4..15, in sixteenths of a code, and bit 3 set if published.
    """
    centers = (state >> 5).astype(np.int32)
    tiers = np.where(state & 0b1000, Tier.TRUSTED.value, Tier.WITHHELD.value).astype(np.uint16)
    converted: State = _pack_fields(round_centers(centers), centers, tiers | _TRUSTED_BEFORE_FLAG)
    converted *= state != 0
    return converted


def _pack_fields(codes: Integers, centers: Integers, flags: NDArray[np.integer]) -> State:
    offsets = centers - (codes << CENTER_BITS) + _DEADBAND
    return np.asarray(codes << _CODE_SHIFT | offsets << _OFFSET_SHIFT | flags, np.uint16)
