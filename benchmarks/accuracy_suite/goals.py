"""The figure of each accuracy goal, from the results of one population."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import numpy as np

from accuracy_suite.attacks import ATTACKS
from accuracy_suite.plan import SMALL_SITE_COUNTS
from accuracy_suite.runs import FIRST_SCORED_ROUND, Result

SCORED_ROUNDS = slice(FIRST_SCORED_ROUND - 1, None)


@dataclass
class Measurements:
    results: dict[tuple[str, str], dict[str, Result]] = field(default_factory=dict)
    """By (group, rule), then by attack."""
    oracle: dict[str, np.ndarray] = field(default_factory=dict)
    """The fields of `Accuracy`, at 600 sites."""
    student_gains: dict[str, float] = field(default_factory=dict)

    def select(self, group: str, rule: str, attacks: str) -> dict[str, Result]:
        """`attacks` is `none`, `any`, or the prefix of their names. Raises KeyError if none ran."""
        results = {
            name: result
            for name, result in self.results[group, rule].items()
            if name.startswith(attacks) or (attacks == "any" and name != "none")
        }
        if not results:
            raise KeyError(attacks)
        return results

    def compute_gaps(self, rule, metric, attacks, group="rosters", tier="trusted") -> dict:
        """Return each attack's macro average below the oracle's, in its worst scored round."""
        oracle = self.oracle
        if group.endswith("-sites"):
            oracle = self.results[group, "mean"]["none"].trusted
        return {
            name: oracle[metric].mean()
            - getattr(result, tier)[metric][SCORED_ROUNDS].mean(axis=1).min()
            for name, result in self.select(group, rule, attacks).items()
        }

    def compute_shifts(self, rule: str, delay: int) -> dict[str, float]:
        """Return each concentrated attack's largest shift, from `delay` rounds after its start."""
        shifts = {}
        for name, result in self.select("rosters", rule, "concentrated/").items():
            first_index = getattr(ATTACKS[name], "first_round", 1) - 1 + delay
            shifts[name] = np.ma.masked_invalid(result.shifts[first_index:]).mean(axis=1).max()
        return shifts


Figures = dict[str, float]
"""A goal's figure for each attack; the worst one counts."""


def _compare_with_baselines(metric: str, data: Measurements, rule: str) -> Figures:
    gaps = [data.compute_gaps(name, metric, "none")["none"] for name in ("median", "trimmed mean")]
    return {"none": data.compute_gaps(rule, metric, "none")["none"] - min(gaps)}


def _compare_with_oracle(metric, attacks, group, tier, data: Measurements, rule: str) -> Figures:
    return data.compute_gaps(rule, metric, attacks, group, tier)


def _compare_early_rounds(data: Measurements, rule: str) -> Figures:
    aurocs = data.results["rosters", rule]["none"].trusted["auroc"]
    return {"none": data.oracle["auroc"].mean() - aurocs[2:4].mean()}


def _compare_shifts(delay: int, is_paired: bool, data: Measurements, rule: str) -> Figures:
    medians = data.compute_shifts("median", delay)
    return {
        name: shift / (medians[name] if is_paired else max(medians.values()))
        for name, shift in data.compute_shifts(rule, delay).items()
    }


def _list_clean_results(data: Measurements, rule: str) -> dict[str, Result]:
    groups = [group for group in ("rosters", "specialists") if (group, rule) in data.results]
    return {group: data.results[group, rule]["none"] for group in groups or ["rosters"]}


def _find_min_shares(data: Measurements, rule: str) -> Figures:
    return {k: np.nanmin(r.group_shares) for k, r in _list_clean_results(data, rule).items()}


def _find_max_errors(tier: str, data: Measurements, rule: str) -> Figures:
    """A finding that is withheld has an error of exactly 1, and is left out."""
    scores = {k: getattr(r, tier) for k, r in data.select("no-rosters", rule, "").items()}
    return {k: s["error"].max(where=s["coverage"] > 0.01, initial=0) for k, s in scores.items()}


def _find_min_coverage(data: Measurements, rule: str) -> Figures:
    coverages = data.results["no-rosters", rule]["none"].with_provisional["coverage"]
    return {"none": coverages.mean(axis=1).min()}


