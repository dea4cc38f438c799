"""Which teacher versions are older than the retention period, and which retractions are due."""

from collections.abc import Callable, Sequence
from datetime import timedelta
from itertools import pairwise

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata.records import (
    LOST_RETRACTIONS,
    TEACHER_QUALITY,
)
from petrel.metadata.teachers.history import list_alerts
from petrel.metadata.teachers.publication import list_storage_settings
from petrel.protocol.errors import UnavailableError
from petrel.protocol.messages import Manifest
from petrel.protocol.settings import RoundSettings

# Without a period, one round counts for at most this fraction of the retention period.
MAX_RETENTION_FRACTION_PER_ROUND = 0.1


def get_retention_days(snapshot: Snapshot) -> float | None:
    """A shorter retention applies once the next round opens, and a longer one at once."""
    current, pending = (each.teacher_retention_days for each in list_storage_settings(snapshot))
    return None if current is None or pending is None else max(current, pending)


def list_pending_retractions(snapshot: Snapshot) -> set[int]:
    """Return the first version of each alert and of each lost retraction."""
    lost_versions = {each.first_version for each in snapshot.get_all(LOST_RETRACTIONS).values()}
    return lost_versions | {alert.version for alert in list_alerts(snapshot)}


def require_known_retractions(transaction: Transaction, checked_snapshot: Snapshot) -> None:
    """Raise UnavailableError if `checked_snapshot` lacks a retraction that is now pending."""
    transaction.require_unchanged(TEACHER_QUALITY)
    transaction.require_no_puts(LOST_RETRACTIONS)
    versions = list_pending_retractions(transaction.snapshot)
    if added := versions - list_pending_retractions(checked_snapshot):
        raise UnavailableError(f"version {min(added)} was reported as wrong during the prune")


def find_first_kept_version(
    manifests: Sequence[Manifest],
    retention: timedelta,
    settings: RoundSettings,
    get_ordinal: Callable[[int], int] = lambda round_number: round_number,
) -> int:
    """Return the oldest version to keep, of consecutive `manifests` that end with the latest.

    Pruning is irreversible, so a version's age is the sum of the intervals between later
    publications, each limited to the scheduled length of its rounds. A clock that jumps ahead
    then adds at most one round to an age. `get_ordinal` discounts skipped round numbers.
    """
    retention_seconds, age_seconds = retention.total_seconds(), 0.0
    max_round_seconds = settings.period_seconds or min(
        settings.window_seconds, MAX_RETENTION_FRACTION_PER_ROUND * retention_seconds
    )
    for later, earlier in pairwise(reversed(manifests)):
        interval_seconds = max(0, (later.published_at - earlier.published_at).total_seconds())
        round_count = get_ordinal(later.round) - get_ordinal(earlier.round)
        age_seconds += min(interval_seconds, round_count * max_round_seconds)
        if age_seconds >= retention_seconds:
            return later.version
    return manifests[0].version
