"""The index of one round's fragment logs, which each process loads for itself.

A *segment* is the pair `NAME.log` and `NAME.index`. A *run* is consecutive records of one attempt
in a log. The index has one entry per run, with its own checksum, so damage loses no other run.

Invariant: an entry is written only after its run is synced, and no range of a log is reused.
"""

import operator
import os
import struct
import threading
from pathlib import Path
from typing import NamedTuple

import xxhash

from petrel.files.directories import open_descriptor
from petrel.storage.disk import raise_if_exhausted

LOG_SUFFIX = ".log"
INDEX_SUFFIX = ".index"
ENTRY_VERSION = 1
MAX_ATTEMPT_ID_SIZE = 32
ENTRY_FIELDS = struct.Struct(f"<{MAX_ATTEMPT_ID_SIZE}sQQQ")
"""The attempt ID, and the run's offset, size and position. A checksum of 8 bytes follows."""
ENTRY_SIZE = ENTRY_FIELDS.size + 8


class Run(NamedTuple):
    """The `size` bytes from `offset` of an attempt's records are at `position` of a log."""

    segment: str
    """The path without a suffix."""
    offset: int
    size: int
    position: int
    entry_position: int


class _Sizes(NamedTuple):
    index_size: int = 0
    log_size: int = 0


def encode_entry(attempt_id: str, offset: int, size: int, position: int) -> bytes:
    if len(encoded_id := attempt_id.encode()) > MAX_ATTEMPT_ID_SIZE:
        raise ValueError(f"attempt_id {attempt_id!r} is longer than {MAX_ATTEMPT_ID_SIZE} bytes")
    fields = ENTRY_FIELDS.pack(encoded_id, offset, size, position)
    return fields + xxhash.xxh3_64_digest(fields, ENTRY_VERSION)


class RoundIndex:
    """Its methods block, are thread-safe, and raise only UnavailableError."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._runs: dict[str, list[Run]] = {}
        """By attempt ID, the most recently loaded first, so that a repaired copy is tried first."""
        self._loaded_sizes: dict[str, _Sizes] = {}
        """By segment. `log_size` is the end of the last loaded run."""
        self._lost_ids: set[str] = set()
        self._truncated_ids: set[str] = set()
        self._lock = threading.Lock()

    def get_runs(self, attempt_id: str) -> list[Run]:
        return self._runs.get(attempt_id, [])

    def find_runs(self, attempt_id: str, offset: int) -> list[Run]:
        """Return the runs that contain the record at `offset`."""
        return [run for run in self.get_runs(attempt_id) if 0 <= offset - run.offset < run.size]

    def has_record(self, attempt_id: str, offset: int) -> bool:
        """A truncated run still serves its first records, but only a verification tells which."""
        return attempt_id not in self._truncated_ids and bool(self.find_runs(attempt_id, offset))

    def list_attempts(self) -> set[str]:
        with self._lock:
            return set(self._runs)

    def remove_runs(self, attempt_id: str, runs: list[Run]) -> None:
        with self._lock:
            if remaining := [run for run in self._runs.pop(attempt_id, []) if run not in runs]:
                self._runs[attempt_id] = remaining

    def take_lost_attempts(self) -> set[str]:
        """Return, once, the attempts with a run in a segment that has vanished or shrunk."""
        with self._lock:
            lost_ids, self._lost_ids = self._lost_ids, set()
            return lost_ids

    def load_new_entries(self) -> None:
        with self._lock:
            sizes = self._measure_segments()
            if lost := {
                segment
                for segment, loaded in self._loaded_sizes.items()
                if any(map(operator.lt, sizes.get(segment, _Sizes()), loaded))
            }:
                self._lost_ids.update(
                    attempt_id
                    for attempt_id, runs in self._runs.items()
                    if any(run.segment in lost for run in runs)
                )
                self._runs, self._loaded_sizes = {}, {}
            for segment, size in sorted(sizes.items()):
                self._load_segment(segment, size)

    def _measure_segments(self) -> dict[str, _Sizes]:
        """An index is measured before its log, so only a loss leaves an entry without its run."""
        sizes, names = {}, set()
        try:
            names = set(os.listdir(self.directory))  # noqa: PTH208 (paths cost more)
        except OSError as error:
            raise_if_exhausted(error)
        for name in names:
            if name.endswith(LOG_SUFFIX):
                segment = f"{self.directory}/{name.removesuffix(LOG_SUFFIX)}"
                try:
                    paths = segment + INDEX_SUFFIX, segment + LOG_SUFFIX
                    sizes[segment] = _Sizes(*map(os.path.getsize, paths))
                except OSError as error:
                    raise_if_exhausted(error)
        return sizes

    def _load_segment(self, segment: str, sizes: _Sizes) -> None:
        start, log_size = self._loaded_sizes.get(segment, _Sizes())
        if sizes.index_size < start + ENTRY_SIZE:
            return
        try:
            with open_descriptor(segment + INDEX_SUFFIX, os.O_RDONLY) as descriptor:
                content = os.pread(descriptor, sizes.index_size - start, start)
        except OSError as error:
            raise_if_exhausted(error)
            return
        complete_size = len(content) - len(content) % ENTRY_SIZE
        for first in range(0, complete_size, ENTRY_SIZE):
            fields = content[first : first + ENTRY_FIELDS.size]
            checksum = xxhash.xxh3_64_digest(fields, ENTRY_VERSION)
            if content.startswith(checksum, first + ENTRY_FIELDS.size):
                encoded_id, offset, size, position = ENTRY_FIELDS.unpack(fields)
                attempt_id = encoded_id.rstrip(b"\0").decode()
                run = Run(segment, offset, size, position, start + first)
                self._runs[attempt_id] = [run, *self.get_runs(attempt_id)]
                log_size = max(log_size, min(position + size, sizes.log_size))
                if position + size > sizes.log_size:
                    self._truncated_ids.add(attempt_id)
        self._loaded_sizes[segment] = _Sizes(start + complete_size, log_size)
