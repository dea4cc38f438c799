"""The transactions that pause the cluster and retract versions. Each is idempotent."""

from collections.abc import Collection
from datetime import datetime

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.metadata.records import Version
from petrel.metadata.recovery.lost_changes import (
    CONFIRMATION_REQUEST,
    describe_withdrawn_images,
    is_recovery_unconfirmed,
    list_round_blockers,
)
from petrel.metadata.recovery.lost_retractions import (
    decline_lost_retractions,
    delete_repeated_retractions,
)
from petrel.metadata.rounds.queries import list_backlog, list_rounds
from petrel.metadata.teachers.publication import append_version, require_current_copies
from petrel.protocol.errors import ConflictError
from petrel.protocol.operator.rounds import BlockerCause, Pause, ResumeBlocker


def pause_rounds(transaction: Transaction, reason: str, actor: str, now: datetime) -> None:
    if transaction.get(records.PAUSE) is None:
        transaction.put(records.PAUSE, "", Pause(actor, now, reason))
        record_action(transaction, now, actor, "round.pause", reason=reason)


def resume_rounds(
    transaction: Transaction,
    is_confirmation: bool,
    overrides: Collection[BlockerCause],
    actor: str,
    now: datetime,
) -> None:
    """End a pause. Raises ConflictError, with every cause, unless `overrides` has each blocker's.

    `is_confirmation` is the operator's word that the changes which a recovery lost are repeated.
    """
    pause = transaction.get(records.PAUSE)
    if pause:
        transaction.require_no_puts(records.SITES)
    if pause and is_confirmation:
        transaction.require_no_puts(records.PROXY_SETS)
    blockers = list_resume_blockers(transaction.snapshot, is_confirmation)
    lacks_confirmation = pause and pause.needs_confirmation and not is_confirmation
    if lacks_confirmation or any(blocker.cause not in overrides for blocker in blockers):
        request = [CONFIRMATION_REQUEST] if lacks_confirmation else []
        raise ConflictError(" ".join([*request, *map(describe_blocker, blockers)]))
    if is_confirmation:
        decline_lost_retractions(transaction, actor, now)
    if pause:
        transaction.delete(records.PAUSE, "")
        details = {"overridden": [each.detail for each in blockers]} if blockers else {}
        record_action(transaction, now, actor, "round.resume", **details)


def list_resume_blockers(snapshot: Snapshot, is_confirmation: bool = False) -> list[ResumeBlocker]:
    """Outside a recovery, only a suspension applies to a round that precedes it."""
    pause = snapshot.get(records.PAUSE)
    if not (is_confirmation or (pause and pause.needs_confirmation)):
        blockers = list_round_blockers(snapshot, list_backlog(snapshot) if pause else [])
        return [blocker for blocker in blockers if blocker.cause == "suspended-votes"]
    retractions = [
        ResumeBlocker(
            "lost-retraction" if each.is_confirmed else "unconfirmed-retraction",
            each.format_cause()
            + ("" if each.is_confirmed else ", unless a retired key has leaked"),
            each.format_command(),
        )
        for each in snapshot.get_all(records.LOST_RETRACTIONS).values()
    ]
    return list_round_blockers(snapshot, list_rounds(snapshot) if pause else []) + retractions


def describe_blocker(blocker: ResumeBlocker) -> str:
    return (
        f"{blocker.detail}: first run `{blocker.command}`, or accept that with "
        f"{blocker.format_override()}."
    )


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
    task_name = transaction.snapshot.task
    if (task := transaction.get(records.TASKS, task_name)) and task.closed_at:
        # This write needs the cluster key, so the cluster directory can record the version too.
        last_version = manifest.version + len(list_backlog(transaction.snapshot))
        transaction.put(
            records.TASKS,
            task_name,
            replace(task, last_version=max(task.last_version, last_version)),
        )
    if is_recovery_unconfirmed(transaction.snapshot):
        # The replacement has the proxy set of the first unpublished round.
        for round_ in [r for r in list_rounds(transaction.snapshot) if not r.is_finished][:1]:
            if cause := describe_withdrawn_images(transaction.snapshot, round_):
                raise ConflictError(
                    f"{cause}, and the retraction would publish them again. First run "
                    f"`petrel round abandon {round_.number}`."
                )
    require_current_copies(transaction, acknowledgements)
    # The replacement can have a file with the content, and so the name, of a lost one.
    document = f"{bytes(replacement.manifest_json).decode()} {replacement.state_sha256}"
    for name in transaction.snapshot.get_all(records.LOST_FILES):
        _, round_number, sha256 = name.rsplit("-", 2)
        if int(round_number) == manifest.round and sha256 in document:
            transaction.delete(records.LOST_FILES, name)
    # Statistics compare the votes with the parent's state, which is now another one.
    transaction.require_no_puts(records.STATISTICS)
    for round_ in list_backlog(transaction.snapshot)[:1]:
        transaction.delete(records.STATISTICS, round_.number)
    retraction = manifest.retractions[-1]
    delete_repeated_retractions(transaction, retraction)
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
