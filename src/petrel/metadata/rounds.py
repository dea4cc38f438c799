"""The transactions that open, extend, close and abandon rounds.

open -> closed -> published or abandoned. Clocks only choose when a step is taken.
"""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime, timedelta

from msgspec.structs import replace

from petrel.metadata import records
from petrel.metadata.audit_log import record_action
from petrel.metadata.records import Closure, Round, Site
from petrel.metadata.transaction import Snapshot, Transaction
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import CODE_TABLE_VERSION
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.settings import Settings

KEY_ID = 1
# A recorded time further ahead than this was written by a wrong clock, and is not waited for.
CLOCK_TOLERANCE = timedelta(seconds=30)


@dataclass(frozen=True)
class RoundRule:
    """What round decisions need from the combining rule."""

    algorithm_version: int
    finding_count: int
    compute_default_min_uploads: Callable[[int, AggregationSettings], int]
    compute_fault_budgets: Callable[[list[list[int]], AggregationSettings], list[int]]


def list_rounds(snapshot: Snapshot) -> list[Round]:
    """Return the rounds that are not archived, oldest first."""
    return sorted(snapshot.get_all(records.ROUNDS).values(), key=lambda round_: round_.number)


def get_newest_round(snapshot: Snapshot) -> Round:
    return list_rounds(snapshot)[-1]


def list_backlog(snapshot: Snapshot) -> list[Round]:
    """Return the closed rounds that await publication, oldest first."""
    return [round_ for round_ in list_rounds(snapshot) if round_.state == "closed"]


def get_settings(snapshot: Snapshot) -> Settings:
    """Return the settings of the next round."""
    return snapshot.get(records.SETTINGS) or Settings()


def get_enrolled_sites(snapshot: Snapshot, round_number: int) -> dict[str, Site]:
    sites = snapshot.get_all(records.SITES)
    return {name: site for name, site in sites.items() if site.is_enrolled_in(round_number)}


def get_min_uploads(snapshot: Snapshot, round_: Round, rule: RoundRule) -> int:
    return round_.settings.round.min_uploads or rule.compute_default_min_uploads(
        len(get_enrolled_sites(snapshot, round_.number)), round_.settings.aggregation
    )


def get_next_opening_time(previous: Round, settings: Settings, now: datetime) -> datetime:
    if previous.opened_at > now + CLOCK_TOLERANCE:
        return now
    return max(now, previous.opened_at + timedelta(seconds=settings.round.period_seconds))


def open_round(
    transaction: Transaction, number: int, settings: Settings, rule: RoundRule, now: datetime
) -> None:
    transaction.get(records.ROUNDS, number)
    deadline = now + timedelta(seconds=settings.round.window_seconds)
    round_ = Round(
        number, now, settings, KEY_ID, CODE_TABLE_VERSION, rule.algorithm_version, deadline
    )
    transaction.put(records.ROUNDS, number, round_)


def advance_schedule(transaction: Transaction, rule: RoundRule, now: datetime) -> None:
    """Take the step that is due at `now`, if any."""
    snapshot = transaction.snapshot
    round_ = get_newest_round(snapshot)
    transaction.get(records.ROUNDS, round_.number)
    if round_.state != "open":
        _open_next_round_if_due(transaction, round_, rule, now)
        return
    window = timedelta(seconds=round_.settings.round.window_seconds)
    if round_.deadline > now + window + CLOCK_TOLERANCE:
        transaction.put(records.ROUNDS, round_.number, replace(round_, deadline=now + window))
        return
    uploads = snapshot.get_all(records.UPLOADS.select_round(round_.number))
    min_uploads = get_min_uploads(snapshot, round_, rule)
    if len(uploads) < min_uploads:
        return
    sites = get_enrolled_sites(snapshot, round_.number)
    if all(name in uploads or site.is_revoked for name, site in sites.items()):
        _close(transaction, round_, rule, now)
    elif now >= round_.deadline:
        saving_times = sorted(upload.saved_at for upload in uploads.values())
        if saving_times[min_uploads - 1] > round_.deadline and not round_.is_extended:
            extended = replace(round_, deadline=now + window, is_extended=True)
            transaction.put(records.ROUNDS, round_.number, extended)
        else:
            _close(transaction, round_, rule, now)


def close_round(
    transaction: Transaction, number: int, rule: RoundRule, actor: str, now: datetime
) -> None:
    """Close by command. Idempotent. Raises TOO_FEW_UPLOADS or ROUND_NOT_OPEN."""
    round_ = _get_opened_round(transaction, number)
    if round_ is None or round_.state != "open":
        return
    upload_count = transaction.snapshot.count_records(records.UPLOADS.select_round(number))
    min_uploads = get_min_uploads(transaction.snapshot, round_, rule)
    if upload_count < min_uploads:
        raise ApiError(
            ErrorCode.TOO_FEW_UPLOADS,
            f"round {number} has {upload_count} uploads; round.min_uploads is {min_uploads}",
        )
    _close(transaction, round_, rule, now)
    record_action(transaction, now, actor, "round.close", round=number)


def abandon_round(transaction: Transaction, number: int, actor: str, now: datetime) -> None:
    """Discard an open or closed round. Idempotent. Raises CONFLICT or ROUND_NOT_OPEN."""
    round_ = _get_opened_round(transaction, number)
    if round_ is None or round_.state == "published":
        raise ApiError(ErrorCode.CONFLICT, f"round {number} is finished and cannot be abandoned")
    if round_.state != "abandoned":
        abandoned = replace(round_, state="abandoned", closed_at=round_.closed_at or now)
        transaction.put(records.ROUNDS, number, abandoned)
        transaction.delete_all(records.ATTEMPTS.select_round(number))
        record_action(transaction, now, actor, "round.abandon", round=number)


def _get_opened_round(transaction: Transaction, number: int) -> Round | None:
    """Return None for an archived round; raise ROUND_NOT_OPEN for a future one."""
    if not 1 <= number <= get_newest_round(transaction.snapshot).number:
        raise ApiError(ErrorCode.ROUND_NOT_OPEN, f"round {number} has not opened")
    return transaction.get(records.ROUNDS, number)


def _open_next_round_if_due(
    transaction: Transaction, previous: Round, rule: RoundRule, now: datetime
) -> None:
    transaction.get(records.SETTINGS)
    settings = get_settings(transaction.snapshot)
    if get_next_opening_time(previous, settings, now) <= now:
        open_round(transaction, previous.number + 1, settings, rule, now)


def _close(transaction: Transaction, round_: Round, rule: RoundRule, now: datetime) -> None:
    # Uploads are not a condition: they only accumulate, and each commit requires an open round.
    transaction.get_all(records.SITES)
    rosters = {
        site.index: list(range(rule.finding_count)) if site.roster is None else site.roster
        for site in get_enrolled_sites(transaction.snapshot, round_.number).values()
    }
    closure = Closure(
        {index: f"{sum(1 << bit for bit in set(roster)):x}" for index, roster in rosters.items()},
        rule.compute_fault_budgets(list(rosters.values()), round_.settings.aggregation),
        transaction.get(records.EXCLUSIONS),
    )
    transaction.put(records.ROUNDS, round_.number, replace(round_, state="closed", closed_at=now))
    transaction.put(records.CLOSURES, round_.number, closure)
    transaction.delete_all(records.ATTEMPTS.select_round(round_.number))
    _open_next_round_if_due(transaction, round_, rule, now)
