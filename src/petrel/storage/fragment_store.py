"""Reading, verifying and deleting a node's fragments. `fragment_log.py` writes them.

Each round of each task has a directory of logs (`fragment_index.py`). A record is a format version,
a checksum and one fragment. The checksum is seeded with the attempt and the record's offset, so a
misplaced record fails like a corrupt one. All methods block.
"""

import os
import resource
import struct
import threading
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

import xxhash

from petrel.files.directories import create_directory, open_descriptor
from petrel.protocol.tasks import DEFAULT_TASK, RoundKey
from petrel.storage.disk import (
    check_directory,
    create_reader,
    deallocate_range,
    delete_paths,
    raise_if_exhausted,
    translate_disk_errors,
)
from petrel.storage.fragment_index import (
    ENTRY_SIZE,
    INDEX_SUFFIX,
    LOG_SUFFIX,
    RoundIndex,
    Run,
    encode_entry,
)

FORMAT_VERSION = 1
RECORD_HEADER = struct.Struct("<QQ")
RECORD_HEADER_SIZE = RECORD_HEADER.size
RUN_ALIGNMENT = 4096
"""No disk block has two runs, so an append rewrites no synced one, and a deletion frees all."""
STANDBY_COPY_OFFSET = 2**48
"""Records from this offset are optional copies, which count towards no promise."""


class AttemptKey(NamedTuple):
    round_number: int
    attempt_id: str
    task: str = DEFAULT_TASK

    @property
    def round_key(self) -> RoundKey:
        return RoundKey(self.task, self.round_number)


class Extent(NamedTuple):
    """The offset of a record among those of its attempt, and the size of its fragment."""

    offset: int
    size: int


Extents = Mapping[AttemptKey, list[Extent]]


def build_header(name: AttemptKey, offset: int, fragment: bytes | memoryview) -> bytes:
    seed = xxhash.xxh3_64_intdigest(name.attempt_id.encode(), offset)
    return RECORD_HEADER.pack(FORMAT_VERSION, xxhash.xxh3_64_intdigest(fragment, seed))


class FragmentStore:
    """Its methods raise UnavailableError if the process lacks descriptors or memory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._indexes: dict[RoundKey, RoundIndex] = {}
        self._lock = threading.Lock()

    def __reduce__(self) -> tuple[object, ...]:
        """All jobs of a worker share the indexes that it has loaded."""
        return _get_shared_store, (self.directory,)

    def check_storage(self, should_write: bool) -> None:
        """Raise OSError if no log can be stored."""
        create_directory(self.directory)
        check_directory(self.directory, should_write)

    def get_round_directory(self, key: RoundKey) -> Path:
        prefix = "" if key.task == DEFAULT_TASK else f"{key.task}."
        return self.directory / f"{prefix}{key.round_number}"

    def list_rounds(self) -> set[RoundKey]:
        with translate_disk_errors():
            names = [path.name.rpartition(".") for path in self.directory.glob("*")]
        return {RoundKey(task or DEFAULT_TASK, int(n)) for task, _, n in names if n.isdecimal()}

    def load_index(self, key: RoundKey) -> RoundIndex:
        """Return the round's index, with every entry that was written before this call."""
        index = self._get_index(key)
        index.load_new_entries()
        return index

    def read_fragment(self, name: AttemptKey, extent: Extent) -> memoryview | None:
        """Return None if the fragment is missing, unreadable or corrupt."""
        return next(self.read_fragments([(name, extent)]))

    def read_fragments(
        self, fragments: list[tuple[AttemptKey, Extent]]
    ) -> Iterator[memoryview | None]:
        """Yield what `read_fragment` returns for each.

        Once one comes from the disk, the kernel is asked for all later ones, so that the disk
        reads them concurrently. Asking in advance would slow the reads of cached fragments.
        """
        indexes = self._load_indexes(name for name, _ in fragments)
        runs = [indexes[name].find_runs(name.attempt_id, e.offset) for name, e in fragments]
        initial_block_count, is_reading_ahead = _get_read_block_count(), False
        for index, (name, extent) in enumerate(fragments):
            if not is_reading_ahead and _get_read_block_count() > initial_block_count:
                is_reading_ahead = True
                for later_index in range(index, len(fragments)):
                    _start_reading(runs[later_index], fragments[later_index][1])
            yield _read_first_intact(runs[index], name, extent)

    def find_unwritten_extents(self, extents: Extents) -> Extents:
        """Return those of `extents` that the index lacks. No log is read."""
        indexes = self._load_indexes(extents)
        unwritten = {
            name: [e for e in expected if not indexes[name].has_record(name.attempt_id, e.offset)]
            for name, expected in extents.items()
        }
        return {name: missing for name, missing in unwritten.items() if missing}

    def find_damaged_extents(self, extents: Extents) -> Extents:
        """Return those of `extents` that are not intact on the disk; all others are durable.

        It bypasses the page cache. No error deletes a file. Raises ApiError if a sync fails.
        """
        indexes, damaged, segments = self._load_indexes(extents), {}, set()
        for name, missing in extents.items():
            for run in indexes[name].get_runs(name.attempt_id):
                if intact := _verify_run(run, name, missing):
                    missing = [extent for extent in missing if extent not in intact]
                    segments.add(run.segment)
            if missing:
                damaged[name] = missing
        # The writer of an entry may have ended before its sync.
        for segment in segments:
            with (
                translate_disk_errors(),
                suppress(FileNotFoundError),
                open_descriptor(segment + INDEX_SUFFIX, os.O_RDONLY) as descriptor,
            ):
                os.fdatasync(descriptor)
        return damaged

    def delete_attempts(self, key: RoundKey, attempt_ids: Iterable[str]) -> None:
        """Free the blocks of the runs that this process has loaded. Raises ApiError."""
        index = self._get_index(key)
        for attempt_id in attempt_ids:
            runs = index.get_runs(attempt_id)
            for run in runs:
                with (
                    translate_disk_errors(),
                    suppress(FileNotFoundError),
                    open_descriptor(run.segment + LOG_SUFFIX, os.O_WRONLY) as descriptor,
                ):
                    deallocate_range(descriptor, run.position, run.size + -run.size % RUN_ALIGNMENT)
            index.remove_runs(attempt_id, runs)

    def delete_rounds(self, keys: Iterable[RoundKey]) -> None:
        """Raises ApiError, after all other deletions, if a file cannot be deleted."""
        directories = list(map(self.get_round_directory, keys))
        with translate_disk_errors():
            try:
                delete_paths(path for directory in directories for path in directory.glob("*"))
            finally:
                for directory in directories:
                    with suppress(OSError):
                        directory.rmdir()

    def _get_index(self, key: RoundKey) -> RoundIndex:
        with self._lock:
            if key not in self._indexes:
                indexes = self._indexes.items()
                self._indexes = {k: i for k, i in indexes if os.access(i.directory, os.F_OK)}
                self._indexes[key] = RoundIndex(self.get_round_directory(key))
            return self._indexes[key]

    def _load_indexes(self, names: Iterable[AttemptKey]) -> dict[AttemptKey, RoundIndex]:
        load_index = cache(lambda task, number: self.load_index(RoundKey(task, number)))
        return {name: load_index(name.task, name.round_number) for name in names}


