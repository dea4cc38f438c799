"""Retractions that a lost history made, and that an operator has yet to repeat or to decline.

One that a current key signed pauses the rounds. One that a retired key signed may be forged, so it
pauses nothing, and declining it has no effect on the first kind.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import datetime

import msgspec
from msgspec.structs import asdict

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.records import (
    DECLINED_RETRACTIONS,
    KEPT_ROUNDS,
    LOST_RETRACTIONS,
    KeptRound,
    LostRetraction,
)
from petrel.metadata.recovery.high_water_marks import find_lost_history
from petrel.metadata.teachers.publication import get_latest_teacher
from petrel.protocol.messages import MAX_LISTED_RETRACTION_COUNT, Manifest, Retraction
from petrel.protocol.operator.rounds import Pause
from petrel.protocol.recovery.forks import Fork, LostHistory

MAX_PUBLISHED_ROUND_COUNT = 16
"""Per acknowledgement; etcd accepts 128 operations. The copy's rounds are published first."""


def record_published_rounds(
    transaction: Transaction, manifests: Sequence[Manifest], lost: LostHistory
) -> dict[str, KeptRound]:
    """Record and return the kept rounds that were published between the rollback and now.

    `manifests` are the cluster's own, oldest first. A replacement has the round of its parent.
    """
    versions = {each.round: each.version for each in reversed(manifests)}
    numbers = sorted(
        number for number, version in versions.items() if version >= lost.first_version
    )
    published = {
        str(number): KeptRound(versions[number]) for number in numbers[:MAX_PUBLISHED_ROUND_COUNT]
    }
    for name, kept in published.items():
        transaction.put(KEPT_ROUNDS, name, kept)
    return published


def record_lost_retraction(
    transaction: Transaction,
    evidence: Fork,
    lost: LostHistory,
    archived_retractions: Sequence[Retraction],
    new_rounds: Mapping[str, KeptRound] | None = None,
) -> None:
    """Record what the manifest of `evidence`, a version of `lost`, retracts. Idempotent.

    `archived_retractions` includes the cluster's own that the latest manifest no longer lists.
    `new_rounds` are the KEPT_ROUNDS records that this transaction adds.
    """
    snapshot = transaction.snapshot
    if evidence.manifest is None or (latest := get_latest_teacher(snapshot)) is None:
        return
    own = latest.manifest.retractions
    declined = [
        each
        for each in snapshot.get_all(DECLINED_RETRACTIONS).values()
        if each.is_confirmed or not evidence.is_confirmed
    ]
    reported = [
        LostRetraction(first, last, evidence.reporter, evidence.is_confirmed)
        for first, last in _iterate_kept_ranges(snapshot, evidence.manifest, own, lost)
    ]
    reported += [
        LostRetraction(
            kept.version,
            kept.version,
            evidence.reporter,
            evidence.is_confirmed,
            is_of_kept_round=True,
        )
        for name, kept in {**transaction.get_all(KEPT_ROUNDS), **(new_rounds or {})}.items()
        if int(name) <= lost.last_round
        and _may_retract_kept_version(snapshot, evidence, lost, kept.version)
    ]
    handled: list[Retraction | LostRetraction] = [*archived_retractions, *own, *declined]
    missing = [
        each
        for each in reported
        if not _is_range_covered(each.first_version, each.last_version, handled)
    ]
    if not missing:
        return
    name = "confirmed" if evidence.is_confirmed else "unconfirmed"
    if recorded := transaction.get(LOST_RETRACTIONS, name):
        missing.insert(0, recorded)
    earliest = min(missing, key=lambda each: each.first_version)
    last_version = max(each.last_version for each in missing)
    merged = msgspec.structs.replace(earliest, last_version=last_version)
    if merged == recorded:
        return
    transaction.require_unchanged(records.LATEST_VERSION)
    transaction.require_no_puts(DECLINED_RETRACTIONS)
    transaction.put(LOST_RETRACTIONS, name, merged)
    if evidence.is_confirmed:
        _pause_until_confirmation(transaction, evidence, merged.format_cause())
    record_action(
        transaction, evidence.detected_at, evidence.reporter, "retraction.report", **asdict(merged)
    )


