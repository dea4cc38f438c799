"""Gives a finding's labels the level and the scale of the sites' own votes.

Sites distill from every teacher. If their private labels are a share e of their loss, a bias b of
one round therefore moves the teacher by b / e, so a bias of 0.01 logits matters. The window, the
weights and faulty sites each cause a larger one. This step measures the result of all of them on
the sample, and returns the map of codes that cancels it. It keeps no state.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from petrel.aggregation.calibration import (
    MIN_TEACHER_DEVIATION_LOGITS,
)
from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.consensus import multiply_exactly
from petrel.aggregation.levels import Doubles, Floats
from petrel.aggregation.state import CENTER_BITS, State, get_teacher_codes
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, MIN_LOGIT, NAN_CODE, Codes

CENTERS_PER_LOGIT = CODES_PER_LOGIT * (1 << CENTER_BITS)
GAIN_RANGE = (0.8, 1.25)
"""Limits the effect of faulty sites that have moved the sample's centers."""
OUTLIER_DEVIATIONS = 3.5
"""A site whose level or scale is this far from the typical one has no influence on it."""
HALF_RANGE_DEVIATIONS = 1.25
"""The length of the shortest range that holds half of a normal sample."""
LEVEL_SPREAD_FACTOR = 1.5
MAX_LABEL_VARIANCE = 0.04
"""In squared logits. Labels that differ from the consensus by more than this lag a real change."""
PUBLICATION_BIAS_LOGITS = 0.5 / CENTERS_PER_LOGIT
"""The deadband reaches one unit further below a published code than above it."""
PROBABILITY_ONE = 2**30


class Alignment(NamedTuple):
    """An aligned code is gain * calibrated code + offset."""

    gain: float = 1
    offset: float = 0


@dataclass(frozen=True)
class SiteVotes:
    """The counted sites' `votes` [site, image] before calibration, with evenly spaced `levels`."""

    votes: Codes
    levels: Floats
    mean_probabilities: Doubles
    consensus: Doubles
    """[image]: integers."""
    importances: Doubles
    rounding_variance: float
    """Of a stored vote, in squared logits."""


def align_centers(
    sites: SiteVotes, centers: Integers, parent_state: State, sharpening: float
) -> Alignment:
    """Return the map for the resting `centers` [image] of the sampled images.

    The last bits of the result depend on the CPU; the calibration's float32 values drop them.
    """
    is_covered = (sites.votes != NAN_CODE).any(axis=0)
    importances = sites.importances * is_covered
    pivot = round(importances @ centers / importances.sum())
    positions = (centers - pivot).astype(np.float64)
    level, slope = _fit_typical_site(sites, positions)
    slope = np.clip(slope, *np.divide(GAIN_RANGE, sharpening * CENTERS_PER_LOGIT))

    logits = level + slope * positions
    logits += _estimate_level_loss(sites, logits, sharpening)
    mean_probability = _compute_probabilities(logits[is_covered]).mean()
    min_slope = MIN_TEACHER_DEVIATION_LOGITS / max(positions[is_covered].std(), 1 << CENTER_BITS)
    slope = max(sharpening * slope, min_slope)
    level = solve_level(slope * positions[is_covered], mean_probability)

    biases = _estimate_label_biases(level + slope * positions, parent_state, importances)
    level -= np.average(biases, weights=importances)
    slope -= (importances * positions * biases).sum() / max(importances @ positions**2, 1)
    gain = slope * CENTERS_PER_LOGIT
    return Alignment(
        gain, (level - MIN_LOGIT) * CODES_PER_LOGIT - gain * pivot / (1 << CENTER_BITS)
    )


def solve_level(logits: Doubles, mean_probability: float) -> float:
    """Return the offset with which `logits` have `mean_probability`."""
    level, stride = 0.0, 16.0
    while stride > 1e-5:
        is_high = _compute_probabilities(logits + level).mean() > mean_probability
        level, stride = level + (-stride if is_high else stride), stride / 2
    return level


