"""Appending the records of many attempts to a round's log, with one sync for all of them."""

import errno
import os
import secrets
import time
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from cachetools import LRUCache

from petrel.files.directories import create_directory, open_descriptor, sync_directory
from petrel.protocol.tasks import RoundKey
from petrel.storage.disk import get_usable_bytes, translate_disk_errors
from petrel.storage.fragment_index import INDEX_SUFFIX, LOG_SUFFIX, encode_entry
from petrel.storage.fragment_store import (
    RECORD_HEADER_SIZE,
    RUN_ALIGNMENT,
    AttemptKey,
    FragmentStore,
    build_header,
)

MAX_BUFFERS_PER_WRITE = os.sysconf("SC_IOV_MAX")
MAX_OPEN_SEGMENT_COUNT = 256
PADDING = memoryview(bytes(RUN_ALIGNMENT))

FragmentWrite = tuple[AttemptKey, int, bytes | memoryview]
"""An attempt, the offset of a record, and its fragment."""


@dataclass(slots=True)
class RunWrite:
    """`buffers` have the `size` bytes of an attempt's consecutive records from `offset`."""

    name: AttemptKey
    offset: int
    size: int
    buffers: list[bytes | memoryview]


def build_runs(writes: Iterable[FragmentWrite]) -> list[RunWrite]:
    """Add the record headers, and join each record to the previous one if they are adjacent."""
    runs: list[RunWrite] = []
    for name, offset, fragment in writes:
        if not runs or runs[-1].name != name or runs[-1].offset + runs[-1].size != offset:
            runs.append(RunWrite(name, offset, 0, []))
        runs[-1].buffers += build_header(name, offset, fragment), fragment
        runs[-1].size += RECORD_HEADER_SIZE + len(fragment)
    return runs


class FragmentLog:
    """The only writer of its segments, one per round. Calls block, and must not overlap."""

    def __init__(self, store: FragmentStore) -> None:
        self.publication_bytes = 0
        """What unpublished rounds will need before their logs can go. Appends leave it free."""
        self._store = store
        self._segments = LRUCache[RoundKey, _Segment](MAX_OPEN_SEGMENT_COUNT)
        self._generation = 0

    def append_runs(self, runs: Iterable[RunWrite]) -> int:
        """Return the log's generation, once `runs` are durable. Raises ApiError.

        Invariant: two appends to a round return one generation only if they went to one segment,
        and nothing else deleted, replaced or modified its files in between.
        """
        runs_by_round = defaultdict(list)
        for run in runs:
            runs_by_round[run.name.round_key].append(run)
        with translate_disk_errors():
            create_directory(self._store.directory)
            if get_usable_bytes(self._store.directory) <= self.publication_bytes:
                raise OSError(errno.ENOSPC, "only the reserve is free")
            for key, round_runs in runs_by_round.items():
                try:
                    self._append_to_round(key, round_runs)
                except FileNotFoundError:  # A write may follow the deletion of its round.
                    self._append_to_round(key, round_runs)
        return self._generation

    def _append_to_round(self, key: RoundKey, runs: list[RunWrite]) -> None:
        """A sync after a failed one can falsely succeed, so any error ends the segment."""
        segment = self._segments.pop(key, None) or _Segment(self._store.get_round_directory(key))
        try:
            if not segment.is_unmodified():
                self._generation = secrets.randbits(63)
            segment.append_runs(runs)
        except OSError:
            segment.delete_if_empty()
            raise
        self._segments[key] = segment


class _Segment:
    def __init__(self, directory: Path) -> None:
        name = f"{time.time_ns():016x}-{secrets.token_hex(8)}"
        self._directory = directory
        self._log_path = directory / (name + LOG_SUFFIX)
        self._index_path = directory / (name + INDEX_SUFFIX)
        self._log_size = self._index_size = 0
        self._modification_times: list[int] = []

    def is_unmodified(self) -> bool:
        """Return whether the last change of both files was an append. False for a new segment."""
        paths = self._log_path, self._index_path
        return bool(self._index_size) and self._modification_times == [
            path.stat().st_mtime_ns for path in paths
        ]

    def append_runs(self, runs: list[RunWrite]) -> None:
        if not self._index_size:
            self._create_files()
        buffers, entries, position = [], [], self._log_size
        for run in runs:
            padding = PADDING[: -run.size % RUN_ALIGNMENT]
            buffers += [*run.buffers, padding]
            entries.append(encode_entry(run.name.attempt_id, run.offset, run.size, position))
            position += run.size + len(padding)
        content = b"".join(entries)
        self._modification_times = [
            _append_durably(self._log_path, self._log_size, buffers),
            _append_durably(self._index_path, self._index_size, [content]),
        ]
        self._log_size, self._index_size = position, self._index_size + len(content)

    def delete_if_empty(self) -> None:
        """A failing disk would otherwise gain two files per append."""
        if not self._index_size:
            for path in (self._index_path, self._log_path):
                with suppress(OSError):
                    path.unlink()

    def _create_files(self) -> None:
        self._directory.mkdir(mode=0o700, exist_ok=True)
        for path in (self._log_path, self._index_path):
            path.touch(0o600, exist_ok=False)
        sync_directory(self._directory)
        sync_directory(self._directory.parent)


def _append_durably(path: Path, expected_size: int, buffers: list[bytes | memoryview]) -> int:
    """Return the file's modification time in nanoseconds.

    Raises FileNotFoundError if the file was deleted, replaced or truncated.
    """
    with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
        for start in range(0, len(buffers), MAX_BUFFERS_PER_WRITE):
            part = buffers[start : start + MAX_BUFFERS_PER_WRITE]
            size = sum(map(len, part))
            if os.writev(descriptor, part) < size:
                raise OSError(errno.ENOSPC, "short write")
            expected_size += size
        modification_time = os.fstat(descriptor).st_mtime_ns
        os.fdatasync(descriptor)
        status = os.fstat(descriptor)
        if not status.st_nlink or status.st_size != expected_size:
            raise FileNotFoundError(errno.ENOENT, "a fragment log has changed since its last write")
    return modification_time
