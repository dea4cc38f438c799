"""Widens the window of a cell whose votes have moved far, which the sample does not show.

A cell's *run length* counts its consecutive updates whose noisy mean residual was near one bound of
the window, and is negative for the lower bound. It follows only from released values, and a pass
costs the same at every width, so the privacy loss is unchanged.
"""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.levels import Mask
from petrel.aggregation.state import CENTER_BITS
from petrel.aggregation.windows import Window

WIDTH_FACTORS = np.array([1, 1, 1, 3, 9], np.int32)
"""By the absolute run length."""
MAX_WIDENED_RADIUS = 16
"""In codes."""
EXTENDING_PERCENTAGE, KEEPING_PERCENTAGE = 60, 20
"""Of the radius. A mean residual beyond the first extends a run. Noise often lowers that of a
distant center, so only one below the second ends the run."""


class Radii(NamedTuple):
    """The windows of cells in codes, as [finding, image] or [finding, 1]."""

    lower: Integers
    upper: Integers

    @classmethod
    def from_windows(cls, windows: Sequence[Window]) -> Self:
        return cls(*np.array(windows, np.int32).T[..., None])


def widen_windows(radii: Radii, run_lengths: Integers) -> tuple[Radii, Mask]:
    """Return each cell's window, and whether it is wider than its finding's `radii`."""
    widths = radii.lower + radii.upper
    widened = np.minimum(widths * WIDTH_FACTORS.take(np.abs(run_lengths)) >> 1, MAX_WIDENED_RADIUS)
    is_widened = 2 * widened > widths
    if not is_widened.any():
        return radii, is_widened
    return Radii(*(np.where(is_widened, widened, radius) for radius in radii)), is_widened


def update_run_lengths(
    run_lengths: Integers, shifts: Integers, radii: Radii, is_significant: Mask
) -> Integers:
    """`shifts` are the noisy mean residuals in the windows `radii`, in the unit of centers.

    A run grows only where the sum `is_significant`: neither faulty sites nor the noise explain it.
    """
    directions = np.sign(shifts)
    percentages = 100 * np.abs(shifts) // (np.where(shifts < 0, *radii) << CENTER_BITS)
    lengths = np.maximum(directions * run_lengths, 0) * (percentages > KEEPING_PERCENTAGE)
    lengths += is_significant & (percentages > EXTENDING_PERCENTAGE)
    return np.asarray(directions * np.minimum(lengths, len(WIDTH_FACTORS) - 1))
