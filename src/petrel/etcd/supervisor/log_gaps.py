"""The only voter's log can lack entries that its database has applied.

etcd applies an entry before it syncs it, and damage to the last write looks like an interrupted
one. Later entries then reuse those indices, so a new member that replays the log gets other data.
A member that starts from a snapshot has no earlier entries to send, and sends its database instead.
"""

import asyncio
import re
from contextlib import suppress
from functools import partial
from pathlib import Path

from petrel.etcd.supervisor import wal
from petrel.etcd.supervisor.etcd_process import EtcdProcess

SNAPSHOT_ARGUMENTS = ["--snapshot-count=1"]
SNAPSHOT_TIMEOUT_SECONDS = 60.0
POLL_INTERVAL_SECONDS = 0.1
# A page of the database stores a value directly after its key. Free pages have earlier values.
APPLIED_INDEX_PATTERN = re.compile(rb"consistent_index(.{8})", re.DOTALL)
READ_BYTES = 2**20
"""A multiple of every page size."""


def needs_snapshot(member_path: Path, last_index: int) -> bool:
    """Return whether the database is ahead of `last_index`, and the log has no snapshot."""
    return _read_applied_index(member_path) > last_index and not _has_snapshot(member_path)


async def wait_for_snapshot(member_path: Path, process: EtcdProcess) -> bool:
    """Return False if `process`, which has SNAPSHOT_ARGUMENTS, exits first, or at the timeout."""
    with suppress(TimeoutError):
        async with asyncio.timeout(SNAPSHOT_TIMEOUT_SECONDS):
            while not process.has_exited:
                if await asyncio.to_thread(_has_snapshot, member_path):
                    return True
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
    return False


def _read_applied_index(member_path: Path) -> int:
    applied_index = 0
    with suppress(FileNotFoundError), (member_path / "snap" / "db").open("rb") as file:
        for block in iter(partial(file.read, READ_BYTES), b""):
            values = APPLIED_INDEX_PATTERN.findall(block)
            applied_index = max([applied_index, *map(int.from_bytes, values)])
    return applied_index


def _has_snapshot(member_path: Path) -> bool:
    # A record that etcd is writing can look damaged.
    with suppress(wal.CorruptLogError):
        for path in wal.list_segments(member_path / "wal"):
            for record_type, data, _, _ in wal.read_records(path):
                if record_type == wal.RecordType.SNAPSHOT and wal.decode_message(data)[0].get(1):
                    return True
    return False
