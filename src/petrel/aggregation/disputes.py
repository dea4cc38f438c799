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
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, MIN_LOGIT, NAN_CODE, get_decoding_table

MIN_MEAN_PROBABILITY = 2e-4
"""A site that failed screening with a lower mean never saw the finding, and disputes nothing."""
MAX_FLAT_DEVIATION_LOGITS, MAX_FLAT_MEAN_PROBABILITY = 0.25, 2e-3
"""Nor did a site whose scores are this flat, if it failed screening or has at most this mean."""
MAX_LEVEL_RANGE_CODES = 3.5 * CODES_PER_LOGIT
AGREED_LEVEL_RANGE_CODES, AGREED_SCALE_FACTOR = CODES_PER_LOGIT, 0.75
"""Within these bounds no caution is needed, and distillation would multiply its bias."""
MAX_BIAS_CODES = 2.5 * CODES_PER_LOGIT
"""Reference labels refute a site's level only this far above the prevalence: an honest site that
upweights its positives overstates a rare finding tenfold."""
MIN_DISPUTING_CORRELATION = -0.1
UPPER_PROBABILITIES, LEVEL_POSITIONS = (0.1, 0.3), (0.15, 0.3)
"""Where the teacher's level is in its range, by the range's upper bound. Overstating a finding
costs more than understating it, most of all if it is certainly rare."""
MAX_LIKELY_LEVEL = -MIN_LOGIT * CODES_PER_LOGIT
"""A prevalence of one half. The teacher exceeds it only as far as the whole range does."""
MIN_DEVIATION_CODES = 0.5 * CODES_PER_LOGIT
"""Keeps the ranking resolvable, and costs little if colluders have reversed it."""
FULL_CORRELATION = 0.8
"""The typical correlation of agreeing sites. Two opposed halves each reach less with their mean."""


def find_uninformed_sites(scores: StandardScores) -> Mask:
    """Return the sites whose scores are all near zero, as after training on negatives only."""
    is_flat = scores.deviations < MAX_FLAT_DEVIATION_LOGITS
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
    unit_weights = np.sign(weights)
    voter_count = int(unit_weights.sum())
    honest_count = max(inputs.settings.min_contributors, voter_count - inputs.fault_budgets[0])
    level_range = _bound_level(mean_probabilities, unit_weights, honest_count, max_prevalence)
    min_correlation, max_correlation = _bound_median(fit.correlations, weights, honest_count)
    if level_range is None or min_correlation < MIN_DISPUTING_CORRELATION:
        return None

    codes = centers / (1 << CENTER_BITS)
    min_scale, _ = _bound_median(fit.scales, unit_weights, honest_count)
    max_deviation = min_scale * fit.deviation * CODES_PER_LOGIT
    deviation = max(codes.std(), 1)
    agreement = min_correlation / max(max_correlation, FULL_CORRELATION)
    target_deviation = max(agreement * min(max_deviation, deviation), MIN_DEVIATION_CODES)
    factor = min(target_deviation / deviation, 1)
    min_level, max_level = level_range
    probabilities = get_decoding_table()[:NAN_CODE].astype(np.float64)
    level = probabilities.searchsorted(probabilities[round_centers(centers)].mean())
    if np.ptp([level, *level_range]) <= AGREED_LEVEL_RANGE_CODES and factor >= AGREED_SCALE_FACTOR:
        return calibration

    max_level = max(min_level, min(max_level, MAX_LIKELY_LEVEL))
    position = np.interp(probabilities[round(max_level)], UPPER_PROBABILITIES, LEVEL_POSITIONS)
    target = probabilities[round(min_level + position * (max_level - min_level))]
    offset = CODES_PER_LOGIT * solve_level(factor * codes / CODES_PER_LOGIT + MIN_LOGIT, target)
    return replace(
        calibration,
        gains=factor * calibration.gains,
        offsets=factor * calibration.offsets + offset,
        deviation=factor * calibration.deviation,
        needs_alignment=False,
    )


def _bound_level(
    mean_probabilities: Doubles,
    unit_weights: NDArray[np.int64],
    honest_count: int,
    max_prevalence: float,
) -> tuple[float, float] | None:
    """Return the range of the honest sites' median level in codes, or None if it is too wide.

    `max_prevalence` is used only to settle a dispute, because untypically clear positives lower it.
    """
    table = get_decoding_table()[:MAX_CODE].astype(np.float64)
    levels = table.searchsorted(mean_probabilities).astype(np.float64)
    min_level, max_level = _bound_median(levels, unit_weights, honest_count)
    limit = table.searchsorted(max_prevalence)
    unrefuted_weights = unit_weights * (levels <= limit + MAX_BIAS_CODES)
    if max_level - min_level > MAX_LEVEL_RANGE_CODES and unrefuted_weights.any():
        min_level, max_level = _bound_median(
            levels.clip(max=limit), unrefuted_weights, honest_count
        )
    return (min_level, max_level) if max_level - min_level <= MAX_LEVEL_RANGE_CODES else None


def _bound_median(values: Doubles, weights: NDArray[np.int64], honest_count: int) -> list[float]:
    """Return the lowest and the highest median of any `honest_count` of the sites with weight."""
    share = min(honest_count / int(np.count_nonzero(weights)), 1) / 2
    return [compute_quantile(values, weights, rank) for rank in (share, 1 - share)]
