"""The transactions that pause the cluster and retract versions. Each is idempotent."""

from datetime import datetime

from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.audit_log import record_action
from petrel.metadata.epochs import Acknowledgements
from petrel.metadata.publication import append_version, require_current_copies
from petrel.metadata.records import Version
from petrel.metadata.rounds import list_backlog
from petrel.protocol.admin_messages import Pause


def pause_rounds(transaction: Transaction, reason: str, actor: str, now: datetime) -> None:
    if transaction.get(records.PAUSE) is None:
        transaction.put(records.PAUSE, "", Pause(actor, now, reason))
        record_action(transaction, now, actor, "round.pause", reason=reason)


def resume_rounds(transaction: Transaction, actor: str, now: datetime) -> None:
    if transaction.get(records.PAUSE) is not None:
        transaction.delete(records.PAUSE, "")
        record_action(transaction, now, actor, "round.resume")


def publish_replacement(
    transaction: Transaction,
    replacement: Version,
    acknowledgements: Acknowledgements,
    actor: str,
    now: datetime,
) -> None:
    """Publish the version that follows a retraction, also while paused. Raises ApiError."""
    manifest = replacement.manifest
    if transaction.get(records.VERSIONS, manifest.version) == replacement:
        return
    append_version(transaction, replacement)
    require_current_copies(transaction, acknowledgements)
    # Statistics compare the votes with the parent's state, which is now another one.
    transaction.require_no_puts(records.STATISTICS)
    for round_ in list_backlog(transaction.snapshot)[:1]:
        transaction.delete(records.STATISTICS, round_.number)
    retraction = manifest.retractions[-1]
    record_action(
        transaction,
        now,
        actor,
        "teacher.retract",
        first_version=retraction.first_version,
        last_version=retraction.last_version,
        restored_version=retraction.restored_version,
        reason=retraction.reason,
        version=manifest.version,
        sha256=manifest.sha256,
    )
