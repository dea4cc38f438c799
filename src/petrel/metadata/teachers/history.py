"""The records that point to the histories, and the transactions that extend them.

Each history is a compare-and-swap on one record, so any number of nodes may extend it at once.
"""

from collections.abc import Mapping
from datetime import datetime
from typing import NamedTuple

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.metadata.records import (
    HISTORY_FILES,
    TEACHER_QUALITY,
    HistoryFile,
    Round,
    TeacherQuality,
)
from petrel.metadata.rounds.queries import list_rounds
from petrel.metadata.teachers import publication
from petrel.metadata.teachers.publication import get_latest_teacher, require_current_copies
from petrel.protocol.errors import ConflictError
from petrel.protocol.operator.history import TeacherAlert

SITES_FILE, CHECKS_FILE, BASELINE_FILE = "sites", "upload-checks", "baseline"
MAX_HELD_ROUND_COUNT = 16


class FileChange(NamedTuple):
    previous: HistoryFile | None
    file: HistoryFile
    acknowledgements: Acknowledgements


def get_last_number(snapshot: Snapshot, file_name: str) -> int:
    file = snapshot.get(HISTORY_FILES, file_name)
    return file.last_number if file else 0


def list_unrecorded_rounds(snapshot: Snapshot) -> list[Round]:
    """Return the published rounds that the history of sites lacks, oldest first."""
    last_round = get_last_number(snapshot, SITES_FILE)
    return [r for r in list_rounds(snapshot) if r.is_published and r.number > last_round]


def find_archivable_round(snapshot: Snapshot) -> Round | None:
    """Archival deletes statistics, so it waits for the history of sites, unless that is stuck."""
    round_ = publication.find_archivable_round(snapshot)
    unrecorded = list_unrecorded_rounds(snapshot)
    return None if round_ in unrecorded and len(unrecorded) <= MAX_HELD_ROUND_COUNT else round_


def list_alerts(snapshot: Snapshot) -> list[TeacherAlert]:
    quality, latest = snapshot.get(TEACHER_QUALITY), get_latest_teacher(snapshot)
    if quality is None or latest is None:
        return []
    return [alert for alert in quality.alerts if not latest.manifest.find_retraction(alert.version)]


def replace_files(transaction: Transaction, changes: Mapping[str, FileChange]) -> None:
    """Raises CONFLICT if another node was faster, or NOT_DURABLE."""
    for name, (previous, file, acknowledgements) in changes.items():
        if (current := transaction.get(HISTORY_FILES, name)) == file:
            continue
        # Nodes delete the unreferenced blobs of archived rounds.
        if current != previous or transaction.get(records.ROUNDS, file.round_number) is None:
            raise ConflictError(f"the history file {name!r} changed while it was extended")
        require_current_copies(transaction, acknowledgements)
        transaction.put(HISTORY_FILES, name, file)


def record_versions(
    transaction: Transaction,
    changes: Mapping[str, FileChange],
    quality: TeacherQuality,
    first_kept_version: int | None,
) -> None:
    """Like `replace_files`; also raises CONFLICT after an operator has accepted another version.

    `first_kept_version` is the one with which new alerts were dated, or None without any.
    """
    if first_kept_version and first_kept_version < (
        transaction.get(records.FIRST_KEPT_VERSION) or 1
    ):
        raise ConflictError(f"version {first_kept_version} was pruned while an alert was dated")
    current = transaction.get(TEACHER_QUALITY)
    if current is not None and current.accepted_version != quality.accepted_version:
        raise ConflictError(f"version {current.accepted_version} was accepted meanwhile")
    replace_files(transaction, changes)
    if transaction.has_writes:
        transaction.put(TEACHER_QUALITY, "", quality)


def accept_version(transaction: Transaction, version: int, actor: str, now: datetime) -> None:
    """End all alerts, and make the last recorded version the baseline. Idempotent."""
    quality = transaction.get(TEACHER_QUALITY)
    if quality is not None and quality.accepted_version == version:
        return
    if quality is None or quality.latest.version != version:
        last_version = quality.latest.version if quality else "none"
        raise ConflictError(
            f"version is {version}; expected the last one of `petrel teacher history`, which is "
            f"{last_version}"
        )
    transaction.put(TEACHER_QUALITY, "", replace(quality, alerts=[], accepted_version=version))
    alert_count = len(list_alerts(transaction.snapshot))
    record_action(transaction, now, actor, "teacher.accept", version=version, alerts=alert_count)
