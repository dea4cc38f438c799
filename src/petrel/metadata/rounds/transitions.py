"""The transactions that open, extend, close and abandon rounds.

Invariant: the newest round is open, because a step that ends it opens the next. Clocks only choose
when a step is taken.
"""

from datetime import datetime

import numpy as np

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.cluster.membership import get_membership
from petrel.metadata.records import Closure, Round
from petrel.metadata.recovery.high_water_marks import get_next_round
from petrel.metadata.rounds import schedule
from petrel.metadata.rounds.parts import choose_part_index
from petrel.metadata.rounds.queries import (
    RoundRule,
    count_resumable_uploads,
    count_voting_uploads,
    get_min_uploads,
    get_newest_round,
    get_rosters,
    get_settings,
    get_suspended_sites,
    has_all_receipts,
    has_min_uploads,
    list_rounds,
)
from petrel.metadata.rounds.schedule import Observation
from petrel.metadata.rounds.screening import (
    has_screened_uploads,
)
from petrel.placement.membership import Membership
from petrel.protocol.codes import CODE_TABLE_VERSION
from petrel.protocol.errors import ApiError, ConflictError, ErrorCode
from petrel.protocol.settings import Settings


def require_no_pause(transaction: Transaction) -> None:
    if pause := transaction.get(records.PAUSE):
        raise ConflictError(f"{pause.actor} has paused the rounds; see `petrel round resume`")


def open_round(
    transaction: Transaction, number: int, settings: Settings, rule: RoundRule, now: datetime
) -> Round:
    transaction.require_unchanged(records.MEMBERSHIP)
    return create_round(
        transaction, number, settings, get_membership(transaction.snapshot), rule, now
    )


def create_round(
    transaction: Transaction,
    number: int,
    settings: Settings,
    membership: Membership,
    rule: RoundRule,
    now: datetime,
) -> Round:
    transaction.require_unchanged(records.ROUNDS, number)
    previous = _get_previous_round(transaction.snapshot, number)
    last_number = max(map(int, transaction.snapshot.get_all(records.ROUNDS)), default=0)
    if number > last_number + 1:
        transaction.put(records.ROUND_GAPS, last_number, number - last_number - 1)
    start, deadline = schedule.plan_window(previous, settings.round, now)
    label_set = transaction.get(records.NEXT_REFERENCE_LABELS)
    round_ = Round(
        number,
        now,
        settings,
        CODE_TABLE_VERSION,
        rule.algorithm_version,
        deadline,
        start,
        membership=membership,
        reference_labels_id=label_set.id if label_set else None,
        proxy_set_number=max(map(int, transaction.get_all(records.PROXY_SETS)), default=0),
        part_index=choose_part_index(previous, settings, _is_closed(transaction, previous)),
    )
    transaction.put(records.ROUNDS, number, round_)
    return round_


def advance_schedule(transaction: Transaction, rule: RoundRule, observation: Observation) -> None:
    """Take the step that is due, if any."""
    snapshot, now = transaction.snapshot, observation.now
    round_ = get_newest_round(snapshot)
    transaction.require_unchanged(records.ROUNDS, round_.number)
    previous = _get_previous_round(snapshot, round_.number)
    uploads = records.UPLOADS.select_round(round_.number)
    # A site with a receipt has relied on the round's signed settings.
    settings = round_.settings if snapshot.count_records(uploads) else get_settings(snapshot)
    updated = schedule.update_window(round_, previous, settings.round, observation)
    if updated.settings != round_.settings:
        transaction.require_no_puts(uploads)
    if updated != round_:
        transaction.put(records.ROUNDS, round_.number, updated)
    elif round_.has_window_begun(now) and _is_close_due(snapshot, round_, rule, observation):
        _write_closure(transaction, round_, rule, now)


def close_round(
    transaction: Transaction, number: int, rule: RoundRule, actor: str, now: datetime
) -> None:
    """Close by command, also before the window, and whatever screening finds. Idempotent.

    Raises TOO_FEW_UPLOADS, ROUND_NOT_OPEN or CONFLICT.
    """
    round_ = _get_opened_round(transaction, number)
    if round_ is None or not round_.is_open:
        return
    upload_count = count_voting_uploads(transaction.snapshot, number)
    min_uploads = get_min_uploads(transaction.snapshot, round_, rule)
    if upload_count < min_uploads:
        raise ApiError(
            ErrorCode.TOO_FEW_UPLOADS,
            f"round {number} has {upload_count} uploads; round.min_uploads is {min_uploads}. "
            "`petrel round show` lists the missing sites, and any other remedy",
        )
    _write_closure(transaction, round_, rule, now)
    record_action(transaction, now, actor, "round.close", round=number)


