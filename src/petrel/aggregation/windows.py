"""The clipping window around a cell's center, and the passes that move the center.

A center is at rest where the weighted mean of the clipped votes equals it. The window reaches
twice as far up as down, so that point rises where the sites disagree, as a mean of probabilities
does, while each vote's influence stays bounded.
"""

from typing import NamedTuple

import numpy as np

from petrel.aggregation.clipped_sums import ClippedSums, Integers, Voters, compute_clipped_sums
from petrel.aggregation.state import CENTER_BITS, round_centers
from petrel.protocol.codes import MAX_CODE, Codes

STEP_BITS = 6
UNIT_STEP = 1 << STEP_BITS
SEARCH_RADII = (96, 60, 37, 23, 14, 9, 5, 3, 0, 0)
"""In codes. Each is over half the previous one, so that later passes can undo a pass's noise."""
MAX_SEARCH_STEPS = (128, 128, 128, 128, 128, 128, 128, 104, 80, 56)
"""The last steps are short, to average the noise of several passes."""


class Pass(NamedTuple):
    """Clip the votes to [center - lower_radius, center + upper_radius], in codes, and move the
    center by step / UNIT_STEP times their mean distance from it."""

    lower_radius: int
    upper_radius: int
    step: int

    @property
    def width(self) -> int:
        return self.lower_radius + self.upper_radius


def create_pass(width: int, step: int = UNIT_STEP) -> Pass:
    lower_radius = (width + 1) // 3
    return Pass(lower_radius, width - lower_radius, step)


def list_search_passes(window: Pass) -> list[Pass]:
    """Return the passes that find the resting point in `window` with no previous center.

    A narrow window holds fewer of the votes, and so needs a longer step.
    """
    passes = []
    for radius, max_step in zip(SEARCH_RADII, MAX_SEARCH_STEPS, strict=True):
        radii = max(window.lower_radius, radius), max(window.upper_radius, radius)
        step = UNIT_STEP + UNIT_STEP * window.width**2 // sum(radii) ** 2
        passes.append(Pass(*radii, min(step, max_step)))
    return passes


def get_bounds(
    codes: Integers, lower_radii: Integers | int, upper_radii: Integers | int
) -> tuple[Codes, Codes]:
    lower_bounds = np.maximum(codes - lower_radii, 0).astype(np.uint8)
    return lower_bounds, np.minimum(codes + upper_radii, MAX_CODE).astype(np.uint8)


def move_centers(centers: Integers, shifts: Integers, steps: Integers | int) -> Integers:
    """`shifts` are mean distances from the rounded centers, in codes << CENTER_BITS.

    The rounding error counts at most in full: a longer step would amplify it.
    """
    errors = (round_centers(centers) << CENTER_BITS) - centers
    moves = shifts * steps + errors * np.minimum(steps // 2, UNIT_STEP)
    moved: Integers = centers + ((moves + UNIT_STEP // 2) >> STEP_BITS)
    return moved.clip(0, MAX_CODE << CENTER_BITS, out=moved)


def locate_centers(
    votes: Codes, tables: Codes, voters: Voters, start_code: int, window: Pass
) -> Integers:
    """Return the resting points of the secret sample's `votes` [site, image], without noise."""
    centers = np.full(votes.shape[1], start_code << CENTER_BITS, np.int32)
    for lower_radius, upper_radius, step in list_search_passes(window):
        codes = round_centers(centers)
        bounds = get_bounds(codes, lower_radius, upper_radius)
        sums = ClippedSums(*compute_clipped_sums(votes, tables, voters, *bounds))
        pulls = sums.weighted_sums + (bounds[0] - codes) * sums.total_weights
        shifts = np.rint(pulls / np.maximum(sums.total_weights, 1) * (1 << CENTER_BITS))
        centers = move_centers(centers, shifts.astype(np.int32), step)
    return centers
