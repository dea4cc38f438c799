"""The transactions that open, extend, close and abandon rounds.

Invariant: the newest round is open, because a step that ends it opens the next. Clocks only choose
when a step is taken.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records, schedule
from petrel.metadata.audit_log import record_action
from petrel.metadata.high_water_marks import get_next_round
from petrel.metadata.membership import get_membership
from petrel.metadata.records import Closure, Round, Screening, Site
from petrel.metadata.schedule import Observation
from petrel.metadata.site_schedules import resolve_schedule, shift_schedules
from petrel.placement.membership import Membership
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import CODE_TABLE_VERSION
from petrel.protocol.errors import ApiError, ConflictError, ErrorCode
from petrel.protocol.proxy_set import MAX_FINDING_COUNT
from petrel.protocol.settings import LimitSettings, Settings


@dataclass(frozen=True)
class RoundRule:
    """What round decisions need from the combining rule."""

    algorithm_version: int
    compute_default_min_uploads: Callable[[int, AggregationSettings], int]
    compute_fault_budgets: Callable[[NDArray[np.bool_], AggregationSettings], list[int]]


def list_rounds(snapshot: Snapshot) -> list[Round]:
    """Return the rounds that are not archived, oldest first."""
    return sorted(snapshot.get_all(records.ROUNDS).values(), key=lambda round_: round_.number)


def get_newest_round(snapshot: Snapshot) -> Round:
    return snapshot.derive_value(records.ROUNDS, list_rounds)[-1]


def get_limits(snapshot: Snapshot) -> LimitSettings:
    """Return the request limits in force, which are those of the newest round."""
    return get_newest_round(snapshot).settings.limits


def list_backlog(snapshot: Snapshot) -> list[Round]:
    """Return the closed rounds that await publication, oldest first."""
    return [round_ for round_ in list_rounds(snapshot) if round_.awaits_publication]


def has_upload_activity(snapshot: Snapshot) -> bool:
    """Whether the newest round has a live attempt or a saved upload."""
    number = get_newest_round(snapshot).number
    tables = (records.ATTEMPTS.select_round(number), records.UPLOADS.select_round(number))
    return bool(snapshot.count_records(tables[0]) or snapshot.count_records(tables[1]))


def get_settings(snapshot: Snapshot) -> Settings:
    """Return the settings of the next round."""
    return snapshot.get(records.SETTINGS) or Settings()


def get_enrolled_sites(snapshot: Snapshot, round_number: int) -> Mapping[str, Site]:
    return snapshot.derive_value(records.SITES, _select_enrolled_sites, round_number)


def _select_enrolled_sites(snapshot: Snapshot, round_number: int) -> Mapping[str, Site]:
    sites = snapshot.get_all(records.SITES)
    return {
        name: site
        for name, site in sites.items()
        if resolve_schedule(snapshot, site).is_enrolled_in(round_number)
    }


def get_expected_sites(snapshot: Snapshot, round_number: int) -> frozenset[str]:
    return snapshot.derive_value(records.SITES, _select_expected_sites, round_number)


def _select_expected_sites(snapshot: Snapshot, round_number: int) -> frozenset[str]:
    sites = get_enrolled_sites(snapshot, round_number)
    return frozenset(n for n, site in sites.items() if not (site.is_revoked or site.is_suspended))


def get_suspended_sites(snapshot: Snapshot) -> Mapping[str, Site]:
    return snapshot.derive_value(records.SITES, _select_suspended_sites)


def _select_suspended_sites(snapshot: Snapshot) -> Mapping[str, Site]:
    sites = snapshot.get_all(records.SITES)
    return {name: site for name, site in sites.items() if site.is_suspended}


def count_voting_uploads(snapshot: Snapshot, round_number: int) -> int:
    """Return the number of uploads that count toward `min_uploads`, before screening."""
    uploads = records.UPLOADS.select_round(round_number)
    suspended_names = get_suspended_sites(snapshot)
    ignored_count = sum(snapshot.get_revision(uploads, name) > 0 for name in suspended_names)
    return snapshot.count_records(uploads) - ignored_count


def has_all_receipts(snapshot: Snapshot, round_number: int) -> bool:
    """Whether every active site has a receipt."""
    uploads = records.UPLOADS.select_round(round_number)
    expected = get_expected_sites(snapshot, round_number)
    return (
        snapshot.count_records(uploads) >= len(expected)
        and snapshot.get_all(uploads).keys() >= expected
    )


def count_resumable_uploads(snapshot: Snapshot, round_number: int) -> int:
    """Return the number of saved uploads that would count after `petrel site resume`."""
    uploads = records.UPLOADS.select_round(round_number)
    return sum(
        not site.is_revoked and snapshot.get_revision(uploads, name) > 0
        for name, site in get_suspended_sites(snapshot).items()
    )


def require_no_pause(transaction: Transaction) -> None:
    if pause := transaction.get(records.PAUSE):
        raise ConflictError(f"{pause.actor} has paused the rounds; see `petrel round resume`")


def get_min_uploads(snapshot: Snapshot, round_: Round, rule: RoundRule) -> int:
    return round_.settings.round.min_uploads or rule.compute_default_min_uploads(
        len(get_enrolled_sites(snapshot, round_.number)), round_.settings.aggregation
    )


def get_finding_keys(snapshot: Snapshot, round_: Round) -> Sequence[int]:
    """Return the key of each of the round's columns."""
    if proxy_set := snapshot.get(records.PROXY_SETS, round_.proxy_set_number):
        return proxy_set.finding_keys
    return range(snapshot.get_all(records.CLUSTER)[""].finding_count)


