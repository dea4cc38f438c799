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
from functools import partial
from pathlib import Path
from typing import NamedTuple

import xxhash

from petrel.files.directories import create_directory, open_descriptor, sync_directory
from petrel.storage.disk import (
    RangeReader,
    check_directory,
    create_reader,
    delete_paths,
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
        self._replacement_path = directory / "replacement"
        create_directory(directory)

    def is_nearly_full(self) -> bool:
        """Raises ApiError."""
        with translate_disk_errors():
            return is_nearly_full(self._directory)

    def check_storage(self, should_write: bool) -> None:
        """Raise OSError if no fragment file can be stored."""
        create_directory(self._directory)
        check_directory(self._directory, should_write)

    def write_fragments(self, writes: Iterable[FragmentWrite]) -> None:
        """Write without syncing, and adjacent records in one system call. Raises ApiError."""
        with translate_disk_errors():
            self._require_space()
            for name, offset, buffers in _join_records(writes):
                _write_records(self._get_path(name), offset, buffers)

    def write_replacement(self, writes: Iterable[FragmentWrite]) -> None:
        """Like `write_fragments`, but to the store's one replacement file.

        A repair in place would fail for ever on a sector that the disk cannot read or remap.
        """
        with translate_disk_errors():
            self._require_space()
            for _, offset, buffers in _join_records(writes):
                _write_records(str(self._replacement_path), offset, buffers)

    def commit_replacement(self, name: AttemptKey, extents: list[Extent]) -> None:
        """Rename the replacement file to `name` once it is complete and synced. Raises ApiError."""
        path = Path(self._get_path(name))
        with translate_disk_errors():
            if _sync_and_verify(self._replacement_path, name, extents, bypass_cache=True):
                raise OSError(errno.EIO, "a rebuilt fragment file cannot be read back")
            create_directory(path.parent)
            self._replacement_path.replace(path)

    def discard_replacement(self) -> None:
        """Raises ApiError."""
        delete_paths([self._replacement_path])

    def read_fragment(self, name: AttemptKey, extent: Extent) -> memoryview | None:
        """Return None if the fragment is missing, unreadable or corrupt.

        Raises UnavailableError if the process lacks descriptors or memory.
        """
        try:
            with open_descriptor(self._get_path(name), os.O_RDONLY) as descriptor:
                return _read_record(partial(os.pread, descriptor), name, extent)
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

    def sync_file(
        self, name: AttemptKey, extents: list[Extent], bypass_cache: bool = True
    ) -> list[Extent]:
        """Return the extents that are missing, unreadable or corrupt; if none is, all are durable.

        Reading them back catches a file that was lost or replaced since the writes. A failed sync
        marks its pages clean, and the next one falsely succeeds, so only a file's first sync may
        omit `bypass_cache`. No error deletes the file. Raises ApiError.
        """
        path = Path(self._get_path(name))
        with translate_disk_errors():
            if missing := _sync_and_verify(path, name, extents, bypass_cache):
                return missing
            try:
                sync_directory(path.parent)
                sync_directory(self._directory)
            except FileNotFoundError:
                return extents
        return []

    def list_files(self) -> set[AttemptKey]:
        """Omit the files of a directory that is unreadable, or was removed meanwhile."""
        names = set()
        with translate_disk_errors():
            for number, directory in self._list_directories():
                try:
                    attempt_ids = os.listdir(directory)  # noqa: PTH208 (paths cost more)
                    names |= {AttemptKey(number, attempt_id) for attempt_id in attempt_ids}
                except OSError as error:
                    raise_if_exhausted(error)
        return names

    def delete_files(self, names: Iterable[AttemptKey], open_round: int) -> None:
        """Delete `names`, and the empty directories of the rounds before `open_round`.

        Raises ApiError, after all other deletions, if a file cannot be deleted.
        """
        with translate_disk_errors():
            try:
                delete_paths(Path(self._get_path(name)) for name in names)
            finally:
                for number, directory in self._list_directories():
                    if number < open_round:
                        with suppress(OSError):
                            directory.rmdir()

    def _list_directories(self) -> list[tuple[int, Path]]:
        """Return each round's number and directory."""
        paths = self._directory.glob("*")
        return [(int(path.name), path) for path in paths if path.name.isdecimal()]

    def _require_space(self) -> None:
        create_directory(self._directory)
        if get_usable_bytes(self._directory) == 0:
            raise OSError(errno.ENOSPC, "only the reserve is free")

    def _start_reading(self, name: AttemptKey, extent: Extent) -> None:
        with suppress(OSError), open_descriptor(self._get_path(name), os.O_RDONLY) as descriptor:
            size = RECORD_HEADER_SIZE + extent.size
            os.posix_fadvise(descriptor, extent.offset, size, os.POSIX_FADV_WILLNEED)

    def _get_path(self, name: AttemptKey) -> str:
        return f"{self._directory}/{name.round_number}/{name.attempt_id}"


def _write_records(path: str, offset: int, buffers: list[bytes | memoryview]) -> None:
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


def _sync_and_verify(
    path: Path, name: AttemptKey, extents: list[Extent], bypass_cache: bool
) -> list[Extent]:
    """Return the extents that are not intact. Raises OSError only if the sync fails."""
    try:
        descriptor = os.open(path, os.O_RDONLY)
    except OSError as error:
        raise_if_exhausted(error)
        return extents
    try:
        # An uncached read first writes dirty pages, and the sync then reports their errors.
        read_range = create_reader(descriptor, bypass_cache)
        if missing := [e for e in extents if _read_record(read_range, name, e) is None]:
            return missing
        os.fdatasync(descriptor)
    finally:
        os.close(descriptor)
    return []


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


def _read_record(read_range: RangeReader, name: AttemptKey, extent: Extent) -> memoryview | None:
    try:
        record = read_range(RECORD_HEADER_SIZE + extent.size, extent.offset)
    except OSError as error:
        raise_if_exhausted(error)
        return None
    fragment = memoryview(record)[RECORD_HEADER_SIZE:]
    return fragment if record.startswith(_build_header(name, extent.offset, fragment)) else None