def mark_round_abandoned(transaction: Transaction, round_: Round, now: datetime) -> None:
    abandoned = round_.change_state("abandoned", closed_at=round_.closed_at or now)
    transaction.put(records.ROUNDS, round_.number, abandoned)
    transaction.delete_all(records.ATTEMPTS.select_round(round_.number))


def abandon_round(
    transaction: Transaction, number: int, rule: RoundRule, actor: str, now: datetime
) -> None:
    """Discard an open or closed round. Idempotent. Raises CONFLICT or ROUND_NOT_OPEN."""
    round_ = _get_opened_round(transaction, number)
    if round_ is None or round_.is_published:
        raise ConflictError(f"round {number} is finished and cannot be abandoned")
    if round_.is_finished:
        return
    mark_round_abandoned(transaction, round_, now)
    record_action(transaction, now, actor, "round.abandon", round=number)
    if round_.is_open:
        open_next_round(transaction, rule, now)


def _get_opened_round(transaction: Transaction, number: int) -> Round | None:
    """Return None for an archived round; raise ROUND_NOT_OPEN for a future one."""
    if not 1 <= number <= get_newest_round(transaction.snapshot).number:
        raise ApiError(ErrorCode.ROUND_NOT_OPEN, f"round {number} has not opened")
    return transaction.get(records.ROUNDS, number)


def _get_previous_round(snapshot: Snapshot, number: int) -> Round | None:
    """Round numbers skip those of a lost history."""
    return next((r for r in reversed(list_rounds(snapshot)) if r.number < number), None)


def _is_closed(transaction: Transaction, round_: Round | None) -> bool:
    """Whether `transaction` closes the round, instead of abandoning it."""
    writes = transaction.get_writes(records.ROUNDS)
    written = writes.get(str(round_.number)) if round_ else None
    return written is not None and written.awaits_publication


def _is_close_due(
    snapshot: Snapshot, round_: Round, rule: RoundRule, observation: Observation
) -> bool:
    if not has_min_uploads(snapshot, round_, rule) or snapshot.get(records.PAUSE) is not None:
        return False
    has_pending_update = round_.proxy_set_number < snapshot.count_records(records.PROXY_SETS) - 1
    if has_pending_update and snapshot.get(records.FORK) is not None:
        return False  # The next round would apply an update that the lost history may have undone.
    is_screened = has_screened_uploads(snapshot, round_, get_min_uploads(snapshot, round_, rule))
    if has_all_receipts(snapshot, round_.number):
        # With no upload left to add, failed screening must not hold the round open for ever.
        return is_screened or not count_resumable_uploads(snapshot, round_.number)
    if observation.now < round_.deadline or not is_screened:
        return False
    attempt_lists = snapshot.get_all(records.ATTEMPTS.select_round(round_.number)).values()
    gateways = {attempt.gateway_index for attempts in attempt_lists for attempt in attempts}
    uploads = records.UPLOADS.select_round(round_.number)
    gateways |= {
        int(index)
        for index, retries in snapshot.get_all(records.AWAITED_RETRIES).items()
        if retries.round_number == round_.number
        and not all(snapshot.get_revision(uploads, name) for name in retries.site_names)
    }
    return schedule.is_deadline_final(round_, observation, gateways)


def open_next_round(transaction: Transaction, rule: RoundRule, now: datetime) -> None:
    transaction.require_unchanged(records.SETTINGS)
    transaction.require_no_puts(records.LOST_HISTORIES)
    transaction.require_unchanged(records.FORK)
    number = get_next_round(transaction.snapshot)
    open_round(transaction, number, get_settings(transaction.snapshot), rule, now)


def build_closure(snapshot: Snapshot, round_: Round, rule: RoundRule) -> Closure:
    site_indices, rosters = get_rosters(snapshot, round_)
    masks = np.packbits(rosters, axis=1, bitorder="little")
    return Closure(
        {i: f"{int.from_bytes(m, 'little'):x}" for i, m in zip(site_indices, masks, strict=True)},
        rule.compute_fault_budgets(rosters, round_.settings.aggregation),
        snapshot.get(records.GROUP_LIMITS),
        frozenset(site.index for site in get_suspended_sites(snapshot).values()),
    )


def _write_closure(transaction: Transaction, round_: Round, rule: RoundRule, now: datetime) -> None:
    # Uploads are not a condition: they only accumulate, and each commit requires an open round.
    transaction.require_no_puts(records.SITES)
    require_no_pause(transaction)
    transaction.require_unchanged(records.GROUP_LIMITS)
    closure = build_closure(transaction.snapshot, round_, rule)
    transaction.put(records.ROUNDS, round_.number, round_.change_state("closed", closed_at=now))
    transaction.put(records.CLOSURES, round_.number, closure)
    transaction.delete_all(records.ATTEMPTS.select_round(round_.number))
    open_next_round(transaction, rule, now)
