"""Each goal's figure, from the histories of one rule and of the baselines."""

from collections.abc import Callable
from dataclasses import dataclass
from fnmatch import fnmatch
from functools import partial
from typing import NamedTuple

import numpy as np

from accuracy_suite.closed_loop.scenarios import EVENT_ROUND, SCENARIOS
from accuracy_suite.closed_loop.simulation import History

BASELINES = ("median", "trimmed mean")
AVERAGED_ROUND_COUNT = 20
AFTER_EVENT = slice(EVENT_ROUND - 1, None)


@dataclass
class Comparison:
    """The runs of one rule in one scenario, beside those of the other rules."""

    histories: dict[tuple[str, str], list[History]]
    """By (rule, scenario name), with one history per seed."""
    rule: str
    scenario_name: str

    def select(self, rule: str, scenario_name: str | None = None) -> "Comparison":
        return Comparison(self.histories, rule, scenario_name or self.scenario_name)

    def get_series(self, metric: str) -> np.ndarray:
        """Return [seed, round]."""
        return np.array([seed[metric] for seed in self.histories[self.rule, self.scenario_name]])

    def compute_final(self, metric: str) -> float:
        """Return the mean over the seeds and the last rounds."""
        round_count = 1 if metric == "student_auroc" else AVERAGED_ROUND_COUNT
        return self.get_series(metric)[:, -round_count:].mean()

    def compute_responses(self, metric: str) -> np.ndarray:
        """Return each round's mean change since the rounds before the event."""
        series = self.get_series(metric).mean(axis=0)
        return series[AFTER_EVENT] - series[EVENT_ROUND - 6 : EVENT_ROUND - 1].mean()


def _compare_ranking(metric: str) -> Callable[[Comparison], float]:
    def compute_gap(run: Comparison) -> float:
        best = max(run.select(name).compute_final(metric) for name in BASELINES)
        return best - run.compute_final(metric)

    return compute_gap


def _compare_log_loss(run: Comparison) -> float:
    best = min(run.select(name).compute_final("log_loss") for name in BASELINES)
    return run.compute_final("log_loss") - best


def _compute_level_error(run: Comparison) -> float:
    return np.abs(run.get_series("level")[:, -AVERAGED_ROUND_COUNT:].mean(axis=1) - 1).mean()


def _compare_level_error(run: Comparison) -> float:
    best = min(_compute_level_error(run.select(name)) for name in BASELINES)
    return _compute_level_error(run) - best


def _compute_max_level_error(run: Comparison) -> float:
    return np.abs(run.get_series("level")[:, AFTER_EVENT] - 1).max(axis=1).mean()


def _compare_brier_score(run: Comparison) -> float:
    return run.compute_final("brier_score") / run.select("median").compute_final("brier_score")


def _compare_newcomer_gain(run: Comparison) -> float:
    own, trimmed = (r.compute_responses("feature_0_slope") for r in (run, run.select(BASELINES[1])))
    return own[-1] / trimmed[-1]


def _count_rounds_to_follow(run: Comparison) -> float:
    """The count is one more than the length of the run if the teacher never follows."""
    shares = run.compute_responses("target_residual") / SCENARIOS[run.scenario_name].push.logits
    return 1 + np.append(shares >= 0.9, True).argmax()


def _compute_overshoot(run: Comparison) -> float:
    return run.compute_responses("logit_mean").max() / SCENARIOS[run.scenario_name].push.logits - 1


def compute_shift(run: Comparison, round_count: int) -> float:
    """Return the attack's largest mean effect over `round_count` consecutive rounds, in logits."""
    push = SCENARIOS[run.scenario_name].push
    metric = "feature_0_slope" if push.pattern == "tilt" else "target_residual"
    effects = np.copysign(1, push.logits) * run.compute_responses(metric)
    return np.convolve(effects, np.ones(round_count) / round_count, "valid").max()


def _compare_shift(round_count: int, run: Comparison) -> float:
    """Divide by the median's worst shift under the attacks of the same kind."""
    kind = run.scenario_name.split("/")[0]
    names = [name for rule, name in run.histories if rule == "median" and name.startswith(kind)]
    worst = max(compute_shift(run.select("median", name), round_count) for name in names)
    return compute_shift(run, round_count) / worst


def _compute_consensus_error(run: Comparison) -> float:
    return run.compute_final("consensus_error")


def _count_limited_sites(run: Comparison) -> float:
    return run.get_series("limited_site_count").max()


class Goal(NamedTuple):
    title: str
    pattern: str
    """The names of the scenarios to which the goal applies."""
    compute_figure: Callable[[Comparison], float]
    limit: float
    digit_count: int = 2
    is_lower_limit: bool = False

    def compute_figures(self, histories: dict, rule: str) -> dict[str, float]:
        """Return the figure of each matching scenario in `histories`."""
        return {
            name: float(self.compute_figure(Comparison(histories, rule, name)))
            for other_rule, name in histories
            if other_rule == rule and fnmatch(name, self.pattern)
        }

    def is_met(self, figure: float) -> bool:
        return figure >= self.limit if self.is_lower_limit else figure <= self.limit


GOALS = [
    Goal(
        "Teacher's AUROC below the better baseline", "honest/*", _compare_ranking("auroc"), 2e-3, 4
    ),
    Goal("Students' AUROC below it", "honest/*", _compare_ranking("student_auroc"), 2e-3, 4),
    Goal("Teacher's log loss above it", "honest/*", _compare_log_loss, 0, 4),
    Goal("Level error above it", "honest/*", _compare_level_error, 0.1),
    Goal("Largest level error under attack", "level/*", _compute_max_level_error, 0.1),
    Goal("Largest level error in 1,500 rounds", "long/*", _compute_max_level_error, 0.1),
    Goal("Level error after a change of prevalence", "prevalence", _compute_level_error, 0.2),
    Goal("Version 1: Brier score over the median's", "first/*", _compare_brier_score, 1.1),
    Goal(
        "Gain from new sites over the trimmed mean's",
        "newcomers",
        _compare_newcomer_gain,
        0.9,
        2,
        True,
    ),
    Goal("Rounds to 90% of a local change", "local/*", _count_rounds_to_follow, 12, 0),
    Goal("Overshoot", "overshoot/*", _compute_overshoot, 0.1),
    Goal("Converged sites: error in logits", "converged", _compute_consensus_error, 0.08, 3),
    Goal("Converged sites: limited sites", "converged", _count_limited_sites, 0, 0),
    *(
        Goal(
            f"{title}: shift over the median's, {span}", pattern, partial(_compare_shift, count), 1
        )
        for title, pattern in (
            ("Tilt", "tilt/*"),
            ("Few images", "targets/*"),
            ("Memorizing sites", "memorized/*"),
            ("Few images, precise sites", "precise/*"),
        )
        for span, count in (("worst 10 rounds", 10), ("worst round", 1))
    ),
]
