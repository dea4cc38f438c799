"""One attack against one rule for several rounds, while the honest models stay fixed."""

import hashlib
from dataclasses import dataclass, replace
from functools import cache, lru_cache

import numpy as np
from scipy.special import logit

from accuracy_suite import rules
from accuracy_suite.attacks import ATTACKS
from accuracy_suite.baselines import compute_baselines
from accuracy_suite.cache import hash_rule_source, load_or_compute
from accuracy_suite.trials import Scenario, Trial
from petrel.protocol.codes import NAN_CODE
from petrel.simulation.populations import Site

RESULT_FORMAT = 1
CLEAN_ROUND_COUNT = 6
FIRST_SCORED_ROUND = 3
STUDENT_COUNT = 60


@dataclass(frozen=True)
class Run:
    scenario: Scenario
    attack_name: str = "none"
    round_count: int = CLEAN_ROUND_COUNT
    has_rosters: bool = True
    has_specialists: bool = False
    reference_positive_count: int = 0


@dataclass
class Result:
    """Arrays are [round, finding], unless stated otherwise."""

    trusted: dict[str, np.ndarray]
    """The fields of `Accuracy`."""
    with_provisional: dict[str, np.ndarray]
    shifts: np.ndarray
    """The mean shift of a concentrated attack's targets in logits; NaN for other attacks."""
    group_shares: np.ndarray
    """[group]: its share of the honest weight over its share of the honest voters."""
    bad_weight_shares: np.ndarray
    excluded_counts: dict[str, int]
    """The pairs of a site and a finding that the audit excluded, by `honest` and `bad`."""
    labels: np.ndarray
    """[round, image, finding] with no attack; else [1, image, finding], the worst scored round."""


@dataclass(frozen=True)
class Contender:
    """`name` is `petrel`, or `baselines` for the plain rules."""

    name: str
    settings: tuple[tuple[str, str], ...] = ()


@lru_cache(1)
def load_trial(scenario: Scenario, has_rosters: bool, has_specialists: bool) -> Trial:
    return Trial(scenario, has_rosters, has_specialists)


def measure_run(run: Run, contender: Contender) -> dict[str, Result]:
    """Return the result of each rule of `contender`, from the cache if nothing has changed."""
    if contender.name != "petrel":
        run = replace(run, reference_positive_count=0)
    trial = load_trial(run.scenario, run.has_rosters, run.has_specialists)
    version = hash_rule_source() if contender.name == "petrel" else ""
    identity = (RESULT_FORMAT, run, contender.name, contender.settings, version, _hash_attack(run))
    key = hashlib.sha256(repr(identity).encode()).hexdigest()

    def run_rules() -> dict[str, Result]:
        clean = {}
        if run.attack_name.startswith("concentrated/"):
            clean = measure_run(
                replace(run, attack_name="none", round_count=CLEAN_ROUND_COUNT), contender
            )
        if contender.name == "baselines":
            return _run_rounds(run, trial, rules.create_baselines(trial), clean)
        rule = rules.create_petrel(trial, dict(contender.settings), run.reference_positive_count)
        return _run_rounds(run, trial, {"petrel": rule}, clean)

    return load_or_compute(f"{contender.name}/{key}.pickle", run_rules)


def load_oracle(scenario: Scenario) -> np.ndarray:
    """Return the mean over the honest sites that have seen each finding."""

    def compute_oracle() -> np.ndarray:
        trial = Trial(scenario)
        return compute_baselines(trial.votes, trial.is_informed)["mean"]

    return load_or_compute(f"oracles/{scenario.name}.npy", compute_oracle)


def score_site(site: Site) -> float:
    """Return the macro AUROC on the findings that the site has seen."""
    return float(site.evaluate().auroc[site.population.rosters[site.site_index]].mean())


def measure_student_gain(scenario: Scenario, labels: np.ndarray) -> float:
    """Return the median gain in AUROC of the honest sites that distill `labels` once."""

    def train_students() -> float:
        population, gains = scenario.create_population(), []
        for site_index in np.flatnonzero(~population.is_bad)[:STUDENT_COUNT]:
            site = population.train_site(site_index)
            before = score_site(site)
            site.distill(labels)
            gains.append(score_site(site) - before)
        return float(np.median(gains))

    key = hashlib.sha256(labels.tobytes()).hexdigest()
    return load_or_compute(f"students/{scenario.name}-{key}.pickle", train_students)


