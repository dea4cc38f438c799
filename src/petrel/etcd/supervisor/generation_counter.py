"""Recognizing a data directory that is an earlier copy, before its node recovers from it.

A running node increments a counter in two files: first the *generation counter* in the data
directory, then the *reference counter* outside it. Each file also has the generation of its own
inode, which no copy of the file keeps. So a copy of the files shows by the inode, and a snapshot of
the data volume by the reference counter. A snapshot of the whole machine shows by neither.
"""

import fcntl
import os
import struct
import threading
import zlib
from pathlib import Path
from typing import NamedTuple

import structlog

from petrel.etcd.supervisor.resource_errors import is_resource_error
from petrel.etcd.supervisor.timelines import History
from petrel.files.directories import sync_directory

GENERATION_COUNTER_FILE = "stamp"
REFERENCE_COUNTER_FILE = "data-stamp"
INCREMENT_INTERVAL_SECONDS = 2.0
FS_IOC_GETVERSION = 0x80087601
MAX_TIMELINE_COUNT = 56
RECORD_FIELDS = struct.Struct(f"<QQQQQ{MAX_TIMELINE_COUNT}Q")
"""With its checksum, a record fits one sector of 512 bytes."""

logger = structlog.get_logger()


class CounterRecord(NamedTuple):
    counter: int = 0
    position: tuple[int, int] = (0, 0)
    is_copy: bool = False
    uncounted_timeline: int = 0
    """Up to this timeline number, a data directory without a counter is a copy."""
    uncounted_ids: frozenset[int] = frozenset()
    """The later timelines that the node has found in a data directory without a counter."""


class GenerationCounter:
    """`is_outdated` holds until the member has applied a new commit of the cluster.

    `position` is the last term and commit index that the node saw. `reference_position` is that
    from before the copy returned, or None if no original reference counter has it.
    """

    def __init__(self, path: Path, reference_path: Path, history: History | None = None) -> None:
        """`history` is that of the data directory."""
        own, reference = _read_record(path), _read_record(reference_path)
        # Releases before 0.4.0 write no counter. After a return to one, a copy from before the
        # upgrade has had a further recovery, and is the current directory again.
        timeline_ids = {
            number << 32 | zlib.crc32(timeline.recovery_id.encode())
            for number, timeline in (history or {}).items()
            if number > reference.uncounted_timeline and not path.exists()
        }
        is_continued = bool(timeline_ids) and max(timeline_ids) not in reference.uncounted_ids
        self.is_outdated = not is_continued and (own.is_copy or own.counter < reference.counter)
        known_ids = reference.uncounted_ids | timeline_ids
        self._uncounted_fields = reference.uncounted_timeline, known_ids
        if known_ids and (reference.counter == 0 or len(known_ids) > MAX_TIMELINE_COUNT):
            self._uncounted_fields = max(known_ids) >> 32, frozenset()
        self.position = max(own, reference).position
        is_original = reference.counter >= own.counter and not reference.is_copy
        self.reference_position = reference.position if is_original else None
        self._counter = max(own.counter, reference.counter)
        self._paths = path, reference_path
        self._has_write_failed = False
        self._lock = threading.Lock()

    def mark_current(self) -> None:
        """A failed write leaves the reference counter behind, which never reports a false copy."""
        self.is_outdated = False
        with self._lock:
            self._counter += 1
            record = CounterRecord(self._counter, self.position, False, *self._uncounted_fields)
            try:
                for path in self._paths:
                    _write_record(path, record)
                self._has_write_failed = False
            except OSError as error:
                if not self._has_write_failed:
                    logger.error("counter not written", path=str(path), reason=str(error))
                self._has_write_failed = True


def _encode_record(record: CounterRecord, inode_generation: int) -> bytes:
    ids = sorted(record.uncounted_ids) + [0] * (MAX_TIMELINE_COUNT - len(record.uncounted_ids))
    fields = RECORD_FIELDS.pack(
        record.counter, *record.position, record.uncounted_timeline, inode_generation, *ids
    )
    return fields + zlib.crc32(fields).to_bytes(4, "little")


def _read_record(path: Path) -> CounterRecord:
    """A missing or damaged file has the counter 0."""
    try:
        with path.open("rb") as file:
            content = file.read()
            counter, term, index, timeline, generation, *ids = RECORD_FIELDS.unpack_from(content)
            is_copy = generation != _read_inode_generation(file.fileno())
            record = CounterRecord(counter, (term, index), is_copy, timeline, frozenset(ids) - {0})
            if content.startswith(_encode_record(record, generation)):
                return record
    except (OSError, struct.error) as error:
        if is_resource_error(error):
            raise
    return CounterRecord()


def _write_record(path: Path, record: CounterRecord) -> None:
    """Overwrite one sector, which keeps the inode and needs no free space."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
    try:
        is_new = os.fstat(descriptor).st_size == 0
        os.write(descriptor, _encode_record(record, _read_inode_generation(descriptor)))
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
    if is_new:
        sync_directory(path.parent)


def _read_inode_generation(descriptor: int) -> int:
    """Return 0 on a file system that reports none."""
    try:
        return int.from_bytes(fcntl.ioctl(descriptor, FS_IOC_GETVERSION, bytes(8)), "little")
    except OSError:
        return 0
