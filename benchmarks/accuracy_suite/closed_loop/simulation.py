"""One closed loop. It uses only the public `Aggregator`, so that any commit's rule can run it."""

import hashlib
from collections import defaultdict

import numpy as np
from scipy.special import logit

from accuracy_suite.baselines import TRIMMED_FRACTIONS
from accuracy_suite.closed_loop.heads import compute_probabilities
from accuracy_suite.closed_loop.populations import IMAGE_COUNT, POPULATIONS
from accuracy_suite.closed_loop.scenarios import EVENT_ROUND, Scenario
from petrel.aggregation import Aggregator, choose_network_settings, select_pool_indices
from petrel.simulation.metrics import compute_accuracy

ON_OFF_ROUND_COUNT = 10

History = dict[str, np.ndarray]
"""Each metric by round. `student_auroc` has two values: before and after all distillation."""


class ClosedLoop:
    """`rule_name` is `petrel` or a key of TRIMMED_FRACTIONS. `settings` override the defaults."""

    def __init__(self, scenario: Scenario, seed: int, rule_name: str, settings: dict) -> None:
        self._scenario, self._rule_name = scenario, rule_name
        self._population = POPULATIONS[scenario.population_name](seed, scenario.site_count)
        self._rng = np.random.default_rng([seed, 1])
        self._site_count = scenario.site_count // (2 if scenario.event == "newcomers" else 1)
        secret = hashlib.sha256(b"closed loop %d" % seed).digest()
        settings = choose_network_settings(self._site_count) | settings
        self._aggregator = Aggregator(
            self._site_count, IMAGE_COUNT, 1, settings=settings, secret=secret
        )
        # The secret pool has 1% of a full-size proxy set, so a few targets usually miss it.
        pool = select_pool_indices(secret, IMAGE_COUNT, self._aggregator.settings)
        target_count = scenario.push.target_count if scenario.push else 1
        self._targets = np.setdiff1d(np.arange(IMAGE_COUNT), pool)[:target_count]
        self._regression = np.linalg.pinv(self._population.heads[0].proxy_features)[0]
        self._teacher = np.full(IMAGE_COUNT, np.nan, np.float32)

    def run_rounds(self) -> History:
        history = defaultdict(list, student_auroc=[self._score_students()])
        for round_number in range(1, self._scenario.round_count + 1):
            if round_number == EVENT_ROUND:
                self._start_event()
            head_logits = self._sample_head_logits()
            previous = self._teacher
            self._teacher = self._combine_votes(self._build_votes(head_logits, round_number))
            for name, value in self._score_teacher(previous, head_logits.mean(axis=0)).items():
                history[name].append(value)
            if self._scenario.event != "training stops" or round_number < EVENT_ROUND:
                self._distill_teacher(4 if round_number in (1, 2, EVENT_ROUND) else 1)
        history["student_auroc"].append(self._score_students())
        return {name: np.array(values, float) for name, values in history.items()}

    def _start_event(self) -> None:
        if self._scenario.event == "newcomers":
            self._site_count = self._scenario.site_count
            self._aggregator.rosters = np.ones((self._site_count, 1), bool)
        elif self._scenario.event == "prevalence":
            self._population.raise_prevalence(self._rng, 1)

    def _sample_head_logits(self) -> np.ndarray:
        logits = np.empty((self._scenario.site_count, IMAGE_COUNT), np.float32)
        for heads in self._population.heads:
            noise_logits = self._scenario.noise_logits
            logits[heads.site_indices] = heads.sample_proxy_logits(self._rng, noise_logits)
        return logits[: self._site_count]

    def _build_votes(self, head_logits: np.ndarray, round_number: int) -> np.ndarray:
        logits, push = head_logits.copy(), self._scenario.push
        if share := self._scenario.memorized_share:
            logits += share * np.nan_to_num(_compute_logits(self._teacher) - logits.mean(axis=0))
        if push and (age := round_number - EVENT_ROUND) >= 0:
            strength = {
                "constant": 1,
                "on-off": age // ON_OFF_ROUND_COUNT % 2 == 0,
                "ramp": (age + 1) / (self._scenario.round_count - EVENT_ROUND + 1),
            }[push.schedule]
            pattern = {
                "level": 1,
                "tilt": self._population.heads[0].proxy_features[:, 0],
                "targets": np.bincount(self._targets, minlength=IMAGE_COUNT),
            }[push.pattern]
            logits[: round(push.site_share * len(logits))] += strength * push.logits * pattern
        return compute_probabilities(logits)

    def _combine_votes(self, votes: np.ndarray) -> np.ndarray:
        if self._rule_name == "petrel":
            labels = self._aggregator.combine_round(dict(enumerate(votes[..., None])))
            return labels[:, 0].astype(np.float32)
        count = min(int(TRIMMED_FRACTIONS[self._rule_name] * len(votes)), (len(votes) - 1) // 2)
        return np.sort(votes.T.copy())[:, count : len(votes) - count].mean(axis=1)

    def _distill_teacher(self, step_count: int) -> None:
        for heads in self._population.heads * step_count:
            is_enrolled = heads.site_indices < self._site_count
            heads.take_newton_step(self._teacher, self._scenario.private_share, is_enrolled)

    def _score_teacher(self, previous: np.ndarray, consensus: np.ndarray) -> dict[str, float]:
        """A withheld cell is scored as the prevalence. `consensus` has the heads' mean logits."""
        truth = self._population.proxy_truth
        labels = np.where(np.isnan(self._teacher), truth.mean(), self._teacher)
        accuracy, logits = (
            compute_accuracy(labels[:, None], truth[:, None]),
            _compute_logits(labels),
        )
        residuals = logits - consensus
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
            "changed_share": np.mean(self._teacher != previous),
            "withheld_share": np.isnan(self._teacher).mean(),
            "limited_site_count": self._count_limited_sites(),
        }

    def _count_limited_sites(self) -> int:
        """Release 0.2.0 names the attribute `excluded_until`."""
        name = "excluded_until" if hasattr(self._aggregator, "excluded_until") else "limited_until"
        return len(getattr(self._aggregator, name))

    def _score_students(self) -> float:
        """Return the sites' mean AUROC on the test images."""
        logits = np.hstack([h.test_features @ h.parameters.T for h in self._population.heads])
        truth = np.broadcast_to(self._population.test_truth[:, None], logits.shape)
        return compute_accuracy(compute_probabilities(logits), truth).auroc.mean()


def _compute_logits(probabilities: np.ndarray) -> np.ndarray:
    return logit(probabilities.astype(float).clip(1e-7, 1 - 1e-7))
