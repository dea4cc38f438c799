"""Reading a directory that another process replaces by renames, as the agent does with `best`."""

import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from petrel.protocol.errors import PetrelError

MAX_READ_COUNT = 10
RENAME_TIMEOUT_SECONDS = 5

T = TypeVar("T")


def read_consistently(path: Path, read: Callable[[], T]) -> T:
    """Return the result, or raise the error, of a `read` during which `path` was not replaced."""
    for _ in range(MAX_READ_COUNT):
        identity = _wait_for_identity(path)
        try:
            result = read()
        except (PetrelError, OSError):
            if _get_identity(path) == identity:
                raise
        else:
            if _get_identity(path) == identity:
                return result
    raise PetrelError(f"{path} was replaced during each of {MAX_READ_COUNT} reads; try again")


def _get_identity(path: Path) -> tuple[int, int] | None:
    """The change time distinguishes two uses of one inode number."""
    with suppress(OSError):
        status = path.stat()
        return status.st_ino, status.st_ctime_ns
    return None


def _wait_for_identity(path: Path) -> tuple[int, int] | None:
    """`path` is absent between the two renames of a replacement."""
    deadline = time.monotonic() + RENAME_TIMEOUT_SECONDS
    while (identity := _get_identity(path)) is None and time.monotonic() < deadline:
        time.sleep(0.05)
    return identity