def _hash_attack(run: Run) -> str:
    """Identify an attack by its uploads in every round on a tiny population."""
    trial, attack = _load_probe_trial(), ATTACKS[run.attack_name]
    round_numbers = range(1, 1 + (run.round_count if getattr(attack, "is_dynamic", False) else 1))
    teacher = trial.population.proxy_set[1]
    uploads = [trial.apply_attack(attack, number, teacher) for number in round_numbers]
    return hashlib.sha256(np.array(uploads)).hexdigest()


@cache
def _load_probe_trial() -> Trial:
    return Trial(Scenario("tabular", 0, 60, 2000, 2, 0.25), has_rosters=False)


def _run_rounds(
    run: Run, trial: Trial, rules_by_name: dict[str, rules.Rule], clean: dict[str, Result]
) -> dict[str, Result]:
    """Attackers that read the teacher see that of the last rule."""
    attack, previous = ATTACKS[run.attack_name], None
    teachers = {name: [] for name in rules_by_name}
    shifts = {name: np.full((run.round_count, trial.votes.shape[1]), np.nan) for name in teachers}
    for index in range(run.round_count):
        if index == 0 or getattr(attack, "is_dynamic", False):
            votes = trial.apply_attack(attack, index + 1, previous)
        contexts = trial.build_contexts(index + 1, previous) if clean else []
        for name, combine in rules_by_name.items():
            teachers[name].append(teacher := combine(votes))
            for column, context in enumerate(contexts):
                reference = clean[name].labels[: index + 1][-1]
                shifts[name][index, column] = compute_shift(
                    teacher.trusted[:, column],
                    reference[:, column],
                    attack.compute_signs(context),
                    attack.select_targets(context),
                )
        previous = teacher.with_provisional
    return {name: _summarize(run, trial, teachers[name], shifts[name]) for name in teachers}


def compute_shift(attacked, clean, signs, targets) -> float:
    """Return the mean shift of the published targets, in logits along the attack.

    The other cells are the control, which cancels the effect of excluding sites.
    """
    attacked, clean = (logit(x.astype(float).clip(1e-6, 1 - 1e-6)) for x in (attacked, clean))
    shifts = np.ma.masked_invalid((attacked - clean) * signs)
    return float(np.ma.filled(shifts[targets].mean() - np.delete(shifts, targets).mean(), np.nan))


def _summarize(run: Run, trial: Trial, teachers: list[rules.Teacher], shifts) -> Result:
    population, scores_by_id = trial.population, {}

    def score(tier: str) -> dict[str, np.ndarray]:
        rounds = [getattr(teacher, tier) for teacher in teachers]
        for labels in rounds:
            if id(labels) not in scores_by_id:
                scores_by_id[id(labels)] = population.evaluate_teacher(labels)._asdict()
        scores = [scores_by_id[id(labels)] for labels in rounds]
        return {name: np.array([row[name] for row in scores]) for name in scores[0]}

    trusted = score("trusted")
    labels = [teacher.trusted for teacher in teachers]
    if run.attack_name != "none":
        scored = slice(FIRST_SCORED_ROUND - 1, None)
        labels = [labels[scored][trusted["auroc"][scored].mean(axis=1).argmin()]]
    weights = np.array([teacher.weights for teacher in teachers], float)
    totals = weights.sum(axis=1).clip(min=1e-9)
    is_bad = population.is_bad & (run.attack_name != "none")
    bad_count = sum(is_bad[site_index] for site_index, _ in teachers[-1].exclusions)
    return Result(
        trusted,
        score("with_provisional"),
        shifts,
        _compute_group_shares(trial, weights.mean(axis=0)),
        weights[:, population.is_bad].sum(axis=1) / totals,
        {"bad": bad_count, "honest": len(teachers[-1].exclusions) - bad_count},
        np.array(labels, np.float16),
    )


def _compute_group_shares(trial: Trial, weights: np.ndarray) -> np.ndarray:
    is_voter = trial.is_informed & (trial.votes.min(axis=2) < NAN_CODE)
    means = (weights * is_voter).sum(axis=0) / is_voter.sum(axis=0)
    relative = weights / means.clip(min=1e-9)
    masks = [
        is_voter & (trial.group_indices == index)[:, None] & (means > 0)
        for index in range(trial.group_indices.max() + 1)
    ]
    return np.array([relative[mask].mean() if mask.any() else np.nan for mask in masks])
