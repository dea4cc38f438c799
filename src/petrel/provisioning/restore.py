"""Preparing the empty nodes of a cluster directory to start from a backup. No node runs."""

import hashlib
import secrets
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

import msgspec

from petrel.client.operator.backup_directory import BackupDirectory, BackupError, FileProgress
from petrel.client.operator.backup_storage import BackupStorage
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.files.atomic_writes import replace_private_file
from petrel.metadata import records
from petrel.metadata.access.revoked_tokens import record_token_deletions, repeat_token_deletions
from petrel.metadata.cluster.task_views import list_task_names, list_task_transactions
from petrel.metadata.recovery import high_water_marks, restoration
from petrel.metadata.recovery.lost_tasks import charge_lost_tasks
from petrel.metadata.recovery.privacy_spending import SpendingBound, bound_spending
from petrel.metadata.recovery.restoration import ExportedMetadata, RestorePlan
from petrel.metadata.rounds.queries import get_settings, list_backlog
from petrel.metadata.teachers.publication import get_latest_teacher
from petrel.placement.membership import create_first_membership
from petrel.protocol.accounting import get_reserved_rho
from petrel.protocol.errors import IncompatibleError
from petrel.protocol.operator.access import KeyGeneration
from petrel.protocol.recovery.backups import split_file_name
from petrel.protocol.recovery.forks import HighWaterMarks, LostHistory
from petrel.protocol.recovery.privacy_events import PrivacyEvent, read_privacy_events
from petrel.protocol.recovery.revoked_tokens import read_revoked_tokens
from petrel.protocol.recovery.task_records import read_lost_tasks, read_task_closure
from petrel.protocol.settings import flatten_settings
from petrel.protocol.tasks import get_task_directory
from petrel.provisioning import cluster_directory, key_files, node_changes, recoveries
from petrel.provisioning.damaged_backups import (
    Salvage,
    parse_file_names,
    salvage_backup,
)
from petrel.rpc.addresses import NodeAddress
from petrel.server import config
from petrel.server.config import ConfigError, KeyPair, NodeDirectory
from petrel.storage.blob_store import BlobMissingError, parse_blob_name
from petrel.storage.data_directory import DataDirectory, has_started
from petrel.storage.encryption import Keyring


@dataclass(frozen=True)
class TaskRestore:
    """`snapshot` is the task's view of the backup's metadata."""

    files: list[str]
    salvage: Salvage
    marks: HighWaterMarks
    snapshot: Snapshot
    bound: SpendingBound
    lost_round_count: int
    lost: LostHistory


@dataclass(frozen=True)
class Restore:
    """A checked restore that has written nothing yet."""

    backup: BackupDirectory
    cluster_path: Path
    tasks: dict[str, TaskRestore]
    plan: RestorePlan
    node_indices: list[int]
    deleted_tokens: set[str]
    """The SHA-256 of each token of the backup that was revoked or replaced since."""
    node_addresses: list[NodeAddress]
    lost_tasks: list[str]

    def write_nodes(self, on_progress: FileProgress) -> None:
        """Can be repeated until a node starts. Raises PetrelError."""
        omitted_nodes = _read_node_paths(self.cluster_path).keys() - self.node_indices
        node_changes.mark_removed_nodes(self.cluster_path, omitted_nodes)
        node_paths = cluster_directory.list_node_paths(self.cluster_path)
        content = msgspec.msgpack.encode(self.plan)
        restore_id = hashlib.sha256(content).hexdigest()
        try:
            for path in node_paths:
                (path / config.BOOTSTRAP_TOKEN_FILE).unlink(missing_ok=True)
            self._write_data(node_paths, restore_id, content, on_progress)
            key_files.write_secrets(
                self.cluster_path, key_files.read_newest_secrets(self.cluster_path)
            )
            # The lost history's nodes may still exist. They must never reach these.
            cluster_directory.replace_peer_authority(self.cluster_path)
            node_changes.reset_node_list(self.cluster_path, self.node_addresses)
            for path in node_paths:
                node_config = msgspec.structs.replace(
                    NodeDirectory(path).config, restore_id=restore_id
                )
                replace_private_file(path / config.CONFIG_FILE, msgspec.toml.encode(node_config))
            for name, task in self.tasks.items():
                settings = flatten_settings(get_settings(task.snapshot))
                recoveries.record_recovery(
                    get_task_directory(self.cluster_path, name), task.marks, settings
                )
                recoveries.record_restore(
                    self.backup.storage,
                    name,
                    self.plan.backup_created_at,
                    task.marks,
                )
            for path in node_paths:
                token = secrets.token_hex(32).encode()
                replace_private_file(path / config.BOOTSTRAP_TOKEN_FILE, token)
        except OSError as error:
            raise ConfigError(f"cannot restore to {self.cluster_path}: {error}") from error

    def _write_data(
        self, node_paths: list[Path], restore_id: str, plan: bytes, on_progress: FileProgress
    ) -> None:
        """The first `copy_count` nodes get the files, and the others fetch them once they run."""
        directories = [DataDirectory(path / "data", restore_id) for path in node_paths]
        holders = directories[: create_first_membership(len(node_paths)).copy_count]
        files = [(task, name) for task, restore in self.tasks.items() for name in restore.files]
        for count, (task, file_name) in enumerate(files, 1):
            name = parse_blob_name(file_name)
            assert name is not None
            content = self.tasks[task].salvage.rebuilt_files.get(file_name)
            if content is None:
                content = BackupDirectory(self.backup.storage, task).read_file(file_name)
            for holder in (each.select_task(task) for each in holders):
                try:
                    holder.blobs.verify_blob(name)
                except BlobMissingError:
                    holder.blobs.write_blob(name.kind, name.round_number, content)
            on_progress(count, len(files))
        for directory in directories:
            replace_private_file(directory.restore_plan_path, plan)
            directory.close()


