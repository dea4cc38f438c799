"""How a finding's centers follow its votes: the window and the steps of a round.

A step's *gain* is the share of its distance from the resting point that a center covers in one
round. It never exceeds 1, so no center overshoots. Sites that distill differ from the teacher by
only the private share of their loss, so the teacher learns from them in proportion to the gain.
"""

from math import sqrt

import numpy as np

from petrel.aggregation.clipped_sums import ClippedSums, Integers, compute_clipped_sums
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.noise import get_sensitivities
from petrel.aggregation.release import Tile
from petrel.aggregation.state import CENTER_BITS, State, get_centers, round_centers
from petrel.aggregation.statistics import MAX_WEIGHT
from petrel.aggregation.windows import REFINEMENT_STEPS, UNIT_STEP, Window, get_bounds, move_centers
from petrel.protocol.codes import CODES_PER_LOGIT
from petrel.protocol.noise_schedule import SIGMA

WIDTH_PER_DEVIATION = 1.25
MIN_WIDTH = 3
FAULTY_SHARES, LOWER_SHARES = (0.2, 0.3), (0.3, 0.5)
"""The share of the window below the center, by the likely share of faulty votes. Faulty votes at
the upper bound outweigh all others once their share exceeds it."""
CONVERGENCE_DEVIATIONS = (0.5 * CODES_PER_LOGIT, 0.8 * CODES_PER_LOGIT)
"""Sites whose votes deviate by less than the first have converged, and by over the second not."""
MAX_FAULTY_DISTANCE = 0.7
"""How far faulty sites can move the consensus, in deviations."""
MIN_GAIN = 1 / 16
BASE_GAIN = 0.25
"""Keeps an attack on few images below half of its effect on a median, in the one round before the
collusion scan stops it."""
MAX_NOISE_CODES, MAX_NOISE_PER_SCATTER, MAX_NOISE_PER_SCALE = 1.6, 0.45, 0.075
"""The most noise that a resting step adds to a center. The limits keep the patch small, and the
noise well below both the sites' own scatter and the differences between the images."""
OUTLIER_NOISE_FACTOR = 2
MIN_INSIDE_SHARE = 0.3


def choose_window(
    inputs: RoundInputs, voter_count: int, deviation: float, move: float = 0
) -> Window:
    """`deviation` is the typical distance of a vote from its center, in codes. The window grows on
    both sides to reach votes that have moved by `move` codes.
    """
    max_width = 2 * inputs.settings.clip_radius_logits * CODES_PER_LOGIT
    width = max(min(WIDTH_PER_DEVIATION * deviation, max_width), MIN_WIDTH)
    lower_share = np.interp(inputs.group_sizes[0] / voter_count, FAULTY_SHARES, LOWER_SHARES)
    lower_share = np.interp(deviation, CONVERGENCE_DEVIATIONS, (1 / 2, lower_share))
    full_width = min(WIDTH_PER_DEVIATION * sqrt(deviation**2 + 2 * move**2), max_width)
    margin = max(full_width - width, 0) / 2
    return Window(round(width * lower_share + margin), round(width * (1 - lower_share) + margin))


def refine_centers(sample: Tile, centers: Integers, window: Window) -> Integers:
    """Return the resting points near `centers` [image], with the weights and the limits."""
    for step in REFINEMENT_STEPS[:3]:
        pulls = sample.compute_pulls(centers[None], [window], sample.statistics.voters)
        shifts = (pulls.sums << CENTER_BITS) / pulls.total_weights.clip(min=1)
        centers = move_centers(centers, np.rint(shifts[0]).astype(np.int32), step)
    return centers


def measure_move(centers: Integers, parent_state: State, deviation: float) -> float:
    """Return how far the resting `centers` [image] are from the parent's, in codes, beyond the
    distance that faulty sites can cause.
    """
    distances = (centers - get_centers(parent_state))[parent_state != 0] / (1 << CENTER_BITS)
    squared_distance = np.square(distances).sum() / max(len(distances), 1)
    return sqrt(max(squared_distance - MAX_FAULTY_DISTANCE**2 * (deviation**2 + 1), 0))


def choose_steps(
    sample: Tile, centers: Integers, window: Window, scatter: float, move: float, precision: int
) -> tuple[int, int]:
    """Return the finding's step, and the step of a cell whose pull is an outlier.

    `sample` has one finding, with the resting `centers` [image]. `scatter` is the deviation of the
    votes before they were rounded, in codes.
    """
    votes, tables, voters = sample.votes[:, 0], sample.tables[:, 0], sample.statistics.voters[0]
    bounds = get_bounds(round_centers(centers), *window)
    sums = ClippedSums(*compute_clipped_sums(votes, tables, voters.counted, *bounds))
    outside_share = (sums.below_counts + sums.above_counts).sum() / sums.vote_counts.sum()
    full_step = 1 / max(1 - outside_share, MIN_INSIDE_SHARE)

    sensitivities = get_sensitivities(sample.inputs.settings, precision).take(
        sums.vote_counts, mode="clip"
    )
    noises = SIGMA * MAX_WEIGHT * window.width / (sensitivities * sums.total_weights.clip(min=1))
    noise = full_step * np.median(noises[sums.vote_counts > 0])
    max_noise = min(
        np.interp(scatter, CONVERGENCE_DEVIATIONS, (MAX_NOISE_CODES, 0)),
        MAX_NOISE_PER_SCATTER * scatter,
    )
    scale_gain = MAX_NOISE_PER_SCALE * centers.std() / (1 << CENTER_BITS) / noise
    resting_gain = min(max(max_noise / (noise * precision), BASE_GAIN), scale_gain)
    move_gain = move**2 / (move**2 + (MAX_FAULTY_DISTANCE * scatter) ** 2 + noise**2)
    gain = min(max(resting_gain, move_gain, MIN_GAIN), 1)
    outlier_gain = min(max(OUTLIER_NOISE_FACTOR * scale_gain, gain), 1)
    return round(UNIT_STEP * gain * full_step), round(UNIT_STEP * outlier_gain * full_step)
