"""The demo's report: one HTML file without scripts or external resources."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Literal, get_args

import jinja2

from petrel.simulation.populations import Population
from petrel.simulation.results import SimulationReport

Treatment = Literal["all_ignored", "some_ignored", "down_weighted", "all_counted"]

FAULT_DESCRIPTIONS = {
    "inverted": "Inverted scores",
    "shuffled": "Scores of the wrong images",
    "extreme": "The wrong answer, with full confidence",
    "swapped": "Scores of the wrong findings",
    "constant": "One score for every image",
    None: "Honest scores",
}


def classify_treatment(categories: Sequence[str]) -> Treatment:
    """Summarize one site's categories over the findings that it is approved for."""
    approved = set(categories) - {"not_approved"}
    counted = approved & {"eligible", "correlated_group"}
    if counted != approved:
        return "some_ignored" if counted else "all_ignored"
    return "all_counted" if counted == {"eligible"} else "down_weighted"


def render_report(
    population: Population, report: SimulationReport, categories: Sequence[Sequence[str]]
) -> str:
    """`categories` is that of the last round, by site index and finding index."""
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("petrel.simulation", "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
    )
    last_round = report.rounds[-1]
    counts = defaultdict[str | None, Counter[Treatment]](Counter)
    for site in last_round.sites:
        counts[site.fault][classify_treatment(categories[site.site_index])] += 1
    bad_counts = sum((counts[fault] for fault in counts if fault), Counter[Treatment]())
    return environment.get_template("demo_report.html").render(
        population=population,
        summaries=report.summaries,
        summary=report.summaries[-1],
        last_round=last_round,
        roster_sizes=population.rosters.sum(axis=0),
        bad_site_count=bad_counts.total(),
        caught_site_count=bad_counts["all_ignored"],
        honest_counts=counts[None],
        treatments=get_args(Treatment),
        treatment_rows=[(text, counts[fault]) for fault, text in FAULT_DESCRIPTIONS.items()],
    )
