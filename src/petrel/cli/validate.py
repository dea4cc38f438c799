"""`petrel validate`."""

from pathlib import Path
from typing import Any

import click

from petrel.cli.client_support import pass_client, pass_read_options
from petrel.cli.options import print_json
from petrel.cli.paths import LocalPath
from petrel.client.site import Client


@click.command()
@click.argument("file", type=LocalPath())
@click.option("--strict", "is_strict", is_flag=True, help="Exit with 1 after a warning too.")
@pass_read_options
@pass_client(retry_seconds=5)
def validate(
    client: Client, file: Path, is_strict: bool, read_options: dict[str, Any], as_json: bool
) -> None:
    """Check FILE as `upload` would, and compare it with the latest teacher. Nothing is sent.

    Exit status: 0 valid, 1 refused or unrelated to the teacher.
    """
    report = client.validate_predictions(file, **read_options)
    if as_json:
        print_json(report)
    else:
        if report.findings:
            click.echo(f"Correlation with teacher version {report.teacher_version}:")
        width = max((len(result.finding) for result in report.findings), default=0)
        for result in report.findings:
            correlation = "" if result.correlation is None else f"{result.correlation:.2f}"
            verdict = result.verdict.replace("_", " ")
            click.echo(f"  {result.finding:{width}}  {correlation:>5}  {verdict}")
        for warning in report.warnings:
            click.echo(f"Warning: {warning}")
        for problem in report.problems:
            click.echo(f"Problem: {problem}")
        click.echo(f"{file} is {'valid' if report.is_valid else 'not valid'}.")
    if not report.is_valid or (is_strict and report.warnings):
        raise SystemExit(1)
