"""Making directory entries durable. A synced file can vanish until its directory is synced."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def open_descriptor(path: Path | str, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o600)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def sync_directory(path: Path) -> None:
    if sys.platform == "win32":
        return  # Python cannot open a directory there.
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        os.fsync(descriptor)


def create_directory(path: Path, mode: int = 0o700) -> None:
    """Create `path` and its missing parents durably."""
    if not path.is_dir():
        create_directory(path.parent, mode)
        path.mkdir(mode=mode, exist_ok=True)
        sync_directory(path.parent)
