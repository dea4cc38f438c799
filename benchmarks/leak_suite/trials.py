"""Runs a rule through each event, and records the coefficients of every published teacher."""

from copy import deepcopy
from dataclasses import dataclass

import numpy as np
from accuracy_suite.baselines import compute_baselines

from leak_suite.models import SITE_COUNT, Models
from petrel import aggregation
from petrel.protocol.codes import NAN_CODE, encode_by_finding

WARM_UP_ROUND_COUNT = 16
MISS_PERIOD = 8
"""In rounds: the interval of the repeated misses, and how long a reader follows a single one."""
LASTING_EVENTS = ("departure", "new model")
EVENTS = ("missed upload", "repeated misses", *LASTING_EVENTS)
BATCH_ROUND_COUNT = 32


@dataclass(frozen=True)
class Observation:
    """Arrays are [version, coefficient]. The event is in the first version of `after`, and
    `control` has the same versions without the event."""

    event: str
    trial_index: int
    site_index: int
    new_model_index: int
    before: np.ndarray
    after: np.ndarray
    control: np.ndarray


class _Baseline:
    """A plain rule with the interface of `Aggregator`. Equal uploads give an equal teacher."""

    def __init__(self, name: str) -> None:
        self._name, self._teachers = name, {}

    def combine_codes(self, site_indices: list[int], votes: np.ndarray) -> np.ndarray:
        key = (len(site_indices), votes[:, :, :64].tobytes())
        if key not in self._teachers:
            may_vote = np.ones(votes.shape[:2], bool)
            self._teachers[key] = compute_baselines(votes, may_vote)[self._name]
        return self._teachers[key]


@dataclass(frozen=True)
class Experiment:
    """All other sites upload the same votes in every round, so only the rule masks an event."""

    models: Models
    rule_name: str
    site_count: int
    window: int
    events: tuple[str, ...]
    branch_count: int
    overrides: dict

    def run_trial(self, trial_index: int) -> list[Observation]:
        """Run a new network with a new secret, then branch into each event from its state."""
        models = self.models
        generator = models.population.create_rng(f"trial {self.site_count}", trial_index)
        members, spares = np.split(generator.permutation(SITE_COUNT), [self.site_count])
        everyone = list(range(self.site_count)), models.votes[members]
        rule = self._create_rule(generator.bytes(32))
        before = _record_versions(models, rule, [everyone] * (WARM_UP_ROUND_COUNT + self.window))
        before = before[-self.window :]
        control = _record_versions(
            models, deepcopy(rule), [everyone] * max(self.window, MISS_PERIOD)
        )
        observations = []
        for event in self.events * self.branch_count:
            row, spare = int(generator.integers(self.site_count)), int(generator.choice(spares))
            uploads = self._plan_uploads(event, everyone, row, models.votes[spare])
            after = _record_versions(models, deepcopy(rule), uploads)
            versions = before, after, control[: len(after)]
            observations.append(Observation(event, trial_index, members[row], spare, *versions))
        return observations

    def _create_rule(self, secret: bytes):
        if self.rule_name != "petrel":
            return _Baseline(self.rule_name)
        # Commit 039d992 has no settings for small networks.
        choose_settings = getattr(aggregation, "choose_network_settings", lambda _: {})
        settings = choose_settings(self.site_count) | {"enable_audit": False} | self.overrides
        return aggregation.Aggregator(
            self.site_count, self.models.image_count, 1, settings=settings, secret=secret
        )

    def _plan_uploads(self, event: str, everyone: tuple, row: int, new_votes: np.ndarray) -> list:
        """Return each round's (site indices, votes)."""
        site_indices, votes = everyone
        if event == "new model":
            votes = votes.copy()
            votes[row] = new_votes
            return [(site_indices, votes)] * self.window
        others = [index for index in site_indices if index != row], np.delete(votes, row, axis=0)
        if event == "departure":
            return [others] * self.window
        period = [others] + [everyone] * (MISS_PERIOD - 1)
        return period * (1 if event == "missed upload" else max(self.window // MISS_PERIOD, 1))


def _record_versions(models: Models, rule, uploads: list) -> np.ndarray:
    """A withheld cell counts as equal to the consensus."""
    batches = []
    for start in range(0, len(uploads), BATCH_ROUND_COUNT):
        batch = uploads[start : start + BATCH_ROUND_COUNT]
        codes = np.array([encode_by_finding(rule.combine_codes(*each))[0] for each in batch])
        values = codes.astype(np.float32)
        for row, is_published in zip(values, codes != NAN_CODE, strict=True):
            regressors = models.consensus * is_published
            row -= np.linalg.solve(regressors @ regressors.T, regressors @ row) @ regressors
            row *= is_published
        batches.append(values @ models.basis.T)
    return np.concatenate(batches)
