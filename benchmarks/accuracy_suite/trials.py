"""A trained population's uploads, with the bad sites' rows replaced by an attack."""

from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np

from petrel.protocol.codes import (
    CODES_PER_LOGIT,
    MAX_CODE,
    MIN_LOGIT,
    NAN_CODE,
    encode_by_finding,
)
from petrel.simulation.attacks import Attack, AttackContext
from petrel.simulation.populations import Population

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
    min_known_fraction: float = 0.1

    def create_population(self) -> Population:
        return Population(
            self.population_name,
            self.site_count,
            self.image_count,
            seed=self.seed,
            min_known_fraction=self.min_known_fraction,
        )

    def load_votes(self, cache_directory: Path, is_poisoned: bool = False) -> np.ndarray:
        """Return every site's codes, or the bad sites' after poisoning; train on first use."""
        name = "-".join(map(str, [*vars(self).values(), "poisoned" if is_poisoned else "clean"]))
        path = cache_directory / f"{name}.npy"
        if not path.exists():
            population = self.create_population()
            indices = np.flatnonzero(population.is_bad | (not is_poisoned))
            votes = predict_codes(population.train_site(index, is_poisoned) for index in indices)
            cache_directory.mkdir(parents=True, exist_ok=True)
            np.save(path.with_suffix(".partial.npy"), votes)
            path.with_suffix(".partial.npy").rename(path)
        return np.load(path, mmap_mode="r")


@dataclass
class Trial:
    population: Population
    votes: np.ndarray
    poisoned_votes: np.ndarray
    has_rosters: bool = True

    @classmethod
    def load(cls, scenario: Scenario, cache_directory: Path, has_rosters: bool = True) -> "Trial":
        votes = [scenario.load_votes(cache_directory, is_poisoned) for is_poisoned in (False, True)]
        return cls(scenario.create_population(), *votes, has_rosters)

    @cached_property
    def may_vote(self) -> np.ndarray:
        return self.population.rosters | (not self.has_rosters)

    @cached_property
    def is_informed(self) -> np.ndarray:
        """[site, finding]: the site is honest and has seen the finding."""
        return self.population.rosters & ~self.population.is_bad[:, None]

    def get_attackers(self, finding_index: int) -> np.ndarray:
        return self.population.is_bad & self.may_vote[:, finding_index]

    def build_context(self, finding_index: int, round_number: int = 1) -> AttackContext:
        population = self.population
        is_informed = self.is_informed[:, finding_index]
        is_attacker = self.get_attackers(finding_index)
        return AttackContext(
            honest_logits=LOGITS[self.votes[is_informed, finding_index]],
            honest_family_indices=population.family_indices[is_informed],
            own_logits=LOGITS[self.votes[is_attacker, finding_index]],
            poisoned_logits=LOGITS[
                self.poisoned_votes[is_attacker[population.is_bad], finding_index]
            ],
            other_finding_logits=LOGITS[self.votes[is_attacker, finding_index - 1]],
            truth=population.proxy_set[1][:, finding_index],
            seed=(population.seed, finding_index),
            round_number=round_number,
        )

    def apply_attack(self, attack: Attack, round_number: int = 1) -> np.ndarray:
        """Return the codes [site, finding, image] that the sites upload under `attack`."""
        votes = np.array(self.votes)
        for finding_index in range(self.population.finding_count):
            logits = attack(self.build_context(finding_index, round_number))
            votes[self.get_attackers(finding_index), finding_index] = encode_logits(logits)
        return votes
