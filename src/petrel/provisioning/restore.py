"""Preparing the empty nodes of a cluster directory to start from a backup. No node runs."""

import hashlib
import secrets
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

import msgspec

from petrel.client.backup_directory import BackupDirectory, BackupError, FileProgress
from petrel.etcd.transaction import Snapshot
from petrel.files.atomic_writes import replace_private_file
from petrel.metadata import records, restoration
from petrel.metadata.restoration import ExportedMetadata, RestorePlan
from petrel.placement.membership import get_fault_tolerance
from petrel.protocol.errors import IncompatibleError
from petrel.provisioning import cluster_directory, key_files, node_changes
from petrel.server import config
from petrel.server.config import ConfigError, NodeDirectory
from petrel.storage.blob_store import parse_blob_name
from petrel.storage.data_directory import DataDirectory, has_started
from petrel.storage.encryption import Keyring


@dataclass(frozen=True)
class Restore:
    """A checked restore that has written nothing yet. `snapshot` is the backup's metadata."""

    backup: BackupDirectory
    cluster_path: Path
    files: list[str]
    snapshot: Snapshot
    lost_round_count: int
    plan: RestorePlan

    def write_nodes(self, on_progress: FileProgress) -> None:
        """Can be repeated until a node starts. Raises PetrelError."""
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
            node_changes.reset_node_list(self.cluster_path)
            for path in node_paths:
                node_config = msgspec.structs.replace(
                    NodeDirectory(path).config, restore_id=restore_id
                )
                replace_private_file(path / config.CONFIG_FILE, msgspec.toml.encode(node_config))
            for path in node_paths:
                token = secrets.token_hex(32).encode()
                replace_private_file(path / config.BOOTSTRAP_TOKEN_FILE, token)
        except OSError as error:
            raise ConfigError(f"cannot restore to {self.cluster_path}: {error}") from error

    def _write_data(
        self, node_paths: list[Path], restore_id: str, plan: bytes, on_progress: FileProgress
    ) -> None:
        """The first f + 1 nodes get the files, and the others fetch them once they run."""
        directories = [DataDirectory(path / "data", restore_id) for path in node_paths]
        holders = directories[: get_fault_tolerance(len(node_paths)) + 1]
        present = [holder.blobs.list_blobs() for holder in holders]
        for count, file_name in enumerate(self.files, 1):
            name = parse_blob_name(file_name)
            assert name is not None
            content = self.backup.read_file(file_name)
            for holder, present_names in zip(holders, present, strict=True):
                if name not in present_names:
                    holder.blobs.write_blob(name.kind, name.round_number, content)
            on_progress(count, len(self.files))
        for directory in directories:
            replace_private_file(directory.restore_plan_path, plan)
            directory.close()


def prepare_restore(
    backup_path: Path, cluster_path: Path, lost_round_count: int | None, now: datetime
) -> Restore:
    """None estimates `lost_round_count` from the backup's age. Raises PetrelError."""
    backup = BackupDirectory(backup_path)
    metadata = _decrypt_metadata(backup, cluster_path)
    for node_path in cluster_directory.list_node_paths(cluster_path):
        if has_started(node_path / "data"):
            raise ConfigError(
                f"{node_path / 'data'} has a node's data, which may be newer than the backup. If "
                "a majority of the disks is intact, start the nodes instead; otherwise stop all "
                "nodes and move their data directories aside"
            )
    snapshot = metadata.to_snapshot()
    if lost_round_count is None:
        elapsed_seconds = (now - metadata.created_at).total_seconds()
        lost_round_count = restoration.estimate_lost_round_count(snapshot, elapsed_seconds)
    lost = restoration.describe_lost_history(snapshot, lost_round_count)
    known = {generation.fingerprint for generation in snapshot.get(records.KEYS) or []}
    newest_pair = key_files.read_newest_secrets(cluster_path).pairs[-1]
    added_keys = []
    if known and newest_pair.fingerprint not in known:
        added_keys.append(
            key_files.endorse_generation(cluster_path, newest_pair, lost.last_round + 1)
        )
    plan = restoration.plan_restore(metadata, lost, added_keys, now)
    return Restore(backup, cluster_path, metadata.files, snapshot, lost_round_count, plan)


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
    if metadata.format_version != records.FORMAT_VERSION:
        raise BackupError(
            f"{backup.path} has format version {metadata.format_version}; this release restores "
            f"{records.FORMAT_VERSION}"
        )
    return metadata
