"""The demo: a three-node cluster with the default combining rule, and a simulated population."""

import tempfile
from collections.abc import Callable
from pathlib import Path

from petrel.simulation.local_cluster import LocalCluster
from petrel.simulation.populations import Population
from petrel.simulation.results import (
    SimulationReport,
    build_report,
    format_summary,
    summarize_round,
)
from petrel.simulation.sites import SiteSimulation, enrol_population

NODE_COUNT = 3
TIMEOUT_SECONDS = 300


def create_demo_population(seed: int) -> Population:
    """The default quorum needs about 60 voters, so at least 80 of the 100 sites know a finding."""
    return Population(
        "tabular",
        site_count=100,
        image_count=6000,
        finding_count=6,
        seed=seed,
        min_known_fraction=0.8,
    )


def run_demo(
    population: Population, round_count: int, report_progress: Callable[[str], None]
) -> tuple[SimulationReport, list[list[str]]]:
    """Return the report, and the last round's categories by site index and finding index.

    No process or file outlives the call.
    """
    report_progress(f"Starting {NODE_COUNT} nodes (the first run may download etcd)")
    results = []
    with (
        tempfile.TemporaryDirectory(prefix="petrel-demo-") as directory,
        LocalCluster(
            Path(directory, "cluster"),
            NODE_COUNT,
            population.image_count,
            population.finding_count,
            {"round.period_seconds": 0},
        ) as cluster,
    ):
        enrol_population(cluster.operator, population)
        report_progress(
            f"Training {population.site_count} sites, {population.is_bad.sum()} of them bad"
        )
        with SiteSimulation(
            cluster.operator,
            population,
            range(population.site_count),
            Path(directory, "sites"),
            TIMEOUT_SECONDS,
        ) as simulation:
            for round_number in range(1, round_count + 1):
                results.append(simulation.run_round(round_number))
                report_progress(format_summary(summarize_round(results[-1])))
        categories = cluster.operator.get_site_categories().sites
        rows = [categories[site.name] for site in cluster.operator.list_sites()]
    return build_report(results), rows
