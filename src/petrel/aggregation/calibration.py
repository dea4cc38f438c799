"""Gives every site the same level, and a scale near the typical one."""

from dataclasses import dataclass, replace
from math import ceil

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.consensus import ConsensusFit
from petrel.aggregation.levels import Doubles, compute_probabilities
from petrel.aggregation.shared_images import SharedImages
from petrel.aggregation.state import (
    CENTER_BITS,
    CENTERS_PER_LOGIT,
    State,
    get_centers,
    round_centers,
)
from petrel.aggregation.windows import SampledVotes, Window
from petrel.protocol.codes import CODES_PER_LOGIT, MIN_LOGIT, get_decoding_table

CONVERGENCE_DEVIATIONS = (0.5 * CODES_PER_LOGIT, 0.8 * CODES_PER_LOGIT)
"""Votes that deviate by less than the first have converged, and by over the second have not."""
MAX_SHARPENING, UNSHARPENED_CORRELATION = 1.6, 0.85
MAX_SCALE_RATIO = 2
"""A site keeps its scale within this factor of the median, because it reflects its skill."""
MIN_DEVIATION_CODES = 4
"""Narrower scores are stretched, so that codes keep their ranking. Sites that have over half of
the parent's deviation may be distilling, and a stretch would compound."""
MAX_IMPORTANCE = 1024
NEAR_DEVIATIONS, NEAR_VOTE_SHARE = 5 / 8, 0.52
"""Typically, this share of an image's votes is within that many deviations of their median."""
MAX_WIDENING = 3
MAX_COMMON_SHIFT_LOGITS = 1
"""The most by which the corrections that all sites share move a vote: sharpening, the stretch of
narrow scores, and the alignment. Unlike one site's correction, they move the label by as much."""
RADIUS_DEVIATIONS = 4
"""A site's gain applies to the scores within this many deviations of its level. Only the part of
the deviation that the sites share counts: a consensus further out has not shrunk by averaging."""
BIAS_RADIUS_RANGES, BIAS_RADIUS_SCATTERS = 3, 2
"""A site's bias is known within this many interquartile ranges of the votes that measured it, plus
this many scatters. Sites that differ on their negatives may agree on their positives."""
UPPER_RADIUS_SHARE = 0.35
"""Of that radius above the level, because positives can lie just above the negatives. The full
radius applies only if the sampled images beyond this one confirm the biases."""
LEVEL_IMPORTANCE_QUANTILE = 0.975
"""Caps the importances in a site's level, so that its errors on a few positives do not set it."""


@dataclass(frozen=True)
class Calibration:
    """The first seven fields are [site], and are those of `build_site_tables`."""

    gains: Doubles
    offsets: Doubles
    pivots: Doubles
    radii: Doubles
    max_shifts: Doubles
    bias_radii: Doubles
    upper_bias_radii: Doubles
    biases: Doubles
    """[site]: its level minus the typical site's on the same images, in logits."""
    scatters: Doubles
    """[site]: its distance from its regression line on the consensus, in calibrated codes."""
    deviation: float
    """The median of `scatters`."""
    score_deviation: float
    """The standard deviation of the median site's logits, in uncalibrated codes."""
    consensus: Doubles
    typical_votes: Doubles
    """[image]: the typical site's uncalibrated votes, as centers."""
    importances: Doubles
    """[image]: integers, proportional to p (1 - p) at the typical site's probability p."""
    sharpening: float
    """The factor in `gains` that undoes the shrinkage from combining."""
    needs_alignment: bool
    raw_votes: SampledVotes
    """Those of the sites whose deviation sets the window, without the calibration."""


def interpolate_by_convergence(deviation: float, converged: float, unconverged: float) -> float:
    """`deviation` is the typical distance of a vote from the consensus, in codes.

    Converged sites mostly repeat the teacher, so whatever amplifies their votes compounds.
    """
    return float(np.interp(deviation, CONVERGENCE_DEVIATIONS, (converged, unconverged)))


def compute_quantile(values: Doubles, weights: NDArray[np.integer], share: float = 0.5) -> float:
    """Return the smallest value such that over `share` of the weight is at or below it."""
    order = np.argsort(values, kind="stable")
    totals = weights[order].cumsum()
    return float(values[order[totals.searchsorted(share * totals[-1], side="right")]])


