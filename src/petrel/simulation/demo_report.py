"""The demo's report: one HTML file without scripts or external resources."""

from collections import Counter

import jinja2

from petrel.simulation.populations import Population
from petrel.simulation.results import SimulationReport


def render_report(population: Population, report: SimulationReport) -> str:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("petrel.simulation", "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
    )
    last_round = report.rounds[-1]
    return environment.get_template("demo_report.html").render(
        population=population,
        summaries=report.summaries,
        summary=report.summaries[-1],
        last_round=last_round,
        roster_sizes=population.rosters.sum(axis=0),
        fault_counts=Counter(site.fault for site in last_round.sites if site.fault),
    )
