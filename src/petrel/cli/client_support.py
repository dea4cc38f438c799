"""Options and progress output shared by the commands that a site runs."""

import dataclasses
import functools
import math
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from petrel.cli.column_options import pass_column_options
from petrel.cli.options import ca_file_option, credentials_option, json_option, task_option
from petrel.cli.paths import LocalPath
from petrel.client.site import DEFAULT_RETRY_SECONDS, PROXY_SET_VARIABLE, Client
from petrel.client.state import STATE_DIRECTORY_VARIABLE
from petrel.tables.options import ColumnOptions

Command = Callable[..., None]

BAR_WIDTH = 20
LOG_INTERVAL_SECONDS = 5
TERMINAL_INTERVAL_SECONDS = 0.2


class Seconds(click.FloatRange):
    name = "seconds"

    def __init__(self) -> None:
        super().__init__(min=0)

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if math.isnan(seconds := super().convert(value, param, ctx)):
            self.fail(f"{value!r} is not a number of seconds", param, ctx)
        return seconds


def pass_client(retry_seconds: float = DEFAULT_RETRY_SECONDS) -> Callable[[Command], Command]:
    """Add the connection options; the command receives `client` and `as_json`."""

    def decorate(command: Command) -> Command:
        @credentials_option
        @task_option
        @ca_file_option
        @click.option(
            "--state-directory",
            type=LocalPath(file_okay=False),
            envvar=STATE_DIRECTORY_VARIABLE,
            show_envvar=True,
            help="Holds pending uploads and the cached teacher. Default: ~/.local/state/petrel.",
        )
        @click.option(
            "--retry-seconds",
            type=Seconds(),
            default=retry_seconds,
            show_default=True,
            help="Give up after this long without progress on any endpoint.",
        )
        @click.option(
            "--proxy-set-id",
            metavar="ID",
            help="The proxy set that the site uses. Files without image IDs need it once the "
            f"cluster has had several sets, a restore or a fork.  [default: ${PROXY_SET_VARIABLE}]",
        )
        @json_option
        @functools.wraps(command)
        def run(
            credentials_path: Path,
            task: str,
            ca_file: Path | None,
            state_directory: Path | None,
            retry_seconds: float,
            proxy_set_id: str | None,
            **arguments: Any,
        ) -> None:
            with Client.from_credentials(
                credentials_path,
                state_directory=state_directory,
                ca_file=ca_file,
                retry_seconds=retry_seconds,
                proxy_set_id=proxy_set_id,
                task=task,
            ) as client:
                command(client=client, **arguments)

        return run

    return decorate


def pass_read_options(command: Command) -> Command:
    """Add the options of the prediction readers; the command receives `read_options`."""

    @pass_column_options
    @click.option(
        "--input-scale",
        type=click.Choice(["probabilities", "logits"]),
        default="probabilities",
        show_default=True,
    )
    @click.option("--allow-partial", is_flag=True, help="Abstain on images that have no row.")
    @functools.wraps(command)
    def run(
        column_options: ColumnOptions, input_scale: str, allow_partial: bool, **arguments: Any
    ) -> None:
        value_options = {"input_scale": input_scale, "allow_partial": allow_partial}
        command(read_options=dataclasses.asdict(column_options) | value_options, **arguments)

    return run


def print_or_discard(message: str | bytes, *, err: bool = False, nl: bool = True) -> None:
    """Like `click.echo`, but a full disk or a closed pipe does not change the exit status."""
    try:
        click.echo(message, err=err, nl=nl)
    except (OSError, UnicodeError):
        # Python would flush the stream again at exit, and exit with 120.
        os.dup2(os.open(os.devnull, os.O_WRONLY), (sys.stderr if err else sys.stdout).fileno())
        if not err:
            print_or_discard(f"Cannot write to standard output: {message!r}", err=True)


class ProgressPrinter:
    """A ProgressCallback that rewrites one line on a terminal, and logs seldom otherwise."""

    def __init__(self, verb: str, unit: str = "bytes") -> None:
        self._verb = verb
        self._unit = unit
        self._is_terminal = sys.stderr.isatty()
        self._printed_at = time.monotonic()

    def __call__(self, count: int, total_count: int) -> None:
        is_complete = count == total_count
        interval = TERMINAL_INTERVAL_SECONDS if self._is_terminal else LOG_INTERVAL_SECONDS
        if not is_complete and time.monotonic() - self._printed_at < interval:
            return
        self._printed_at = time.monotonic()
        line = (
            f"{self._verb} {count:,} of {total_count:,} {self._unit} "
            f"({count / max(1, total_count):.0%})"
        )
        bar = "#" * (BAR_WIDTH * count // max(1, total_count))
        prefix = f"\r[{bar:-<{BAR_WIDTH}}] " if self._is_terminal else ""
        print_or_discard(prefix + line, err=True, nl=is_complete or not self._is_terminal)
