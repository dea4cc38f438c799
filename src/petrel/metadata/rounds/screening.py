"""The record that enough uploads of the open round pass screening, and its transactions."""

from datetime import datetime

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.records import Round, Screening
from petrel.metadata.rounds import schedule
from petrel.metadata.rounds.queries import (
    get_sites_revision,
    has_all_receipts,
)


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
        extended = replace(round_, deadline=deadline, retry_extension_count=0)
        transaction.put(records.ROUNDS, round_.number, extended)


def delete_screening(transaction: Transaction, revision: int) -> None:
    """Record that the uploads no longer pass, so that late ones get their window. Idempotent.

    A result that was recorded after `revision` stays.
    """
    transaction.require_unchanged(records.SCREENING)
    if 0 < transaction.snapshot.get_revision(records.SCREENING) <= revision:
        transaction.delete(records.SCREENING, "")