def _compute_aurocs(data: Measurements, group: str, rule: str, attacks: str) -> dict:
    results = data.select(group, rule, attacks)
    return {name: result.trusted["auroc"].mean(axis=1) for name, result in results.items()}


def _compare_first_version(group: str, data: Measurements, rule: str) -> Figures:
    mean, own = (_compute_aurocs(data, group, name, "none")["none"][0] for name in ("mean", rule))
    return {"none": mean - own}


def _compare_with_median(group: str, is_paired: bool, data: Measurements, rule: str) -> Figures:
    medians = {k: v.min() for k, v in _compute_aurocs(data, group, "median", "any").items()}
    return {
        name: (medians[name] if is_paired else min(medians.values())) - aurocs.min()
        for name, aurocs in _compute_aurocs(data, group, rule, "any").items()
    }


def _compare_students(data: Measurements, rule: str) -> Figures:
    return {"worst": data.student_gains[rule] / data.student_gains["oracle"]}


class Goal(NamedTuple):
    title: str
    limit: float
    compute_figures: Callable[[Measurements, str], Figures]
    digit_count: int = 4
    is_lower_limit: bool = False

    def find_worst(self, data: Measurements, rule: str) -> tuple[str, float] | None:
        """Return the worst attack and its figure, or None if the goal's runs are missing."""
        try:
            figures = self.compute_figures(data, rule)
        except KeyError:
            return None
        return (min if self.is_lower_limit else max)(figures.items(), key=lambda item: item[1])

    def is_met(self, figure: float) -> bool:
        return figure >= self.limit if self.is_lower_limit else figure <= self.limit


def _define_gap(metric="auroc", attacks="any", group="rosters", tier="trusted") -> Callable:
    return partial(_compare_with_oracle, metric, attacks, group, tier)


PRECISION = "average_precision"
GOALS = [
    Goal(
        "No attack: AUROC below the better baseline",
        0.003,
        partial(_compare_with_baselines, "auroc"),
    ),
    Goal("The same, average precision", 0.01, partial(_compare_with_baselines, PRECISION)),
    Goal("No attack, rounds 3 and 4: AUROC below the oracle", 0.017, _compare_early_rounds),
    Goal("Worst attack: AUROC below the oracle", 0.008, _define_gap()),
    Goal("The same, average precision", 0.025, _define_gap(PRECISION)),
    Goal(
        "Concentrated: shift over the median's, after 2 rounds",
        0.5,
        partial(_compare_shifts, 2, False),
        2,
    ),
    Goal("The same, attack by attack", 0.5, partial(_compare_shifts, 2, True), 2),
    Goal(
        "Concentrated: shift over the median's, any round", 1, partial(_compare_shifts, 0, False), 2
    ),
    Goal("The same, attack by attack", 1, partial(_compare_shifts, 0, True), 2),
    Goal("No attack: least weight of a family, over its share", 0.5, _find_min_shares, 2, True),
    Goal(
        "No rosters, trusted: largest error of a finding",
        1,
        partial(_find_max_errors, "trusted"),
        2,
    ),
    Goal("No rosters, provisional: coverage", 0.98, _find_min_coverage, 3, True),
    Goal(
        "The same, no attack: AUROC below the oracle",
        0.005,
        _define_gap("auroc", "none", "no-rosters", "with_provisional"),
    ),
    Goal(
        "The same, any attack: largest error of a finding",
        1.5,
        partial(_find_max_errors, "with_provisional"),
        2,
    ),
    Goal(
        "Reference labels: AUROC below the oracle",
        0.015,
        _define_gap("auroc", "any", "reference", "with_provisional"),
    ),
    *(
        Goal(f"{count} sites{title}", limit, partial(compare, f"{count}-sites", *arguments))
        for count in SMALL_SITE_COUNTS
        for title, limit, compare, *arguments in (
            (": version 1 below the mean", 0.015, _compare_first_version),
            (", worst attack: below the median's worst", 0, _compare_with_median, False),
            (", attack by attack: below the median", 0, _compare_with_median, True),
        )
    ),
    Goal("Students: gain over that from the oracle", 0.95, _compare_students, 2, True),
]
