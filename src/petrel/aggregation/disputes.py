"""Limits the damage to a finding that so few sites know that colluders may be their majority.

Any max(min_contributors, voters - fault budget) of the voters may be the honest ones, so order
statistics bound the honest sites' median level, scale and correlation. The teacher claims no more
than those bounds allow. Colluders still control its ranking, and can have it withheld.
"""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.calibration import Calibration, compute_quantile
from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.consensus import ConsensusFit, StandardScores
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import Doubles, Mask, solve_level
from petrel.aggregation.state import CENTER_BITS, round_centers
from petrel.protocol.codes import CODES_PER_LOGIT, MIN_LOGIT, NAN_CODE, get_decoding_table

MIN_MEAN_PROBABILITY = 2e-4
"""A site that failed screening with a lower mean never saw the finding, and disputes nothing."""
MAX_FLAT_DEVIATION_LOGITS, MAX_FLAT_MEAN_PROBABILITY = 0.25, 2e-3
"""Nor did a site whose scores are this flat, if it failed screening or has at most this mean."""
MIN_POSITIVE_PROBABILITY = 0.3
"""One sampled score this high shows that a site with flat negatives knows the finding."""
UPPER_LEVELS = (np.array([-2, -0.75]) - MIN_LOGIT) * CODES_PER_LOGIT
MAX_RANGE_LOGITS, LEVEL_POSITIONS = (4.5, 2.7), (0.15, 0.3)
"""By the upper bound of the range of levels: its largest width, and the teacher's position in it.
Honest sites differ most on a rare finding, where overstating costs far more than understating.
The widths exceed all measured honest ones by 0.6 logits (journal/disputes-without-attack.md)."""
AGREED_LEVEL_RANGE_CODES, AGREED_SCALE_FACTOR = CODES_PER_LOGIT, 0.75
"""Within these bounds no caution is needed, and distillation would multiply its bias."""
MAX_BIAS_CODES = 2.5 * CODES_PER_LOGIT
"""Reference labels refute a site's level only this far above the prevalence: an honest site that
upweights its positives overstates a rare finding tenfold."""
MIN_DISPUTING_CORRELATION = -0.1
MIN_DEVIATION_CODES = 0.5 * CODES_PER_LOGIT
"""Keeps the ranking resolvable, and costs little if colluders have reversed it."""
FULL_CORRELATION = 0.8
"""The typical correlation of agreeing sites. Two opposed halves each reach less with their mean."""


def find_uninformed_sites(scores: StandardScores) -> Mask:
    """Return the sites whose scores are all near zero, as after training on negatives only."""
    is_flat = scores.deviations < MAX_FLAT_DEVIATION_LOGITS
    is_flat &= scores.max_probabilities < MIN_POSITIVE_PROBABILITY
    return np.asarray(is_flat & (scores.mean_probabilities <= MAX_FLAT_MEAN_PROBABILITY))


def shrink_calibration(
    inputs: RoundInputs,
    calibration: Calibration,
    fit: ConsensusFit,
    scores: StandardScores,
    priors: NDArray[np.int64],
    rejected_weights: NDArray[np.int64],
    centers: Integers,
    max_prevalence: float,
) -> Calibration | None:
    """Return a more cautious calibration, or None if the finding is disputed.

    Sites with `rejected_weights` failed screening, but they are the honest ones if colluders made
    the consensus. `centers` are those of the sample under `calibration`. The bounds on the level
    and the scale count sites, because colluders can win the weights of reference labels.
    """
    mean_probabilities = scores.mean_probabilities
    is_varied = scores.deviations >= MAX_FLAT_DEVIATION_LOGITS
    weights = priors + rejected_weights * (is_varied & (mean_probabilities > MIN_MEAN_PROBABILITY))
    unit_weights, table = np.sign(weights), get_decoding_table()[:NAN_CODE].astype(np.float64)
    voter_count = int(unit_weights.sum())
    honest_count = max(inputs.settings.min_contributors, voter_count - inputs.fault_budgets[0])
    levels, limit = table[:-1].searchsorted(mean_probabilities), table.searchsorted(max_prevalence)
    unrefuted_weights = unit_weights * (levels <= limit + MAX_BIAS_CODES)
    level_range = _bound_level(levels, unit_weights, honest_count)
    # Untypically clear positives lower `max_prevalence`, so it only settles a dispute.
    if level_range is None and unrefuted_weights.any():
        level_range = _bound_level(levels.clip(max=limit), unrefuted_weights, honest_count)
    min_correlation, _ = _bound_median(fit.correlations, weights, honest_count)
    if level_range is None or min_correlation < MIN_DISPUTING_CORRELATION:
        return None

    codes = centers / (1 << CENTER_BITS)
    min_scale, _ = _bound_median(fit.scales, unit_weights, honest_count)
    max_deviation = min_scale * fit.deviation * CODES_PER_LOGIT
    deviation = max(codes.std(), 1)
    agreement = min(min_correlation / FULL_CORRELATION, 1)
    target_deviation = max(agreement * min(max_deviation, deviation), MIN_DEVIATION_CODES)
    factor = min(target_deviation / deviation, 1)
    level = table.searchsorted(table[round_centers(centers)].mean())
    if np.ptp([level, *level_range]) <= AGREED_LEVEL_RANGE_CODES and factor >= AGREED_SCALE_FACTOR:
        return calibration

    min_level, max_level = level_range
    position = np.interp(max_level, UPPER_LEVELS, LEVEL_POSITIONS)
    target = table[round(min_level + position * (max_level - min_level))]
    offset = CODES_PER_LOGIT * solve_level(factor * codes / CODES_PER_LOGIT + MIN_LOGIT, target)
    return replace(
        calibration,
        gains=factor * calibration.gains,
        offsets=factor * calibration.offsets + offset,
        # A limit on the shifts would restore the confidence that `factor` removes.
        max_shifts=np.where(
            factor * calibration.gains < CODES_PER_LOGIT, np.inf, calibration.max_shifts
        ),
        bias_radii=np.full(len(priors), np.inf),
        upper_bias_radii=np.full(len(priors), np.inf),
        deviation=factor * calibration.deviation,
        needs_alignment=False,
    )


def _bound_level(
    levels: NDArray[np.int64], weights: NDArray[np.int64], honest_count: int
) -> list[float] | None:
    """Return the range of the honest sites' median level in codes, or None if it is too wide."""
    min_level, max_level = bounds = _bound_median(levels.astype(np.float64), weights, honest_count)
    max_width = CODES_PER_LOGIT * np.interp(max_level, UPPER_LEVELS, MAX_RANGE_LOGITS)
    return bounds if max_level - min_level <= max_width else None


def _bound_median(values: Doubles, weights: NDArray[np.int64], honest_count: int) -> list[float]:
    """Return the lowest and the highest median of any `honest_count` of the sites with weight."""
    share = min(honest_count / int(np.count_nonzero(weights)), 1) / 2
    return [compute_quantile(values, weights, rank) for rank in (share, 1 - share)]
