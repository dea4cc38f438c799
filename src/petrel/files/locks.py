"""Exclusive locks between threads and processes. The kernel releases a dead process's lock."""

import math
import os
import platform
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

POLL_SECONDS = 0.02

if sys.platform == "win32":
    import msvcrt

    def try_lock(descriptor: int) -> bool:
        os.lseek(descriptor, 0, os.SEEK_SET)
        try:
            msvcrt.locking(descriptor, msvcrt.LK_NBLCK, 1)
        except PermissionError:
            return False
        return True

    def _unlock(descriptor: int) -> None:
        """No child shares the descriptor, so closing it releases the lock."""

else:
    import fcntl

    def try_lock(descriptor: int) -> bool:
        """Lock the open file until it is closed. Return False if another holds the lock."""
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        except OSError as error:
            detail = f"the file system must support flock ({error.strerror})"
            raise OSError(error.errno, detail) from error
        return True

    def _unlock(descriptor: int) -> None:
        """A forked child shares the lock, so closing the descriptor would not release it."""
        with suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_UN)


class LockTimeoutError(Exception):
    """Another process has held a lock for the whole timeout. The message names it."""


@contextmanager
def lock_file(
    path: Path,
    report_contention: Callable[[], None] = lambda: None,
    timeout_seconds: float = math.inf,
) -> Iterator[int]:
    """Create `path` if it is missing, wait for its lock, and yield its descriptor.

    The timeout restarts whenever the file is touched, which is how a holder reports progress.
    Raises LockTimeoutError.
    """
    with path.open("ab", buffering=0) as file:
        if not try_lock(file.fileno()):
            report_contention()
            _wait_for_lock(path, file.fileno(), timeout_seconds)
        # The name is only for error messages, so a full disk must not prevent the lock.
        with suppress(OSError):
            file.truncate(0)
            file.write(f"process {os.getpid()} on {platform.node()}".encode())
        holder_process_id = os.getpid()
        try:
            yield file.fileno()
        finally:
            if os.getpid() == holder_process_id:
                _unlock(file.fileno())


def _wait_for_lock(path: Path, descriptor: int, timeout_seconds: float) -> None:
    modified_at, deadline = None, math.inf
    while not try_lock(descriptor):
        if modified_at != (modified_at := os.fstat(descriptor).st_mtime_ns):
            deadline = time.monotonic() + timeout_seconds
        if time.monotonic() >= deadline:
            holder = ""
            with suppress(OSError):
                holder = path.read_text(errors="replace")
            raise LockTimeoutError(f"{holder or 'another process'} holds the lock {path}")
        time.sleep(POLL_SECONDS)
