"""The state of a cell: its *center*, which is a noisy estimate, and its published code.

| Bits   | Content                                                             |
| ------ | ------------------------------------------------------------------- |
| 24..31 | the published code XOR the cell's own; 0 in a multi-label task      |
| 23     | 1 if the center has the level correction (`alignment.py`)           |
| 20..22 | 1 plus the evidence (`support.py`) of an unverified cell; with bit  |
|        | 2, the number of consecutive rounds without a quorum, up to 2, or 4 |
|        | if the cell is trusted, but `replace_labels` has lowered its tier   |
| 16..19 | the run length (`cell_windows.py`), in two's complement             |
| 8..15  | the published code                                                  |
| 3..7   | the center minus the cell's own code, in eighths of a code, plus 16 |
| 2      | 1 if the cell was trusted when it last had a quorum                 |
| 0..1   | the Tier in this version                                            |

A cell is *unverified* if it has had a quorum, but has not passed the support test. It is *stale* if
it was trusted, and has since missed STALE_ROUND_COUNT rounds; its votes may have moved meanwhile.

A cell publishes its *own code*, unless `distributions.py` projects its row.
The own code moves by a multiple of a *stride* of up to 3 codes, once the offset exceeds a
deadband of 2/3 of the stride. Both keep patches small (journal/teacher-wait.md).
A cell that was never released has state 0.
"""

from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.levels import Mask
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, NAN_CODE, Codes

State = NDArray[np.uint32]
STATE_DTYPE = np.dtype("<u4")

CENTER_BITS = 3
"""A center is in codes << CENTER_BITS."""
CENTERS_PER_LOGIT = CODES_PER_LOGIT * (1 << CENTER_BITS)
MAX_STRIDE = 3
STALE_ROUND_COUNT = 2
"""One missed round delays a label no more than its smoothing does. `update_state` assumes 2."""

_DEADBAND = 2 << CENTER_BITS
PROJECTION_SHIFT = 24
_CORRECTED_FLAG = 1 << 23
_EVIDENCE_SHIFT = 20
_UNVERIFIED_MASK = 0b111 << _EVIDENCE_SHIFT
_LOWERED_TIER_FLAGS = np.uint32(0b100 << _EVIDENCE_SHIFT | 0b100)
"""The value 4 in bits 20..22, and bit 2."""
_RUN_LENGTH_SHIFT = 16
_CODE_SHIFT = 8
_OFFSET_SHIFT = 3
_HALF_CODE = 1 << CENTER_BITS - 1
_TRUSTED_BEFORE_FLAG = 0b100
_TIER_MASK = 0b11


class Tier(IntEnum):
    WITHHELD = 1
    PROVISIONAL = 2
    TRUSTED = 3


def get_teacher_codes(state: State, include_provisional: bool = False) -> Codes:
    """Return the published code of each cell, or NAN_CODE where it is withheld."""
    min_tier = Tier.PROVISIONAL if include_provisional else Tier.TRUSTED
    is_withheld: Mask = (state & _TIER_MASK) < min_tier.value
    return (state >> _CODE_SHIFT).astype(np.uint8) | is_withheld * np.uint8(NAN_CODE)


def get_cell_codes(state: State) -> Integers:
    """Return each cell's own code."""
    return (state >> _CODE_SHIFT & 0xFF ^ state >> PROJECTION_SHIFT).view(np.int32)


def get_tiers(state: State) -> Integers:
    """The result is 0 where the state is 0."""
    return (state & _TIER_MASK).view(np.int32)


def select_trusted_cells(state: State) -> Mask:
    """Return the cells that their own votes make trusted, even if their tier was lowered."""
    is_lowered = state & _LOWERED_TIER_FLAGS == _LOWERED_TIER_FLAGS
    return np.asarray(is_lowered | (get_tiers(state) == Tier.TRUSTED.value))


