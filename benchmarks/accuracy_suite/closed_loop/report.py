"""Markdown tables of closed loops. A figure that misses its goal is bold."""

from accuracy_suite.closed_loop.goals import GOALS, Comparison, compute_shift
from accuracy_suite.closed_loop.scenarios import SCENARIOS
from accuracy_suite.tables import format_figure, format_limit, format_table

METRICS = (
    *("auroc", "student_auroc", "average_precision", "log_loss", "level", "logit_deviation"),
    *("consensus_error", "changed_share", "withheld_share", "limited_site_count"),
)


def format_goals(histories: dict, has_details: bool) -> str:
    """Return each rule's worst scenario for each goal, or with `has_details` every scenario."""
    rules, rows = list(dict.fromkeys(rule for rule, _ in histories)), []
    for goal in GOALS:
        columns = [goal.compute_figures(histories, rule) for rule in rules]
        if has_details:
            figures = {f" ({name})": [column[name] for column in columns] for name in columns[0]}
        else:
            find_worst = min if goal.is_lower_limit else max
            figures = (
                {"": [find_worst(column.values()) for column in columns]} if columns[0] else {}
            )
        rows += [
            [goal.title + suffix, format_limit(goal), *(format_figure(goal, x) for x in values)]
            for suffix, values in figures.items()
        ]
    return format_table(["Figure", "Goal", *rules], rows)


def format_metrics(histories: dict) -> str:
    """Return the means of the last rounds, the sites' AUROC on their own, and attacks' shifts."""
    rows = []
    for rule, name in histories:
        run, push = Comparison(histories, rule, name), SCENARIOS[name].push
        figures = [run.get_series("student_auroc")[:, 0].mean(), *map(run.compute_final, METRICS)]
        if push and push.pattern != "level":
            figures += [compute_shift(run, 10), compute_shift(run, 1)]
        rows.append([name, rule, *(f"{figure:.4f}" for figure in figures)])
    header = ["scenario", "rule", "auroc_alone", *METRICS, "shift_10_rounds", "shift_1_round"]
    return format_table(header, [row + [""] * (len(header) - len(row)) for row in rows])
