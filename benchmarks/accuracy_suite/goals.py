"""The accuracy goals: every attack on every population, against the baselines and the oracle."""

import re
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from accuracy_suite.steady_state import (
    Run,
    compute_oracle,
    compute_shifts,
    compute_student_gain,
    compute_teachers,
    locate_targets,
)
from accuracy_suite.tables import format_table
from petrel.simulation.attacks import ATTACKS

BASELINES = ("median", "trimmed mean")


def measure_attacks(run: Run, attack_names: list[str], map_runs: Callable) -> dict:
    """Return the scores [attack][rule][metric][finding] of one scenario, and the students' gain."""
    trial = run.load_trial()
    population = trial.population
    runs = [replace(run, attack_name=name) for name in attack_names]
    results = dict(zip(attack_names, map_runs(compute_teachers, runs), strict=True))
    results["none"][0]["oracle"] = oracle = compute_oracle(trial)
    scores = defaultdict(dict)
    for name, (teachers, removals) in results.items():
        is_concentrated = name.startswith("concentrated/")
        targets = locate_targets(trial, ATTACKS[name]) if is_concentrated else None
        for rule, labels in teachers.items():
            score = scores[name][rule] = population.evaluate_teacher(labels)._asdict()
            if is_concentrated:
                score["shift"] = compute_shifts(labels, results["none"][0][rule], *targets)
        scores[name]["petrel"] |= removals
    worst = min(scores, key=lambda name: scores[name]["petrel"]["auroc"].mean())
    gains = map_runs(
        compute_student_gain, [run.scenario] * 2, [results[worst][0]["petrel"], oracle]
    )
    return {
        "population": population.name,
        "seed": population.seed,
        "known_fractions": population.rosters.mean(axis=0),
        "scores": scores,
        "student_gains": dict(zip(("petrel", "oracle"), gains, strict=True)),
    }


class Results:
    """The measurements of one population. Figures are means over its seeds."""

    def __init__(self, measurements: list[dict]) -> None:
        self.measurements = measurements
        self.attack_names = list(measurements[0]["scores"])

    def get_mean(self, rule: str, metric: str, attack: str = "none") -> float:
        return float(np.nanmean([m["scores"][attack][rule][metric] for m in self.measurements]))

    def get_worst(self, rule: str, metric: str, pattern: str = "") -> float:
        """Select the worst attack for each seed, rule and metric separately."""
        select = max if metric in ("error", "shift") else min
        names = [name for name in self.attack_names if re.match(pattern, name)]
        values = [
            select((np.nanmean(m["scores"][name][rule][metric]) for name in names), default=np.nan)
            for m in self.measurements
        ]
        return float(np.mean(values))

    def get_excess(self, rule: str) -> float:
        return self.get_worst(rule, "error") - self.get_mean(rule, "error")

    def get_gap(self, rule: str) -> float:
        return self.get_mean("oracle", "auroc") - self.get_worst(rule, "auroc")

    def get_mixed_gap(self, rule: str) -> float:
        """Like `get_gap`, but the attackers select their best attack for each finding."""
        aurocs = [
            np.min([scores[rule]["auroc"] for scores in m["scores"].values()], axis=0)
            for m in self.measurements
        ]
        return self.get_mean("oracle", "auroc") - float(np.mean(aurocs))

    def get_lead(self, metric: str) -> float:
        best = max(self.get_mean(rule, metric) for rule in BASELINES)
        return self.get_mean("petrel", metric) - best

    def get_sparse_coverage(self) -> float:
        """Return the coverage of the finding whose share of informed sites is closest to 15%."""
        coverages = [
            m["scores"]["none"]["petrel"]["coverage"][
                np.abs(np.array(m["known_fractions"]) - 0.15).argmin()
            ]
            for m in self.measurements
        ]
        return float(np.mean(coverages))

    def get_student_gain(self, rule: str) -> float:
        return float(np.mean([m["student_gains"][rule] for m in self.measurements]))


def group_results(measurements: list[dict], key: str = "population") -> dict[str, Results]:
    names = dict.fromkeys(m[key] for m in measurements)
    return {name: Results([m for m in measurements if m[key] == name]) for name in names}


def _format_ratio(value: float, reference: float) -> str:
    return f"{value / reference:.2f} ({value:.3f} / {reference:.3f})"