def replace_labels(state: State, codes: Integers, tiers: Integers) -> State:
    """Return a state that publishes `codes` at `tiers`, with the same own codes and centers.

    A withheld cell's code must be its own, because the `residuals` file stores no other. A trusted
    cell records a lower tier, so that it does not seem to have missed a round.
    """
    labels = (codes ^ get_cell_codes(state)).astype(STATE_DTYPE) << PROJECTION_SHIFT
    labels |= (codes << _CODE_SHIFT | tiers).astype(STATE_DTYPE)
    labels |= (select_trusted_cells(state) & (tiers < Tier.TRUSTED.value)) * _LOWERED_TIER_FLAGS
    kept = state & ~np.uint32(0xFF << PROJECTION_SHIFT | 0xFF << _CODE_SHIFT | _TIER_MASK)
    return np.asarray((kept | labels) * (state != 0), STATE_DTYPE)


def get_centers(state: State) -> Integers:
    """The result is meaningless where the state is 0."""
    offsets = state >> _OFFSET_SHIFT & 2 * _DEADBAND - 1
    return np.asarray((get_cell_codes(state) << CENTER_BITS) + offsets.view(np.int32) - _DEADBAND)


def round_centers(centers: Integers) -> Integers:
    """Return the nearest codes."""
    return (centers + _HALF_CODE) >> CENTER_BITS


def select_previously_trusted_cells(state: State) -> Mask:
    is_trusted_before: Mask = state & _TRUSTED_BEFORE_FLAG != 0
    return is_trusted_before


def select_stale_cells(state: State) -> Mask:
    """The rule's earlier versions counted no missed rounds, so only a cell's tier shows any.

    With classes, they stored only the row's tier, so every cell of such a row is stale.
    """
    is_untrusted = select_previously_trusted_cells(state) & ~select_trusted_cells(state)
    return np.asarray(is_untrusted & (_get_missed_round_counts(state) != STALE_ROUND_COUNT - 1))


def select_corrected_cells(state: State) -> Mask:
    is_corrected: Mask = state & _CORRECTED_FLAG != 0
    return is_corrected


def get_run_lengths(state: State) -> Integers:
    return (state << 28 - _RUN_LENGTH_SHIFT).view(np.int32) >> 28


def get_evidence(state: State) -> Integers:
    fields = (state & _UNVERIFIED_MASK) * ~select_previously_trusted_cells(state)
    return np.asarray(np.maximum(fields >> _EVIDENCE_SHIFT, 1) - 1, np.int32)


def select_released_cells(parent: State, tiers: Codes) -> tuple[Mask, Mask]:
    """Return the cells whose center is updated, and those whose center is found from scratch.

    `tiers` follow from the vote counts alone. Colluders may control the votes of a cell without a
    quorum. So a cell restarts when it first has one, and from then on moves only while it has one.
    """
    min_update_tiers = _select_cells_that_had_quorum(parent) + np.uint8(Tier.PROVISIONAL)
    is_first_release = tiers >= min_update_tiers + (parent != 0)
    return (tiers >= min_update_tiers) & ~is_first_release, is_first_release


def select_least_released_cells(state: State, image_count: int) -> State:
    """Return [block, finding]: a cell of each block of `image_count` images of `state`.

    It has a first release at every tier at which any cell of its block and finding has one.
    """
    blocks = np.split(state, range(image_count, len(state), image_count))
    return np.array(list(map(_select_least_released_row, blocks)))


def _select_least_released_row(state: State) -> State:
    if (had_quorum := _select_cells_that_had_quorum(state)).all():
        return np.asarray(state[0])
    rows = (had_quorum.view(np.uint8) + (state != 0)).argmin(axis=0)
    return np.asarray(state[rows, np.arange(len(rows))])


