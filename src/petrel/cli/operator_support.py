"""The client, the options and the table format that the operator's commands share."""

import functools
import os
import sys
from collections.abc import Callable, Iterable, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any

import click
from tabulate import tabulate

from petrel.cli.options import credentials_option, json_option, print_json, task_option
from petrel.cli.paths import LocalPath
from petrel.client.operator import OperatorClient
from petrel.protocol.tasks import add_task_option

Output = tuple[Any, str]
"""A command's result as a JSON document and as text."""

ROUND_NUMBER = click.IntRange(1, 2**31)
CONFIRMED_KEY = "petrel.is_confirmed"

output_directory_option = click.option(
    "--output-directory",
    type=LocalPath(file_okay=False),
    required=True,
    help="Where each NAME.toml is written.",
)

cluster_directory_option = click.option(
    "--cluster-directory",
    type=LocalPath(exists=True, file_okay=False),
    envvar="PETREL_CLUSTER_DIRECTORY",
    show_envvar=True,
    help="Has the cluster key, which some changes need.  [default: that of the credentials]",
)

yes_option = click.option(
    "--yes",
    is_flag=True,
    expose_value=False,
    callback=lambda context, _, value: context.meta.update({CONFIRMED_KEY: value}),
    help="Do not ask for confirmation. Only a terminal without --json is asked.",
)


def needs_confirmation() -> bool:
    """Whether a user at a terminal runs a command that has `yes_option`, without --yes."""
    context = click.get_current_context()
    is_interactive = os.isatty(0) and sys.stdout.isatty() and not context.params["as_json"]
    return is_interactive and not context.meta[CONFIRMED_KEY]


def pass_operator_client(function: Callable[..., Output]) -> Callable[..., None]:
    """Add the operator commands' common options, pass an OperatorClient, and print the result."""

    @credentials_option
    @task_option
    @cluster_directory_option
    @json_option
    @functools.wraps(function)
    def run_command(
        credentials_path: Path,
        cluster_directory: Path | None,
        task: str,
        as_json: bool,
        **parameters: Any,
    ) -> None:
        with OperatorClient.from_credentials(
            credentials_path, cluster_directory=cluster_directory, task=task
        ) as client:
            document, text = function(client, **parameters)
        if as_json:
            print_json(document)
        else:
            click.echo(add_task_option(text, task))

    return run_command


def format_table(headers: Sequence[str], rows: Iterable[Sequence[Any]]) -> str:
    return tabulate(list(rows), headers, disable_numparse=True, missingval="-")


def format_time(time: datetime) -> str:
    return f"{time:%Y-%m-%d %H:%M:%S} UTC"
