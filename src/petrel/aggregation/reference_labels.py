"""Lowers the weight of sites whose deviations from the consensus oppose the operator's labels.

Accuracy on the labelled images never raises a weight, because colluders may know the truth.
"""

import numpy as np

from petrel.aggregation.consensus import MEAN_SCORE, SCORES_PER_DEVIATION
from petrel.aggregation.levels import Doubles, Mask
from petrel.protocol.codes import NAN_CODE, Codes

ITERATION_COUNT = 12
LEARNING_RATE = 0.25
TOLERANCE = 0.3
"""In standard errors. A site that opposes the labels by less keeps its weight."""
NEWTON_STEP_COUNT = 8
RIDGE = 0.1


def compute_reference_weights(scores: Codes, labels: Mask) -> Doubles:
    """Return a factor up to 1 for each site, from its standard `scores` [site, labelled image].

    The consensus improves as weights fall, so the comparison is repeated. The last bits of the
    result depend on the CPU; the caller rounds them away.
    """
    weights, penalties = np.ones(len(scores)), np.zeros(len(scores))
    if labels.all() or not labels.any():
        return weights
    has_voted = (scores != NAN_CODE).astype(np.float64)
    values = (scores - float(MEAN_SCORE)) / SCORES_PER_DEVIATION * has_voted
    for _ in range(ITERATION_COUNT):
        consensus = weights @ values / np.maximum(weights @ has_voted, 1e-9)
        errors = labels - _fit_probabilities(consensus, labels)
        residuals = (values - consensus).clip(-1, 1) * has_voted
        standard_errors = np.sqrt(np.square(residuals) @ np.square(errors)) + 1e-9
        penalties -= LEARNING_RATE * np.minimum(residuals @ errors / standard_errors + TOLERANCE, 0)
        weights = np.exp(penalties.min() - penalties)
    return weights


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
