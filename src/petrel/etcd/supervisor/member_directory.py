"""What a member keeps on disk.

bootstrap-token    permits the first start of a node whose own directory is read-only
etcd/lock          held by the node and by its etcd process
etcd/cluster-ID    names the cluster that the directory belongs to
etcd/node-INDEX    names its node
etcd/voter.json    present only if member/ belongs to a voter, or to a new node that is to be one
etcd/nodes.json    the newest node list that the node knows, once that has changed
etcd/history.json  the timelines that the node knows
etcd/absences.json the nodes that a recovery need not wait for, once one has left a node out
etcd/*.spare-N     the space for the next write of those three files, also on a full disk
etcd/timeout.json  a copy of the setting `recovery.timeout_seconds`, with its revision
etcd/diverged      present only if member/ holds commits that the cluster lacks; it has the reason
etcd/branch        present only if member/ holds a branch, which the node's next start moves away
etcd/blank         present from that move, or a start without a log, until the next commit
etcd/probe         synced at intervals, to time the disk
etcd/stamp         the generation counter, which shows that the directory is an earlier copy
etcd/member/       etcd's own files
"""

import asyncio
import os
import shutil
import zlib
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from petrel.etcd.supervisor import cluster_ids, wal
from petrel.etcd.supervisor.absence_rules import AbsenceRecord
from petrel.etcd.supervisor.resource_errors import is_resource_error
from petrel.etcd.supervisor.timelines import History
from petrel.files.atomic_writes import replace_atomically
from petrel.files.directories import sync_directory
from petrel.files.locks import try_lock
from petrel.files.reserved_writes import replace_reserved_file, reserve_space
from petrel.protocol.errors import PetrelError

BRANCH_FILE = "branch"
BLANK_FILE = "blank"
LOG_FILES = ("voter.json", "history.json", "absences.json", "member")
# etcd allocates two log segments of 64 MB when it starts.
MIN_FREE_BYTES = 160 * 2**20

Content = TypeVar("Content")


class MemberDirectoryError(PetrelError):
    """Another process uses the directory, or it belongs to another cluster or node."""


class RecoveryTimeout(msgspec.Struct, frozen=True):
    """`revision` is that of the settings in etcd. Releases before 0.6.0 stored only `seconds`."""

    seconds: float | None = None
    revision: int = 0


class VoterMarker(msgspec.Struct, frozen=True):
    """`member_id` is None from the first start until the member's first commit.

    `is_learner` holds from before a member's promotion until its first commit as a voter.
    """

    member_id: int | None
    is_learner: bool = False
    format_version: Literal[1] = 1


class StoredHistory(msgspec.Struct, frozen=True):
    history: msgspec.Raw
    checksum: int
    format_version: Literal[1] = 1


class StoredAbsences(msgspec.Struct, frozen=True):
    record: msgspec.Raw
    checksum: int
    format_version: Literal[1] = 1


