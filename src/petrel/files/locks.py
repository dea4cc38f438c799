"""Exclusive locks between threads and processes. The kernel releases a dead process's lock."""

import os
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

WINDOWS_POLL_SECONDS = 0.05

if sys.platform == "win32":
    import msvcrt

    def try_lock(descriptor: int) -> bool:
        os.lseek(descriptor, 0, os.SEEK_SET)
        try:
            msvcrt.locking(descriptor, msvcrt.LK_NBLCK, 1)
        except PermissionError:
            return False
        return True

    def _wait_for_lock(descriptor: int) -> None:
        # The blocking mode, LK_LOCK, gives up after 10 s.
        while not try_lock(descriptor):
            time.sleep(WINDOWS_POLL_SECONDS)

else:
    import fcntl

    def try_lock(descriptor: int) -> bool:
        """Lock the open file until it is closed. Return False if another holds the lock."""
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def _wait_for_lock(descriptor: int) -> None:
        fcntl.flock(descriptor, fcntl.LOCK_EX)


@contextmanager
def lock_file(path: Path, report_contention: Callable[[], None] = lambda: None) -> Iterator[int]:
    """Create `path` if it is missing, wait for its lock, and yield its descriptor."""
    with path.open("ab") as file:
        if not try_lock(file.fileno()):
            report_contention()
            _wait_for_lock(file.fileno())
        yield file.fileno()
