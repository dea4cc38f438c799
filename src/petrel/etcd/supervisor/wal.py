"""Reading the end of a stopped member's write-ahead log, raising its term, and creating one.

etcd answers no request without a quorum, so a recovery has to read the files. A segment is a
sequence of frames: a little-endian 64-bit header, a protobuf record (type, CRC, data), and padding
to 8 bytes. The CRC-32C runs over the data of all records. Accepted releases share this format.
"""

import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path

import google_crc32c

from petrel.etcd.supervisor.start_rules import LogState
from petrel.files.directories import create_directory, sync_directory
from petrel.protocol.errors import PetrelError

FRAME_HEADER_BYTES = 8
SECTOR_BYTES = 512
SEGMENT_BYTES = 64_000_000
FIRST_SEGMENT_NAME = f"{0:016x}-{0:016x}.wal"
LOOKAHEAD_BYTES = 2**20
# The type of a record that follows the upper half of a frame header.
RECORD_START_PATTERN = re.compile(rb"\x08(?<=\0\0\0[\0\x81-\x87]\x08)([\x02\x03])\x10")
# The request that deletes the absent key "/", up to the tag of its header: a barrier or a read.
BARRIER_PREFIX = b"\x2a\x03\x0a\x01/\xa2\x06"


class RecordType(IntEnum):
    METADATA = 1
    ENTRY = 2
    HARD_STATE = 3
    CRC = 4
    SNAPSHOT = 5


class CorruptLogError(PetrelError):
    """The log is damaged in a way that an interrupted write cannot explain."""


@dataclass(frozen=True)
class LogTail:
    """`end_offset` and `crc` are those after the last whole record of the segment at `path`."""

    state: LogState
    commit_index: int
    last_write: tuple[int, int]
    """The term and the index after which the log has only barriers and empty entries."""
    cluster_id: int
    path: Path
    end_offset: int
    crc: int


def list_segments(wal_directory: Path) -> list[Path]:
    """Raises OSError if the directory exists but cannot be listed, which `glob` would hide."""
    try:
        return sorted(path for path in wal_directory.iterdir() if path.suffix == ".wal")
    except FileNotFoundError:
        return []


def read_log_tail(wal_directory: Path) -> LogTail | None:
    """Return None if the log has no entry. Raises CorruptLogError."""
    hard_state: dict[int, int] = {}
    snapshots = [(0, 0)]
    tail, cluster_id, last_write = None, 0, b""
    for path in reversed(list_segments(wal_directory)):
        last_data: dict[int, bytes] = {}
        end = (path, 0, 0)
        for record_type, data, end_offset, crc in read_records(path):
            last_data[record_type] = data
            end = (path, end_offset, crc)
            # The segment's first entry stands for the writes of the earlier segments.
            if record_type == RecordType.ENTRY and (not last_write or _may_write(data)):
                last_write = data
            if record_type == RecordType.SNAPSHOT:
                snapshot, _ = decode_message(data)
                snapshots.append((snapshot.get(2, 0), snapshot.get(1, 0)))
        if RecordType.CRC not in last_data:
            raise CorruptLogError(f"{path} has no header")
        tail = tail or end
        cluster_id = decode_message(last_data.get(RecordType.METADATA, b""))[0].get(2, cluster_id)
        hard_state = hard_state or decode_message(last_data.get(RecordType.HARD_STATE, b""))[0]
        # An entry replaces all entries from its index on, so the last one written ends the log.
        if last_entry := last_data.get(RecordType.ENTRY, b""):
            break
    if tail is None:
        return None
    commit_index = hard_state.get(3, 0)
    # etcd ignores a snapshot whose hard state was not written.
    last_snapshot = max(position for position in snapshots if position[1] <= commit_index)
    last_term, last_index = max(_decode_position(last_entry), last_snapshot)
    if last_index == 0:
        return None
    state = LogState(last_term, last_index, max(last_term, hard_state.get(1, 0)))
    write_position = max(_decode_position(last_write), last_snapshot)
    return LogTail(state, commit_index, write_position, cluster_id, *tail)


def _decode_position(entry: bytes) -> tuple[int, int]:
    fields, _ = decode_message(entry)
    return fields.get(2, 0), fields.get(3, 0)


def _may_write(entry: bytes) -> bool:
    _, request = decode_message(entry)
    return bool(request) and not request.startswith(BARRIER_PREFIX)


