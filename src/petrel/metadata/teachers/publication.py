"""The transactions between the close of a round and its archival.

Each one that refers to blobs requires them to be synced on f + 1 members: those of the
round, or the current ones for an archive.
"""

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.cluster.epochs import Acknowledgements, select_current_nodes
from petrel.metadata.cluster.membership import get_membership
from petrel.metadata.records import ArchivePointer, KeyRun, Round, Version
from petrel.metadata.recovery.high_water_marks import get_next_version
from petrel.metadata.rounds.queries import get_newest_round, get_settings, list_rounds
from petrel.metadata.rounds.transitions import require_no_pause
from petrel.metadata.teachers.collusion_scans import (
    find_active_round,
    list_unscanned_rounds,
)
from petrel.placement.membership import Membership
from petrel.protocol.errors import ApiError, ConflictError, ErrorCode, NotDurableError
from petrel.protocol.settings import StorageSettings

ROUNDS_PER_ARCHIVE_PAGE = 128
MAX_ARCHIVED_VERSION_COUNT = 16
"""Per transaction; etcd accepts 128 operations."""


def get_latest_version(snapshot: Snapshot) -> int:
    return snapshot.get(records.LATEST_VERSION) or 0


def get_latest_teacher(snapshot: Snapshot) -> Version | None:
    return snapshot.get(records.VERSIONS, get_latest_version(snapshot))


def list_versions(snapshot: Snapshot) -> list[Version]:
    """Return the versions that are not archived, oldest first."""
    versions = snapshot.get_all(records.VERSIONS)
    return [versions[name] for name in sorted(versions, key=int)]


def list_storage_settings(snapshot: Snapshot) -> list[StorageSettings]:
    """Return those of the newest round and of the next. A deletion must satisfy both."""
    return [get_newest_round(snapshot).settings.storage, get_settings(snapshot).storage]


def list_archivable_versions(snapshot: Snapshot) -> list[Version]:
    kept_count = max(each.kept_state_count for each in list_storage_settings(snapshot))
    return list_versions(snapshot)[:-kept_count][:MAX_ARCHIVED_VERSION_COUNT]


def get_first_kept_version(snapshot: Snapshot) -> int:
    return snapshot.get(records.FIRST_KEPT_VERSION) or 1


def get_page_index(round_number: int) -> int:
    return (round_number - 1) // ROUNDS_PER_ARCHIVE_PAGE


def record_statistics(
    transaction: Transaction,
    round_number: int,
    parent_version: int,
    sha256: str,
    acknowledgements: Acknowledgements,
    scan: records.FirstReleaseScan | None = None,
) -> str:
    """Create the round's statistics record if it is absent; return the recorded digest."""
    _require_parent(transaction, parent_version)
    if recorded := transaction.get(records.STATISTICS, round_number):
        return recorded
    round_ = _require_closed_round(transaction, round_number)
    require_copies(transaction, acknowledgements, round_.membership)
    transaction.put(records.STATISTICS, round_number, sha256)
    transaction.delete(records.SCAN_FAILURE, "")
    if scan is None:
        transaction.delete(records.FIRST_RELEASE_SCAN, "")
    else:
        transaction.put(records.FIRST_RELEASE_SCAN, "", scan)
    return sha256


def find_publishable_round(snapshot: Snapshot) -> Round | None:
    """Return the oldest closed round, unless it awaits a scan or the rounds are paused."""
    round_ = None if snapshot.get(records.PAUSE) else find_active_round(snapshot)
    return round_ if round_ and round_.awaits_publication else None


def require_single_history(transaction: Transaction) -> None:
    if fork := transaction.get(records.FORK):
        raise ApiError(
            ErrorCode.HISTORY_FORKED,
            f"publication has stopped: {fork.describe_evidence()}; see `petrel teacher "
            "acknowledge-fork --help`",
        )


def append_version(transaction: Transaction, version: Version) -> None:
    """Make `version` the latest, if it is the latest one's child and has the next number."""
    manifest = version.manifest
    require_single_history(transaction)
    _require_parent(transaction, manifest.parent_version or 0)
    transaction.require_no_puts(records.LOST_HISTORIES)
    transaction.require_unchanged(records.UNCONFIRMED_FORK)
    if (next_version := get_next_version(transaction.snapshot)) != manifest.version:
        raise ConflictError(f"the next version is {next_version}, not {manifest.version}")
    transaction.put(records.VERSIONS, manifest.version, version)
    transaction.put(records.LATEST_VERSION, "", manifest.version)


