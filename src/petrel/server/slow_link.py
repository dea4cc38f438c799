"""Whether this node's link is slow. It then serves no site, but still votes in etcd."""

import math
import time
from contextlib import suppress

import psutil
import structlog

from petrel.rpc.peers import Peers
from petrel.rpc.slow_links import MIN_LOADED_BYTES_PER_SECOND, MIN_SLOW_QUALITY, SlowLinkDetector

SLOW_LINK_REASON = (
    "The node has a slow, distant or flapping link, so the other nodes do its work. It returns "
    "once the link has recovered, or they need it."
)
TRAFFIC_INTERVAL_SECONDS = 1.0

logger = structlog.get_logger()


class SlowLinkMonitor:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._detector = SlowLinkDetector()
        self._traffic_sample: tuple[float, int, int] | None = None
        self._bytes_per_second = 0.0
        self._is_delayed = False

    @property
    def is_slow(self) -> bool:
        return self._detector.is_slow

    def update_state(self, has_caught_up: bool) -> None:
        """A node that is catching up congests its own link, and has no work to give up."""
        link, was_slow, now = self._peers.get_link_quality(), self.is_slow, time.monotonic()
        with suppress(OSError):  # The node may be out of descriptors.
            self._measure_traffic(now)
        self._peers.is_link_loaded = self._bytes_per_second >= MIN_LOADED_BYTES_PER_SECOND
        # A stall before the first delayed measurement must not count as a slow period.
        was_delayed = self._is_delayed
        self._is_delayed = link.queue_seconds > MIN_SLOW_QUALITY.queue_seconds or (
            link.round_trip_seconds > MIN_SLOW_QUALITY.round_trip_seconds
        )
        substitutes = self._peers.list_substitutes() if has_caught_up else []
        self._detector.update_state(
            link,
            self._bytes_per_second if was_delayed else math.inf,
            [status.link for status in substitutes],
            self._peers.quorum_size,
            len(self._peers.statuses) >= self._peers.quorum_size,
            now,
        )
        if self.is_slow and not was_slow:
            logger.warning("slow link", **link._asdict())

    def _measure_traffic(self, now: float) -> None:
        """Take the busier direction, over all interfaces of the network namespace."""
        previous = self._traffic_sample
        is_due = previous is None or now - previous[0] >= TRAFFIC_INTERVAL_SECONDS
        if is_due and (counters := psutil.net_io_counters()):
            self._traffic_sample = now, counters.bytes_sent, counters.bytes_recv
            if previous is not None:
                size = max(counters.bytes_sent - previous[1], counters.bytes_recv - previous[2])
                self._bytes_per_second = size / (now - previous[0])
