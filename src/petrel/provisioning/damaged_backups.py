"""What a restore can rebuild of a backup's damaged files, and what it loses with the others."""

import hashlib
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from petrel.client.operator.backup_directory import BackupDirectory, BackupError
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.records import ArchivePage, KeyRun, ReceiptArchive, Version
from petrel.metadata.teachers.publication import (
    get_first_kept_version,
    get_latest_teacher,
    list_versions,
)
from petrel.protocol.messages import Receipt
from petrel.protocol.recovery.forks import LostHistory
from petrel.server.blobs.archive import get_page_name, list_pointers
from petrel.server.blobs.key_index import get_partition, get_run_name
from petrel.server.blobs.patch_chains import apply_chain, find_chain
from petrel.server.blobs.receipts import ENCRYPTION_PURPOSE, compute_key_digests
from petrel.server.blobs.reconciler import list_version_blobs
from petrel.server.blobs.teacher_blobs import get_teacher_blobs
from petrel.server.config import IMAGE_IDS_FILE
from petrel.storage import key_runs
from petrel.storage.blob_store import BlobName, parse_blob_name
from petrel.storage.encryption import Keyring, select_generation

VERSION_LOSSES = {
    "codes": "the labels of version {}",
    "provisional": "the provisional labels of version {}",
    "residuals": "the smoothing state of version {}, which is estimated from its labels instead",
    "state": "the smoothing state of version {}, which is estimated from its labels instead",
}
OTHER_LOSSES = {
    "receipts": "the receipts of round {}",
    "statistics": "the site categories of round {}",
    "history": "a part of the history of versions or sites, up to round {}",
    "index": (
        "the labels, manifests, receipts and audit records of up to 128 rounds, ending with "
        "round {}"
    ),
    "image-ids": "the image IDs of a proxy set",
    "image-keys": "the image order of an earlier proxy set",
}


@dataclass
class Salvage:
    """`rebuilt_files` and `losses` are by file name, and a loss says what the file held."""

    rebuilt_files: dict[str, bytes] = field(default_factory=dict)
    losses: dict[str, str] = field(default_factory=dict)

    def has_lost_state(self, round_number: int) -> bool:
        """Whether the smoothing state of the round's version cannot be decoded."""
        prefixes = tuple(f"{kind}-{round_number}-" for kind in VERSION_LOSSES)
        return any(name.startswith(prefixes) for name in self.losses)


def salvage_backup(
    backup: BackupDirectory,
    cluster_path: Path,
    keyring: Keyring,
    intact_names: list[BlobName],
    damaged_names: list[BlobName],
    changes: Transaction,
) -> Salvage:
    """Add the records of the losses to `changes`. Raises BackupError if no cluster could run."""
    snapshot, salvage = changes.snapshot, Salvage()
    intact_by_digest = {name.sha256: name for name in intact_names}
    versions = _read_versions(backup, snapshot) if damaged_names else {}
    version_numbers = {name: n for n, each in versions.items() for name in list_version_blobs(each)}

    def is_lost(name: BlobName) -> bool:
        return name.sha256 not in intact_by_digest

    def read_file(name: BlobName) -> bytes:
        return backup.read_file(str(intact_by_digest[name.sha256]))

    for name in damaged_names:
        number = version_numbers.get(name)
        if not is_lost(name):
            salvage.rebuilt_files[str(name)] = read_file(name)
        # The nodes follow no chain past a whole version, so other versions depend on this file.
        elif name.kind == "codes" and number and (chain := find_chain(versions, number, is_lost)):
            salvage.rebuilt_files[str(name)] = apply_chain(chain, name, read_file).tobytes()
        elif name.kind == "image-ids" and (content := _find_image_ids(cluster_path, name)):
            salvage.rebuilt_files[str(name)] = content
        elif name.kind != "keys":
            _require_dispensable(backup, snapshot, name)
            salvage.losses[str(name)] = _describe_loss(name, number)
    runs: list[KeyRun] = []
    for run in snapshot.get(records.KEY_INDEX) or []:
        if get_run_name(run) in damaged_names:
            previous_round = max([0, *{each.last_round for each in runs} - {run.last_round}])
            rounds = range(previous_round + 1, run.last_round + 1)
            content = _rebuild_key_run(backup, keyring, intact_names, rounds, get_partition(run))
            entry_count = len(content) // key_runs.ENTRY_DTYPE.itemsize
            sha256 = hashlib.sha256(content).hexdigest()
            run = msgspec.structs.replace(run, entry_count=entry_count, sha256=sha256)
            salvage.rebuilt_files[str(get_run_name(run))] = content
        runs.append(run)
    changes.put(records.KEY_INDEX, "", runs)
    _record_lost_pages(changes, salvage)
    _describe_broken_chains(versions, salvage)
    stored_names = {*map(str, intact_names), *salvage.rebuilt_files}
    for file_name in salvage.losses.keys() - stored_names:
        changes.put(records.LOST_FILES, file_name, True)
    return salvage