def get_rosters(snapshot: Snapshot, round_: Round) -> tuple[list[int], NDArray[np.bool_]]:
    """Return the enrolled sites' indices, and [site, column]: whether the site is approved."""
    sites = get_enrolled_sites(snapshot, round_.number).values()
    is_approved = np.zeros((len(sites), MAX_FINDING_COUNT), np.bool_)
    for row, site in zip(is_approved, sites, strict=True):
        row[slice(None) if site.roster is None else site.roster] = True
    return [site.index for site in sites], is_approved[:, get_finding_keys(snapshot, round_)]


def is_backlog_full(snapshot: Snapshot) -> bool:
    return len(list_backlog(snapshot)) >= get_newest_round(snapshot).settings.round.max_backlog


def get_sites_revision(snapshot: Snapshot) -> int:
    """Return the revision of the last change of any site. No site is ever deleted."""
    return snapshot.derive_value(records.SITES, _find_sites_revision)


def _find_sites_revision(snapshot: Snapshot) -> int:
    names = snapshot.get_all(records.SITES)
    return max((snapshot.get_revision(records.SITES, name) for name in names), default=0)


def get_screening_revision(snapshot: Snapshot) -> int:
    """Return the revision of the last change of a site or of the latest version."""
    return max(get_sites_revision(snapshot), snapshot.get_revision(records.LATEST_VERSION))


def has_screened_uploads(snapshot: Snapshot, round_: Round, min_uploads: int) -> bool:
    """Whether `min_uploads` uploads of the open round pass screening with the current sites."""
    screening = snapshot.get(records.SCREENING)
    return (
        screening is not None
        and screening.round_number == round_.number
        and screening.min_uploads >= min_uploads
        and not has_outdated_screening(snapshot, round_.number)
    )


def has_outdated_screening(snapshot: Snapshot, round_number: int) -> bool:
    """Whether the round passed screening before a site or the latest version changed."""
    screening = snapshot.get(records.SCREENING)
    return (
        screening is not None
        and screening.round_number == round_number
        and snapshot.get_revision(records.SCREENING) <= get_screening_revision(snapshot)
    )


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


