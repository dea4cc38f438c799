"""The clipping window around a cell's center, and the passes that move the center.

A center is at rest where the weighted mean of the clipped votes equals it. A window that reaches
further up than down raises that point where the sites disagree, as a mean of probabilities does,
while each vote's influence stays bounded.
"""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.clipped_sums import ClippedSums, Integers, Voters, compute_clipped_sums
from petrel.aggregation.state import CENTER_BITS, round_centers
from petrel.protocol.codes import MAX_CODE, Codes

STEP_BITS = 6
UNIT_STEP = 1 << STEP_BITS
START_CENTER = MAX_CODE // 2 << CENTER_BITS
BISECTION_STRIDES = (60, 34, 19, 11, 6, 3)
"""In codes. Each is over half the previous one, so that a wrong turn near the median is undone."""
REFINEMENT_STEPS = (128, 104, 80, 56)
"""The steps shorten, to average the noise of several passes."""


class Window(NamedTuple):
    """Votes are clipped to [center - lower_radius, center + upper_radius], in codes."""

    lower_radius: int
    upper_radius: int

    @property
    def width(self) -> int:
        return self.lower_radius + self.upper_radius


SIGN_WINDOW = Window(1, 1)


def get_bounds(
    codes: Integers, lower_radii: Integers | int, upper_radii: Integers | int
) -> tuple[Codes, Codes]:
    lower_bounds = np.maximum(codes - lower_radii, 0).astype(np.uint8)
    return lower_bounds, np.minimum(codes + upper_radii, MAX_CODE).astype(np.uint8)


def move_centers(centers: Integers, shifts: Integers, steps: Integers | int) -> Integers:
    """Move by step / UNIT_STEP times `shifts`, the mean distances from the rounded centers.

    The rounding error counts at most in full: a longer step would amplify it.
    """
    errors = (round_centers(centers) << CENTER_BITS) - centers
    moves = shifts * steps + errors * np.minimum(steps // 2, UNIT_STEP)
    moved: Integers = centers + ((moves + UNIT_STEP // 2 - (moves < 0)) >> STEP_BITS)
    return moved.clip(0, MAX_CODE << CENTER_BITS, out=moved)


def bisect_centers(centers: Integers, residual_sums: NDArray[np.integer], stride: int) -> Integers:
    moved = centers + np.where(residual_sums < 0, -stride, stride).astype(np.int32) * (
        1 << CENTER_BITS
    )
    return np.asarray(moved.clip(0, MAX_CODE << CENTER_BITS))


@dataclass(frozen=True)
class SampledVotes:
    """The secret sample's `votes` [site, image], whose centers need no noise."""

    votes: Codes
    tables: Codes
    voters: Voters

    @cached_property
    def medians(self) -> Integers:
        """[image], as centers."""
        centers = np.full(self.votes.shape[1], START_CENTER, np.int32)
        for stride in BISECTION_STRIDES:
            residual_sums = self._compute_mean_residuals(centers, SIGN_WINDOW)
            centers = bisect_centers(centers, np.sign(residual_sums).astype(np.int32), stride)
        return centers

    def locate_centers(self, window: Window) -> Integers:
        """Return the resting points [image]."""
        centers = self.medians
        for step in REFINEMENT_STEPS:
            shifts = np.rint(self._compute_mean_residuals(centers, window) * (1 << CENTER_BITS))
            centers = move_centers(centers, shifts.astype(np.int32), step)
        return centers

    def compute_sums(self, centers: Integers, window: Window) -> ClippedSums:
        bounds = get_bounds(round_centers(centers), *window)
        return ClippedSums(*compute_clipped_sums(self.votes, self.tables, self.voters, *bounds))

    def _compute_mean_residuals(self, centers: Integers, window: Window) -> NDArray[np.float64]:
        sums = self.compute_sums(centers, window)
        lower_radii = np.minimum(round_centers(centers), window.lower_radius)
        residual_sums = sums.weighted_sums - lower_radii * sums.total_weights
        return np.asarray(residual_sums / np.maximum(sums.total_weights, 1))