def _fit_typical_site(sites: SiteVotes, positions: Doubles) -> tuple[float, float]:
    """Regress each site's logits on `positions`; return the typical intercept and slope.

    The consensus is the instrument, so that a few centers that faulty sites have moved far have no
    leverage on the slope.
    """
    has_voted = sites.votes != NAN_CODE
    weights = np.stack([sites.importances, sites.importances * sites.consensus], axis=1)
    columns = np.hstack([weights, weights * positions[:, None]])
    totals, consensus_sums, sums, products = multiply_exactly(has_voted, columns).T
    vote_sums, vote_products = multiply_exactly(sites.votes * has_voted, weights).T
    means, vote_means = np.array([sums, vote_sums]) / totals.clip(min=1)
    covariances = (products - consensus_sums * means).clip(min=1)
    slopes = (vote_products - consensus_sums * vote_means) / covariances
    spacings = (sites.levels[:, MAX_CODE].astype(np.float64) - sites.levels[:, 0]) / MAX_CODE
    intercepts = sites.levels[:, 0] + spacings * (vote_means - slopes * means)
    return (
        _compute_robust_moments(intercepts)[0],
        _compute_robust_moments(spacings * slopes)[0],
    )


def _estimate_level_loss(sites: SiteVotes, logits: Doubles, sharpening: float) -> float:
    """Return how far the consensus `logits` understate the sites' level, in logits.

    Votes that scatter around the consensus have a higher mean probability than it has. That gap is
    real if the sites scatter because each knows only a part of the signal, and an artifact if they
    are merely noisy. It counts as far as the sites agree on it, or as far as they are sharpened.
    """
    probabilities, has_voted = _compute_probabilities(logits), sites.votes != NAN_CODE
    expected_sums = multiply_exactly(has_voted, np.ceil(probabilities * PROBABILITY_ONE))
    actual_sums = sites.mean_probabilities * has_voted.sum(axis=1) * PROBABILITY_ONE
    log_ratios = np.log(actual_sums.clip(min=1) / expected_sums.clip(min=1))
    variances = probabilities * (1 - probabilities)
    moments = np.array(_compute_robust_moments(log_ratios))
    gap, spread = moments * probabilities.sum() / variances.sum()
    if gap < 0:
        return float(gap)
    gap -= sites.rounding_variance * np.average(1 / 2 - probabilities, weights=variances)
    agreement = gap**2 / (gap**2 + (LEVEL_SPREAD_FACTOR * spread) ** 2)
    return float(max(gap, 0) * max(agreement, 1 - 1 / sharpening**2))


def _estimate_label_biases(logits: Doubles, parent_state: State, importances: Doubles) -> Doubles:
    """Return how far above `logits` [image] a site ends up that fits their noisy labels."""
    codes = get_teacher_codes(parent_state, include_provisional=True)
    weights, variance = importances * (codes != NAN_CODE), 0.0
    if weights.any():
        errors = codes / CODES_PER_LOGIT - logits
        variance = np.average((errors - np.average(errors, weights=weights)) ** 2, weights=weights)
    curvatures = 1 / 2 - _compute_probabilities(logits)
    return min(variance, MAX_LABEL_VARIANCE) * curvatures + PUBLICATION_BIAS_LOGITS


def _compute_robust_moments(values: Doubles) -> tuple[float, float]:
    """Return Tukey's biweight mean and a standard deviation, which start from the shortest range
    that holds a majority of `values`.
    """
    ordered, count = np.sort(values), len(values) // 2
    lengths = ordered[count:] - ordered[: len(values) - count]
    mean = ordered[lengths.argmin()] + lengths.min() / 2
    deviation = max(lengths.min() / HALF_RANGE_DEVIATIONS, 1e-9)
    for _ in range(6):
        closeness = 1 - np.square((ordered - mean) / (OUTLIER_DEVIATIONS * deviation))
        mean = np.average(ordered, weights=np.square(closeness.clip(min=0)))
    return mean, deviation


def _compute_probabilities(logits: Doubles) -> Doubles:
    return np.asarray(1 / (1 + np.exp(-logits.clip(-30, 30))))
