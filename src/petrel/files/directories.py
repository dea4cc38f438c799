"""Making directory entries durable. A synced file can vanish until its directory is synced."""

import errno
import os
import shutil
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

UNSUPPORTED_ERRNOS = {errno.EBADF, errno.EINVAL, errno.ENOSYS, errno.ENOTSUP, errno.EOPNOTSUPP}


@contextmanager
def open_descriptor(path: Path | str, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o600)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def sync_directory(path: Path) -> bool:
    """Return False if the file system has no such call, as on many network shares."""
    if sys.platform == "win32":
        return False  # Python cannot open a directory there.
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        try:
            os.fsync(descriptor)
        except OSError as error:
            if error.errno not in UNSUPPORTED_ERRNOS:
                raise
            return False
    return True


def create_directory(path: Path, mode: int = 0o700) -> None:
    """Create `path` and its missing parents durably."""
    if not path.is_dir():
        create_directory(path.parent, mode)
        path.mkdir(mode=mode, exist_ok=True)
        sync_directory(path.parent)


def copy_tree(source: Path, target: Path) -> None:
    """Like `shutil.copytree`, but the file system need not support chmod or utime."""
    if source.is_dir():
        target.mkdir()
        for path in source.iterdir():
            copy_tree(path, target / path.name)
    else:
        shutil.copyfile(source, target)
    with suppress(OSError):
        shutil.copymode(source, target)
