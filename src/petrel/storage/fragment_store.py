"""A node's fragments: one sparse file per attempt, at `<round>/<attempt ID>`.

A record is a format version, a checksum and one fragment. The checksum is seeded with the attempt
and the offset, so a misplaced record fails like a corrupt one. All methods block.
"""

import errno
import os
import resource
import struct
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import xxhash

from petrel.files.directories import create_directory, open_descriptor, sync_directory
from petrel.storage.disk import (
    get_usable_bytes,
    is_nearly_full,
    raise_if_exhausted,
    translate_disk_errors,
)

FORMAT_VERSION = 1
RECORD_HEADER = struct.Struct("<QQ")
RECORD_HEADER_SIZE = RECORD_HEADER.size
MAX_BUFFERS_PER_WRITE = os.sysconf("SC_IOV_MAX")


class AttemptKey(NamedTuple):
    round_number: int
    attempt_id: str


class Extent(NamedTuple):
    """The offset of a record, and the size of its fragment."""

    offset: int
    size: int


FragmentWrite = tuple[AttemptKey, int, bytes | memoryview]
"""A file, the offset of a record, and its fragment."""


class FragmentStore:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        create_directory(directory)

    def is_nearly_full(self) -> bool:
        """Raises ApiError."""
        with translate_disk_errors():
            return is_nearly_full(self._directory)

    def write_fragments(self, writes: Iterable[FragmentWrite]) -> None:
        """Write without syncing, and adjacent records in one system call. Raises ApiError."""
        with translate_disk_errors():
            create_directory(self._directory)
            if get_usable_bytes(self._directory) == 0:
                raise OSError(errno.ENOSPC, "only the reserve is free")
            for name, offset, buffers in _join_records(writes):
                self._write_records(name, offset, buffers)

    def read_fragment(self, name: AttemptKey, extent: Extent) -> memoryview | None:
        """Return None if the fragment is missing, unreadable or corrupt.

        Raises UnavailableError if the process lacks descriptors or memory.
        """
        try:
            with open_descriptor(self._get_path(name), os.O_RDONLY) as descriptor:
                return _read_record(descriptor, name, extent)
        except OSError as error:
            raise_if_exhausted(error)
            return None

    def read_fragments(
        self, fragments: list[tuple[AttemptKey, Extent]]
    ) -> Iterator[memoryview | None]:
        """Yield what `read_fragment` returns for each.

        Once one comes from the disk, the kernel is asked for all later ones, so that the disk
        reads them concurrently. Asking in advance would slow the reads of cached fragments.
        """
        initial_block_count, is_reading_ahead = _get_read_block_count(), False
        for index, fragment in enumerate(fragments):
            if not is_reading_ahead and _get_read_block_count() > initial_block_count:
                is_reading_ahead = True
                for later_fragment in fragments[index:]:
                    self._start_reading(*later_fragment)
            yield self.read_fragment(*fragment)

    def sync_file(self, name: AttemptKey, extents: list[Extent]) -> list[Extent]:
        """Return the extents that are missing or corrupt; if none is, they are now durable.

        Reading them back catches a file that was lost or replaced since the writes.
        """
        path = Path(self._get_path(name))
        with translate_disk_errors():
            try:
                with open_descriptor(path, os.O_RDONLY) as descriptor:
                    missing = [e for e in extents if _read_record(descriptor, name, e) is None]
                    if missing:
                        return missing
                    os.fdatasync(descriptor)
                sync_directory(path.parent)
                sync_directory(self._directory)
            except FileNotFoundError:
                return extents
            except OSError as error:
                raise_if_exhausted(error)
                # A failed sync marks its pages clean, so a second sync would falsely succeed.
                path.unlink(missing_ok=True)
                raise
        return []

    def list_files(self) -> set[AttemptKey]:
        names = set()
        with translate_disk_errors():
            for directory in self._directory.glob("*"):
                if directory.name.isdigit():
                    # `delete_files` may have removed the directory since.
                    with suppress(FileNotFoundError, NotADirectoryError):
                        number = int(directory.name)
                        attempt_ids = os.listdir(directory)  # noqa: PTH208 (paths cost more)
                        names |= {AttemptKey(number, attempt_id) for attempt_id in attempt_ids}
        return names

    def delete_files(self, names: Iterable[AttemptKey], open_round: int) -> None:
        """Delete `names`, and the empty directories of the rounds before `open_round`."""
        with translate_disk_errors():
            for name in names:
                Path(self._get_path(name)).unlink(missing_ok=True)
            for directory in self._directory.glob("*"):
                if directory.name.isdigit() and int(directory.name) < open_round:
                    with suppress(OSError):
                        directory.rmdir()

    def _start_reading(self, name: AttemptKey, extent: Extent) -> None:
        with suppress(OSError), open_descriptor(self._get_path(name), os.O_RDONLY) as descriptor:
            size = RECORD_HEADER_SIZE + extent.size
            os.posix_fadvise(descriptor, extent.offset, size, os.POSIX_FADV_WILLNEED)

    def _write_records(
        self, name: AttemptKey, offset: int, buffers: list[bytes | memoryview]
    ) -> None:
        path = self._get_path(name)
        try:
            descriptor = os.open(path, os.O_WRONLY, 0o600)
        except FileNotFoundError:
            Path(path).parent.mkdir(mode=0o700, exist_ok=True)
            try:
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
            except FileNotFoundError:
                # `delete_files` removed the directory. Only this file's sync may fail for that.
                return
        try:
            if os.pwritev(descriptor, buffers, offset) < sum(map(len, buffers)):
                raise OSError(errno.ENOSPC, "short write")
        finally:
            os.close(descriptor)

    def _get_path(self, name: AttemptKey) -> str:
        return f"{self._directory}/{name.round_number}/{name.attempt_id}"


def _get_read_block_count() -> int:
    """Return how many blocks this thread has read from disks."""
    return resource.getrusage(resource.RUSAGE_THREAD).ru_inblock


def _join_records(
    writes: Iterable[FragmentWrite],
) -> list[tuple[AttemptKey, int, list[bytes | memoryview]]]:
    """Return the file, the offset and the content of each run of adjacent records."""
    runs = []
    runs_by_end: dict[tuple[AttemptKey, int], list[bytes | memoryview]] = {}
    for name, offset, fragment in writes:
        buffers = runs_by_end.pop((name, offset), [])
        if not buffers:
            runs.append((name, offset, buffers))
        buffers += _build_header(name, offset, fragment), fragment
        if len(buffers) + 2 <= MAX_BUFFERS_PER_WRITE:
            runs_by_end[name, offset + RECORD_HEADER_SIZE + len(fragment)] = buffers
    return runs


def _build_header(name: AttemptKey, offset: int, fragment: bytes | memoryview) -> bytes:
    seed = xxhash.xxh3_64_intdigest(name.attempt_id.encode(), offset)
    return RECORD_HEADER.pack(FORMAT_VERSION, xxhash.xxh3_64_intdigest(fragment, seed))


def _read_record(descriptor: int, name: AttemptKey, extent: Extent) -> memoryview | None:
    record = os.pread(descriptor, RECORD_HEADER_SIZE + extent.size, extent.offset)
    fragment = memoryview(record)[RECORD_HEADER_SIZE:]
    return fragment if record.startswith(_build_header(name, extent.offset, fragment)) else None
