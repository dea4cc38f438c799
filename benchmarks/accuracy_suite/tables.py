"""Markdown reports. A figure that misses its goal is bold."""

import numpy as np
from tabulate import tabulate

from accuracy_suite.goals import GOALS, PRECISION, SCORED_ROUNDS, Goal, Measurements

RULES = ("petrel", "median", "trimmed mean")


def format_table(header: list, rows: list[list]) -> str:
    return tabulate(rows, header, "github", disable_numparse=True)


def format_goals(data: dict[str, Measurements], rule: str, has_attack_names: bool) -> str:
    """Return one rule's figures, with a column per population."""
    rows = []
    for goal in GOALS:
        worsts = [goal.find_worst(measurements, rule) for measurements in data.values()]
        if any(worsts):
            cells = [_format_worst(goal, worst, has_attack_names) for worst in worsts]
            rows.append([goal.title, format_limit(goal), *cells])
    return format_table([rule, "Goal", *data], rows)


def format_comparison(data: dict[str, Measurements]) -> str:
    """Return each rule's median and worst figure over the populations, and how many meet it."""
    rows = []
    for goal in GOALS:
        cells = []
        for rule in RULES:
            worsts = [goal.find_worst(measurements, rule) for measurements in data.values()]
            figures = sorted((worst[1] for worst in worsts if worst), reverse=goal.is_lower_limit)
            if not figures:
                cells.append("")
                continue
            texts = [f"{x:.{goal.digit_count}f}" for x in (np.median(figures), figures[-1])]
            cells.append(f"{' / '.join(texts)} ({sum(map(goal.is_met, figures))})")
        if any(cells):
            rows.append([goal.title, format_limit(goal), *cells])
    return format_table(
        [f"Median / worst (goal met on how many of {len(data)})", "Goal", *RULES], rows
    )


def format_attacks(data: dict[str, Measurements], group: str, rule: str) -> str:
    """Return each attack's effect on one rule, in thousandths where it is a gap."""
    names = next(iter(data.values())).results[group, rule]
    rows = [
        [name, *(_format_attack(m, group, rule, name) for m in data.values())] for name in names
    ]
    title = f"{rule}, {group}: AUROC and precision gaps, error, bad weight, excluded bad+honest"
    return format_table([title, *data], rows)


def _format_attack(data: Measurements, group: str, rule: str, name: str) -> str:
    result = data.results[group, rule][name]
    tier = "with_provisional" if group in ("no-rosters", "reference") else "trusted"
    gaps = [
        1000 * data.compute_gaps(rule, m, name, group, tier)[name] for m in ("auroc", PRECISION)
    ]
    text = (
        f"{gaps[0]:.1f} {gaps[1]:.0f} {getattr(result, tier)['error'].max():.2f} "
        f"{result.bad_weight_shares[SCORED_ROUNDS].mean():.0%} "
        f"{result.excluded_counts['bad']}+{result.excluded_counts['honest']}"
    )
    if group == "rosters" and name.startswith("concentrated/"):
        shifts = [data.compute_shifts(r, d)[name] for r, d in ((rule, 0), (rule, 2), ("median", 0))]
        text += " shift {:.2f}>{:.2f}/{:.2f}".format(*shifts)
    return text


def format_limit(goal: Goal) -> str:
    return f"{'≥' if goal.is_lower_limit else '≤'} {goal.limit}"


def format_figure(goal: Goal, figure: float) -> str:
    text = f"{figure:z.{goal.digit_count}f}"
    return text if goal.is_met(figure) else f"**{text}**"


def _format_worst(goal: Goal, worst: tuple[str, float] | None, has_attack_name: bool) -> str:
    if worst is None:
        return ""
    name, text = worst[0], format_figure(goal, worst[1])
    return f"{text} {name}" if has_attack_name and "/" in name else text
