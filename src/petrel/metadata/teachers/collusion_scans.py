"""The order of publications and collusion scans, and the transactions of a scan. All idempotent.

Invariant: a round is combined only after the scans of all earlier rounds have finished. Its group
limits therefore follow from the receipts, and never from the timing of a scan.
"""

from datetime import datetime

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.records import Round, ScanFailure
from petrel.metadata.rounds.queries import list_rounds
from petrel.protocol.errors import ConflictError


def find_active_round(snapshot: Snapshot) -> Round | None:
    """Return the only round that may be combined, if it is closed, or scanned."""
    return next((r for r in list_rounds(snapshot) if r.awaits_publication or r.awaits_scan), None)


def is_scan_pending(snapshot: Snapshot, round_number: int) -> bool:
    round_ = find_active_round(snapshot)
    return round_ is not None and round_.number == round_number and not round_.is_scan_finished


def find_scan_failure(snapshot: Snapshot) -> ScanFailure | None:
    failure = snapshot.get(records.SCAN_FAILURE)
    return failure if failure and is_scan_pending(snapshot, failure.round_number) else None


def list_unscanned_rounds(snapshot: Snapshot, round_number: int) -> list[int]:
    """Return `Manifest.unscanned_rounds` for the closed round `round_number`."""
    rounds = [r for r in list_rounds(snapshot) if r.is_published or r.number == round_number]
    return [round_.number for round_ in rounds[-2:] if round_.is_scan_skipped]


def record_scan_failure(transaction: Transaction, failure: ScanFailure) -> None:
    transaction.require_unchanged(records.ROUNDS, failure.round_number)
    if is_scan_pending(transaction.snapshot, failure.round_number):
        transaction.put(records.SCAN_FAILURE, "", failure)


def finish_scan(
    transaction: Transaction, round_number: int, previous: bytes | None, group_limits: bytes | None
) -> None:
    """Replace the sealed group limits `previous`, and release the round's fragments."""
    round_ = transaction.get(records.ROUNDS, round_number)
    if round_ is None or not round_.awaits_scan:
        return
    if transaction.get(records.GROUP_LIMITS) != previous:
        raise ConflictError("another collusion scan changed the group limits")
    if group_limits is not None:
        transaction.put(records.GROUP_LIMITS, "", group_limits)
    transaction.put(records.ROUNDS, round_number, replace(round_, is_scan_finished=True))


def skip_scan(transaction: Transaction, round_number: int, actor: str, now: datetime) -> None:
    """End the round's scan without a result, also before its publication. Raises CONFLICT."""
    round_ = transaction.get(records.ROUNDS, round_number)
    if round_ is not None and round_.is_scan_skipped:
        return
    if round_ is None or not is_scan_pending(transaction.snapshot, round_number):
        raise ConflictError(f"round {round_number} has no pending collusion scan")
    transaction.put(records.ROUNDS, round_number, round_.skip_scan())
    record_action(transaction, now, actor, "round.skip_scan", round=round_number)
