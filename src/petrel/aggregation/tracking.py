"""How a finding's centers follow its consensus: the window and the step of a round.

Both come from the secret sample. They grow with the distance between its consensus and its
previous centers, so a real change is followed in a few rounds, and noise is averaged otherwise.
"""

from math import sqrt

import numpy as np

from petrel.aggregation.clipped_sums import ClippedSums, Integers, compute_clipped_sums
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.noise import get_sensitivities
from petrel.aggregation.release import Tile
from petrel.aggregation.state import (
    CENTER_BITS,
    State,
    get_centers,
    round_centers,
    select_released_cells,
)
from petrel.aggregation.statistics import FindingParameters
from petrel.aggregation.windows import UNIT_STEP, Window, get_bounds
from petrel.protocol.codes import CODES_PER_LOGIT
from petrel.protocol.noise_schedule import SIGMA

WIDTH_PER_DEVIATION = 1.25
MIN_WIDTH = 3
FAULTY_SHARES, LOWER_SHARES = (0.2, 0.3), (0.3, 0.5)
"""The share of the window below the center, by the likely share of faulty votes. Faulty votes at
the upper bound outweigh all others once their share exceeds it."""
FULL_STEP = UNIT_STEP * 5 // 2
"""The step that reaches the resting point, since about 40% of the votes are in the window."""
MIN_STEP = UNIT_STEP // 8
"""Follows a change on images that the sample misses."""
MAX_RESTING_STEP = UNIT_STEP * 9 // 16
"""Keeps an attack on such images below half of its effect on a median, in the one round before the
collusion scan stops it. The limit rises only with a move that faulty sites cannot cause."""
INSIDE_SHARE = 0.45
"""The usual share of the votes in the window. With more, the same step moves a center further."""
MAX_FAULTY_DISTANCE = 0.7
"""How far faulty sites can move the consensus, mainly through its calibration, in deviations."""
MAX_STEP = UNIT_STEP * 3 // 2


def choose_window(inputs: RoundInputs, voter_count: int, deviation: float) -> Window:
    """`deviation` is the typical distance of a vote from its center, in codes."""
    max_width = 2 * inputs.settings.clip_radius_logits * CODES_PER_LOGIT
    width = max(round(min(WIDTH_PER_DEVIATION * deviation, max_width)), MIN_WIDTH)
    lower_share = np.interp(inputs.group_sizes[0] / voter_count, FAULTY_SHARES, LOWER_SHARES)
    lower_radius = round(width * lower_share)
    return Window(lower_radius, width - lower_radius)


def choose_parameters(
    sample: Tile, parent_state: State, centers: Integers, deviation: float, precision: int
) -> FindingParameters:
    """`sample` has one finding; `parent_state` and its noiseless `centers` are [image].

    The step is the gain of a Kalman filter: the share of the noisy pulls that is not noise.
    """
    inputs, voters = sample.inputs, sample.statistics.voters
    voter_count = len(voters[0].counted.rows)
    window = choose_window(inputs, voter_count, deviation)
    parent_centers = get_centers(parent_state[None]).clip(min=0)
    counts = sample.compute_pulls(parent_centers, [window], voters).vote_counts
    is_updated, _ = select_released_cells(parent_state[None], sample.get_tiers(counts))
    if not is_updated.any():
        return FindingParameters(window, MAX_RESTING_STEP, precision)

    squared_distance = np.square((centers - parent_centers)[is_updated] / (1 << CENTER_BITS)).mean()
    window = choose_window(inputs, voter_count, sqrt(deviation**2 + squared_distance))
    pulls = sample.compute_pulls(parent_centers, [window], voters)
    signal_power = np.square((pulls.sums / pulls.max_changes)[is_updated]).mean()
    sensitivities = get_sensitivities(inputs.settings, precision).take(counts, mode="clip")
    noise_power = np.square(SIGMA / sensitivities[is_updated]).mean()
    step = round(FULL_STEP * signal_power / (signal_power + noise_power))
    excess = max(squared_distance / (deviation**2 + 1) - MAX_FAULTY_DISTANCE**2, 0)
    resting_step = MAX_RESTING_STEP / max(
        _compute_inside_share(sample, centers, window) / INSIDE_SHARE, 1
    )
    max_step = round(resting_step * (1 + 3 * excess))
    return FindingParameters(window, min(max(step, MIN_STEP), max_step, MAX_STEP), precision)


def _compute_inside_share(sample: Tile, centers: Integers, window: Window) -> float:
    votes, tables, voters = sample.votes[:, 0], sample.tables[:, 0], sample.statistics.voters[0]
    bounds = get_bounds(round_centers(centers), *window)
    sums = ClippedSums(*compute_clipped_sums(votes, tables, voters.counted, *bounds).sum(axis=1))
    return float(1 - (sums.below_counts + sums.above_counts) / sums.vote_counts)