def parse_file_names(file_names: list[str]) -> list[BlobName]:
    return list(filter(None, map(parse_blob_name, file_names)))


def _read_versions(backup: BackupDirectory, snapshot: Snapshot) -> dict[int, Version]:
    """Return the versions that are not pruned, by number."""
    versions = list_versions(snapshot)
    for pointer in list_pointers(snapshot):
        with suppress(BackupError):
            content = backup.read_file(str(get_page_name(pointer)))
            versions += msgspec.json.decode(content, type=ArchivePage).versions
    first_number = get_first_kept_version(snapshot)
    return {v.manifest.version: v for v in versions if v.manifest.version >= first_number}


def _describe_broken_chains(versions: dict[int, Version], salvage: Salvage) -> None:
    """Add the versions without a `codes` file that the intact patches no longer reach."""
    lost_names = set(parse_file_names(list(salvage.losses)))
    for number, version in sorted(versions.items()):
        if not version.has_codes and find_chain(versions, number, lost_names.__contains__) is None:
            name = get_teacher_blobs(version.manifest)["codes"]
            salvage.losses[str(name)] = _describe_loss(name, number)


def _describe_loss(name: BlobName, version_number: int | None) -> str:
    if version_number is None:
        return OTHER_LOSSES.get(name.kind, "a teacher file of round {}").format(name.round_number)
    return VERSION_LOSSES.get(name.kind, "the patch of version {}").format(version_number)


def _find_image_ids(cluster_path: Path, name: BlobName) -> bytes | None:
    for path in cluster_path.glob(f"**/{IMAGE_IDS_FILE}"):
        if hashlib.sha256(content := path.read_bytes()).hexdigest() == name.sha256:
            return content
    return None


def _require_dispensable(backup: BackupDirectory, snapshot: Snapshot, name: BlobName) -> None:
    """Combining needs the image keys of the latest version's proxy set, and of later ones."""
    proxy_sets = snapshot.get_all(records.PROXY_SETS).values()
    latest = get_latest_teacher(snapshot)
    first_number = min(
        (each.number for each in proxy_sets if latest and each.id == latest.manifest.proxy_set),
        default=0,
    )
    if any(p.image_keys_sha256 == name.sha256 and p.number >= first_number for p in proxy_sets):
        raise BackupError(
            f"{backup.get_file_location(str(name))} is damaged, and no round can be combined "
            "without it. Copy the file of that name from another backup, or from data/blobs of any "
            "node"
        )


def _rebuild_key_run(
    backup: BackupDirectory,
    keyring: Keyring,
    intact_names: list[BlobName],
    rounds: range,
    partition: key_runs.Partition,
) -> bytes:
    """A run is derived from the receipts of its rounds."""
    entries = []
    for name in intact_names:
        if name.kind == "receipts" and name.round_number in rounds:
            archive = msgspec.msgpack.decode(backup.read_file(str(name)), type=ReceiptArchive)
            for encrypted in archive.encrypted_receipts.values():
                document = keyring.unseal(ENCRYPTION_PURPOSE, encrypted)
                receipt = msgspec.json.decode(document, type=Receipt)
                digests = compute_key_digests(keyring, receipt.site, receipt.idempotency_key)
                if partition.has_digest(digest := select_generation(digests, receipt.round)):
                    entries.append((digest, receipt.round))
    return key_runs.create_run(entries)


def _record_lost_pages(changes: Transaction, salvage: Salvage) -> None:
    """A site that presents a version of a lost page must not stop publication."""
    latest, first_version = get_latest_teacher(changes.snapshot), 1
    for pointer in list_pointers(changes.snapshot):
        is_lost = str(get_page_name(pointer)) in salvage.losses
        if latest and is_lost and first_version <= pointer.last_version:
            counted_rho = latest.manifest.privacy.cumulative_rho
            lost = LostHistory(first_version, pointer.last_version, 0, None, counted_rho, 0.0)
            changes.put(records.LOST_HISTORIES, lost.record_name, lost)
        first_version = pointer.last_version + 1
