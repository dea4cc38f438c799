"""Disk errors, free space, uncached reads and deletion, as the stores need them."""

import ctypes
import errno
import fcntl
import math
import mmap
import os
import shutil
import tempfile
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from petrel.files.directories import open_descriptor
from petrel.protocol.errors import EXHAUSTION_ERRNOS, StorageFullError, UnavailableError

MAX_RESERVE_BYTES = 2**30
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2

RangeReader = Callable[[int, int], bytes]
"""Takes a size and an offset, like `os.pread`."""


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


def create_reader(descriptor: int, bypass_cache: bool) -> RangeReader:
    """With `bypass_cache`, reads show the disk's content and leave the page cache as it is.

    Evicting the pages instead could discard the only intact copy.
    """
    if bypass_cache:
        with suppress(OSError):  # A file system without a disk, such as tmpfs, may lack O_DIRECT.
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
            return partial(_read_aligned, descriptor)
    return partial(os.pread, descriptor)


def _read_aligned(descriptor: int, size: int, offset: int) -> bytes:
    """O_DIRECT requires an aligned offset, size and buffer."""
    alignment = math.lcm(os.fstat(descriptor).st_blksize, mmap.PAGESIZE)
    start = offset % alignment
    with mmap.mmap(-1, math.ceil((start + size) / alignment) * alignment) as buffer:
        byte_count = os.preadv(descriptor, [buffer], offset - start)
        return buffer[start : min(start + size, byte_count)]


def delete_paths(paths: Iterable[Path]) -> None:
    """Try every path, and then raise UnavailableError if one of them remains."""
    failures = []
    for path in paths:
        try:
            path.unlink(missing_ok=True)
        except OSError as error:
            failures.append(f"cannot delete {path}: {error.strerror}")
    if failures:
        raise UnavailableError(min(failures))


def deallocate_range(descriptor: int, offset: int, size: int) -> None:
    """Free the blocks of a range, if the file system has sparse files. Raises OSError."""
    if not size:
        return
    mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
    fallocate = ctypes.CDLL(None, use_errno=True).fallocate
    has_failed = fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(size))
    if has_failed and (error_number := ctypes.get_errno()) != errno.EOPNOTSUPP:
        raise OSError(error_number, os.strerror(error_number))


def check_directory(path: Path, should_write: bool) -> None:
    """Raise OSError if no file can be stored in `path`. Only `should_write` tests the disk."""
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        status = os.fstatvfs(descriptor)
    if status.f_files and not status.f_favail:
        raise OSError(errno.ENOSPC, "The file system has no free inode")
    if should_write:
        with tempfile.TemporaryFile(dir=path, buffering=0) as file:
            file.write(bytes(mmap.PAGESIZE))
            os.fdatasync(file.fileno())


def get_usable_bytes(path: Path) -> int:
    usage = shutil.disk_usage(path)
    return subtract_reserve(usage.free, usage.total)


def subtract_reserve(free_bytes: int, total_bytes: int) -> int:
    """Return the free space less a reserve, which keeps uploads from starving etcd and teachers."""
    return max(0, free_bytes - min(MAX_RESERVE_BYTES, total_bytes // 10))
