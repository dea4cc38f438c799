"""Admitting uploads in the order of their arrival, at the rate at which the cluster finishes them.

A queued upload has no attempt and no buffer, and the round's deadline waits for it. It can move
to a node with a shorter queue at no cost, and gets the holders that are fit at its admission.
"""

import asyncio
import bisect
import math
import statistics
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from operator import itemgetter

from petrel.metadata.rounds.schedule import RETRY_TIME
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.messages import SLOW_NODE_HEADER
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import spawn_task

UPLOADS_PER_WORKER = 64
MIN_UPLOAD_LIMIT = 128
STEP_SECONDS = 0.02
RATE_WINDOW_SECONDS = 20.0
# Below the silence after which the SDK probes the node on a second connection.
MAX_HOLD_SECONDS = 1.5
# Below the idle time after which the SDK opens a new connection.
MAX_RETRY_AFTER_SECONDS = 20
# A site that returns early costs a request, and one that returns late leaves the node idle.
RETURN_FRACTION = 0.7
RETURN_GRACE_SECONDS = 5.0
# The SDK adds a random quarter to Retry-After.
MAX_RETURN_FACTOR = 1.25
# A smaller excess over the other nodes' queues may be an error of the estimates.
MAX_WAIT_FACTOR = 1.25
# Until then, the other nodes' statuses may predate the burst.
MIN_COMPARISON_SECONDS = 3.0


def get_upload_limit(worker_count: int) -> int:
    return max(MIN_UPLOAD_LIMIT, UPLOADS_PER_WORKER * worker_count)


def get_max_wait_seconds(peers: Peers, queued_seconds: float) -> float:
    """Return the further wait beyond which a site should prefer another node's queue."""
    fit_nodes = peers.list_fit_nodes()
    waits = [peers.statuses[i].upload_queue_seconds for i in fit_nodes if i != peers.node_index]
    if not waits:
        return math.inf
    if peers.node_index not in fit_nodes:
        return -math.inf
    is_comparable = queued_seconds >= MIN_COMPARISON_SECONDS
    return MAX_WAIT_FACTOR * statistics.median(waits) if is_comparable else math.inf


@dataclass
class _Ticket:
    queued_at: float
    round_number: int = 0
    expires_at: float = math.inf
    may_have_moved: bool = False
    """It then delays no other site, and the deadline waits for its receipt from any node."""


