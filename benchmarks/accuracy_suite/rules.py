"""The combining rules under one interface: a function from a round's codes to its `Teacher`."""

import hashlib
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from accuracy_suite.baselines import compute_baselines
from accuracy_suite.trials import Trial
from petrel import aggregation


class Teacher(NamedTuple):
    trusted: np.ndarray
    """Probabilities [image, finding]; NaN is a withheld cell."""
    with_provisional: np.ndarray
    weights: np.ndarray
    """[site, finding]"""
    exclusions: list[tuple[int, int]]
    """Every (site index, finding index) that the audit has excluded so far."""


Rule = Callable[[np.ndarray], Teacher]


def _list_arguments(trial: Trial) -> dict:
    population = trial.population
    return {
        "site_count": population.site_count,
        "image_count": population.image_count,
        "finding_count": population.finding_count,
        "rosters": trial.may_vote if trial.has_rosters else None,
        "secret": hashlib.sha256(trial.scenario.name.encode()).digest(),
    }


def create_petrel(trial: Trial, settings: dict, reference_positive_count: int) -> Rule:
    arguments = _list_arguments(trial)
    if reference_positive_count:
        arguments["reference_labels"] = trial.draw_reference_labels(reference_positive_count)
    settings = aggregation.choose_network_settings(trial.population.site_count) | settings
    aggregator = aggregation.Aggregator(**arguments, settings=settings)

    def combine(votes: np.ndarray) -> Teacher:
        labels = aggregator.combine_codes(list(range(len(votes))), votes)
        return Teacher(
            labels,
            aggregator.get_labels(include_provisional=True),
            aggregator.statistics.weights,
            list_limited_pairs(aggregator),
        )

    return combine


def list_limited_pairs(aggregator: aggregation.Aggregator) -> list[tuple[int, int]]:
    """Return (site index, finding index) pairs."""
    return list(aggregator.excluded_until)


def create_baselines(trial: Trial) -> dict[str, Rule]:
    """Return the plain rules, which share one sort of each distinct set of uploads."""
    results = {}

    def create_rule(name: str) -> Rule:
        def combine(votes: np.ndarray) -> Teacher:
            key = hashlib.sha256(votes[trial.population.is_bad]).digest()
            if key not in results:
                results[key] = compute_baselines(votes, trial.may_vote)
            return Teacher(results[key][name], results[key][name], trial.may_vote, [])

        return combine

    return {name: create_rule(name) for name in ("mean", "median", "trimmed mean")}
