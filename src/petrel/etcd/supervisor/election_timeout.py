"""etcd's election timeout for the measured round trips; see journal/election-timeout.md."""

import statistics
from collections.abc import Collection

HEARTBEAT_INTERVAL_MS = 100
MIN_ELECTION_TIMEOUT_MS = 1000
ROUND_TRIPS_PER_TIMEOUT = 10
MAX_ELECTION_TIMEOUT_MS = 2500
"""A longer one would make an election outlast the timeout of a linearizable read."""


def compute_election_timeout_ms(round_trip_seconds: Collection[float]) -> int:
    """The median over the peers is the distance to a quorum, so one slow peer changes nothing."""
    round_trip_ms = 1000 * statistics.median_low(round_trip_seconds or [0])
    heartbeat_count = round(ROUND_TRIPS_PER_TIMEOUT * round_trip_ms / HEARTBEAT_INTERVAL_MS)
    timeout_ms = MIN_ELECTION_TIMEOUT_MS + heartbeat_count * HEARTBEAT_INTERVAL_MS
    return min(timeout_ms, MAX_ELECTION_TIMEOUT_MS)
