"""The transactions that pause the cluster and retract versions. Each is idempotent."""

from datetime import datetime

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.audit_log import record_action
from petrel.metadata.epochs import Acknowledgements
from petrel.metadata.lost_changes import (
    CONFIRMATION_REQUEST,
    describe_outdated_round,
    describe_withdrawn_images,
    is_recovery_unconfirmed,
)
from petrel.metadata.lost_retractions import (
    LOST_RETRACTIONS,
    decline_lost_retractions,
    delete_repeated_retractions,
)
from petrel.metadata.publication import append_version, require_current_copies
from petrel.metadata.records import Version
from petrel.metadata.rounds import get_suspended_sites, list_backlog, list_rounds
from petrel.protocol.admin_messages import Pause
from petrel.protocol.errors import ConflictError


def pause_rounds(transaction: Transaction, reason: str, actor: str, now: datetime) -> None:
    if transaction.get(records.PAUSE) is None:
        transaction.put(records.PAUSE, "", Pause(actor, now, reason))
        record_action(transaction, now, actor, "round.pause", reason=reason)


def resume_rounds(
    transaction: Transaction, publish_suspended: bool, actor: str, now: datetime
) -> None:
    """Raises ConflictError if suspended sites' votes would be published, unless that is allowed."""
    if pause := transaction.get(records.PAUSE):
        if pause.needs_confirmation:
            raise ConflictError(CONFIRMATION_REQUEST)
        _end_pause(transaction, publish_suspended, actor, now)


def confirm_recovery(
    transaction: Transaction, publish_suspended: bool, actor: str, now: datetime
) -> None:
    """End a pause, on the operator's word that the lost changes are repeated. Raises CONFLICT."""
    if publish_suspended:
        decline_lost_retractions(transaction, actor, now)
    elif retractions := transaction.get_all(LOST_RETRACTIONS).values():
        earliest = min(retractions, key=lambda each: each.first_version)
        doubt = "" if earliest.is_confirmed else ", unless a retired key has leaked"
        raise ConflictError(
            f"{earliest.format_cause()}{doubt}. Repeat that with `{earliest.format_command()}` "
            "before you resume, or keep its labels with --publish-suspended."
        )
    if transaction.get(records.PAUSE) is None:
        return
    transaction.require_no_puts(records.PROXY_SETS)
    rounds = list_rounds(transaction.snapshot)
    if not publish_suspended and (cause := describe_outdated_round(transaction.snapshot, rounds)):
        raise ConflictError(
            f"{cause}. Discard it with `petrel round abandon` before you resume, or accept it with "
            "--publish-suspended."
        )
    _end_pause(transaction, publish_suspended, actor, now)


def _end_pause(
    transaction: Transaction, publish_suspended: bool, actor: str, now: datetime
) -> None:
    transaction.require_no_puts(records.SITES)
    if not publish_suspended and (votes := find_suspended_votes(transaction.snapshot)):
        raise ConflictError(f"{describe_suspended_votes(votes)} {describe_resume_options(votes)}")
    transaction.delete(records.PAUSE, "")
    record_action(transaction, now, actor, "round.resume")


def find_suspended_votes(snapshot: Snapshot) -> dict[int, list[str]]:
    """Return, by unpublished round, its voters that were suspended after it closed."""
    votes: dict[int, list[str]] = {}
    for round_ in list_backlog(snapshot):
        closure = snapshot.get(records.CLOSURES, round_.number)
        uploads = records.UPLOADS.select_round(round_.number)
        for name, site in sorted(get_suspended_sites(snapshot).items()):
            is_ignored = closure is not None and site.index in closure.suspended_indices
            if snapshot.get_revision(uploads, name) > 0 and not is_ignored:
                votes.setdefault(round_.number, []).append(name)
    return votes


def describe_suspended_votes(votes: dict[int, list[str]]) -> str:
    number, names = min(votes.items())
    others = f" and {len(names) - 3} more" if len(names) > 3 else ""
    return (
        f"Round {number} closed before the suspension of {', '.join(names[:3])}{others}, so its "
        "teacher would include their votes."
    )


def describe_resume_options(votes: dict[int, list[str]]) -> str:
    """The result has no site's name, because the dashboard reads its backticks as markup."""
    return (
        f"Discard that round with `petrel round abandon {min(votes)}` "
        "before you resume, or accept the votes with `petrel round resume --publish-suspended`."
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
