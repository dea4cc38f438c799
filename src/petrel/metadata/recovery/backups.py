"""When the cluster was last backed up, and the transactions that record a backup."""

from datetime import datetime, timedelta

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.rounds.queries import get_settings

MIN_RECORD_INTERVAL = timedelta(minutes=1)


def record_start(transaction: Transaction, actor: str, now: datetime) -> None:
    """Once per actor until the next archival, so that a read-only token cannot fill etcd."""
    entries = transaction.snapshot.get_all(records.AUDIT_LOG).values()
    if all((entry.actor, entry.action) != (actor, "backup.create") for entry in entries):
        record_action(transaction, now, actor, "backup.create")


def record_completion(transaction: Transaction, created_at: datetime, now: datetime) -> None:
    """Record that a copy of the index of `created_at` has all its files. Idempotent."""
    created_at, last = min(created_at, now), transaction.get(records.LAST_BACKUP)
    # A time after `now` is left by a clock that was ahead, and would silence the alert.
    if last is None or not created_at - MIN_RECORD_INTERVAL < last <= now + MIN_RECORD_INTERVAL:
        transaction.put(records.LAST_BACKUP, "", created_at)


def get_backup_age(snapshot: Snapshot, now: datetime) -> timedelta:
    """Before the first backup, return the time since the cluster's creation or upgrade."""
    start = snapshot.get(records.LAST_BACKUP) or snapshot.get(records.FIRST_START) or now
    return max(timedelta(0), now - start)


def is_backup_overdue(snapshot: Snapshot, now: datetime) -> bool:
    max_hours = get_settings(snapshot).storage.max_backup_age_hours
    return max_hours is not None and get_backup_age(snapshot, now) > timedelta(hours=max_hours)
