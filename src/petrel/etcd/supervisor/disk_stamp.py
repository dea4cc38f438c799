"""Recognizing a data directory that is an earlier copy, before its node recovers from it.

A running node counts up in two files: first the *stamp* in the data directory, then the *witness*
in the node directory. Each also has the generation of its own inode, which no copy of the file
keeps. So a copy of the files shows by the generation, and a snapshot of the data volume by the
witness. A snapshot of the whole machine shows by neither.
"""

import fcntl
import os
import struct
import threading
import zlib
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from petrel.etcd.supervisor.resource_errors import is_resource_error
from petrel.etcd.supervisor.timelines import History
from petrel.files.directories import sync_directory

STAMP_FILE = "stamp"
WITNESS_FILE = "data-stamp"
STAMP_INTERVAL_SECONDS = 2.0
FS_IOC_GETVERSION = 0x80087601
MAX_TIMELINE_COUNT = 56
STAMP_FIELDS = struct.Struct(f"<QQQQQ{MAX_TIMELINE_COUNT}Q")
"""With its checksum, a stamp fits one sector of 512 bytes."""


class Stamp(NamedTuple):
    counter: int = 0
    position: tuple[int, int] = (0, 0)
    is_copy: bool = False
    unstamped_timeline: int = 0
    """Up to this timeline number, a data directory without a stamp is a copy."""
    unstamped_ids: frozenset[int] = frozenset()
    """The later timelines that the node has found in a data directory without a stamp."""


class DiskStamp:
    """`is_outdated` holds until the member has applied a new commit of the cluster.

    `position` is the last term and commit index that the node saw. `witnessed_position` is that
    from before the copy returned, or None if no original witness has it.
    """

    def __init__(self, path: Path, witness_path: Path, history: History | None = None) -> None:
        """`history` is that of the data directory."""
        stamp, witness = _read_stamp(path), _read_stamp(witness_path)
        # Releases before 0.4.0 write no stamp. After a return to one, a copy from before the
        # upgrade has had a further recovery, and is the current directory again.
        timeline_ids = {
            number << 32 | zlib.crc32(timeline.recovery_id.encode())
            for number, timeline in (history or {}).items()
            if number > witness.unstamped_timeline and not path.exists()
        }
        is_continued = bool(timeline_ids) and max(timeline_ids) not in witness.unstamped_ids
        self.is_outdated = not is_continued and (stamp.is_copy or stamp.counter < witness.counter)
        known_ids = witness.unstamped_ids | timeline_ids
        self._unstamped_fields = witness.unstamped_timeline, known_ids
        if known_ids and (witness.counter == 0 or len(known_ids) > MAX_TIMELINE_COUNT):
            self._unstamped_fields = max(known_ids) >> 32, frozenset()
        self.position = max(stamp, witness).position
        is_original = witness.counter >= stamp.counter and not witness.is_copy
        self.witnessed_position = witness.position if is_original else None
        self._counter = max(stamp.counter, witness.counter)
        self._paths = path, witness_path
        self._lock = threading.Lock()

    def mark_current(self) -> None:
        """A full disk or a read-only node directory leaves the witness behind, which is safe."""
        self.is_outdated = False
        with self._lock, suppress(OSError):
            self._counter += 1
            stamp = Stamp(self._counter, self.position, False, *self._unstamped_fields)
            for path in self._paths:
                _write_stamp(path, stamp)


def _encode_stamp(stamp: Stamp, generation: int) -> bytes:
    ids = sorted(stamp.unstamped_ids) + [0] * (MAX_TIMELINE_COUNT - len(stamp.unstamped_ids))
    fields = STAMP_FIELDS.pack(
        stamp.counter, *stamp.position, stamp.unstamped_timeline, generation, *ids
    )
    return fields + zlib.crc32(fields).to_bytes(4, "little")


def _read_stamp(path: Path) -> Stamp:
    """A missing or damaged file has the counter 0."""
    try:
        with path.open("rb") as file:
            content = file.read()
            counter, term, index, timeline, generation, *ids = STAMP_FIELDS.unpack_from(content)
            is_copy = generation != _read_inode_generation(file.fileno())
            stamp = Stamp(counter, (term, index), is_copy, timeline, frozenset(ids) - {0})
            if content.startswith(_encode_stamp(stamp, generation)):
                return stamp
    except (OSError, struct.error) as error:
        if is_resource_error(error):
            raise
    return Stamp()


def _write_stamp(path: Path, stamp: Stamp) -> None:
    """Overwrite one sector, which keeps the inode and needs no free space."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
    try:
        is_new = os.fstat(descriptor).st_size == 0
        os.write(descriptor, _encode_stamp(stamp, _read_inode_generation(descriptor)))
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
