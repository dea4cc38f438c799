"""The cluster directory's list of restores and acknowledged forks, and the acknowledgement itself.

The list has the numbers and the privacy loss that neither a backup nor an old disk has.
"""

from collections.abc import Mapping
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any, Literal

import msgspec

from petrel.client.operator import OperatorClient
from petrel.client.operator.backup_storage import BackupStorage
from petrel.files.atomic_writes import replace_private_file
from petrel.protocol.recovery.forks import (
    ForkAcknowledgement,
    ForkAssumptions,
    ForkReport,
    HighWaterMarks,
    LostHistory,
)
from petrel.protocol.recovery.privacy_events import (
    PrivacyEvent,
    record_privacy_event,
    select_spending_settings,
)
from petrel.protocol.recovery.revoked_tokens import read_revoked_tokens
from petrel.protocol.recovery.task_records import read_lost_tasks, read_task_closure
from petrel.protocol.tasks import get_task_directory
from petrel.provisioning import key_files, node_changes
from petrel.server.config import ConfigError
from petrel.storage.buckets import BucketError

RECOVERIES_FILE = "recoveries.json"
RESTORES_FILE = "petrel-restores.json"
"""In a backup directory."""


class _Recoveries(msgspec.Struct):
    format_version: Literal[1]
    recoveries: list[HighWaterMarks]


class _Restores(msgspec.Struct):
    """A later index is of a history that includes these restores, or that does not follow them."""

    backup_created_at: datetime
    recoveries: list[HighWaterMarks]


def read_restores(storage: BackupStorage, task: str, created_at: datetime) -> list[HighWaterMarks]:
    """Return the earlier restores of the backup's index, by any copy of the cluster directory."""
    with suppress(OSError, msgspec.DecodeError, UnicodeError):
        stored = msgspec.json.decode(storage.read_file(_get_restores_key(task)), type=_Restores)
        if stored.backup_created_at == created_at:
            return stored.recoveries
    return []


def record_restore(
    storage: BackupStorage, task: str, created_at: datetime, marks: HighWaterMarks
) -> None:
    """A read-only backup must still restore."""
    restores = _Restores(created_at, [*read_restores(storage, task, created_at), marks])
    with suppress(OSError, BucketError):
        storage.write_file(_get_restores_key(task), msgspec.json.encode(restores))


def _get_restores_key(task: str) -> str:
    return (get_task_directory(Path(), task) / RESTORES_FILE).as_posix()


def read_recoveries(cluster_path: Path) -> list[HighWaterMarks]:
    """Return them oldest first. Raises ConfigError."""
    path = cluster_path / RECOVERIES_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Recoveries).recoveries
    except FileNotFoundError:
        return []
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read {path}: {error}") from error


def record_recovery(cluster_path: Path, marks: HighWaterMarks, settings: Mapping[str, Any]) -> None:
    """`settings` are the new history's, which another backup may lack. Raises PetrelError."""
    event = PrivacyEvent(marks.round + 1, select_spending_settings(settings))
    record_privacy_event(cluster_path, event)
    path = cluster_path / RECOVERIES_FILE
    content = msgspec.json.encode(_Recoveries(1, [*read_recoveries(cluster_path), marks]))
    try:
        replace_private_file(path, msgspec.json.format(content) + b"\n")
    except OSError as error:
        raise ConfigError(f"cannot write {path}: {error}") from error


def acknowledge_fork(
    cluster_path: Path | None,
    client: OperatorClient,
    report: ForkReport,
    assumptions: ForkAssumptions,
) -> LostHistory:
    """Record what `report` describes, and replace a lost key. Raises PetrelError.

    The cluster directory then has the nodes that the cluster has again.
    """
    request = ForkAcknowledgement(
        report.fork.seen_version,
        **msgspec.structs.asdict(assumptions),
        assessed_at=report.marks.time,
    )
    if cluster_path is None:
        if report.fork.lost_key is not None:
            raise ConfigError("the lost history rotated the keys; pass --cluster-directory")
        return client.acknowledge_fork(request)
    try:
        # Before the acknowledgement, which pauses if one of these tokens has uploaded.
        client.repeat_revocations(read_revoked_tokens(cluster_path))
        node_changes.unmark_removed_nodes(
            cluster_path, [n.index for n in client.get_status().nodes]
        )
        if report.fork.lost_key is None:
            key_files.commit_staged_pair(cluster_path, client)
        else:
            pair = key_files.prepare_next_pair(cluster_path, client, report.fork.lost_key)
            first_round = report.lost_history.last_round + 1
            generation = key_files.endorse_generation(cluster_path, pair, first_round, client.task)
            request = msgspec.structs.replace(request, generation=generation)
    except OSError as error:
        raise ConfigError(f"cannot update {cluster_path}: {error}") from error
    tasks = client.list_tasks()
    lost_tasks = read_lost_tasks(cluster_path, [task.name for task in tasks])
    for task in tasks:
        version = read_task_closure(cluster_path, task.name)
        if version is not None and (task.closed_at is None or version > task.last_version):
            client.close_task(task.name)
    lost = client.acknowledge_fork(msgspec.structs.replace(request, lost_tasks=lost_tasks))
    _record_acknowledgement(cluster_path, client, report.marks)
    return lost


def finish_acknowledgement(cluster_path: Path, client: OperatorClient) -> bool:
    """Record the cluster's last acknowledgement, and return whether the directory lacked it."""
    entries = [each for each in client.iterate_audit_entries() if each.action == "fork.acknowledge"]
    task_path = get_task_directory(cluster_path, client.task)
    last_round = max((marks.round for marks in read_recoveries(task_path)), default=0)
    if not entries or (lost := entries[-1].details)["last_round"] <= last_round:
        return False
    privacy = client.get_privacy_report()
    rho = privacy.cumulative_rho if privacy else lost["rho"]
    marks = HighWaterMarks(entries[-1].time, lost["last_round"], lost["last_version"], rho)
    _record_acknowledgement(cluster_path, client, marks)
    return True


def _record_acknowledgement(
    cluster_path: Path, client: OperatorClient, marks: HighWaterMarks
) -> None:
    node_count = len(client.get_membership().nodes)
    try:
        node_changes.move_lost_nodes(cluster_path, node_count, str(marks.round))
    except OSError as error:
        raise ConfigError(f"cannot update {cluster_path}: {error}") from error
    record_recovery(
        get_task_directory(cluster_path, client.task), marks, client.get_settings().values
    )