ROWS: dict[tuple[str, str], Callable[[Results], str]] = {
    ("No attack: AUROC minus the better baseline's", ">= -0.003"): lambda r: (
        f"{r.get_lead('auroc'):+.4f}"
    ),
    ("No attack: average precision minus the better baseline's", ">= -0.01"): lambda r: (
        f"{r.get_lead('average_precision'):+.4f}"
    ),
    ("No attack: coverage of the finding that 15% know", ">= 95%"): lambda r: (
        f"{r.get_sparse_coverage():.1%}"
    ),
    ("Worst attack: AUROC below the oracle", "<= 0.01"): lambda r: f"{r.get_gap('petrel'):.4f}",
    ("The same, with the worst attack for each finding", "<= 0.01"): lambda r: (
        f"{r.get_mixed_gap('petrel'):.4f} (median {r.get_mixed_gap('median'):.3f})"
    ),
    ("Worst attack: excess error over the better baseline's", "<= 0.5"): lambda r: _format_ratio(
        r.get_excess("petrel"), min(map(r.get_excess, BASELINES))
    ),
    ("Worst concentrated attack: shift over the median's", "<= 0.5"): lambda r: _format_ratio(
        *(r.get_worst(rule, "shift", "concentrated/") for rule in ("petrel", "median"))
    ),
    ("The same, if it targets at least 0.3% of the images", "<= 0.5"): lambda r: _format_ratio(
        *(r.get_worst(rule, "shift", "concentrated/(?!.*few)") for rule in ("petrel", "median"))
    ),
    ("Worst attack: students' gain over that from the oracle", ">= 0.9"): lambda r: _format_ratio(
        *map(r.get_student_gain, ("petrel", "oracle"))
    ),
}


def format_goals(measurements: list[dict]) -> str:
    """Return Markdown tables: the goals, each rule's AUROC, and each attack's effect."""
    results = group_results(measurements)
    goal_rows = [
        [*title, *map(format_cell, results.values())] for title, format_cell in ROWS.items()
    ]
    rule_rows = [["oracle", *(f"{r.get_mean('oracle', 'auroc'):.3f}" for r in results.values())]]
    rule_rows += [
        [rule]
        + [
            f"{r.get_mean(rule, 'auroc'):.3f} / {r.get_worst(rule, 'auroc'):.3f}"
            for r in results.values()
        ]
        for rule in ("mean", *BASELINES, "petrel, first round", "petrel")
    ]
    attack_rows = [
        [attack, *(_format_attack(r, attack) for r in results.values())]
        for attack in measurements[0]["scores"]
    ]
    return "\n\n".join(
        [
            format_table(["Figure", "Goal", *results], goal_rows),
            format_table(["AUROC, no attack / worst attack", *results], rule_rows),
            format_table(
                ["AUROC gap, excess error, bad and honest removed", *results], attack_rows
            ),
        ]
    )


def _format_attack(results: Results, attack: str) -> str:
    def get_mean(metric: str) -> float:
        return results.get_mean("petrel", metric, attack)

    gap = results.get_mean("oracle", "auroc") - get_mean("auroc")
    excess = get_mean("error") - results.get_mean("petrel", "error")
    text = (
        f"{gap:.4f}, {excess:.3f}, {get_mean('bad_removed'):.0%}, {get_mean('honest_removed'):.0%}"
    )
    if attack.startswith("concentrated/"):
        text += (
            f", shift {get_mean('shift'):.2f} / {results.get_mean('median', 'shift', attack):.2f}"
        )
    return text


def format_ablations(measurements: list[dict]) -> str:
    """Return one row per variant, averaged over the populations."""
    rows = [
        [
            variant,
            f"{r.get_mean('oracle', 'auroc') - r.get_mean('petrel', 'auroc'):.4f}",
            f"{r.get_mean('petrel', 'error'):.3f}",
            f"{r.get_gap('petrel'):.4f}",
            f"{r.get_worst('petrel', 'error'):.3f}",
            f"{r.get_worst('petrel', 'shift', 'concentrated/'):.2f}",
        ]
        for variant, r in group_results(measurements, "variant").items()
    ]
    return format_table(
        ["Variant", "AUROC gap", "Error", "Worst gap", "Worst error", "Shift"], rows
    )
