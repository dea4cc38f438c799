"""Beginning a new history, which a restore and the acknowledgement of a fork both do."""

from collections.abc import Mapping, Sequence
from datetime import datetime

from msgspec.structs import asdict, replace

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.cluster.membership import get_membership
from petrel.metadata.proxy_sets.updates import keep_updates_pending
from petrel.metadata.records import Round
from petrel.metadata.recovery import lost_changes
from petrel.metadata.recovery.fork_evidence import stop_other_tasks
from petrel.metadata.recovery.high_water_marks import CLOCK_EPOCH, find_lost_history, is_key_in_use
from petrel.metadata.recovery.lost_retractions import (
    record_lost_retraction,
    record_published_rounds,
    record_retracted_rounds,
)
from petrel.metadata.recovery.lost_tasks import charge_lost_tasks
from petrel.metadata.rounds.queries import RoundRule, get_newest_round, get_settings, list_rounds
from petrel.metadata.rounds.transitions import create_round, mark_round_abandoned
from petrel.metadata.teachers.publication import get_latest_version
from petrel.placement.membership import Membership
from petrel.protocol.errors import ConflictError
from petrel.protocol.messages import Manifest, Retraction
from petrel.protocol.operator.access import KeyGeneration
from petrel.protocol.operator.rounds import Pause
from petrel.protocol.recovery.forks import Fork, ForkReport, LostHistory
from petrel.protocol.recovery.privacy_events import PrivacyEvent

HISTORY_ID_BYTES = 16


def begin_recovery(
    transaction: Transaction,
    lost: LostHistory,
    history_id: str,
    abandoned_rounds: list[Round],
    pause: Pause | None,
    rule: RoundRule,
    now: datetime,
    membership: Membership | None = None,
) -> None:
    """Give up the numbers of `lost` for ever, and continue under the random `history_id`."""
    transaction.put(records.LOST_HISTORIES, lost.record_name, lost)
    earlier_ids = transaction.get(records.HISTORY_IDS) or []
    transaction.put(records.HISTORY_IDS, "", [*earlier_ids, history_id])
    transaction.delete(records.FORK, "")
    is_paused = (pause or transaction.get(records.PAUSE)) is not None
    kept_set_round = get_newest_round(transaction.snapshot) if is_paused else None
    replace_rounds(
        transaction, abandoned_rounds, lost.last_round + 1, rule, now, kept_set_round, membership
    )
    if pause is not None:
        transaction.put(records.PAUSE, "", pause)


def replace_rounds(
    transaction: Transaction,
    rounds: list[Round],
    next_number: int,
    rule: RoundRule,
    now: datetime,
    kept_set_round: Round | None,
    membership: Membership | None = None,
) -> None:
    """Abandon the unfinished of `rounds`. If they include the newest, open round `next_number`.

    That round has the proxy set of `kept_set_round`, if given, and later updates are pending.
    """
    snapshot = transaction.snapshot
    for round_ in rounds:
        if not round_.is_finished:
            mark_round_abandoned(transaction, round_, now)
    if get_newest_round(snapshot) in rounds:
        transaction.require_unchanged(records.SETTINGS)
        transaction.require_unchanged(records.MEMBERSHIP)
        settings, membership = get_settings(snapshot), membership or get_membership(snapshot)
        opened = create_round(transaction, next_number, settings, membership, rule, now)
        if kept_set_round is not None:
            keep_updates_pending(transaction, kept_set_round, opened)


def has_receipts(transaction: Transaction, round_: Round) -> bool:
    return bool(transaction.get_all(records.UPLOADS.select_round(round_.number)))


def may_have_retired_keys(snapshot: Snapshot, fork: Fork, round_: Round) -> bool:
    """Whether the lost history may have begun to use the successor of the round's keys."""
    generations = snapshot.get(records.KEYS) or []
    return fork.lost_key is not None or any(
        generation.signing_key.first_round > round_.number for generation in generations
    )


