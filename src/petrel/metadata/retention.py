"""Which teacher versions are older than the retention period."""

from collections.abc import Callable, Sequence
from datetime import timedelta
from itertools import pairwise

from petrel.protocol.messages import Manifest
from petrel.protocol.settings import RoundSettings

# Without a period, one round counts for at most this fraction of the retention period.
MAX_RETENTION_FRACTION_PER_ROUND = 0.1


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
