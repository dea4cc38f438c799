"""Exclusive locks between threads and processes. The kernel releases a dead process's lock."""

import fcntl
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path


def try_lock(descriptor: int) -> bool:
    """Lock the open file until it is closed. Return False if another holds the lock."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


@contextmanager
def lock_file(path: Path, report_contention: Callable[[], None] = lambda: None) -> Iterator[int]:
    """Create `path` if it is missing, wait for its lock, and yield its descriptor."""
    with path.open("ab") as file:
        if not try_lock(file.fileno()):
            report_contention()
            fcntl.flock(file, fcntl.LOCK_EX)
        yield file.fileno()