class MemberDirectory:
    def __init__(self, path: Path, bootstrap_token_path: Path) -> None:
        self.path = path
        self._token_paths = (bootstrap_token_path, path.parent / bootstrap_token_path.name)
        self._marker_path = path / "voter.json"
        self._history_path = path / "history.json"
        self._absences_path = path / "absences.json"
        self._timeout_path = path / "timeout.json"
        self._divergence_path = path / "diverged"
        self._wal_directory = path / "member" / "wal"
        self._cached_tail: tuple[object, wal.LogTail | None] = (None, None)

    @asynccontextmanager
    async def acquire_lock(self, timeout_seconds: float = 30) -> AsyncIterator[int]:
        """Yield the lock's descriptor. The etcd of a killed node may hold it a little longer."""
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        with (self.path / "lock").open("a") as lock_file:
            while not try_lock(lock_file.fileno()):
                if asyncio.get_running_loop().time() > deadline:
                    raise MemberDirectoryError(f"another process uses {self.path}")
                await asyncio.sleep(0.05)
            yield lock_file.fileno()

    def reserve_space(self) -> None:
        """Let a full disk store what its node must confirm in a recovery."""
        for path in (self._history_path, self._absences_path):
            reserve_space(path)

    def read_marker(self) -> VoterMarker | None:
        if not self._marker_path.exists():
            return None
        # Only a voter has this file, so its log is valid even if the content is damaged.
        return _read_json(self._marker_path, VoterMarker) or VoterMarker(None)

    def read_history(self) -> History:
        """Return an empty history if the file is missing or damaged."""
        stored = _read_json(self._history_path, StoredHistory)
        if stored is None or stored.checksum != zlib.crc32(stored.history):
            return {}
        return msgspec.json.decode(stored.history, type=History)

    def write_history(self, history: History) -> None:
        content = msgspec.json.encode(history)
        stored = StoredHistory(msgspec.Raw(content), zlib.crc32(content))
        self._write_file(self._history_path, msgspec.json.encode(stored), is_reserved=True)

    def read_absences(self) -> AbsenceRecord:
        """Return an empty record if the file is missing or damaged, as on an old disk."""
        stored = _read_json(self._absences_path, StoredAbsences)
        if stored is None or stored.checksum != zlib.crc32(stored.record):
            return AbsenceRecord()
        return msgspec.json.decode(stored.record, type=AbsenceRecord)

    def write_absences(self, record: AbsenceRecord) -> None:
        content = msgspec.json.encode(record)
        stored = StoredAbsences(msgspec.Raw(content), zlib.crc32(content))
        self._write_file(self._absences_path, msgspec.json.encode(stored), is_reserved=True)

    def read_recovery_timeout(self) -> RecoveryTimeout:
        stored = _read_json(self._timeout_path, RecoveryTimeout)
        return stored or RecoveryTimeout(_read_json(self._timeout_path, float))

    def write_recovery_timeout(self, timeout: RecoveryTimeout) -> None:
        self._write_file(self._timeout_path, msgspec.json.encode(timeout))

    def read_divergence(self) -> str | None:
        if not self._divergence_path.exists():
            return None
        return self._divergence_path.read_text(errors="replace")

    def write_divergence(self, reason: str) -> None:
        self._write_file(self._divergence_path, reason.encode())

    def mark_branch(self) -> None:
        self._write_file(self.path / BRANCH_FILE, b"")

    def mark_blank(self) -> None:
        self._write_file(self.path / BLANK_FILE, b"")

    def may_start_blank(self) -> bool:
        """Return whether a recovery may use the node's vote although it has no log."""
        return (self.path / BLANK_FILE).exists()

    def has_voter_log(self) -> bool:
        return self._marker_path.exists() and bool(wal.list_segments(self._wal_directory))

    def can_bootstrap(self) -> bool:
        """Return whether this node has certainly never seen a commit."""
        marker = self.read_marker()
        return bool(self._list_tokens()) and (marker is None or marker.member_id is None)

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self.path).free

    def has_space_to_start(self) -> bool:
        return self.get_free_bytes() >= MIN_FREE_BYTES

    def read_log_tail(self) -> wal.LogTail | None:
        """Return None unless the directory holds a voter's log. Raises CorruptLogError."""
        if not self.has_voter_log():
            return None
        statuses = map(Path.stat, wal.list_segments(self._wal_directory))
        version = [(status.st_ino, status.st_size, status.st_ctime_ns) for status in statuses]
        if version != self._cached_tail[0]:
            self._cached_tail = (version, wal.read_log_tail(self._wal_directory))
        return self._cached_tail[1]

    def write_marker(self, marker: VoterMarker) -> None:
        self._write_file(self._marker_path, msgspec.json.encode(marker))

    def record_first_commit(self, member_id: int, is_learner: bool = False) -> None:
        """Mark the member as a voter and use up the bootstrap token. Idempotent."""
        if self.read_marker() != (marker := VoterMarker(member_id, is_learner)):
            self.write_marker(marker)
        (self.path / BLANK_FILE).unlink(missing_ok=True)
        for token_path in self._list_tokens():
            token_path.unlink()
            sync_directory(token_path.parent)

    def _list_tokens(self) -> list[Path]:
        """A token that cannot be deleted does not count: it would permit a second history."""
        return [p for p in self._token_paths if p.exists() and os.access(p.parent, os.W_OK)]

    def create_member(self, cluster_id: int, member_id: int) -> None:
        wal.create_empty_log(self._wal_directory, cluster_id, member_id)

    def write_cluster_id(self, cluster_id: int) -> None:
        """Raises CorruptLogError."""
        cluster_ids.write_cluster_id(self._wal_directory, cluster_id)

    def discard_member(self) -> None:
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._marker_path.unlink(missing_ok=True)
        sync_directory(self.path)
        if (self.path / "member").exists():
            shutil.rmtree(self.path / "member")

    def _write_file(self, path: Path, content: bytes, is_reserved: bool = False) -> None:
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        if is_reserved:
            replace_reserved_file(path, content)
        else:
            with replace_atomically(path) as file:
                file.write(content)
        # etcd syncs its files, but not the entries of the directories above them.
        for directory in (self.path / "member", self.path.parent):
            if directory.exists():
                sync_directory(directory)


def _read_json(path: Path, content_type: type[Content]) -> Content | None:
    """Return None if the file is missing or damaged. Raises OSError if the node lacks resources."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=content_type)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        if is_resource_error(error):
            raise
        return None
