"""Accuracy of predictions, in expectation over labels that are drawn from the true probability."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import rel_entr

from petrel.protocol.ranking import compute_ranking_scores

MIN_PROBABILITY = 1e-6


class Accuracy(NamedTuple):
    """Each field has one value per finding; its mean is the macro average."""

    auroc: NDArray[np.float64]
    average_precision: NDArray[np.float64]
    error: NDArray[np.float64]
    """KL divergence from the truth, divided by that of the prevalence: 1 is uninformative."""
    coverage: NDArray[np.float64]


def compute_accuracy(probabilities: NDArray[Any], truth: NDArray[Any]) -> Accuracy:
    """Score `probabilities` [image, finding]. NaN is scored as the finding's prevalence."""
    columns = zip(probabilities.T.astype(np.float64), truth.T.astype(np.float64), strict=True)
    return Accuracy(*np.array([_score_finding(*column) for column in columns]).T)


def _score_finding(scores: NDArray[np.float64], truth: NDArray[np.float64]) -> list[float]:
    is_missing = np.isnan(scores)
    prevalence = truth.mean()
    scores = np.where(is_missing, prevalence, scores)
    error = _compute_divergence(truth, scores) / _compute_divergence(truth, prevalence)
    return [*compute_ranking_scores(scores, truth), error, 1 - is_missing.mean()]


def _compute_divergence(truth: NDArray[np.float64], scores: Any) -> float:
    scores = np.clip(scores, MIN_PROBABILITY, 1 - MIN_PROBABILITY)
    return float((rel_entr(truth, scores) + rel_entr(1 - truth, 1 - scores)).mean())
