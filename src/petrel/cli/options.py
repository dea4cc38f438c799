"""Options and output shared by the commands that reach a cluster."""

from pathlib import Path
from typing import Any

import click
import msgspec

credentials_option = click.option(
    "--credentials",
    "credentials_path",
    type=click.Path(dir_okay=False, path_type=Path),
    envvar="PETREL_CREDENTIALS",
    show_envvar=True,
    required=True,
    help="The credentials file.",
)
ca_file_option = click.option(
    "--ca-file",
    type=click.Path(dir_okay=False, path_type=Path),
    envvar="PETREL_CA_FILE",
    show_envvar=True,
    help="An extra CA file, for a proxy that inspects TLS.",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print one JSON document.")


def format_json(document: Any) -> bytes:
    return msgspec.json.format(msgspec.json.encode(document))


def print_json(document: Any) -> None:
    """Print anything that msgspec encodes to standard output, as UTF-8 in every locale."""
    click.echo(format_json(document))