@cache
def _get_shared_store(directory: Path) -> FragmentStore:
    return FragmentStore(directory)


def _read_range(path: str, size: int, position: int, bypass_cache: bool = False) -> memoryview:
    """The result is empty if the range is unreadable."""
    try:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            return memoryview(create_reader(descriptor, bypass_cache)(size, position))
        finally:
            os.close(descriptor)
    except OSError as error:
        raise_if_exhausted(error)
        return memoryview(b"")


def _read_first_intact(runs: list[Run], name: AttemptKey, extent: Extent) -> memoryview | None:
    for run in runs:
        position = run.position + extent.offset - run.offset
        record = _read_range(run.segment + LOG_SUFFIX, RECORD_HEADER_SIZE + extent.size, position)
        if _is_intact(record, name, extent):
            return record[RECORD_HEADER_SIZE:]
    return None


def _start_reading(runs: list[Run], extent: Extent) -> None:
    for run in runs[:1]:
        position, size = run.position + extent.offset - run.offset, RECORD_HEADER_SIZE + extent.size
        with suppress(OSError), open_descriptor(run.segment + LOG_SUFFIX, os.O_RDONLY) as log:
            os.posix_fadvise(log, position, size, os.POSIX_FADV_WILLNEED)


def _verify_run(run: Run, name: AttemptKey, extents: list[Extent]) -> set[Extent]:
    """Return those of `extents` that the disk has intact in `run`, with an intact index entry."""
    contained = [extent for extent in extents if 0 <= extent.offset - run.offset < run.size]
    entry = encode_entry(name.attempt_id, run.offset, run.size, run.position)
    index_path = run.segment + INDEX_SUFFIX
    if not contained or _read_range(index_path, ENTRY_SIZE, run.entry_position, True) != entry:
        return set()
    content = _read_range(run.segment + LOG_SUFFIX, run.size, run.position, bypass_cache=True)
    return {e for e in contained if _is_intact(content[e.offset - run.offset :], name, e)}


def _is_intact(content: memoryview, name: AttemptKey, extent: Extent) -> bool:
    """Return whether `content` starts with the record of `extent`."""
    fragment = content[RECORD_HEADER_SIZE : RECORD_HEADER_SIZE + extent.size]
    return content[:RECORD_HEADER_SIZE] == build_header(name, extent.offset, fragment)


def _get_read_block_count() -> int:
    """Return how many blocks this thread has read from disks."""
    return resource.getrusage(resource.RUSAGE_THREAD).ru_inblock