def record_retracted_rounds(
    transaction: Transaction, evidence: Fork, lost: LostHistory, new_rounds: Sequence[int] = ()
) -> None:
    """Pause if `evidence` may retract the uploads of an unpublished kept round. Idempotent.

    `new_rounds` are the numbers of the rounds that this transaction keeps. A manifest does not name
    the rounds of the versions that it retracts, so every kept round counts.
    """
    for number in new_rounds:
        if transaction.get(KEPT_ROUNDS, number) is None:
            transaction.put(KEPT_ROUNDS, number, KeptRound())
    if not (evidence.is_confirmed and _retracts_lost_version(evidence, lost)):
        return
    stored = {int(name): each for name, each in transaction.get_all(KEPT_ROUNDS).items()}
    numbers = [
        number
        for number, kept in sorted((dict.fromkeys(new_rounds, KeptRound()) | stored).items())
        if number <= lost.last_round and not kept.may_be_retracted
        if (round_ := transaction.get(records.ROUNDS, number)) and not round_.is_finished
    ]
    if not numbers:
        return
    for number in numbers:
        transaction.put(KEPT_ROUNDS, number, KeptRound(may_be_retracted=True))
    commands = ", ".join(f"`petrel round abandon {number}`" for number in numbers)
    cause = (
        "The lost history retracted uploads that an unpublished round may have. To discard them, "
        f"run {commands}"
    )
    _pause_until_confirmation(transaction, evidence, cause)
    record_action(
        transaction, evidence.detected_at, evidence.reporter, "retraction.report", rounds=numbers
    )


def _may_retract_kept_version(
    snapshot: Snapshot, evidence: Fork, lost: LostHistory, version: int
) -> bool:
    """`version` is that of a kept round, or 0 if the round is unpublished."""
    if version >= lost.first_version:
        return _retracts_lost_version(evidence, lost)
    # _iterate_kept_ranges omits a reused number, because an earlier recovery has given it up.
    retractions = evidence.manifest.retractions if evidence.manifest else []
    is_reused = find_lost_history(snapshot, version) is not None
    return is_reused and _is_range_covered(version, version, retractions)


def _retracts_lost_version(evidence: Fork, lost: LostHistory) -> bool:
    retractions = evidence.manifest.retractions if evidence.manifest else []
    return any(each.last_version >= lost.first_version for each in retractions)


def _pause_until_confirmation(transaction: Transaction, evidence: Fork, cause: str) -> None:
    pause = transaction.get(records.PAUSE)
    if not (pause and pause.needs_confirmation):
        pause = Pause(evidence.reporter, evidence.detected_at, cause, needs_confirmation=True)
        transaction.put(records.PAUSE, "", pause)


def would_repeat_lost_retraction(snapshot: Snapshot, first_version: int) -> bool:
    """Whether a retraction from `first_version` to the latest version covers a lost one."""
    retractions = snapshot.get_all(LOST_RETRACTIONS).values()
    return any(first_version <= each.first_version for each in retractions)


def delete_repeated_retractions(transaction: Transaction, repetition: Retraction) -> None:
    for name, each in transaction.get_all(LOST_RETRACTIONS).items():
        if _is_range_covered(each.first_version, each.last_version, [repetition]):
            transaction.delete(LOST_RETRACTIONS, name)


def decline_lost_retractions(transaction: Transaction, actor: str, now: datetime) -> None:
    for name, each in transaction.get_all(LOST_RETRACTIONS).items():
        transaction.delete(LOST_RETRACTIONS, name)
        declined_name = f"{name}-{each.first_version}-{each.last_version}"
        transaction.put(DECLINED_RETRACTIONS, declined_name, each)
        record_action(transaction, now, actor, "retraction.decline", **asdict(each))
    for name, kept in transaction.get_all(KEPT_ROUNDS).items():
        if kept.may_be_retracted:
            transaction.delete(KEPT_ROUNDS, name)


def _iterate_kept_ranges(
    snapshot: Snapshot, seen: Manifest, own: list[Retraction], lost: LostHistory
) -> Iterator[tuple[int, int]]:
    """Yield the first and the last kept version of each retraction of `seen`.

    `own` is the cluster's list. If that is full, it lacks the oldest retractions of both histories.
    """
    for retraction in seen.retractions:
        if (
            len(own) >= MAX_LISTED_RETRACTION_COUNT
            and retraction.last_version < own[0].last_version
            and not find_lost_history(snapshot, retraction.last_version + 1)
        ):
            continue
        last_version = min(retraction.last_version, lost.first_version - 1)
        while earlier := find_lost_history(snapshot, last_version):
            last_version = earlier.first_version - 1
        if 1 <= retraction.first_version <= last_version:
            yield retraction.first_version, last_version


def _is_range_covered(
    first_version: int, last_version: int, ranges: Iterable[Retraction | LostRetraction]
) -> bool:
    return any(
        each.first_version <= first_version and last_version <= each.last_version for each in ranges
    )
