"""Estimates a site's deviation from the versions around an event, and scores the estimates."""

from collections.abc import Callable
from dataclasses import replace
from itertools import product
from typing import NamedTuple

import numpy as np
from scipy.linalg import eigh

from leak_suite.models import SITE_COUNT, Models
from leak_suite.trials import LASTING_EVENTS, MISS_PERIOD, Observation

WHITE_RATIOS, MASK_RATIOS = (0.1, 1, 10), (0, 1, 10, 100)
"""The assumed variances of the noise and of the secret weights' effect, over the deviation's."""
SPAN_SIZE_RATIOS = (0.25, 0.5, 0.75, 1, 1.25)
FOLD_COUNT = 4


class Score(NamedTuple):
    """The R² of the site's deviation, minus `chance`: its R² in the run without the event."""

    above_chance: float
    standard_error: float
    maximum: float
    chance: float


def score_filter_reader(models: Models, observations: list[Observation], window: int) -> Score:
    """Score the best linear filter over `window` versions on each side of the event.

    The filter is fitted to the other trials, as a reader could fit it to a simulation. It undoes
    the smoothing and averages the noise of any rule. A Wiener filter over the basis follows; it
    suppresses the directions in which the teacher also moves without an event.
    """
    targets = models.deviations[[_get_target(observation) for observation in observations], :-1]
    features = np.array([_average_versions(observation, window) for observation in observations])
    folds = np.array([observation.trial_index % FOLD_COUNT for observation in observations])
    filters = {
        fold: np.linalg.lstsq(
            np.concatenate(features[folds != fold]), targets[folds != fold].ravel(), rcond=1e-4
        )[0]
        for fold in set(folds)
    }
    prior = _compute_covariance(models.deviations[SITE_COUNT:, :-1])
    white = np.eye(len(prior)) / len(prior)

    def list_estimates(observation: Observation) -> list[np.ndarray]:
        weights = filters[observation.trial_index % FOLD_COUNT]
        estimate = _average_versions(observation, window) @ weights
        mask = _compute_covariance(_list_changes(observation, window))
        return [estimate] + [
            prior @ np.linalg.solve(prior + white_ratio * white + mask_ratio * mask, estimate)
            for white_ratio, mask_ratio in product(WHITE_RATIOS, MASK_RATIOS)
        ]

    return select_best_score(models, observations, list_estimates)


def score_span_reader(models: Models, observations: list[Observation], site_count: int) -> Score:
    """Score the reader that learns the span of the sites' deviations before and after the event.

    Secret weights move the teacher within that span. The direction that it loses with a departed
    site, or gains with a new model, isolates that site's weight, and a regression its deviation.
    """

    def list_estimates(observation: Observation) -> list[np.ndarray]:
        sizes = [round(ratio * site_count) for ratio in SPAN_SIZE_RATIOS]
        return [_estimate_from_span(observation, size) for size in sizes]

    return select_best_score(models, observations, list_estimates)


def _get_target(observation: Observation) -> int:
    is_new = observation.event == "new model"
    return observation.new_model_index if is_new else observation.site_index


def _average_versions(observation: Observation, window: int) -> np.ndarray:
    """Return [coefficient, group]: the means of groups of versions, minus their common mean."""
    if observation.event == "repeated misses":
        after = observation.after[: max(window, MISS_PERIOD)]
        groups = [after[phase::MISS_PERIOD] for phase in range(MISS_PERIOD)]
    else:
        groups = [
            group
            for versions in (observation.before[::-1][:window], observation.after[:window])
            for group in np.split(versions, 2 ** np.arange((len(versions) - 1).bit_length()))
        ]
    means = np.array([group.mean(axis=0) for group in groups])
    return (means - means.mean(axis=0)).T


def _list_changes(observation: Observation, window: int) -> np.ndarray:
    """Return the changes between consecutive versions that the event does not affect."""
    sides = [observation.before[-window:]]
    if observation.event in LASTING_EVENTS:
        sides.append(observation.after[MISS_PERIOD:window])
    return np.concatenate([np.diff(versions, axis=0) for versions in sides])


def _compute_covariance(rows: np.ndarray) -> np.ndarray:
    """The result has trace 1, or is 0."""
    return np.asarray(rows.T @ rows / (np.square(rows).sum() + 1e-12), np.float64)


def _estimate_from_span(observation: Observation, span_size: int) -> np.ndarray:
    present, absent = observation.before, observation.after
    if observation.event == "new model":
        present, absent = absent, present
    step = present.mean(axis=0) - absent.mean(axis=0)
    present, absent = np.diff(present, axis=0), np.diff(absent, axis=0)
    axes = np.linalg.svd(present, full_matrices=False)[2][: min(span_size, len(absent) // 2)]
    covariances = [rows.T @ rows for rows in (present @ axes.T, absent @ axes.T)]
    ridge = (1e-6 * covariances[1].trace() + 1e-12) * np.eye(len(axes))
    direction = eigh(covariances[0], covariances[1] + ridge)[1][:, -1] @ axes
    estimate = present.T @ (present @ direction) - absent.T @ (absent @ direction)
    return estimate * np.sign(step @ direction)


def select_best_score(
    models: Models, observations: list[Observation], list_estimates: Callable
) -> Score:
    """Return the score of the variant of the reader that is furthest above chance."""

    def compute_shares(observation: Observation) -> np.ndarray:
        """A negative correlation counts as 0."""
        deviation = models.deviations[_get_target(observation)]
        estimates = np.array(list_estimates(observation))
        norms = np.linalg.norm(estimates, axis=1) * np.linalg.norm(deviation) + 1e-12
        return np.square((estimates @ deviation[:-1] / norms).clip(min=0))

    shares = np.array([compute_shares(each) for each in observations])
    chances = np.array([compute_shares(replace(each, after=each.control)) for each in observations])
    best = (shares - chances).mean(axis=0).argmax()
    gains = shares[:, best] - chances[:, best]
    error = gains.std(ddof=1) / np.sqrt(len(gains))
    return Score(gains.mean(), error, gains.max(), chances[:, best].mean())