class UploadQueue:
    """Admits uploads while `count_uploads()` is below `upload_limit`.

    `report_delay` takes the wait of the oldest queued upload, for as long as there is one.
    `is_finished` takes a site and a round, and returns whether no close must wait for that upload.
    """

    def __init__(
        self,
        upload_limit: int,
        count_uploads: Callable[[], float],
        report_delay: Callable[[float], None],
        get_max_wait_seconds: Callable[[float], float] = lambda _: math.inf,
        is_finished: Callable[[str, int], bool] = lambda *_: False,
    ) -> None:
        self._get_max_wait_seconds = get_max_wait_seconds
        self._is_finished = is_finished
        self._upload_limit = upload_limit
        self._count_uploads = count_uploads
        self._report_delay = report_delay
        self._tickets: dict[str, _Ticket] = {}
        """By site name, oldest first. A site keeps its ticket while it is told to return."""
        self._ticket_times: list[float] = []
        """The `queued_at` of `_tickets`, without those that may have moved."""
        self._waiters: list[tuple[float, asyncio.Future[None], float]] = []
        """The pending requests and their weights, by `queued_at`."""
        self._admission_times = deque[float]()
        self._is_running = False

    async def admit_upload(
        self, site_name: str, may_defer: bool, weight: float = 1, round_number: int = 0
    ) -> float:
        """Return the site's seconds in the queue. With `may_defer`, may raise UPLOAD_QUEUED.

        The upload will add `weight` to `count_uploads()`.
        """
        ticket = self._tickets.get(site_name) or _Ticket(time.monotonic())
        ticket.round_number = round_number
        if self._waiters or self._count_uploads() >= self._upload_limit:
            await self._wait_for_admission(site_name, ticket, may_defer, weight)
        self._remove_ticket(site_name)
        self._forget_old_admissions()
        self._admission_times.append(time.monotonic())
        return time.monotonic() - ticket.queued_at

    def estimate_queue_seconds(self) -> float:
        """Return the wait of an upload that arrives now."""
        return self._estimate_seconds(len(self._ticket_times))

    async def _wait_for_admission(
        self, site_name: str, ticket: _Ticket, may_defer: bool, weight: float
    ) -> None:
        if site_name not in self._tickets or ticket.may_have_moved:
            self._tickets[site_name], ticket.may_have_moved = ticket, False
            bisect.insort(self._ticket_times, ticket.queued_at)
        if not self._is_running:
            self._is_running = True
            spawn_task(self._admit_waiters())
        ticket.expires_at, return_seconds = math.inf, 0.0
        try:
            waiter_index = bisect.bisect(self._waiters, ticket.queued_at, key=itemgetter(0))
            if not may_defer or self._estimate_seconds(waiter_index) < MAX_HOLD_SECONDS / 2:
                admission = asyncio.Future[None]()
                self._waiters.insert(waiter_index, (ticket.queued_at, admission, weight))
                with suppress(TimeoutError):
                    async with asyncio.timeout(MAX_HOLD_SECONDS if may_defer else None):
                        return await admission
            earlier_count = bisect.bisect_left(self._ticket_times, ticket.queued_at)
            wait_seconds = self._estimate_seconds(earlier_count)
            retry_after_seconds = max(
                1, min(int(RETURN_FRACTION * wait_seconds), MAX_RETRY_AFTER_SECONDS)
            )
            return_seconds = MAX_RETURN_FACTOR * retry_after_seconds
            error = ApiError(
                ErrorCode.UPLOAD_QUEUED, f"{earlier_count} uploads precede this one at this node"
            )
            error.response_headers["Retry-After"] = str(retry_after_seconds)
            max_seconds = self._get_max_wait_seconds(time.monotonic() - ticket.queued_at)
            if self._estimate_seconds(earlier_count + 1) > max_seconds:
                error.response_headers[SLOW_NODE_HEADER] = "1"
                return_seconds = max(0, max_seconds) + RETRY_TIME.total_seconds()
                self._release_position(self._tickets.get(site_name))
            raise error
        finally:
            ticket.expires_at = time.monotonic() + return_seconds + RETURN_GRACE_SECONDS

    def _estimate_seconds(self, upload_count: int) -> float:
        """Assume that the admissions so far have taken at least a second."""
        self._forget_old_admissions()
        if not (times := self._admission_times):
            return upload_count
        return upload_count * max(1, time.monotonic() - times[0]) / len(times)

    def _forget_old_admissions(self) -> None:
        min_time = time.monotonic() - RATE_WINDOW_SECONDS
        while self._admission_times and self._admission_times[0] < min_time:
            self._admission_times.popleft()

    def _release_position(self, ticket: _Ticket | None) -> None:
        if ticket and not ticket.may_have_moved:
            ticket.may_have_moved = True
            del self._ticket_times[bisect.bisect_left(self._ticket_times, ticket.queued_at)]

    def _remove_ticket(self, site_name: str) -> None:
        self._release_position(self._tickets.pop(site_name, None))

    async def _admit_waiters(self) -> None:
        while self._tickets or self._waiters:
            await asyncio.sleep(STEP_SECONDS)
            free_count = self._upload_limit - self._count_uploads() if self._waiters else 0
            while self._waiters and (free_count > 0 or self._waiters[0][1].done()):
                _, admission, weight = self._waiters.pop(0)
                if not admission.done():
                    admission.set_result(None)
                    free_count -= weight
            self._report_oldest_ticket(time.monotonic())
        self._is_running = False

    def _report_oldest_ticket(self, now: float) -> None:
        """First remove the older tickets of the sites that have not returned, or need not."""
        while self._tickets:
            site_name, ticket = next(iter(self._tickets.items()))
            if ticket.expires_at > now and not (
                ticket.may_have_moved and self._is_finished(site_name, ticket.round_number)
            ):
                self._report_delay(now - ticket.queued_at)
                return
            self._remove_ticket(site_name)
