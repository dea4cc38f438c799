"""Which teacher versions are older than the retention period."""

from collections.abc import Sequence
from datetime import timedelta
from itertools import pairwise

from petrel.protocol.messages import Manifest
from petrel.protocol.settings import RoundSettings

# Without a period, one round counts for at most this fraction of the retention period.
MAX_RETENTION_FRACTION_PER_ROUND = 0.1


def find_first_kept_version(
    manifests: Sequence[Manifest], retention: timedelta, settings: RoundSettings
) -> int:
    """Return the oldest version to keep, of consecutive `manifests` that end with the latest.

    Pruning is irreversible, so a version's age is the sum of the intervals between later
    publications, each limited to the scheduled length of its rounds. A clock that jumps ahead
    then adds at most one round to an age.
    """
    max_round_length = timedelta(seconds=settings.period_seconds) or min(
        timedelta(seconds=settings.window_seconds), MAX_RETENTION_FRACTION_PER_ROUND * retention
    )
    age = timedelta()
    for later, earlier in pairwise(reversed(manifests)):
        interval = max(timedelta(), later.published_at - earlier.published_at)
        age += min(interval, (later.round - earlier.round) * max_round_length)
        if age >= retention:
            return later.version
    return manifests[0].version
