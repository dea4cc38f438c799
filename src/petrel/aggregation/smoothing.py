"""The 16-bit state of a cell: a bias-corrected moving average of its noisy means.

| Bits  | Content                                           |
| ----- | ------------------------------------------------- |
| 4..15 | the average, in sixteenths of a code              |
| 3     | 1 if this version publishes the cell              |
| 0..2  | the number of releases so far, saturating at 7    |

A cell that was never released has state 0.
"""

from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from petrel.protocol.codes import MAX_CODE, NAN_CODE, Codes

State = NDArray[np.uint16]

_STEPS_PER_CODE = 16
_AVERAGE_SHIFT = 4
_PUBLISHED_FLAG = 0b1000
_MAX_RELEASE_COUNT = 0b0111
_WEIGHT_BITS = 12


def get_teacher_codes(state: State) -> Codes:
    """Return the published code of each cell, or NAN_CODE where it is withheld."""
    is_withheld: NDArray[np.bool_] = (state & _PUBLISHED_FLAG) == 0
    return _round_to_codes(state) | is_withheld * np.uint8(NAN_CODE)


def get_clip_bounds(state: State, radius_codes: int) -> tuple[Codes, Codes]:
    """Return the bounds of the next votes: all codes for a first release, else a window."""
    centres = _round_to_codes(state).astype(np.int16)
    radii = np.maximum((state == 0) * np.int16(MAX_CODE), radius_codes)
    return (
        (centres - radii).clip(0, MAX_CODE).astype(np.uint8),
        (centres + radii).clip(0, MAX_CODE).astype(np.uint8),
    )


def update_state(
    parent_state: State,
    noisy_sums: NDArray[np.int32],
    kept_counts: NDArray[np.int32],
    is_released: NDArray[np.bool_],
    smoothing_factor: float,
) -> State:
    """Average `noisy_sums / kept_counts` into the released cells; the others keep their value."""
    divisors = np.maximum(kept_counts, 1)
    # Means far outside the code range are limited so that the products below fit in 32 bits.
    limits = divisors * (8 * MAX_CODE)
    means = (noisy_sums.clip(-limits, limits) * _STEPS_PER_CODE + divisors // 2) // divisors
    averages = (parent_state >> _AVERAGE_SHIFT).astype(np.int32)
    release_counts = parent_state & _MAX_RELEASE_COUNT
    weights = _compute_weights(smoothing_factor).take(release_counts)
    averages += ((means - averages) * weights + 2 ** (_WEIGHT_BITS - 1)) >> _WEIGHT_BITS
    released_state = (
        averages.clip(0, MAX_CODE * _STEPS_PER_CODE).astype(np.uint16) << _AVERAGE_SHIFT
        | _PUBLISHED_FLAG
        | np.minimum(release_counts + 1, _MAX_RELEASE_COUNT)
    )
    return np.where(is_released, released_state, parent_state & ~np.uint16(_PUBLISHED_FLAG))


def _round_to_codes(state: State) -> Codes:
    averages = state >> _AVERAGE_SHIFT
    return ((averages + _STEPS_PER_CODE // 2) // _STEPS_PER_CODE).astype(np.uint8)


def _compute_weights(smoothing_factor: float) -> NDArray[np.int32]:
    """Return the fixed-point weight of a new mean, indexed by the number of earlier releases."""
    factor = Fraction(smoothing_factor)
    weights = [factor / (1 - (1 - factor) ** (count + 1)) for count in range(_MAX_RELEASE_COUNT)]
    return np.array([round(weight * 2**_WEIGHT_BITS) for weight in [*weights, factor]], np.int32)
