"""Preparing the empty nodes of a cluster directory to start from a backup. No node runs."""

import hashlib
import secrets
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

import msgspec

from petrel.client.backup_directory import BackupDirectory, BackupError, FileProgress
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.files.atomic_writes import replace_private_file
from petrel.metadata import high_water_marks, records, restoration
from petrel.metadata.privacy_spending import SpendingBound, bound_spending
from petrel.metadata.publication import get_latest_teacher
from petrel.metadata.restoration import ExportedMetadata, RestorePlan
from petrel.metadata.revoked_tokens import record_token_deletions, repeat_token_deletions
from petrel.metadata.rounds import get_settings
from petrel.placement.membership import create_first_membership
from petrel.protocol.accounting import get_prepaid_rho
from petrel.protocol.admin_messages import HighWaterMarks, KeyGeneration
from petrel.protocol.errors import IncompatibleError
from petrel.protocol.privacy_events import PrivacyEvent, read_privacy_events
from petrel.protocol.revoked_tokens import read_revoked_tokens
from petrel.protocol.settings import flatten_settings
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
class Restore:
    """A checked restore that has written nothing yet. `snapshot` is the backup's metadata."""

    backup: BackupDirectory
    cluster_path: Path
    files: list[str]
    salvage: Salvage
    marks: HighWaterMarks
    snapshot: Snapshot
    bound: SpendingBound
    lost_round_count: int
    plan: RestorePlan
    node_indices: list[int]
    deleted_tokens: set[str]
    """The SHA-256 of each token of the backup that was revoked or replaced since."""
    node_addresses: list[NodeAddress]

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
            settings = flatten_settings(get_settings(self.snapshot))
            recoveries.record_recovery(self.cluster_path, self.marks, settings)
            recoveries.record_restore(self.backup.path, self.plan.backup_created_at, self.marks)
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
        for count, file_name in enumerate(self.files, 1):
            name = parse_blob_name(file_name)
            assert name is not None
            content = self.salvage.rebuilt_files.get(file_name)
            if content is None:
                content = self.backup.read_file(file_name)
            for holder in holders:
                try:
                    holder.blobs.verify_blob(name)
                except BlobMissingError:
                    holder.blobs.write_blob(name.kind, name.round_number, content)
            on_progress(count, len(self.files))
        for directory in directories:
            replace_private_file(directory.restore_plan_path, plan)
            directory.close()


def prepare_restore(
    backup_path: Path,
    cluster_path: Path,
    lost_round_count: int | None,
    lost_settings: Mapping[str, float],
    now: datetime,
    on_progress: FileProgress,
) -> Restore:
    """None estimates `lost_round_count` from the backup's age. Raises PetrelError.

    `lost_settings` are values from after the backup that the cluster directory may lack.
    """
    backup = BackupDirectory(backup_path)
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
    latest = teacher.manifest if (teacher := get_latest_teacher(snapshot)) else None
    stated_event = PrivacyEvent(high_water_marks.get_next_round(snapshot), dict(lost_settings))
    bound = bound_spending(snapshot, latest, [*read_privacy_events(cluster_path), stated_event])
    count = lost_round_count or restoration.estimate_lost_round_count(
        snapshot, bound, metadata.created_at, now
    )
    witnesses = recoveries.read_recoveries(cluster_path)
    witnesses += recoveries.read_restores(backup_path, metadata.created_at)
    lost = restoration.describe_lost_history(
        snapshot, bound, count, lost_round_count is not None, witnesses, now
    )
    pairs = key_files.read_newest_secrets(cluster_path).pairs
    generations = list(snapshot.get(records.KEYS) or [pairs[0].describe_first_generation()])
    keyring = _create_keyring(backup.read_index().cluster_id, generations, pairs)
    if all(generation.fingerprint != pairs[-1].fingerprint for generation in generations):
        first_round = lost.last_round + 1
        generations.append(key_files.endorse_generation(cluster_path, pairs[-1], first_round))
    damaged = set(backup.list_damaged_files(metadata.files, on_progress))
    intact = [name for name in metadata.files if name not in damaged]
    changes = Transaction(snapshot)
    try:
        repeat_token_deletions(changes, read_revoked_tokens(cluster_path))
    except OSError as error:
        raise ConfigError(f"cannot read the revoked tokens of {cluster_path}: {error}") from error
    record_token_deletions(changes, needs_key=True)
    deleted_tokens = set(changes.get_writes(records.TOKENS))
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
        lost = msgspec.structs.replace(lost, rho=lost.rho + get_prepaid_rho(latest.privacy))
    return Restore(
        backup,
        cluster_path,
        [*intact, *salvage.rebuilt_files],
        salvage,
        high_water_marks.get_marks_after(snapshot, latest, lost, now),
        snapshot,
        bound,
        count,
        restoration.plan_restore(metadata, changes, lost, generations, now),
        list(node_paths),
        deleted_tokens,
        max(node_changes.read_node_addresses(cluster_path), metadata.node_addresses, key=len),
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
    cluster_id: str, generations: list[KeyGeneration], pairs: list[KeyPair]
) -> Keyring:
    secrets_by_fingerprint = {p.fingerprint: bytes.fromhex(p.cluster_secret) for p in pairs}
    secrets_by_round = {
        generation.signing_key.first_round: secrets_by_fingerprint[generation.fingerprint]
        for generation in generations
    }
    return Keyring(cluster_id, lambda: secrets_by_round)


def _decrypt_metadata(backup: BackupDirectory, cluster_path: Path) -> ExportedMetadata:
    index = backup.read_index()
    cluster_id = NodeDirectory(cluster_directory.list_node_paths(cluster_path)[0]).config.cluster_id
    if index.cluster_id != cluster_id:
        raise BackupError(
            f"{backup.path} is of cluster {index.cluster_id}, but {cluster_path} is of "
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
            f"wrong secret: no cluster secret in {cluster_path} decrypts {backup.path}; use a "
            "copy of the cluster directory from after the last `cluster rotate-keys`"
        ) from None
    metadata = msgspec.msgpack.decode(content, type=ExportedMetadata)
    if metadata.format_version > records.FORMAT_VERSION:
        raise BackupError(
            f"{backup.path} has format version {metadata.format_version}; this release restores "
            f"up to {records.FORMAT_VERSION}"
        )
    return metadata
