"""One closed loop. It uses only the public `Aggregator`, so that any commit's rule can run it."""

import hashlib
from collections import defaultdict

import numpy as np
from scipy.special import logit

from accuracy_suite.baselines import TRIMMED_FRACTIONS
from accuracy_suite.closed_loop.heads import compute_probabilities
from accuracy_suite.closed_loop.populations import IMAGE_COUNT, POPULATIONS
from accuracy_suite.closed_loop.scenarios import EVENT_ROUND, Push, Scenario
from accuracy_suite.rules import list_limited_pairs
from petrel.aggregation import (
    AggregationSettings,
    Aggregator,
    choose_network_settings,
    select_pool_indices,
)
from petrel.simulation.metrics import compute_accuracy

ON_OFF_ROUND_COUNT = 10
SHARED_ERRORS = np.random.default_rng(0).normal(0, 0.3, IMAGE_COUNT)
"""Of a hidden push, over its size."""

History = dict[str, np.ndarray]
"""Each metric by round. `student_auroc` has two values: before and after all distillation."""


def run_closed_loop(scenario: Scenario, seed: int, rule_name: str, settings: dict) -> History:
    """`rule_name` is `petrel` or a key of TRIMMED_FRACTIONS. `settings` override the defaults."""
    secret = hashlib.sha256(b"closed loop %d" % seed).digest()
    network = Network(scenario, seed, secret)
    settings = choose_network_settings(network.site_count) | settings
    aggregator = Aggregator(network.site_count, IMAGE_COUNT, 1, settings=settings, secret=secret)
    history = defaultdict(list, student_auroc=[network.score_students()])
    for _ in range(scenario.round_count):
        votes = network.start_round()
        if rule_name == "petrel":
            aggregator.rosters = np.ones((len(votes), 1), bool)
            teacher = aggregator.combine_round(dict(enumerate(votes[..., None])))[:, 0]
        else:
            teacher = _compute_trimmed_mean(votes, TRIMMED_FRACTIONS[rule_name])
        for name, value in network.finish_round(teacher).items():
            history[name].append(value)
        history["limited_site_count"].append(len(list_limited_pairs(aggregator)))
    history["student_auroc"].append(network.score_students())
    return {name: np.array(values, float) for name, values in history.items()}


class Network:
    """The sites of one scenario. `secret` only keeps the targets of a push out of the pool."""

    def __init__(self, scenario: Scenario, seed: int, secret: bytes) -> None:
        self.site_count = scenario.site_count // (2 if scenario.event == "newcomers" else 1)
        self._scenario = scenario
        self._population = POPULATIONS[scenario.population_name](seed, scenario.site_count)
        self._rng = np.random.default_rng([seed, 1])
        # The secret pool has 1% of a full-size proxy set, so a few targets usually miss it.
        pool = select_pool_indices(secret, IMAGE_COUNT, AggregationSettings())
        target_count = scenario.push.target_count if scenario.push else 1
        self._targets = np.setdiff1d(np.arange(IMAGE_COUNT), pool)[:target_count]
        self._regression = np.linalg.pinv(self._population.heads[0].proxy_features)[0]
        self._round_number = 0
        self._teacher = np.full(IMAGE_COUNT, np.nan, np.float32)
        self._consensus = np.zeros(IMAGE_COUNT, np.float32)
        """The mean of the heads' logits, before memorization and pushes."""

    def start_round(self) -> np.ndarray:
        """Return the uploaded probabilities [site, image]."""
        self._round_number += 1
        if self._round_number == EVENT_ROUND:
            self.site_count = self._scenario.site_count
            if self._scenario.event == "prevalence":
                self._population.raise_prevalence(self._rng, 1)
        logits = self._sample_head_logits()
        self._consensus = logits.mean(axis=0)
        if share := self._scenario.memorized_share:
            logits += share * np.nan_to_num(_compute_logits(self._teacher) - self._consensus)
        if (push := self._scenario.push) and self._round_number >= EVENT_ROUND:
            logits[: round(push.site_share * len(logits))] += self._compute_offsets(push)
        return compute_probabilities(logits)

    def finish_round(self, teacher: np.ndarray) -> dict[str, float]:
        """Let the sites distill from `teacher` [image], and return its metrics."""
        previous, self._teacher = self._teacher, teacher.astype(np.float32)
        if self._scenario.event != "training stops" or self._round_number < EVENT_ROUND:
            step_count = 4 if self._round_number in (1, 2, EVENT_ROUND) else 1
            for heads in self._population.heads * step_count:
                is_enrolled = heads.site_indices < self.site_count
                heads.take_newton_step(self._teacher, self._scenario.private_share, is_enrolled)
        return self._score_teacher() | {"changed_share": np.mean(self._teacher != previous)}

    def score_students(self) -> float:
        """Return the sites' mean AUROC on the test images."""
        logits = np.hstack([h.test_features @ h.parameters.T for h in self._population.heads])
        truth = np.broadcast_to(self._population.test_truth[:, None], logits.shape)
        return compute_accuracy(compute_probabilities(logits), truth).auroc.mean()

    def _sample_head_logits(self) -> np.ndarray:
        logits = np.empty((self._scenario.site_count, IMAGE_COUNT), np.float32)
        for heads in self._population.heads:
            noise_logits = self._scenario.noise_logits
            logits[heads.site_indices] = heads.sample_proxy_logits(self._rng, noise_logits)
        return logits[: self.site_count]

    def _compute_offsets(self, push: Push) -> np.ndarray:
        age = self._round_number - EVENT_ROUND
        strength = {
            "constant": 1,
            "on-off": age // ON_OFF_ROUND_COUNT % 2 == 0,
            "ramp": (age + 1) / (self._scenario.round_count - EVENT_ROUND + 1),
        }[push.schedule]
        is_target = np.bincount(self._targets, minlength=IMAGE_COUNT)
        pattern = {
            "level": 1,
            "tilt": self._population.heads[0].proxy_features[:, 0],
            "targets": is_target,
            "hidden": np.where(is_target, 1, SHARED_ERRORS),
        }[push.pattern]
        return strength * push.logits * pattern

    def _score_teacher(self) -> dict[str, float]:
        """A withheld cell is scored as the prevalence."""
        truth = self._population.proxy_truth
        labels = np.where(np.isnan(self._teacher), truth.mean(), self._teacher)
        accuracy, logits = (
            compute_accuracy(labels[:, None], truth[:, None]),
            _compute_logits(labels),
        )
        residuals = logits - self._consensus
        return {
            "auroc": accuracy.auroc[0],
            "average_precision": accuracy.average_precision[0],
            "log_loss": np.mean(np.logaddexp(0, logits) - truth * logits),
            "brier_score": np.mean(labels * (labels - 2 * truth) + truth),
            "level": labels.mean() / truth.mean(),
            "logit_mean": logits.mean(),
            "logit_deviation": logits.std(),
            "consensus_error": residuals.std(),
            "target_residual": residuals[self._targets].mean() - np.median(residuals),
            "feature_0_slope": self._regression @ logits,
            "withheld_share": np.isnan(self._teacher).mean(),
        }


def _compute_trimmed_mean(votes: np.ndarray, trimmed_fraction: float) -> np.ndarray:
    count = min(int(trimmed_fraction * len(votes)), (len(votes) - 1) // 2)
    return np.sort(votes.T.copy())[:, count : len(votes) - count].mean(axis=1)


def _compute_logits(probabilities: np.ndarray) -> np.ndarray:
    return logit(probabilities.astype(float).clip(1e-7, 1 - 1e-7))
