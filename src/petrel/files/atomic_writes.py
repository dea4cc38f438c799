"""Writing whole files, so that a reader or a crash sees the old content or the new one."""

import os
import secrets
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import partial
from pathlib import Path
from typing import BinaryIO

from petrel.files.directories import sync_directory
from petrel.files.permissions import open_replacement

TEMPORARY_SUFFIX = ".petrel-tmp"
PRIVATE_MODE = 0o600


@contextmanager
def replace_atomically(
    path: Path,
    *,
    mode: int | None = None,
    should_sync: bool = True,
    rename_guard: AbstractContextManager[None] | None = None,
) -> Iterator[BinaryIO]:
    """Yield a temporary file that replaces `path`, inside `rename_guard`, if the block succeeds.

    Without `mode`, it has the permissions of the file that it replaces.
    """
    opener = partial(open_replacement, path) if mode is None else partial(os.open, mode=mode)
    temporary_path = path.with_name(f".{secrets.token_hex(8)}{TEMPORARY_SUFFIX}")
    try:
        with _create_file(temporary_path, opener, should_sync) as file:
            yield file
        with rename_guard or nullcontext():
            temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    if should_sync:
        sync_directory(path.parent)


def write_private_file(path: Path, content: bytes) -> None:
    """Create and sync `path` with mode 0600; raise FileExistsError if it exists."""
    with _create_file(path, partial(os.open, mode=PRIVATE_MODE), should_sync=True) as file:
        file.write(content)


def replace_private_file(path: Path, content: bytes) -> None:
    """Like `write_private_file`, but replace an existing file atomically and durably."""
    with replace_atomically(path, mode=PRIVATE_MODE) as file:
        file.write(content)


@contextmanager
def _create_file(
    path: Path, opener: Callable[[str, int], int], should_sync: bool
) -> Iterator[BinaryIO]:
    with open(path, "xb", opener=opener) as file:
        yield file
        file.flush()
        if should_sync:
            os.fsync(file.fileno())
