"""`petrel demo`."""

import logging
from pathlib import Path

import click

from petrel.cli.options import json_option, print_json
from petrel.cli.paths import LocalPath
from petrel.simulation.demo import create_demo_population, run_demo
from petrel.simulation.demo_report import render_report


@click.command()
@click.option(
    "--output",
    "output_path",
    type=LocalPath(dir_okay=False, writable=True),
    default="petrel-demo.html",
    show_default=True,
    help="The HTML report.",
)
@click.option("--rounds", "round_count", type=click.IntRange(1), default=3, show_default=True)
@click.option("--seed", type=click.IntRange(0), default=0, show_default=True)
@json_option
def demo(output_path: Path, round_count: int, seed: int, as_json: bool) -> None:
    """Run a 3-node cluster with 100 simulated sites, 15 of them bad, and write a report."""
    if not output_path.parent.is_dir():
        raise click.BadParameter(f"{output_path.parent} is not a directory", param_hint="--output")
    # Bad sites would log the SDK's warnings about their own predictions.
    logging.getLogger("petrel.client").setLevel(logging.ERROR)
    population = create_demo_population(seed)
    report, categories = run_demo(
        population, round_count, lambda message: click.echo(message, err=as_json)
    )
    if as_json:
        print_json(report)
    try:
        output_path.write_text(render_report(population, report, categories), encoding="utf-8")
    except OSError as error:
        raise click.FileError(str(output_path), error.strerror) from error
    click.echo(f"Report: {output_path.resolve()}", err=as_json)
