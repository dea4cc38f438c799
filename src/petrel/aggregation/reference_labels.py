"""Lowers the weight of sites whose deviations from the consensus oppose the operator's labels.

Accuracy on the labelled images never raises a weight, because colluders may know the truth.
The labels also bound a finding's prevalence, although the operator chooses how many are positive.
"""

import numpy as np

from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.consensus import MEAN_SCORE, SCORES_PER_DEVIATION
from petrel.aggregation.levels import Doubles, Mask
from petrel.protocol.codes import NAN_CODE, Codes

ITERATION_COUNT = 12
LEARNING_RATE = 0.25
TOLERANCE = 0.3
"""In standard errors. A site that opposes the labels by less keeps its weight."""
INVERTED_Z_SCORE = -3
INVERTED_PENALTY = 10
"""A site that ranks the negatives above the positives starts with almost no weight."""
NEWTON_STEP_COUNT = 8
RIDGE = 0.1
CONFIDENCE_Z_SCORE = 2


def compute_reference_weights(scores: Codes, labels: Mask) -> Doubles:
    """Return a factor up to 1 for each site, from its standard `scores` [site, labelled image].

    The consensus improves as weights fall, so the comparison is repeated. The last bits of the
    result depend on the CPU; the caller rounds them away.
    """
    if labels.all() or not labels.any():
        return np.ones(len(scores))
    values, has_voted = _decode_scores(scores)
    penalties = INVERTED_PENALTY * find_inverted_sites(scores, labels).astype(np.float64)
    for _ in range(ITERATION_COUNT):
        weights = np.exp(penalties.min() - penalties)
        consensus = weights @ values / np.maximum(weights @ has_voted, 1e-9)
        residuals = (values - consensus).clip(-1, 1) * has_voted
        z_scores = _compute_z_scores(residuals, labels - _fit_probabilities(consensus, labels))
        penalties -= LEARNING_RATE * np.minimum(z_scores + TOLERANCE, 0)
    return np.asarray(np.exp(penalties.min() - penalties))


def find_inverted_sites(scores: Codes, labels: Mask) -> Mask:
    """Return the sites that clearly rank the negatives above the positives.

    Unlike a weight, this depends only on a site's own `scores`, so colluders cannot cause it.
    """
    values, has_voted = _decode_scores(scores)
    centered = values - values.sum(axis=1, keepdims=True) / has_voted.sum(1, keepdims=True).clip(1)
    return _compute_z_scores(centered * has_voted, labels - labels.mean()) < INVERTED_Z_SCORE


def compute_max_prevalence(sample_scores: Integers, positive_scores: Integers) -> float:
    """Return an upper bound on the share of positives among the sampled images.

    For every threshold t, P(score >= t) >= prevalence * P(score >= t | positive). That holds for
    any scores [image], if the labelled positives are typical. The negatives would give a lower
    bound, but an error of a few percent in it would overstate a rare finding many times.
    """
    _, max_shares = _compute_tail_shares(sample_scores, positive_scores)
    min_recalls, _ = _compute_tail_shares(positive_scores, positive_scores)
    return float((max_shares / min_recalls).min(initial=1))


def _compute_tail_shares(scores: Integers, thresholds: Integers) -> tuple[Doubles, Doubles]:
    """Return the Wilson interval of the share of `scores` that reach each of `thresholds`."""
    total, padding = max(len(scores), 1), CONFIDENCE_Z_SCORE**2
    counts = len(scores) - np.sort(scores).searchsorted(thresholds)
    centers = counts + padding / 2
    radii = CONFIDENCE_Z_SCORE * np.sqrt(counts * (total - counts) / total + padding / 4)
    return (centers - radii) / (total + padding), (centers + radii) / (total + padding)


def _decode_scores(scores: Codes) -> tuple[Doubles, Doubles]:
    """Return the scores in deviations, with 0 for an abstention, and a 1 for each vote."""
    has_voted = (scores != NAN_CODE).astype(np.float64)
    return (scores - float(MEAN_SCORE)) / SCORES_PER_DEVIATION * has_voted, has_voted


def _compute_z_scores(values: Doubles, errors: Doubles) -> Doubles:
    """Return the evidence that each row of `values` [site, image] rises with `errors` [image]."""
    return np.asarray(values @ errors / (np.sqrt(np.square(values) @ np.square(errors)) + 1e-9))


def _fit_probabilities(consensus: Doubles, labels: Mask) -> Doubles:
    """Return the predictions of a logistic regression of `labels` on `consensus`."""
    design = np.stack([np.ones(len(consensus)), consensus], axis=1)
    coefficients, probabilities = np.zeros(2), np.full(len(consensus), 0.5)
    for _ in range(NEWTON_STEP_COUNT):
        hessian = design.T * (probabilities * (1 - probabilities)) @ design + RIDGE * np.eye(2)
        gradient = design.T @ (labels - probabilities) - RIDGE * coefficients
        coefficients += np.linalg.solve(hessian, gradient)
        probabilities = (1 + np.tanh(design @ coefficients / 2)) / 2
    return probabilities
