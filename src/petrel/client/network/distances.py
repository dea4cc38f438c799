"""Finding the nearest nodes.

A measurement is one TCP handshake, which a node's kernel answers however busy the node is.
"""

import math
import time
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, wait
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from petrel.client.errors import ProblemError, StateError, TransportError
from petrel.client.network.background import run_in_background
from petrel.client.network.connections import connect_to_host
from petrel.client.network.endpoint import Endpoint
from petrel.client.state import StateDirectory
from petrel.protocol.tcp_info import read_tcp_info

PROBE_TIMEOUT_SECONDS = 2.0
STRAGGLER_SECONDS = 0.3
"""How long the other nodes may take after the first answer."""
MARGIN_SECONDS = 0.015
MARGIN_FACTOR = 1.25
MAX_AGE_SECONDS = 86400
MAX_INCOMPLETE_AGE_SECONDS = 300
"""If a node did not answer. Its sites return to it this long after it does."""
FAILURE_INTERVAL_SECONDS = 10
"""The shortest time between two measurements that failures cause."""


class Distances(msgspec.Struct, frozen=True):
    measured_at: float
    round_trip_seconds: dict[str, float | None]
    """By host. None if it did not answer."""
    home_seconds: float | None = None
    """The shortest round trip of the last measurement in which every host answered."""

    def is_current(self, hosts: set[str], now: float) -> bool:
        is_complete = None not in self.round_trip_seconds.values()
        max_age_seconds = MAX_AGE_SECONDS if is_complete else MAX_INCOMPLETE_AGE_SECONDS
        has_hosts = self.round_trip_seconds.keys() == hosts
        return has_hosts and 0 <= now - self.measured_at < max_age_seconds

    def rank_hosts(self) -> dict[str, int]:
        """Return 0 for the nearest hosts, 1 for distant ones, and 2 for silent ones.

        Once the nearest region is lost, all others have rank 0, so that they share its sites.
        """
        answers = {host: s for host, s in self.round_trip_seconds.items() if s is not None}
        nearest_seconds = min([*answers.values(), self.home_seconds or math.inf])
        limit_seconds = MARGIN_FACTOR * nearest_seconds + MARGIN_SECONDS
        near_hosts = {host for host in answers if answers[host] <= limit_seconds} or set(answers)
        return {h: (h not in near_hosts) + (h not in answers) for h in self.round_trip_seconds}


class DistanceCache:
    """The last measurement, which the processes of one state directory share."""

    def __init__(self, state: StateDirectory, path: Path) -> None:
        self._state = state
        self._path = path
        self._distances: Distances | None = None
        self._failed_at = -math.inf
        self._is_suspect = False

    def report_failure(self) -> None:
        """Have the next `update_ranks` measure, because a whole region may be lost."""
        if (now := time.monotonic()) > self._failed_at + FAILURE_INTERVAL_SECONDS:
            self._failed_at, self._is_suspect = now, True

    def update_ranks(self, endpoints: Sequence[Endpoint]) -> dict[str, int] | None:
        """Return the rank of each host, or None if the previous result still holds."""
        hosts, now = {endpoint.host for endpoint in endpoints}, time.time()
        previous, is_suspect, self._is_suspect = self._distances, self._is_suspect, False
        if len(hosts) < 2 or (previous and previous.is_current(hosts, now) and not is_suspect):
            return None
        with suppress(StateError):
            previous = previous or self._state.read_record(self._path, Distances)
        if previous and previous.is_current(hosts, now) and not is_suspect:
            self._distances = previous
        else:
            self._distances = measure_distances(endpoints, previous)
            with suppress(StateError):
                self._state.write_record(self._path, self._distances)
        return self._distances.rank_hosts()


def measure_distances(endpoints: Sequence[Endpoint], previous: Distances | None) -> Distances:
    probes = {run_in_background(partial(measure_round_trip, each)): each.host for each in endpoints}
    results: dict[str, float | None] = dict.fromkeys(probes.values())
    is_recent = previous is not None and previous.is_current(set(results), time.time())
    recent_seconds = previous.round_trip_seconds if previous and is_recent else {}
    started_at = time.monotonic()
    pending, deadline = set(probes), started_at + PROBE_TIMEOUT_SECONDS
    while pending and (timeout := deadline - time.monotonic()) > 0:
        finished, pending = wait(pending, timeout, FIRST_COMPLETED)
        for probe in finished:
            if (seconds := probe.result()) is not None:
                # Load only lengthens a round trip, so the shorter of two is the better estimate.
                host, now = probes[probe], time.monotonic()
                results[host] = min(seconds, recent_seconds.get(host) or math.inf)
                deadline = min(deadline, now + max(STRAGGLER_SECONDS, now - started_at))
    answers = [each for each in results.values() if each is not None]
    if len(answers) == len(results):
        return Distances(time.time(), results, min(answers))
    return Distances(time.time(), results, previous.home_seconds if previous else None)


def measure_round_trip(endpoint: Endpoint) -> float | None:
    """Return None if the node does not answer."""
    with suppress(OSError, UnicodeError, ProblemError, TransportError):
        return _time_round_trip(endpoint)
    return None


def _time_round_trip(endpoint: Endpoint) -> float:
    """Raises OSError, UnicodeError, ProblemError or TransportError."""
    if endpoint.proxy_url:
        # A proxy may confirm a tunnel before it connects, so only a request shows the distance.
        endpoint.probe_liveness(PROBE_TIMEOUT_SECONDS)
        started_at = time.perf_counter()
        endpoint.probe_liveness(PROBE_TIMEOUT_SECONDS)
        return time.perf_counter() - started_at
    port, started_at = endpoint.address.port or 443, time.perf_counter()
    with connect_to_host(endpoint.host, port, PROBE_TIMEOUT_SECONDS) as connection:
        # The kernel's value excludes the time for which this thread waited for a core.
        return read_tcp_info(connection).round_trip_seconds or time.perf_counter() - started_at
