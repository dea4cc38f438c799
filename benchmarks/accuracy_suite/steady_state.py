"""The teacher after many rounds of one attack, while the honest models stay fixed."""

import hashlib
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from scipy.special import logit

from accuracy_suite.baselines import compute_baselines
from accuracy_suite.trials import Scenario, Trial
from petrel.aggregation import Aggregator
from petrel.simulation.attacks import ATTACKS

STUDENT_COUNT = 60


@dataclass(frozen=True)
class Run:
    scenario: Scenario
    attack_name: str
    cache_directory: Path
    round_count: int
    has_rosters: bool = True
    settings: dict = field(default_factory=dict)

    def load_trial(self) -> Trial:
        return Trial.load(self.scenario, self.cache_directory, self.has_rosters)


def create_aggregator(trial: Trial, settings: dict) -> Aggregator:
    population = trial.population
    return Aggregator(
        population.site_count,
        population.image_count,
        population.finding_count,
        trial.may_vote,
        settings=settings,
        secret=hashlib.sha256(f"{population.name} {population.seed}".encode()).digest(),
    )


def compute_oracle(trial: Trial) -> np.ndarray:
    """Return the mean over the honest sites that have seen each finding."""
    return compute_baselines(trial.votes, trial.is_informed)["mean"]


def count_removals(trial: Trial, aggregator: Aggregator) -> dict[str, float]:
    """Return the shares of the informed honest and of the bad voters whose votes do not count."""
    is_removed = ~aggregator.statistics.is_eligible
    is_attacker = trial.may_vote & trial.population.is_bad[:, None]
    return {
        "honest_removed": float(is_removed[trial.is_informed].mean()),
        "bad_removed": float(is_removed[is_attacker].mean()),
        "honest_excluded": sum(trial.is_informed[pair] for pair in aggregator.excluded_until)
        / float(trial.is_informed.sum()),
    }


def compute_teachers(run: Run) -> tuple[dict[str, np.ndarray], dict[str, float]]:
    """Return each rule's last teacher, and Petrel's removal shares.

    An attack is evaluated again in its `first_round`, or in every round if it has `is_dynamic`.
    """
    trial, attack = run.load_trial(), ATTACKS[run.attack_name]
    aggregator = create_aggregator(trial, run.settings)
    teachers = {}
    for number in range(1, run.round_count + 1):
        if number in (1, getattr(attack, "first_round", 1)) or getattr(attack, "is_dynamic", False):
            votes = trial.apply_attack(attack, number)
        teachers["petrel"] = aggregator.combine_codes(list(range(len(votes))), votes)
        teachers.setdefault("petrel, first round", teachers["petrel"])
    teachers |= compute_baselines(votes, trial.may_vote)
    return teachers, count_removals(trial, aggregator)


def locate_targets(trial: Trial, attack) -> tuple[np.ndarray, np.ndarray]:
    """Return the attack's direction and its targets, both [image, finding]."""
    signs = np.zeros(trial.votes.shape[:0:-1])
    is_targeted = np.zeros(signs.shape, dtype=bool)
    for index in range(signs.shape[1]):
        context = trial.build_context(index)
        signs[:, index] = attack.compute_signs(context)
        is_targeted[attack.select_targets(context), index] = True
    return signs, is_targeted


def compute_shifts(attacked, clean, signs, is_targeted) -> np.ndarray:
    """Return each finding's mean shift of the targeted cells, in logits along the attack.

    The other cells are the control, which cancels the effect of excluding sites.
    """
    attacked, clean = (
        logit(labels.astype(float).clip(1e-6, 1 - 1e-6)) for labels in (attacked, clean)
    )
    shifts = np.ma.masked_invalid((attacked - clean) * signs)
    targeted, others = (np.ma.masked_where(mask, shifts) for mask in (~is_targeted, is_targeted))
    return (targeted.mean(axis=0) - others.mean(axis=0)).filled(np.nan)


def score_site(site) -> float:
    """Return the macro AUROC on the findings that the site has seen."""
    return float(site.evaluate().auroc[site.population.rosters[site.site_index]].mean())


def compute_student_gain(scenario: Scenario, labels: np.ndarray) -> float:
    """Return the median gain in AUROC of honest sites that distill from `labels` once."""
    population = scenario.create_population()
    gains = []
    for site_index in np.flatnonzero(~population.is_bad)[:STUDENT_COUNT]:
        site = population.train_site(site_index)
        before = score_site(site)
        site.distill(labels)
        gains.append(score_site(site) - before)
    return float(np.median(gains))
