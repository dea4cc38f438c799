"""`petrel simulate`."""

import logging
import re
import tempfile
from pathlib import Path

import click
from msgspec.structs import replace

from petrel.cli.options import credentials_option, json_option, print_json, task_option
from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import read_credentials
from petrel.protocol.operator.cluster_key import find_cluster_key
from petrel.simulation.populations import DESIGNS, Population, compute_min_known_fraction
from petrel.simulation.results import build_report, format_summary, summarize_round
from petrel.simulation.sites import SiteSimulation, enrol_population


def parse_range(text: str, site_count: int) -> range:
    match = re.fullmatch(r"(\d{1,9})(?:-(\d{1,9}))?", text)
    indices = range(int(match[1]), int(match[2] or match[1]) + 1) if match else range(0)
    if not indices or indices.stop > site_count:
        raise click.BadParameter(
            f"{text!r} is not an index or a range FIRST-LAST within 0-{site_count - 1}",
            param_hint="--range",
        )
    return indices


@click.command(context_settings={"show_default": True})
@credentials_option
@task_option
@click.option("--sites", "site_count", type=click.IntRange(1), default=100, help="On all machines.")
@click.option("--range", "range_text", metavar="FIRST[-LAST]", help="The sites of this machine.")
@click.option("--enrol-only", is_flag=True, help="Enrol all sites with their rosters, and exit.")
@click.option("--rounds", "round_count", type=click.IntRange(1), default=3)
@click.option("--population", "population_name", type=click.Choice(DESIGNS), default="tabular")
@click.option("--seed", type=click.IntRange(0), default=0)
@click.option("--bad-fraction", type=click.FloatRange(0, 1), default=0.15)
@click.option(
    "--min-known-fraction",
    type=click.FloatRange(0, 1),
    help="The share of sites that know the rarest finding.  [default: 80 sites, or 15% if more]",
)
@click.option("--start-at", type=float, default=0, help="Unix time of the first uploads.")
@click.option(
    "--period-seconds",
    type=click.FloatRange(0),
    default=0,
    help="With --start-at, the time from one round's uploads to the next's.",
)
@click.option("--timeout-seconds", type=click.FloatRange(1), default=900, help="For each wait.")
@json_option
def simulate(
    credentials_path: Path,
    task: str,
    site_count: int,
    range_text: str | None,
    enrol_only: bool,
    round_count: int,
    population_name: str,
    seed: int,
    bad_fraction: float,
    min_known_fraction: float | None,
    start_at: float,
    period_seconds: float,
    timeout_seconds: float,
    as_json: bool,
) -> None:
    """Run simulated sites that train, upload, download and distill. Needs admin credentials.

    Without --range, enrols and runs all sites. For several machines, run once with --enrol-only,
    then on each machine with its --range and otherwise the same options.
    """
    site_indices = parse_range(range_text, site_count) if range_text else range(site_count)
    if min_known_fraction is None:
        min_known_fraction = compute_min_known_fraction(site_count)
    # Bad sites would log the SDK's warnings about their own predictions.
    logging.getLogger("petrel.client").setLevel(logging.ERROR)
    # All machines share one token, which by default prefers one node and has a rate limit on each.
    credentials = replace(
        read_credentials(credentials_path), preferred_endpoint_index=site_indices.start
    )
    cluster_key = find_cluster_key(credentials_path)
    with OperatorClient(
        credentials, cluster_key=cluster_key, retry_seconds=60, task=task
    ) as operator:
        proxy_set = operator.get_proxy_set()
        if proxy_set.label_type != "multilabel":
            raise click.UsageError(f"the task is {proxy_set.label_type}; expected a multilabel one")
        population = Population(
            population_name,
            site_count,
            proxy_set.image_count,
            len(proxy_set.findings),
            seed,
            bad_fraction,
            min_known_fraction,
        )
        if enrol_only or not range_text:
            enrol_population(operator, population)
            click.echo(f"Enrolled {site_count} sites", err=as_json)
        if enrol_only:
            return
        first_round = operator.get_current_round().round
        results = []
        with (
            tempfile.TemporaryDirectory(prefix="petrel-simulate-") as directory,
            SiteSimulation(
                operator, population, site_indices, Path(directory), timeout_seconds
            ) as simulation,
        ):
            try:
                for round_index in range(round_count):
                    start_time = start_at + round_index * period_seconds
                    results.append(simulation.run_round(first_round + round_index, start_time))
                    click.echo(format_summary(summarize_round(results[-1])), err=as_json)
            finally:
                if as_json:
                    print_json(build_report(results))