def prepare_restore(
    storage: BackupStorage,
    cluster_path: Path,
    lost_round_count: int | None,
    lost_settings: Mapping[str, float],
    now: datetime,
    on_progress: FileProgress,
) -> Restore:
    """None estimates `lost_round_count` from the backup's age. Raises PetrelError.

    `lost_settings` are values from after the backup that the cluster directory may lack.
    """
    backup = BackupDirectory(storage)
    metadata = _decrypt_metadata(backup, cluster_path)
    node_paths = _select_restored_nodes(cluster_path, metadata.removed_nodes)
    for node_path in node_paths.values():
        if has_started(node_path / "data"):
            raise ConfigError(
                f"{node_path / 'data'} has a node's data, which may be newer than the backup. If "
                "a majority of the disks is intact, start the nodes instead; otherwise stop all "
                "nodes and move their data directories aside"
            )
    snapshot = metadata.to_snapshot()
    changes = Transaction(snapshot)
    try:
        repeat_token_deletions(changes, read_revoked_tokens(cluster_path))
    except OSError as error:
        raise ConfigError(f"cannot read the revoked tokens of {cluster_path}: {error}") from error
    record_token_deletions(changes, needs_key=True)
    deleted_tokens = set(changes.get_writes(records.TOKENS))
    lost_tasks = read_lost_tasks(cluster_path, list_task_names(snapshot))
    charge_lost_tasks(changes, lost_tasks, metadata.created_at, now, lost_round_count)
    for name, task in snapshot.get_all(records.TASKS).items():
        if (version := read_task_closure(cluster_path, name)) is not None:
            closed = msgspec.structs.replace(
                task, closed_at=task.closed_at or now, last_version=max(task.last_version, version)
            )
            changes.put(records.TASKS, name, closed)
    tasks = {
        view.snapshot.task: _prepare_task(
            BackupDirectory(storage, view.snapshot.task),
            cluster_path,
            metadata,
            view,
            lost_round_count,
            lost_settings,
            now,
            on_progress,
        )
        for view in list_task_transactions(changes)
    }
    return Restore(
        backup,
        cluster_path,
        tasks,
        restoration.plan_restore(metadata, changes, {n: t.lost for n, t in tasks.items()}, now),
        list(node_paths),
        deleted_tokens,
        max(metadata.node_addresses, node_changes.read_node_addresses(cluster_path), key=len),
        list(lost_tasks),
    )


