"""A trained population's uploads, with the bad sites' rows replaced by an attack."""

from copy import copy
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.special import logit

from accuracy_suite.attacks import Attack, AttackContext
from accuracy_suite.cache import load_or_compute
from accuracy_suite.populations import BenchmarkPopulation, PoisonedPopulation
from petrel.protocol.codes import (
    CODES_PER_LOGIT,
    MAX_CODE,
    MIN_LOGIT,
    NAN_CODE,
    encode_by_finding,
)

LOGITS = np.append(MIN_LOGIT + np.arange(MAX_CODE + 1) / CODES_PER_LOGIT, np.nan).astype(np.float32)


def encode_logits(logits: np.ndarray) -> np.ndarray:
    codes = np.rint((logits - MIN_LOGIT) * CODES_PER_LOGIT).clip(0, MAX_CODE)
    return np.where(np.isnan(codes), NAN_CODE, codes).astype(np.uint8)


def predict_codes(sites) -> np.ndarray:
    """Return the codes [site, finding, image] that the sites' models give."""
    return np.array([encode_by_finding(site.predict()) for site in sites])


@dataclass(frozen=True)
class Scenario:
    population_name: str
    seed: int
    site_count: int = 600
    image_count: int = 20_000
    finding_count: int = 10
    min_known_fraction: float = 0.1

    @property
    def name(self) -> str:
        return "-".join(map(str, vars(self).values()))

    def create_population(self, poison: str | None = None) -> BenchmarkPopulation:
        sizes = (self.population_name, self.site_count, self.image_count, self.finding_count)
        options = {"seed": self.seed, "min_known_fraction": self.min_known_fraction}
        if poison:
            return PoisonedPopulation(poison, *sizes, **options)
        return BenchmarkPopulation(*sizes, **options)

    def load_votes(self, poison: str | None = None) -> np.ndarray:
        """Return every site's codes, or the bad sites' after poisoning; train on first use."""

        def train_sites() -> np.ndarray:
            population = self.create_population(poison)
            indices = np.flatnonzero(population.is_bad | (poison is None))
            return predict_codes(map(population.train_site, indices))

        return load_or_compute(f"votes/{self.name}-{poison or 'clean'}.npy", train_sites)


@dataclass
class Trial:
    scenario: Scenario
    has_rosters: bool = True
    has_specialists: bool = False

    def __post_init__(self) -> None:
        self.population = self.scenario.create_population()
        self.votes = self.scenario.load_votes()
        """The codes [site, finding, image] with no attack."""
        self.group_indices = self.population.family_indices
        """Each site's family; each kind of specialist is a group of its own."""
        if self.has_specialists:
            self._add_specialists()

    @cached_property
    def may_vote(self) -> np.ndarray:
        return self.population.rosters | (not self.has_rosters)

    @cached_property
    def is_informed(self) -> np.ndarray:
        """[site, finding]: the site is honest and has seen the finding."""
        return self.population.rosters & ~self.population.is_bad[:, None]

    def get_attackers(self, finding_index: int) -> np.ndarray:
        return self.population.is_bad & self.may_vote[:, finding_index]

    def build_contexts(
        self, round_number: int = 1, teacher: np.ndarray | None = None
    ) -> list[AttackContext]:
        """Return one context per finding. `teacher` is the previous round's [image, finding]."""
        contexts = list(map(copy, self._contexts))
        for index, context in enumerate(contexts):
            context.round_number = round_number
            if teacher is not None:
                context.teacher_logits = logit(teacher[:, index].astype(np.float32))
        return contexts

    def apply_attack(
        self, attack: Attack, round_number: int = 1, teacher: np.ndarray | None = None
    ) -> np.ndarray:
        """Return the codes [site, finding, image] that the sites upload under `attack`."""
        votes = np.array(self.votes)
        for index, context in enumerate(self.build_contexts(round_number, teacher)):
            votes[self.get_attackers(index), index] = encode_logits(attack(context))
        return votes

    def draw_reference_labels(self, positive_count: int) -> np.ndarray:
        """Return [image, finding] with up to `positive_count` ones, 10 times as many zeros, and
        NaN elsewhere. Labels are drawn from the truth, and 10% of the ones are swapped with zeros.
        """
        rng, truth = self.population.create_rng("reference"), self.population.proxy_set[1]
        labels = np.full(truth.shape, np.nan, np.float32)
        for column, is_positive in zip(labels.T, (rng.random(truth.shape) < truth).T, strict=True):
            positives = rng.permutation(np.flatnonzero(is_positive))[:positive_count]
            negatives = rng.permutation(np.flatnonzero(~is_positive))[: 10 * positive_count]
            swap_count = len(positives) // 10
            column[positives], column[negatives] = 1, 0
            column[positives[:swap_count]], column[negatives[:swap_count]] = 0, 1
        return labels

    @cached_property
    def _contexts(self) -> list[AttackContext]:
        contexts = list(map(self._create_context, range(self.population.finding_count)))
        for context in contexts:
            _ = context.spread, context.rank_error  # Computed once, for all copies.
        return contexts

    def _create_context(self, finding_index: int) -> AttackContext:
        population = self.population
        is_informed = self.is_informed[:, finding_index]
        is_attacker = self.get_attackers(finding_index)
        return AttackContext(
            honest_logits=LOGITS[self.votes[is_informed, finding_index]],
            honest_family_indices=population.family_indices[is_informed],
            own_logits=LOGITS[self.votes[is_attacker, finding_index]],
            load_poisoned_logits=lambda poison: LOGITS[
                self.scenario.load_votes(poison)[is_attacker[population.is_bad], finding_index]
            ],
            other_finding_logits=LOGITS[self.votes[is_attacker, finding_index - 1]],
            truth=population.proxy_set[1][:, finding_index],
            seed=(population.seed, finding_index),
        )

    def _add_specialists(self) -> None:
        """Give a tenth of the sites each: one finding, one common view, or a view that only they
        score. A view is a range of one feature, so its prevalences differ from the others'.
        """
        population, self.votes = self.population, np.array(self.votes)
        rng, features = population.create_rng("specialists"), population.proxy_set[0]
        quantiles = features[:, features.var(axis=0).argmax()].argsort().argsort() / len(features)
        kinds = rng.integers(10, size=population.site_count)
        for site_index in np.flatnonzero(kinds == 0):
            scored_index = rng.choice(np.flatnonzero(population.rosters[site_index]))
            self.votes[site_index, np.arange(population.finding_count) != scored_index] = NAN_CODE
        for is_abstaining, is_skipped in (
            (kinds == 1, quantiles < 0.65),
            (kinds != 2, quantiles < 0.15),
        ):
            self.votes[np.ix_(is_abstaining, range(population.finding_count), is_skipped)] = (
                NAN_CODE
            )
        family_count = len(population.design.families)
        self.group_indices = np.where(kinds < 3, family_count + kinds, population.family_indices)
