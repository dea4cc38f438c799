"""`petrel audit`."""

import csv
import io
from pathlib import Path

import click
import msgspec

from petrel.cli.options import credentials_option, json_option, task_option
from petrel.cli.paths import LocalPath, write_output_file
from petrel.client.operator import OperatorClient


@click.group()
def audit() -> None:
    """Export the record of operator actions and publications."""


@audit.command("export")
@click.option(
    "--output",
    type=LocalPath(dir_okay=False, allow_dash=True),
    default="-",
    help="The file to write.  [default: standard output]",
)
@click.option("--csv", "as_csv", is_flag=True, help="Write CSV instead of JSON lines.")
@credentials_option
@task_option
@json_option
def export_audit_log(
    output: Path, as_csv: bool, credentials_path: Path, task: str, as_json: bool
) -> None:
    """Write every operator action and publication, oldest first, as JSON lines."""
    if as_csv and as_json:
        raise click.UsageError("--csv cannot be combined with --json")
    with OperatorClient.from_credentials(credentials_path, task=task) as client:
        entries = list(client.iterate_audit_entries())
    if as_csv:
        # No cell can be a formula: see check_new_name; details start with a brace, and have no
        # semicolon, at which some locales split cells.
        writer = csv.writer(text := io.StringIO())
        writer.writerow(["time", "actor", "action", "details"])
        for entry in entries:
            details = msgspec.json.encode(entry.details).decode().replace(";", r"\u003b")
            writer.writerow([entry.time.isoformat(), entry.actor, entry.action, details])
        content = text.getvalue().encode()
    else:
        content = msgspec.json.Encoder().encode_lines([entries] if as_json else entries)
    if output == Path("-"):
        click.echo(content, nl=False)
    else:
        with write_output_file(output) as file:
            file.write(content)
