"""Disk errors and free space, as the stores report them."""

import errno
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from petrel.protocol.errors import EXHAUSTION_ERRNOS, StorageFullError, UnavailableError

MAX_RESERVE_BYTES = 2**30
NEARLY_FULL_RESERVE_COUNT = 3
"""A node takes longer to write two reserves of uploads than to notice and delete other files."""


def raise_if_exhausted(error: OSError) -> None:
    """Raise UnavailableError for a lack of descriptors or memory, which says nothing of a file."""
    if error.errno in EXHAUSTION_ERRNOS:
        raise UnavailableError(f"a node is out of resources: {error.strerror}") from error


@contextmanager
def translate_disk_errors() -> Iterator[None]:
    """Turn an OSError into a retryable ApiError that names no path."""
    try:
        yield
    except OSError as error:
        raise_if_exhausted(error)
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            raise StorageFullError(f"a node's disk is full: {error.strerror}") from error
        raise UnavailableError(f"a node's disk failed: {error.strerror}") from error


def get_usable_bytes(path: Path) -> int:
    """Return the free space less a reserve, which keeps uploads from starving etcd and teachers."""
    free_bytes, reserve_bytes = _measure_space(path)
    return max(0, free_bytes - reserve_bytes)


def is_nearly_full(path: Path) -> bool:
    """Return whether optional files must go, so that they are gone before an upload is refused."""
    free_bytes, reserve_bytes = _measure_space(path)
    return free_bytes < NEARLY_FULL_RESERVE_COUNT * reserve_bytes


def _measure_space(path: Path) -> tuple[int, int]:
    usage = shutil.disk_usage(path)
    return usage.free, min(MAX_RESERVE_BYTES, usage.total // 10)
