"""The type of every command's path parameters, and writing the files that they name."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO

import click

from petrel.client.paths import resolve_output_path
from petrel.files.atomic_writes import replace_atomically
from petrel.files.local_paths import parse_local_path


class LocalPath(click.Path):  # noqa: TID251
    """A `click.Path` that refuses a URL, and returns a `pathlib.Path`."""

    def convert(
        self,
        value: str | os.PathLike[str],
        param: click.Parameter | None,
        ctx: click.Context | None,
    ) -> Any:
        try:
            path = parse_local_path(value)
        except ValueError as error:
            self.fail(str(error), param, ctx)
        super().convert(value, param, ctx)
        return path


@contextmanager
def write_output_file(path: Path) -> Iterator[BinaryIO]:
    """Replace a user's file atomically. It keeps its permissions."""
    try:
        with replace_atomically(resolve_output_path(path)) as file:
            yield file
    except OSError as error:
        raise click.ClickException(f"cannot write {path}: {error.strerror or error}") from error
