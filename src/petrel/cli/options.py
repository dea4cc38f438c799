"""Options and output shared by the commands that reach a cluster."""

from typing import Any

import click
import msgspec

from petrel.cli.paths import LocalPath
from petrel.client.task_selection import TASK_VARIABLE, select_task

credentials_option = click.option(
    "--credentials",
    "credentials_path",
    type=LocalPath(dir_okay=False),
    envvar="PETREL_CREDENTIALS",
    show_envvar=True,
    required=True,
    help="The credentials file.",
)
ca_file_option = click.option(
    "--ca-file",
    type=LocalPath(dir_okay=False),
    envvar="PETREL_CA_FILE",
    show_envvar=True,
    help="An extra CA file, for a proxy that inspects TLS.",
)


def _select_task(context: click.Context, _: click.Parameter, value: str | None) -> str:
    """`petrel --task` precedes the variable. `meta` gives the result to the command group."""
    if context.get_parameter_source("task") is not click.core.ParameterSource.COMMANDLINE:
        value = context.find_root().params.get("task") or value
    context.meta["task"] = task = select_task(value)
    return task


task_option = click.option(
    "--task",
    metavar="NAME",
    envvar=TASK_VARIABLE,
    show_envvar=True,
    callback=_select_task,
    help="The task to which the command applies.  [default: default]",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print one JSON document.")


def format_json(document: Any) -> bytes:
    return msgspec.json.format(msgspec.json.encode(document))


def print_json(document: Any) -> None:
    """Print anything that msgspec encodes to standard output, as UTF-8 in every locale."""
    click.echo(format_json(document))
