"""How many of a node's downloads should move to the other nodes of its region.

A node's *backlog* is the time that its median download still needs. It covers every cause of a
delay: a slower link, less CPU time, or more sites.
"""

import math
import statistics
import time
from collections.abc import Sequence

import structlog

from petrel.rpc.methods import Empty
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut
from petrel.server.concurrency import CancellableSingleFlight
from petrel.server.methods.nodes import GET_DOWNLOAD_BACKLOG, DownloadBacklog

MOVE_SECONDS = 1.0
"""What a move costs a site: a handshake and a request, on busy links."""
MIN_FRACTION = 0.15
"""A smaller one is within the error of the measurements."""
MAX_REPORT_AGE_SECONDS = 20
"""An older report is of an earlier version. That node may be about to start its downloads."""
PEER_TIMEOUT_SECONDS = 0.4

logger = structlog.get_logger()


def compute_move_fraction(own_seconds: float, peer_seconds: Sequence[float | None]) -> float:
    """Return the fraction after whose move all end together. None is an unknown backlog."""
    known_seconds = [each for each in peer_seconds if each is not None]
    if not known_seconds or 2 * len(known_seconds) < len(peer_seconds):
        return 0
    median_seconds = statistics.median(known_seconds)
    if (excess_seconds := own_seconds - median_seconds - MOVE_SECONDS) <= 0:
        return 0
    fraction = excess_seconds / (own_seconds + median_seconds / len(peer_seconds))
    return fraction if fraction >= MIN_FRACTION else 0


class DownloadBalancer:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._reported_at = self._ends_at = -math.inf
        self._queries = CancellableSingleFlight[None, list[float | None]]()

    async def report_backlog(self, seconds: float, can_move: bool) -> float:
        """Take a worker's backlog, and return the fraction of its downloads that should move."""
        self._reported_at = time.monotonic()
        self._ends_at = self._reported_at + seconds
        if not can_move or seconds <= MOVE_SECONDS:
            return 0
        peer_seconds = await self._queries.run(None, self._fetch_peer_backlogs)
        if fraction := compute_move_fraction(seconds, peer_seconds):
            logger.info(
                "downloads behind other nodes",
                backlog_seconds=round(seconds, 1),
                peer_seconds=[each and round(each, 1) for each in peer_seconds],
                move_fraction=round(fraction, 2),
            )
        return fraction

    async def get_backlog(self, _: Empty) -> DownloadBacklog:
        now = time.monotonic()
        is_recent = now < self._reported_at + MAX_REPORT_AGE_SECONDS
        return DownloadBacklog(max(0.0, self._ends_at - now) if is_recent else None)

    async def _fetch_peer_backlogs(self) -> list[float | None]:
        peers, own_index = self._peers, self._peers.node_index
        regions = peers.registry.node_list.get_regions([own_index, *peers.list_fit_nodes()])
        indices = [i for i in regions if i != own_index and regions[i] == regions[own_index]]
        calls = FanOut({i: peers.call(i, GET_DOWNLOAD_BACKLOG, Empty()) for i in indices})
        await calls.wait_for_all(PEER_TIMEOUT_SECONDS)
        return [calls.results[i].seconds if i in calls.results else None for i in indices]