def raise_term(tail: LogTail, term: int) -> None:
    """Append the hard state that Raft writes when it learns of `term`: no vote, same commit."""
    assert term > tail.state.current_term
    frame, _ = _encode_frame(RecordType.HARD_STATE, (term, 0, tail.commit_index), tail.crc)
    with tail.path.open("r+b") as file:
        # Like etcd, zero the remains of an interrupted write.
        file_size = file.seek(0, os.SEEK_END)
        file.truncate(tail.end_offset)
        file.truncate(file_size)
        file.seek(tail.end_offset)
        file.write(frame)
        file.flush()
        os.fsync(file.fileno())


def create_empty_log(wal_directory: Path, cluster_id: int, member_id: int) -> None:
    """Write the log with which etcd starts a new member, so that it asks no peer for its ID."""
    create_directory(wal_directory)
    records = {
        RecordType.CRC: (),
        RecordType.METADATA: (member_id, cluster_id),
        RecordType.SNAPSHOT: (0, 0),
    }
    crc = 0
    with (wal_directory / FIRST_SEGMENT_NAME).open("xb") as file:
        for record_type, fields in records.items():
            frame, crc = _encode_frame(record_type, fields, crc)
            file.write(frame)
        # As in etcd's own segments, an interrupted write then leaves zeros, not a shorter file.
        file.flush()
        os.posix_fallocate(file.fileno(), 0, SEGMENT_BYTES)
        os.fsync(file.fileno())
    sync_directory(wal_directory)


def _encode_frame(record_type: RecordType, fields: tuple[int, ...], crc: int) -> tuple[bytes, int]:
    """Return the frame of a message with integer `fields` numbered from 1, and the CRC after it."""
    data = encode_message(fields)
    crc = google_crc32c.extend(crc, data)
    record = encode_message((record_type, crc)) + bytes([0x1A, len(data)]) + data
    padding_size = -len(record) % 8
    header = len(record) | ((0x80 | padding_size) << 56 if padding_size else 0)
    return header.to_bytes(FRAME_HEADER_BYTES, "little") + record + bytes(padding_size), crc


def read_records(path: Path) -> Iterator[tuple[int, bytes, int, int]]:
    """Yield (type, data, end offset, CRC) up to the end of the log or an interrupted write."""
    file_size = path.stat().st_size
    offset = crc = 0
    with path.open("rb") as file:
        while header := int.from_bytes(file.read(FRAME_HEADER_BYTES), "little"):
            record_size = header & (2**56 - 1)
            frame_size = record_size + (header >> 56 & 7 if header >> 63 else 0)
            offset += FRAME_HEADER_BYTES
            if offset + frame_size > file_size:
                break
            frame = file.read(frame_size)
            try:
                fields, data = decode_message(frame[:record_size])
                crc = fields[2] if fields[1] == RecordType.CRC else google_crc32c.extend(crc, data)
                is_intact = crc == fields[2]
            except (IndexError, KeyError):
                is_intact = False
            if not is_intact:
                if _has_unwritten_sector(frame, offset):
                    break
                raise CorruptLogError(f"{path} has a damaged record at offset {offset}")
            offset += frame_size
            yield fields[1], data, offset, crc
        if _has_synced_write(file.read(LOOKAHEAD_BYTES)):
            raise CorruptLogError(f"{path} has a damaged record at offset {offset}")


def _has_synced_write(content: bytes) -> bool:
    """etcd writes entries, then the hard state, and syncs them before it writes further entries."""
    record_types = b"".join(RECORD_START_PATTERN.findall(content))
    return re.search(rb"\x02\x03+\x02", record_types) is not None


def _has_unwritten_sector(frame: bytes, offset: int) -> bool:
    starts = range(-(offset % SECTOR_BYTES), len(frame), SECTOR_BYTES)
    return any(not any(frame[max(0, start) : start + SECTOR_BYTES]) for start in starts)


def decode_message(message: bytes) -> tuple[dict[int, int], bytes]:
    """Return a protobuf message's integer fields by number, and its only bytes field."""
    fields = {}
    data = b""
    offset = 0
    while offset < len(message):
        tag = message[offset]
        value = shift = 0
        while True:
            offset += 1
            value |= (message[offset] & 0x7F) << shift
            shift += 7
            if message[offset] < 0x80:
                break
        offset += 1
        if tag & 7 == 0:
            fields[tag >> 3] = value
        else:
            data = message[offset : offset + value]
            offset += value
    return fields, data


def encode_message(fields: tuple[int, ...]) -> bytes:
    return b"".join(bytes([n << 3]) + encode_varint(value) for n, value in enumerate(fields, 1))


def encode_varint(value: int) -> bytes:
    return (
        bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)
    )
