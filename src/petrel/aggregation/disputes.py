"""Limits the damage to a finding that so few sites know that colluders may be their majority.

Any max(min_contributors, voters - fault budget) of the voters may be the honest ones, so order
statistics bound the honest sites' median level, scale and correlation. The teacher claims no more
than those bounds allow. Colluders still control its ranking, and can have it withheld.
"""

from bisect import bisect_left
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.calibration import Calibration, compute_quantile
from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.consensus import ConsensusFit
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import Doubles
from petrel.aggregation.state import CENTER_BITS
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, NAN_CODE, get_decoding_table

MIN_MEAN_PROBABILITY = 2e-4
"""A site that failed screening with a lower mean never saw the finding, and disputes nothing."""
MAX_LEVEL_RANGE_CODES = 3.5 * CODES_PER_LOGIT
MIN_DISPUTING_CORRELATION = -0.1
LEVEL_POSITION = 0.3
"""Where the teacher's level is in its range. Overstating a rare finding costs the most."""
MIN_SHRINKAGE_FACTOR = 0.15
"""Keeps the ranking resolvable in codes."""


def shrink_calibration(
    inputs: RoundInputs,
    calibration: Calibration,
    fit: ConsensusFit,
    mean_probabilities: Doubles,
    priors: NDArray[np.int64],
    rejected_weights: NDArray[np.int64],
    centers: Integers,
) -> Calibration | None:
    """Return a more cautious calibration, or None if the finding is disputed.

    Sites with `rejected_weights` failed screening, but they are the honest ones if colluders made
    the consensus. `centers` are those of the sample under `calibration`.
    """
    weights = priors + rejected_weights * (mean_probabilities > MIN_MEAN_PROBABILITY)
    voter_count = int(np.count_nonzero(weights))
    honest_count = max(inputs.settings.min_contributors, voter_count - inputs.fault_budgets[0])
    share = min(honest_count / voter_count, 1) / 2

    def compute_range(values: Doubles) -> list[float]:
        return [compute_quantile(values, weights, rank) for rank in (share, 1 - share)]

    probabilities = get_decoding_table()[:NAN_CODE].astype(np.float64)
    site_levels = probabilities.searchsorted(mean_probabilities).clip(max=MAX_CODE)
    min_level, max_level = compute_range(site_levels.astype(np.float64))
    min_correlation, max_correlation = compute_range(fit.correlations)
    if max_level - min_level > MAX_LEVEL_RANGE_CODES or min_correlation < MIN_DISPUTING_CORRELATION:
        return None

    codes = centers / (1 << CENTER_BITS)
    max_deviation = compute_range(fit.scales)[0] * fit.consensus.std() * CODES_PER_LOGIT
    factor = min_correlation / max(max_correlation, MIN_SHRINKAGE_FACTOR)
    factor = max(factor * min(max_deviation / max(codes.std(), 1), 1), MIN_SHRINKAGE_FACTOR)

    def compute_mean_probability(offset: int) -> float:
        shifted = np.rint(factor * codes + offset).clip(0, MAX_CODE).astype(np.intp)
        return float(probabilities[shifted].mean())

    target = probabilities[round(min_level + LEVEL_POSITION * (max_level - min_level))]
    offsets = range(-MAX_CODE, MAX_CODE)
    offset = offsets.start + bisect_left(offsets, target, key=compute_mean_probability)
    return replace(
        calibration,
        gains=factor * calibration.gains,
        offsets=factor * calibration.offsets + offset,
        deviation=factor * calibration.deviation,
    )
