"""Deciding that this node's network link is much worse than those of a quorum of its peers.

Raft tolerates slow followers, but a slow leader, coordinator or gateway delays other nodes' sites
without ever failing. Every measurement is the kernel's, so a busy process does not affect it.
journal/slow-nodes.md explains the thresholds.
"""

import math
from collections import deque
from collections.abc import Collection, Iterable

from petrel.rpc.methods import LinkQuality

MIN_SLOW_QUALITY = LinkQuality(round_trip_seconds=0.25, queue_seconds=0.15, outage_count=2)
MIN_SLOWDOWN_FACTOR = 3
MIN_LOADED_BYTES_PER_SECOND = 5e6
"""A link that carries this much is delayed by its load, which another node would have to take."""
CONFIRMATION_SECONDS = 2.0
RECONNECTION_SECONDS = 3.0
"""For how long a slow node may see too few others to replace it, as its connections open."""
OUTAGE_WINDOW_SECONDS = 20
FLAPPING_HOLD_SECONDS = 10
MIN_HOLD_SECONDS = 20
MAX_HOLD_SECONDS = 600


class LinkMeter:
    """Pure state: the measurements of this node's link to each peer."""

    def __init__(self) -> None:
        self.round_trip_seconds: dict[int, float] = {}
        self._min_round_trip_seconds: dict[int, float] = {}
        self._packet_loss_peers: set[int] = set()
        self._outage_times = deque[float](maxlen=100)

    def record_round_trip(self, peer: int, seconds: float) -> None:
        self._packet_loss_peers.discard(peer)
        self.round_trip_seconds[peer] = seconds
        minima = self._min_round_trip_seconds
        minima[peer] = min(seconds, minima.get(peer, math.inf))

    def record_disconnection(
        self, peer: int, has_lost_packets: bool, tolerated_count: int, now: float
    ) -> None:
        """An *outage* is packet loss that disconnects more than `tolerated_count` peers."""
        self.round_trip_seconds.pop(peer, None)
        self._min_round_trip_seconds.pop(peer, None)
        if has_lost_packets:
            self._packet_loss_peers.add(peer)
            if len(self._packet_loss_peers) == tolerated_count + 1:
                self._outage_times.append(now)

    def get_quality(self, voters: Collection[int], quorum_size: int, now: float) -> LinkQuality:
        """Return the delays within which this node reaches a quorum of `voters`."""
        measured = {i: s for i, s in self.round_trip_seconds.items() if i in voters}
        queue_seconds = (s - self._min_round_trip_seconds[i] for i, s in measured.items())
        return LinkQuality(
            _get_quorum_value([0, *measured.values()], quorum_size),
            _get_quorum_value([0, *queue_seconds], quorum_size),
            sum(outage_time > now - OUTAGE_WINDOW_SECONDS for outage_time in self._outage_times),
        )


class SlowLinkDetector:
    """Pure state. Invariant: a link stays slow only while a quorum of other nodes can serve.

    A congested link looks healthy once its traffic has left. It therefore stays slow for a hold
    time, which doubles whenever it is slow again within MAX_HOLD_SECONDS.
    """

    def __init__(self) -> None:
        self.is_slow = False
        self._normal_at = -math.inf
        self._unneeded_at = -math.inf
        self._delayed_until = -math.inf
        self._flapping_until = -math.inf
        self._hold_seconds = 0.0

    def update_state(
        self,
        own: LinkQuality,
        bytes_per_second: float,
        peers: Collection[LinkQuality],
        quorum_size: int,
        is_connected: bool,
        now: float,
    ) -> None:
        """`peers` has the links of the other voters that can do this node's work.

        Unless it `is_connected` to a quorum, the node cannot tell whether they need it.
        """
        has_quorum = len(peers) >= quorum_size
        if has_quorum or not is_connected:
            self._unneeded_at = now
        exceeded = _compare_links(own, peers, quorum_size) if has_quorum else [False] * 3
        *are_delays_exceeded, is_flapping = exceeded
        if not any(are_delays_exceeded) or bytes_per_second >= MIN_LOADED_BYTES_PER_SECOND:
            self._normal_at = now
        if now - self._normal_at >= CONFIRMATION_SECONDS:
            if now > self._delayed_until + MAX_HOLD_SECONDS:
                self._hold_seconds = MIN_HOLD_SECONDS
            elif now > self._delayed_until:
                self._hold_seconds = min(2 * self._hold_seconds, MAX_HOLD_SECONDS)
            self._delayed_until = now + self._hold_seconds
        if is_flapping:
            self._flapping_until = now + FLAPPING_HOLD_SECONDS
        self.is_slow = (
            now <= max(self._delayed_until, self._flapping_until)
            and now <= self._unneeded_at + RECONNECTION_SECONDS
        )


def _compare_links(
    own: LinkQuality, peers: Collection[LinkQuality], quorum_size: int
) -> list[bool]:
    """Return for each field whether `own` exceeds both its threshold and a quorum's value."""
    return [
        value > max(threshold, MIN_SLOWDOWN_FACTOR * _get_quorum_value(peer_values, quorum_size))
        for value, threshold, *peer_values in zip(own, MIN_SLOW_QUALITY, *peers, strict=True)
    ]


def _get_quorum_value(values: Iterable[float], quorum_size: int) -> float:
    """Return the largest of the `quorum_size` smallest values, or 0 if there are fewer."""
    ordered = sorted(values)
    return ordered[quorum_size - 1] if len(ordered) >= quorum_size else 0