def record_screening(
    transaction: Transaction, screening: Screening, revision: int, now: datetime
) -> None:
    """Record that enough uploads pass, if `get_screening_revision` is `revision`. Idempotent.

    After the deadline that begins another window, so that the first sites to arrive late do not
    close the round on the others. Confirming an outdated result begins none.
    """
    snapshot, round_ = transaction.snapshot, transaction.get(records.ROUNDS, screening.round_number)
    transaction.require_unchanged(records.SCREENING)
    transaction.require_unchanged(records.LATEST_VERSION)
    transaction.require_no_puts(records.SITES)
    if round_ is None or not round_.is_open or get_screening_revision(snapshot) != revision:
        return
    if has_screened_uploads(snapshot, round_, screening.min_uploads):
        return
    transaction.put(records.SCREENING, "", screening)
    awaits_late_sites = now >= round_.deadline and not has_all_receipts(snapshot, round_.number)
    if awaits_late_sites and not has_outdated_screening(snapshot, round_.number):
        deadline = now + schedule.get_window(round_.settings.round)
        extended = replace(round_, deadline=deadline, retry_credit_count=0)
        transaction.put(records.ROUNDS, round_.number, extended)


def delete_outdated_screening(transaction: Transaction, round_number: int) -> None:
    """Record that the uploads no longer pass, so that late ones get their window. Idempotent."""
    transaction.require_unchanged(records.SCREENING)
    if has_outdated_screening(transaction.snapshot, round_number):
        transaction.delete(records.SCREENING, "")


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


def abandon_round(
    transaction: Transaction, number: int, rule: RoundRule, actor: str, now: datetime
) -> None:
    """Discard an open or closed round. Idempotent. Raises CONFLICT or ROUND_NOT_OPEN."""
    round_ = _get_opened_round(transaction, number)
    if round_ is None or round_.is_published:
        raise ConflictError(f"round {number} is finished and cannot be abandoned")
    if round_.is_finished:
        return
    abandoned = round_.change_state("abandoned", closed_at=round_.closed_at or now)
    transaction.put(records.ROUNDS, number, abandoned)
    transaction.delete_all(records.ATTEMPTS.select_round(number))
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


def _is_close_due(
    snapshot: Snapshot, round_: Round, rule: RoundRule, observation: Observation
) -> bool:
    upload_count = count_voting_uploads(snapshot, round_.number)
    min_uploads = get_min_uploads(snapshot, round_, rule)
    if upload_count < min_uploads or snapshot.get(records.PAUSE) is not None:
        return False
    is_screened = has_screened_uploads(snapshot, round_, min_uploads)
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
    if transaction.get(records.UNCONFIRMED_FORK):
        shift_schedules(transaction, get_newest_round(transaction.snapshot).number + 1, number)
    open_round(transaction, number, get_settings(transaction.snapshot), rule, now)


def _write_closure(transaction: Transaction, round_: Round, rule: RoundRule, now: datetime) -> None:
    # Uploads are not a condition: they only accumulate, and each commit requires an open round.
    transaction.require_no_puts(records.SITES)
    require_no_pause(transaction)
    site_indices, rosters = get_rosters(transaction.snapshot, round_)
    masks = np.packbits(rosters, axis=1, bitorder="little")
    closure = Closure(
        {i: f"{int.from_bytes(m, 'little'):x}" for i, m in zip(site_indices, masks, strict=True)},
        rule.compute_fault_budgets(rosters, round_.settings.aggregation),
        transaction.get(records.EXCLUSIONS),
        frozenset(site.index for site in get_suspended_sites(transaction.snapshot).values()),
    )
    transaction.put(records.ROUNDS, round_.number, round_.change_state("closed", closed_at=now))
    transaction.put(records.CLOSURES, round_.number, closure)
    transaction.delete_all(records.ATTEMPTS.select_round(round_.number))
    open_next_round(transaction, rule, now)
