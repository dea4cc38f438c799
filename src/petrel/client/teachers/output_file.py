"""Replacing a downloaded teacher so that overlapping jobs never move it to an older version.

A job observes the file before it asks for the latest version. If the file is unchanged at the
rename, it holds a version that was published before that request, and so is not newer.
"""

import os
import sys
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path

from petrel.client.state import LOCK_TIMEOUT_SECONDS
from petrel.files.locks import LockTimeoutError, lock_file
from petrel.protocol.errors import PetrelError


class OutputChangedError(PetrelError):
    """Another job has replaced the file, possibly with a newer version."""


@contextmanager
def observe_file(path: Path) -> Iterator[AbstractContextManager[None]]:
    """Yield a guard for one rename, which raises OutputChangedError if `path` was replaced."""
    with ExitStack() as stack:
        inode = _get_inode(path)
        # While the file is open, no replacement can get its inode number. Windows cannot replace
        # an open file, but NTFS has a counter in that number.
        if sys.platform != "win32":
            with suppress(OSError):
                descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
                stack.callback(os.close, descriptor)
                inode = os.fstat(descriptor).st_ino
        yield _lock_unchanged_file(path, inode)


def _get_inode(path: Path) -> int | None:
    with suppress(OSError):
        return path.stat().st_ino
    return None


@contextmanager
def _lock_unchanged_file(path: Path, inode: int | None) -> Iterator[None]:
    # The name is shortened to stay within the limit of a file name in any encoding.
    lock_path = path.with_name(f".{path.name[:50]}.petrel-lock")
    while True:
        with ExitStack() as stack:
            try:
                lock = lock_file(lock_path, timeout_seconds=LOCK_TIMEOUT_SECONDS)
                descriptor = stack.enter_context(lock)
            except LockTimeoutError as error:
                raise PetrelError(f"cannot replace {path}: {error}") from error
            # The previous holder deletes the lock file, so that none remains beside the output.
            if os.fstat(descriptor).st_ino != _get_inode(lock_path):
                continue
            try:
                if _get_inode(path) != inode:
                    raise OutputChangedError(f"another job has replaced {path}")
                yield
                return
            finally:
                if sys.platform != "win32":  # It cannot delete an open file.
                    lock_path.unlink()