def _prepare_task(
    backup: BackupDirectory,
    cluster_path: Path,
    metadata: ExportedMetadata,
    changes: Transaction,
    lost_round_count: int | None,
    lost_settings: Mapping[str, float],
    now: datetime,
    on_progress: FileProgress,
) -> TaskRestore:
    snapshot, task = changes.snapshot, changes.snapshot.task
    task_path = get_task_directory(cluster_path, task)
    files = [name for owner, name in map(split_file_name, metadata.files) if owner == task]
    latest = teacher.manifest if (teacher := get_latest_teacher(snapshot)) else None
    stated_event = PrivacyEvent(high_water_marks.get_next_round(snapshot), dict(lost_settings))
    bound = bound_spending(snapshot, latest, [*read_privacy_events(task_path), stated_event])
    scheduled_count = bound.count_rounds(metadata.created_at, now)
    count = lost_round_count or len(list_backlog(snapshot)) + scheduled_count
    earlier_marks = recoveries.read_recoveries(task_path)
    earlier_marks += recoveries.read_restores(backup.storage, task, metadata.created_at)
    lost = restoration.describe_lost_history(
        snapshot, bound, count, lost_round_count is not None, earlier_marks, now
    )
    pairs = key_files.read_newest_secrets(cluster_path).pairs
    generations = list(snapshot.get(records.KEYS) or [pairs[0].describe_first_generation()])
    keyring = _create_keyring(backup.read_index().cluster_id, generations, pairs, task)
    if all(generation.fingerprint != pairs[-1].fingerprint for generation in generations):
        first_round = lost.last_round + 1
        generations.append(key_files.endorse_generation(cluster_path, pairs[-1], first_round, task))
    damaged = set(backup.list_damaged_files(files, on_progress))
    intact = [name for name in files if name not in damaged]
    changes.put(records.KEYS, "", generations)
    salvage = salvage_backup(
        backup,
        cluster_path,
        keyring,
        parse_file_names(intact),
        parse_file_names(sorted(damaged)),
        changes,
    )
    if latest and salvage.has_lost_state(latest.round):
        # The next round continues from an earlier state, and may repeat first releases.
        lost = msgspec.structs.replace(lost, rho=lost.rho + get_reserved_rho(latest.privacy))
    return TaskRestore(
        [*intact, *salvage.rebuilt_files],
        salvage,
        high_water_marks.get_marks_after(snapshot, latest, lost, now),
        snapshot,
        bound,
        count,
        lost,
    )


def _read_node_paths(cluster_path: Path) -> dict[int, Path]:
    paths = cluster_directory.list_node_paths(cluster_path)
    return {NodeDirectory(path).config.node_index: path for path in paths}


def _select_restored_nodes(cluster_path: Path, removed_nodes: list[int]) -> dict[int, Path]:
    """Omit the nodes whose removal has begun, unless the directory has no others."""
    paths = _read_node_paths(cluster_path)
    return {
        index: path
        for index, path in paths.items()
        if index not in removed_nodes and not (path / node_changes.REMOVING_FILE).exists()
    } or paths


def _create_keyring(
    cluster_id: str, generations: list[KeyGeneration], pairs: list[KeyPair], task: str
) -> Keyring:
    secrets_by_fingerprint = {p.fingerprint: bytes.fromhex(p.cluster_secret) for p in pairs}
    secrets_by_round = {
        generation.signing_key.first_round: secrets_by_fingerprint[generation.fingerprint]
        for generation in generations
    }
    return Keyring(cluster_id, lambda: secrets_by_round, task)


def _decrypt_metadata(backup: BackupDirectory, cluster_path: Path) -> ExportedMetadata:
    index = backup.read_index()
    cluster_id = NodeDirectory(cluster_directory.list_node_paths(cluster_path)[0]).config.cluster_id
    if index.cluster_id != cluster_id:
        raise BackupError(
            f"{backup.location} is of cluster {index.cluster_id}, but {cluster_path} is of "
            f"{cluster_id}; a restore needs the original cluster directory, with its keys"
        )
    pairs = key_files.read_newest_secrets(cluster_path).pairs
    keyring = Keyring(
        cluster_id, lambda: {i: bytes.fromhex(p.cluster_secret) for i, p in enumerate(pairs)}
    )
    try:
        content = keyring.unseal(restoration.BACKUP_PURPOSE, index.sealed_metadata)
    except IncompatibleError:
        raise BackupError(
            f"wrong secret: no cluster secret in {cluster_path} decrypts {backup.location}; use a "
            "copy of the cluster directory from after the last `cluster rotate-keys`"
        ) from None
    metadata = msgspec.msgpack.decode(content, type=ExportedMetadata)
    if metadata.format_version > records.FORMAT_VERSION:
        raise BackupError(
            f"{backup.location} has format version {metadata.format_version}; this release "
            f"restores up to {records.FORMAT_VERSION}"
        )
    return metadata
