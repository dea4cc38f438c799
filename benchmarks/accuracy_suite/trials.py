"""A trained population's uploads, with the bad sites' rows replaced by an attack."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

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

        return load_or_compute(f"votes/{self.name}-{poison or 'clean'}", train_sites)


@dataclass
class Trial:
    scenario: Scenario
    has_rosters: bool = True

    def __post_init__(self) -> None:
        self.population = self.scenario.create_population()
        self.votes = self.scenario.load_votes()
        """The codes [site, finding, image] with no attack."""

    @cached_property
    def may_vote(self) -> np.ndarray:
        return self.population.rosters | (not self.has_rosters)

    @cached_property
    def is_informed(self) -> np.ndarray:
        """[site, finding]: the site is honest and has seen the finding."""
        return self.population.rosters & ~self.population.is_bad[:, None]

    def get_attackers(self, finding_index: int) -> np.ndarray:
        return self.population.is_bad & self.may_vote[:, finding_index]

    def build_context(self, finding_index: int) -> AttackContext:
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

    def apply_attack(self, attack: Attack) -> np.ndarray:
        """Return the codes [site, finding, image] that the sites upload under `attack`."""
        votes = np.array(self.votes)
        for finding_index in range(self.population.finding_count):
            logits = attack(self.build_context(finding_index))
            votes[self.get_attackers(finding_index), finding_index] = encode_logits(logits)
        return votes
