"""A reader that decodes the secret mask, instead of averaging it away.

A site is downweighted or not, so each version adds 0 or 1 times its deviation to the teacher. The
reader undoes the smoothing, and searches for projections of the versions that take two values.
Each is one site's mask, and a regression on the masks gives the deviations. The event only selects
among them: that site's mask is 0 in every round in which it is absent.
"""

import numpy as np
from scipy.special import softmax

from leak_suite.models import Models
from leak_suite.readers import Score, select_best_score
from leak_suite.trials import MISS_PERIOD, Observation

DECAY_FACTOR = 0.87
"""The assumed share of a version's distance from its resting point that the next one keeps."""
TEMPERATURES = np.concatenate([np.linspace(0.35, 0.15, 200), np.zeros(5)])
START_COUNT = 600
MAX_MASK_CORRELATION = 0.7
MIN_VERSIONS_PER_AXIS = 3
RIDGE = 2
ERROR_RATE = 0.1
"""The assumed share of a decoded mask's values that are wrong."""


def score_separation_reader(
    models: Models, observations: list[Observation], site_count: int
) -> Score:
    """Score the reader that separates the sites' masks, and selects one by the event."""

    def list_estimates(observation: Observation) -> list[np.ndarray]:
        versions = np.concatenate([observation.before, observation.after]).astype(np.float64)
        inputs = versions[1:] - DECAY_FACTOR * versions[:-1]
        inputs -= inputs.mean(axis=0)
        axis_count = min(site_count, len(inputs) // MIN_VERSIONS_PER_AXIS)
        axes = np.linalg.svd(inputs, full_matrices=False)[0][:, :axis_count].astype(np.float32)
        is_absent = _mark_absences(observation)[1:]
        masks = _select_distinct_masks(axes, _search_masks(axes, is_absent))
        return _estimate_deviations(inputs, masks, is_absent)

    return select_best_score(models, observations, list_estimates)


def _mark_absences(observation: Observation) -> np.ndarray:
    """Return [version]: the target model had no part in it."""
    ages = np.arange(-len(observation.before), len(observation.after))
    return {
        "missed upload": ages == 0,
        "repeated misses": (ages >= 0) & (ages % MISS_PERIOD == 0),
        "departure": ages >= 0,
        "new model": ages < 0,
    }[observation.event]


def _search_masks(axes: np.ndarray, is_absent: np.ndarray) -> np.ndarray:
    """Return masks [version, start] that are nearly in the span of the orthonormal `axes`.

    Annealing alternates between that span and values of 0 or 1. Every second start is held at 0
    where `is_absent`.
    """
    generator = np.random.default_rng(0)
    is_allowed = ~np.outer(is_absent, np.arange(START_COUNT) % 2 == 1)
    masks = (is_allowed & (generator.random(is_allowed.shape) < 0.5)).astype(np.float32)
    for temperature in TEMPERATURES.tolist():
        fitted = axes @ (axes.T @ masks)
        fitted *= masks.std(axis=0) / (fitted.std(axis=0) + 1e-9)
        fitted += temperature * generator.standard_normal(fitted.shape, np.float32)
        masks = (is_allowed & (fitted + masks.mean(axis=0) > 0.5)).astype(np.float32)
    return masks


def _select_distinct_masks(axes: np.ndarray, masks: np.ndarray) -> np.ndarray:
    """Keep at most one mask per axis, by descending share of its variance in their span."""
    centered = masks - masks.mean(axis=0)
    centered /= np.sqrt(np.square(centered).sum(axis=0) + 1)
    correlations, kept = np.abs(centered.T @ centered), []
    for index in np.argsort(-np.square(axes.T @ centered).sum(axis=0)):
        if not (correlations[index, kept] > MAX_MASK_CORRELATION).any():
            kept.append(index)
    return masks[:, kept[: axes.shape[1]]]


def _estimate_deviations(
    inputs: np.ndarray, masks: np.ndarray, is_absent: np.ndarray
) -> list[np.ndarray]:
    """Return estimates of the absent site's deviation, by separate and by joint regression.

    One pair weights the masks by their likelihood under the event, in both orientations. The other
    takes the first mask that is 0 in every absence, since a long one favours spurious masks.
    """
    centered = masks - masks.mean(axis=0)
    gram = centered.T @ centered + RIDGE * np.eye(masks.shape[1])
    products = centered.T @ inputs
    regressions = products / gram.diagonal()[:, None], np.linalg.solve(gram, products)
    candidates = ERROR_RATE + (1 - 2 * ERROR_RATE) * np.hstack([1 - masks, masks])
    ratios = candidates[is_absent] / candidates[~is_absent].mean(axis=0)
    weights = np.subtract(*np.split(softmax(np.log(ratios).sum(axis=0, dtype=np.float64)), 2))
    first_index = masks[is_absent].sum(axis=0).argmin()
    return [estimate for rows in regressions for estimate in (weights @ rows, rows[first_index])]