def publish_teacher(
    transaction: Transaction,
    teacher: Version,
    parent_state_sha256: str | None,
    acknowledgements: Acknowledgements,
) -> None:
    """Publish the oldest closed round on top of its parent version. Idempotent."""
    manifest = teacher.manifest
    if transaction.get(records.VERSIONS, manifest.version) == teacher:
        return
    round_ = _require_closed_round(transaction, manifest.round)
    require_no_pause(transaction)
    if find_active_round(transaction.snapshot) != round_:
        raise ConflictError(f"round {manifest.round} is not the next to publish")
    if manifest.unscanned_rounds != list_unscanned_rounds(transaction.snapshot, manifest.round):
        raise ConflictError(f"the scan of round {manifest.round} was skipped meanwhile")
    closure = transaction.snapshot.get(records.CLOSURES, manifest.round)
    group_limits = transaction.snapshot.get(records.GROUP_LIMITS)
    if closure and closure.sealed_group_limits != group_limits:
        closure = replace(closure, sealed_group_limits=group_limits)
        transaction.put(records.CLOSURES, manifest.round, closure)
    append_version(transaction, teacher)
    require_copies(transaction, acknowledgements, round_.membership)
    published = round_.change_state(
        "published",
        teacher_version=manifest.version,
        published_at=manifest.published_at,
        parent_state_sha256=parent_state_sha256,
    )
    transaction.put(records.ROUNDS, manifest.round, published)
    if transaction.snapshot.get(records.KEPT_ROUNDS, manifest.round):
        transaction.put(records.KEPT_ROUNDS, manifest.round, records.KeptRound(manifest.version))
    record_action(
        transaction,
        manifest.published_at,
        "coordinator",
        "teacher.publish",
        round=manifest.round,
        version=manifest.version,
        sha256=manifest.sha256,
    )


def find_archivable_round(snapshot: Snapshot) -> Round | None:
    """Return the oldest round, once it is finished and a later round is finished too.

    The round of the latest version stays, because the site statuses come from its statistics.
    """
    oldest, *later_rounds = list_rounds(snapshot)
    has_successor = any(
        round_.is_published if oldest.is_published else round_.is_finished
        for round_ in later_rounds
    )
    return oldest if has_successor and not oldest.needs_fragments else None


def archive_round(
    transaction: Transaction,
    pointer: ArchivePointer,
    key_runs: list[KeyRun],
    audit_names: set[str],
    versions: list[Version],
    acknowledgements_by_blob: list[Acknowledgements],
) -> None:
    """Replace a round's records, `audit_names` and `versions` by `pointer`. Idempotent."""
    number = pointer.last_round
    if transaction.get(records.ROUNDS, number) is None:
        return
    if transaction.get_all(records.AUDIT_LOG).keys() != audit_names:
        raise ConflictError("the audit log changed during archival")
    for version in versions:
        stored = transaction.get(records.VERSIONS, version.manifest.version)
        if stored != replace(version, has_codes=True):
            raise ConflictError(f"version {version.manifest.version} changed during archival")
        transaction.delete(records.VERSIONS, version.manifest.version)
    for acknowledgements in acknowledgements_by_blob:
        require_current_copies(transaction, acknowledgements)
    transaction.put(records.ARCHIVE, get_page_index(number), pointer)
    transaction.put(records.KEY_INDEX, "", key_runs)
    transaction.delete(records.ROUNDS, number)
    transaction.delete(records.CLOSURES, number)
    transaction.delete(records.STATISTICS, number)
    transaction.delete_all(records.UPLOADS.select_round(number))
    transaction.delete_all(records.AUDIT_LOG)


def prune_versions(transaction: Transaction, first_kept_version: int) -> int:
    """Release the files of earlier versions, never the latest; return the first kept version.

    Raises CONFLICT while the next round builds on an earlier version.
    """
    current = transaction.get(records.FIRST_KEPT_VERSION) or 1
    target = min(first_kept_version, get_latest_version(transaction.snapshot))
    if target > current:
        _require_latest_codes(transaction.snapshot)
        transaction.put(records.FIRST_KEPT_VERSION, "", target)
    return max(current, target)


def _require_latest_codes(snapshot: Snapshot) -> None:
    latest = snapshot.get_all(records.VERSIONS)[str(get_latest_version(snapshot))].manifest
    if snapshot.get(records.LOST_FILES, f"codes-{latest.round}-{latest.codes_sha256}"):
        raise ConflictError(
            f"a restore has lost the labels of version {latest.version}, so the next version "
            "builds on an earlier one; prune once it is published"
        )


def _require_parent(transaction: Transaction, parent_version: int) -> None:
    if (latest_version := transaction.get(records.LATEST_VERSION) or 0) != parent_version:
        raise ConflictError(f"the latest version is {latest_version}, not {parent_version}")


def _require_closed_round(transaction: Transaction, round_number: int) -> Round:
    round_ = transaction.get(records.ROUNDS, round_number)
    if round_ is None or not round_.awaits_publication:
        raise ConflictError(f"round {round_number} does not await publication")
    return round_


def require_current_copies(transaction: Transaction, acknowledgements: Acknowledgements) -> None:
    """For a blob of no round. A change of the nodes would miss one that commits after it began."""
    transaction.require_unchanged(records.MEMBERSHIP)
    require_copies(transaction, acknowledgements, get_membership(transaction.snapshot))


def require_copies(
    transaction: Transaction, acknowledgements: Acknowledgements, membership: Membership
) -> None:
    holders = membership.select_members(select_current_nodes(transaction, acknowledgements))
    if len(holders) < membership.copy_count:
        raise NotDurableError(
            f"{len(holders)} nodes hold the data; expected at least {membership.copy_count}"
        )
