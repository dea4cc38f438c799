"""`petrel config`."""

import json
from collections.abc import Sequence

import click

from petrel.cli.assignments import parse_assignments
from petrel.cli.operator_support import Output, format_table, pass_operator_client
from petrel.client.operator import OperatorClient
from petrel.protocol.operator.settings import SettingsReport


@click.group()
def config() -> None:
    """Read or change the cluster's settings."""


@config.command("get")
@click.argument("names", metavar="[KEY]...", nargs=-1)
@pass_operator_client
def get_settings(client: OperatorClient, names: tuple[str, ...]) -> Output:
    """Show the settings of the next round. With one KEY, print only its value."""
    report = client.get_settings()
    for name in names:
        if name not in report.values:
            raise click.ClickException(f"unknown setting {name!r}; `petrel config get` lists all")
    values = {name: report.values[name] for name in names or report.values}
    if len(names) == 1:
        return values, _format_value(values[names[0]])
    return values, _format_settings(report, list(values))


@config.command("set")
@click.argument("assignments", metavar="KEY=VALUE...", nargs=-1, required=True)
@pass_operator_client
def set_settings(client: OperatorClient, assignments: tuple[str, ...]) -> Output:
    """Validate and change settings, all or none. They apply from the next round."""
    values = parse_assignments(assignments)
    report = client.set_settings(values)
    return report, _format_settings(report, list(values))


def _format_settings(report: SettingsReport, names: Sequence[str]) -> str:
    rows = [
        (name, _format_value(report.current_values[name]), _format_value(report.values[name]))
        for name in names
    ]
    headers = ["Setting", f"Round {report.next_round - 1}", f"From round {report.next_round}"]
    return format_table(headers, rows)


def _format_value(value: object) -> str:
    return value if isinstance(value, str) else json.dumps(value).removesuffix(".0")