def update_state(
    parent: State,
    centers: Integers,
    tiers: Codes,
    is_exact: Mask,
    strides: Integers | int = MAX_STRIDE,
    is_verified: Mask | bool = True,
    evidence: Integers | int = 0,
    run_lengths: Integers | int = 0,
    is_corrected: Mask | bool = False,
) -> State:
    """Return the state with the new `centers` and `tiers`. `is_exact` cells have no deadband.

    A cell with a quorum is provisional unless it `is_verified`. One that has lost its quorum is
    withheld, because its center no longer follows its votes.
    """
    codes = get_cell_codes(parent)
    offsets = centers - (codes << CENTER_BITS)
    deadbands, units = (_DEADBAND * strides + 2) // MAX_STRIDE, strides << CENTER_BITS
    is_changed = (offsets < -deadbands) | (offsets >= deadbands)
    codes += (is_changed * ((offsets + units // 2) // units * strides)).astype(np.int32, copy=False)
    codes = np.where(is_exact, round_centers(centers), codes.clip(0, MAX_CODE))
    has_quorum = tiers == Tier.TRUSTED.value
    is_trusted = has_quorum & is_verified
    is_frozen = _select_cells_that_had_quorum(parent) & ~has_quorum
    was_trusted = is_trusted | is_frozen & select_previously_trusted_cells(parent)
    is_unverified = (has_quorum | is_frozen) & ~was_trusted
    tiers = np.where(is_frozen, np.uint8(Tier.WITHHELD), tiers)
    flags = was_trusted * np.int32(_TRUSTED_BEFORE_FLAG) | tiers - (has_quorum & ~is_trusted)
    flags |= is_unverified * (evidence + 1 << _EVIDENCE_SHIFT)
    if is_frozen.any():
        missed_counts = np.where(select_trusted_cells(parent), 1, STALE_ROUND_COUNT)
        flags |= (is_frozen & was_trusted) * (missed_counts << _EVIDENCE_SHIFT)
    flags |= (run_lengths & 0xF) << _RUN_LENGTH_SHIFT | is_corrected * np.int32(_CORRECTED_FLAG)
    state: State = _pack_fields(codes, centers, flags) * (
        (tiers != Tier.WITHHELD.value) | (parent != 0)
    )
    return state


def has_later_first_release(earlier: State, later: State) -> bool:
    """Return whether a return to `earlier` would let some cell repeat a first release."""
    has_new_quorum = _select_cells_that_had_quorum(later) & ~_select_cells_that_had_quorum(earlier)
    return bool(has_new_quorum.any() or later[earlier == 0].any())


def estimate_state(trusted_codes: Codes, all_codes: Codes) -> State:
    """Return a state that publishes these codes, for a version whose own state is deleted."""
    flags = np.where(
        trusted_codes == NAN_CODE, Tier.PROVISIONAL.value, Tier.TRUSTED | _TRUSTED_BEFORE_FLAG
    )
    codes = all_codes.astype(np.int32)
    state: State = _pack_fields(codes, codes << CENTER_BITS, flags) * (all_codes != NAN_CODE)
    return state


def convert_version_2_state(state: NDArray[np.uint16]) -> State:
    """Return the equivalent of a state of the rule's version 2, which had only trusted labels.

    That state has its average in bits 4..15, in sixteenths of a code, and bit 3 set if published.
    """
    centers = (state >> 5).astype(np.int32)
    tiers = np.where(state & 0b1000, Tier.TRUSTED.value, Tier.WITHHELD.value).astype(np.uint16)
    converted: State = _pack_fields(round_centers(centers), centers, tiers | _TRUSTED_BEFORE_FLAG)
    converted *= state != 0
    return converted


def convert_16_bit_state(state: NDArray[np.integer]) -> State:
    """Return the equivalent of a state of the rule's versions 3 to 5.

    Version 5 has tier 0 where capped votes left the center wrong, with the rounded center in bits
    8..15. Such a cell stays withheld. If it was ever trusted, it becomes unverified, so it repeats
    no first release. Any other has its restart left, and must move without a quorum.
    """
    cells = state.astype(STATE_DTYPE)
    converted = cells & 0xFF00 | _DEADBAND << _OFFSET_SHIFT | Tier.WITHHELD.value
    converted[select_previously_trusted_cells(cells)] |= 1 << _EVIDENCE_SHIFT
    return np.where((cells & _TIER_MASK == 0) & (cells != 0), converted, cells)


def _select_cells_that_had_quorum(state: State) -> Mask:
    had_quorum: Mask = state & (_TRUSTED_BEFORE_FLAG | _UNVERIFIED_MASK) != 0
    return had_quorum


def _get_missed_round_counts(state: State) -> Integers:
    fields = (state & _UNVERIFIED_MASK) * select_previously_trusted_cells(state)
    return np.asarray(fields >> _EVIDENCE_SHIFT).view(np.int32)


def _pack_fields(codes: Integers, centers: Integers, flags: NDArray[np.integer]) -> State:
    offsets = centers - (codes << CENTER_BITS) + _DEADBAND
    return np.asarray(codes << _CODE_SHIFT | offsets << _OFFSET_SHIFT | flags, STATE_DTYPE)
