"""The reference directory's copies of the revoked tokens and of the privacy ledger.

They outlive a restore or a rollback of the data, and each node applies its own to the new history.
"""

import re
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import msgspec
import structlog

from petrel.etcd.store import MetadataStore
from petrel.files.atomic_writes import replace_private_file
from petrel.metadata import records
from petrel.metadata.access.revoked_tokens import (
    adopt_revoked_tokens,
    delete_revived_tokens,
    list_revoked_tokens,
)
from petrel.metadata.cluster import migrations
from petrel.metadata.recovery.forks import charge_lost_version, record_reference_manifest
from petrel.metadata.recovery.high_water_marks import find_lost_history
from petrel.metadata.recovery.lost_changes import is_recovery_unconfirmed
from petrel.metadata.rounds.queries import RoundRule
from petrel.metadata.teachers.publication import get_latest_teacher, list_versions
from petrel.protocol.messages import Manifest
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.server.concurrency import run_on_disk, run_with_fsync

REVOKED_TOKENS_FILE = "revoked-token-hashes"
MANIFEST_FILE = "reference-manifest.json"
"""The newest of the manifests with the highest cumulative privacy loss that the node has seen."""

logger = structlog.get_logger()


async def apply_reference_records(
    reference_path: Path, store: MetadataStore, rule: RoundRule
) -> tuple[set[str], Manifest | None]:
    """Delete revived tokens, charge a lost version, and return both records. Raises ApiError."""
    digests, manifest = await run_on_disk(_read_records, reference_path, store.task)
    while is_recovery_unconfirmed(store.snapshot) and (
        await store.run_transaction(delete_revived_tokens, digests, datetime.now(UTC))
        or await store.run_transaction(adopt_revoked_tokens, digests)
    ):
        pass
    if manifest and store.snapshot.get(records.FORK) and migrations.is_current(store.snapshot):
        await store.run_transaction(record_reference_manifest, manifest, rule)
    if (
        manifest is not None
        and find_lost_history(store.snapshot, manifest.version)
        and all(version.manifest != manifest for version in list_versions(store.snapshot))
    ):
        await store.run_transaction(charge_lost_version, manifest)
    return digests, manifest


async def update_reference_records(
    reference_path: Path, store: MetadataStore, rule: RoundRule
) -> None:
    """Store what etcd has, and keep what a rollback has undone. Raises ApiError."""
    stored_digests, manifest = await apply_reference_records(reference_path, store, rule)
    snapshot, contents = store.snapshot, dict[str, bytes]()
    revived_digests = snapshot.get_all(records.TOKENS).keys() & stored_digests
    digests = {*list_revoked_tokens(snapshot), *revived_digests}
    if store.task == DEFAULT_TASK and digests != stored_digests:
        contents[REVOKED_TOKENS_FILE] = "\n".join(sorted(digests)).encode()
    latest = get_latest_teacher(snapshot)
    if latest is not None and _get_order_key(latest.manifest) > _get_order_key(manifest):
        contents[_get_manifest_name(store.task)] = bytes(latest.manifest_json)
    for name, content in contents.items():
        try:
            await run_with_fsync(replace_private_file, reference_path / name, content)
        except OSError as error:
            logger.warning("reference record not stored", name=name, reason=str(error))


def _get_order_key(manifest: Manifest | None) -> tuple[float, int]:
    """A retraction, or a later part of a cycle, can have the `cumulative_rho` of its parent."""
    return (manifest.privacy.cumulative_rho, manifest.version) if manifest else (0, 0)


def _get_manifest_name(task: str) -> str:
    return MANIFEST_FILE if task == DEFAULT_TASK else f"{task}.{MANIFEST_FILE}"


def _read_records(reference_path: Path, task: str) -> tuple[set[str], Manifest | None]:
    """A damaged line matches no token, and a manifest that cannot be decoded counts as none."""
    digests, manifest = set[str](), None
    with suppress(OSError):
        digests = set(
            re.findall("[0-9a-f]{64}", (reference_path / REVOKED_TOKENS_FILE).read_text("latin-1"))
        )
    with suppress(OSError, ValueError):
        manifest = msgspec.json.decode(
            (reference_path / _get_manifest_name(task)).read_bytes(), type=Manifest
        )
    return digests, manifest