def acknowledge_fork(
    transaction: Transaction,
    report: ForkReport,
    history_id: str,
    generation: KeyGeneration | None,
    lost_tasks: Mapping[str, list[PrivacyEvent]],
    rule: RoundRule,
    archived_retractions: Sequence[Retraction],
    manifests: Sequence[Manifest],
    actor: str,
    now: datetime,
) -> None:
    """Resume publication past the lost history's numbers. Idempotent. Raises CONFLICT.

    `generation` replaces the keys from the first new round on. A fork with a lost key needs one.
    `manifests` are the cluster's own, oldest first.
    """
    fork, lost, snapshot = report.fork, report.lost_history, transaction.snapshot
    recorded = transaction.get(records.FORK) or transaction.get(records.UNCONFIRMED_FORK)
    if transaction.get(records.LOST_HISTORIES, lost.record_name) is not None:
        return
    if recorded != fork:
        raise ConflictError("the evidence of the fork has changed; review it again")
    transaction.delete(records.UNCONFIRMED_FORK, "")
    if not fork.is_confirmed and find_lost_history(snapshot, fork.seen_version) is None:
        stop_other_tasks(transaction, Fork(None, actor, now))  # The operator has confirmed it.
    start = lost.diverged_after or snapshot.get(records.FIRST_START) or CLOCK_EPOCH
    charge_lost_tasks(transaction, lost_tasks, start, now)
    if fork.lost_key:
        _replace_lost_key(transaction, fork.lost_key, generation, lost.last_round + 1)
    transaction.require_no_puts(records.ROUNDS)
    unfinished = [round_ for round_ in list_rounds(snapshot) if not round_.is_finished]
    # Receipts must count, so their round keeps its number, unless its keys may have leaked.
    transaction.require_unchanged(records.KEYS)
    kept = [
        each
        for each in unfinished
        if has_receipts(transaction, each) and not may_have_retired_keys(snapshot, fork, each)
    ]
    abandoned = [each for each in unfinished if each not in kept]
    # A retraction can be repeated only after the acknowledgement.
    evidence = replace(fork, is_confirmed=True, detected_at=now)
    published = record_published_rounds(transaction, manifests, lost)
    record_lost_retraction(transaction, evidence, lost, archived_retractions, published)
    record_retracted_rounds(transaction, evidence, lost, [each.number for each in kept])
    cause = lost_changes.describe_lost_proxy_set(snapshot, fork.manifest)
    may_be_undone = transaction.get(records.PAUSE) or not _has_update_after(snapshot, fork)
    if may_be_undone and (newest := get_newest_round(snapshot)) in abandoned:
        cause = cause or lost_changes.describe_withdrawn_images(snapshot, newest)
    cause = cause or lost_changes.describe_outdated_round(snapshot, kept)
    pause = Pause(actor, now, cause, needs_confirmation=True) if cause else None
    begin_recovery(transaction, lost, history_id, abandoned, pause, rule, now)
    details = {"latest_version": get_latest_version(snapshot), **asdict(lost)}
    if fork.lost_key and generation:
        details["public_key"] = generation.signing_key.public_key
    record_action(transaction, now, actor, "fork.acknowledge", history_id=history_id, **details)


def _has_update_after(snapshot: Snapshot, fork: Fork) -> bool:
    """Whether an operator has chosen the newest proxy set since `fork` was detected."""
    return any(
        entry.action == "proxy-set.update" and entry.time > fork.detected_at
        for entry in snapshot.get_all(records.AUDIT_LOG).values()
    )


def _replace_lost_key(
    transaction: Transaction, lost_key: str, generation: KeyGeneration | None, first_round: int
) -> None:
    generations = transaction.get(records.KEYS) or []
    if (
        generation is None
        or generation.signing_key.first_round != first_round
        or generation.signing_key.task != transaction.snapshot.task
        or is_key_in_use(transaction.snapshot, generation.signing_key.public_key)
    ):
        raise ConflictError(
            f"the lost history rotated the keys; expected a new generation from round "
            f"{first_round}. Run `petrel teacher acknowledge-fork` with the cluster directory"
        )
    transaction.put(records.KEYS, "", [*generations, generation])
    # Running nodes still compare that key with etcd, also if `generation` succeeds it.
    transaction.put(records.STAGED_KEYS, lost_key, True)