def fit_calibration(
    fit: ConsensusFit,
    shared: SharedImages,
    weights: NDArray[np.integer],
    parent_state: State,
    is_enabled: bool,
) -> Calibration:
    """The targets are medians with `weights`. If not `is_enabled`, every logit keeps its value,
    as do those of a site that is not `shared.is_comparable`.

    The level is measured where logits matter most. Combining votes cancels their independent
    errors, which shrinks the scale by the typical correlation; sharpening undoes most of that,
    until the sites converge.
    """
    scale = compute_quantile(fit.scales, weights)
    typical_logits = compute_quantile(fit.intercepts, weights) + scale * fit.consensus
    importances = np.where(shared.is_fallback, 1, _compute_importances(typical_logits))
    correlation = max(compute_quantile(fit.correlations, weights), 1 / 8)
    deviations = CODES_PER_LOGIT * fit.scales * fit.deviation
    scatters = deviations * np.sqrt(np.maximum(1 - fit.correlations**2, 0))
    sharpening = min(max(UNSHARPENED_CORRELATION / correlation, 1), MAX_SHARPENING)
    sharpening = interpolate_by_convergence(compute_quantile(scatters, weights), 1, sharpening)
    score_deviation = compute_quantile(deviations, weights)
    parent_codes = get_centers(parent_state[parent_state != 0]) / (1 << CENTER_BITS)
    parent_deviation = parent_codes.std() if len(parent_codes) else np.inf
    if is_stretched := bool(score_deviation < min(MIN_DEVIATION_CODES, parent_deviation / 2)):
        sharpening = MIN_DEVIATION_CODES / score_deviation / correlation

    cap = np.quantile(importances[shared.is_covered], LEVEL_IMPORTANCE_QUANTILE, method="lower")
    level_weights = np.minimum(importances, cap)
    levels, typical_levels, typical_votes = shared.compare_levels(level_weights)
    image_weights = (level_weights * shared.is_covered).astype(np.int64)
    lower, upper = (compute_quantile(typical_votes, image_weights, q) for q in (0.25, 0.75))
    bias_radius = BIAS_RADIUS_RANGES * (upper - lower) / CENTERS_PER_LOGIT
    scatter = max(compute_quantile(scatters, weights), 1) / CODES_PER_LOGIT
    bias_radius += BIAS_RADIUS_SCATTERS * scatter
    upper_radius = UPPER_RADIUS_SHARE * bias_radius
    if (comparable_weights := weights * shared.is_comparable).any():
        upper_logit = compute_quantile(typical_levels, comparable_weights) + upper_radius
        if shared.has_biases_above(upper_logit, levels - typical_levels, importances):
            upper_radius = bias_radius
    ratios = shared.compare_scales(scatter)
    site_gains = ratios.clip(1 / MAX_SCALE_RATIO, MAX_SCALE_RATIO) / ratios
    # Whatever the shared images show, no site is stretched beyond the median site's deviation.
    site_gains = site_gains.clip(max=np.maximum(score_deviation / deviations, 1))
    radii = RADIUS_DEVIATIONS * correlation * deviations / CODES_PER_LOGIT
    gains, offsets = np.ones(len(weights)), np.zeros(len(weights))
    if is_enabled:
        gains = np.where(shared.is_comparable, sharpening * site_gains, 1)
        offsets = typical_levels - gains * levels
    max_shifts = (MAX_COMMON_SHIFT_LOGITS + np.abs(site_gains - 1) * radii) * shared.is_comparable
    return Calibration(
        gains * CODES_PER_LOGIT,
        (offsets - MIN_LOGIT) * CODES_PER_LOGIT,
        levels,
        radii,
        max_shifts * CODES_PER_LOGIT,
        bias_radius * ratios.clip(min=1),
        upper_radius * ratios.clip(min=1),
        levels - typical_levels,
        gains * scatters,
        compute_quantile(gains * scatters, weights),
        score_deviation,
        fit.consensus,
        typical_votes,
        importances,
        sharpening,
        needs_alignment=is_enabled and not is_stretched and bool(comparable_weights.any()),
        raw_votes=shared.sampled,
    )


def estimate_deviation(sampled: SampledVotes, calibration: Calibration) -> float:
    """Return `calibration.deviation`, or more if the votes on likely positives scatter further.

    In a window that misses most of those votes, a center rises slowly from their median, and the
    guard and the support test reject it. Images count by their probability; the ratio is squared
    because the many negatives still dilute it. A scatter that the uncalibrated votes lack is
    the calibration's own error, and does not count. They also lack the sharpening, and so does
    their radius.
    """
    raw, radius = calibration.raw_votes, ceil(NEAR_DEVIATIONS * calibration.deviation)
    if sampled.voters.rows.size != raw.voters.rows.size:
        sampled = replace(sampled, voters=raw.voters)
    raw_radius = ceil(NEAR_DEVIATIONS * calibration.deviation / calibration.sharpening)
    sums = sampled.compute_sums(sampled.medians, Window(radius, radius))
    raw_sums = raw.compute_sums(raw.medians, Window(raw_radius, raw_radius))
    far_counts = np.minimum(*(s.below_counts + s.above_counts for s in (sums, raw_sums)))
    probabilities = get_decoding_table()[round_centers(sampled.medians)].astype(np.float64)
    weights = np.ceil(probabilities / probabilities.max() * MAX_IMPORTANCE)
    near_count = weights @ (sums.vote_counts - far_counts)
    ratio = NEAR_VOTE_SHARE * (weights @ sums.vote_counts) / max(near_count, 1)
    return calibration.deviation * float(min(max(ratio * ratio, 1), MAX_WIDENING))


def _compute_importances(logits: Doubles) -> Doubles:
    """A change of a logit matters little where the probability is near 0 or 1."""
    variances = compute_probabilities(logits) * compute_probabilities(-logits)
    return np.asarray(np.ceil(variances / (variances.max() / (MAX_IMPORTANCE - 1 / 2))))
