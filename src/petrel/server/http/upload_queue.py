"""Admitting uploads in the order of their arrival, at the rate at which the cluster finishes them.

A queued upload has no attempt and no buffer, and the round's deadline waits for it.
"""

import asyncio
import bisect
import math
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from operator import itemgetter

from petrel.protocol.errors import ApiError, ErrorCode
from petrel.rpc.tasks import spawn_task

UPLOADS_PER_WORKER = 64
MIN_UPLOAD_LIMIT = 128
STEP_SECONDS = 0.02
RATE_WINDOW_SECONDS = 2.0
# Below the silence after which the SDK probes the node on a second connection.
MAX_HOLD_SECONDS = 1.5
# Below the idle time after which the SDK opens a new connection.
MAX_RETRY_AFTER_SECONDS = 20
# A site that returns early costs a request, and one that returns late leaves the node idle.
RETURN_FRACTION = 0.7
RETURN_GRACE_SECONDS = 5.0
# The SDK adds a random quarter to Retry-After.
MAX_RETURN_FACTOR = 1.25


def get_upload_limit(worker_count: int) -> int:
    return max(MIN_UPLOAD_LIMIT, UPLOADS_PER_WORKER * worker_count)


@dataclass
class _Ticket:
    queued_at: float
    expires_at: float = math.inf


class UploadQueue:
    """Admits uploads while `count_uploads()` is below `upload_limit`.

    `report_delay` takes the wait of the oldest queued upload, for as long as there is one.
    """

    def __init__(
        self,
        upload_limit: int,
        count_uploads: Callable[[], int],
        report_delay: Callable[[float], None],
    ) -> None:
        self._upload_limit = upload_limit
        self._count_uploads = count_uploads
        self._report_delay = report_delay
        self._tickets: dict[str, _Ticket] = {}
        """By site name, oldest first. A site keeps its ticket while it is told to return."""
        self._ticket_times: list[float] = []
        """The `queued_at` of `_tickets`."""
        self._waiters: list[tuple[float, asyncio.Future[None]]] = []
        """The pending requests, by `queued_at`."""
        self._admission_times = deque[float]()
        self._started_at: float | None = None
        """When `_admit_waiters` started; None while it does not run."""

    async def admit_upload(self, site_name: str, may_defer: bool) -> float:
        """Return the site's seconds in the queue. With `may_defer`, may raise UPLOAD_QUEUED."""
        ticket = self._tickets.get(site_name) or _Ticket(time.monotonic())
        if self._waiters or self._count_uploads() >= self._upload_limit:
            await self._wait_for_admission(site_name, ticket, may_defer)
        self._remove_ticket(site_name)
        if self._started_at is not None:
            self._admission_times.append(time.monotonic())
        return time.monotonic() - ticket.queued_at

    async def _wait_for_admission(self, site_name: str, ticket: _Ticket, may_defer: bool) -> None:
        if site_name not in self._tickets:
            self._tickets[site_name] = ticket
            self._ticket_times.append(ticket.queued_at)
        if self._started_at is None:
            self._started_at = time.monotonic()
            spawn_task(self._admit_waiters())
        ticket.expires_at, retry_after_seconds = math.inf, 0
        try:
            waiter_index = bisect.bisect(self._waiters, ticket.queued_at, key=itemgetter(0))
            if not may_defer or self._estimate_seconds(waiter_index) < MAX_HOLD_SECONDS / 2:
                admission = asyncio.Future[None]()
                self._waiters.insert(waiter_index, (ticket.queued_at, admission))
                with suppress(TimeoutError):
                    async with asyncio.timeout(MAX_HOLD_SECONDS if may_defer else None):
                        return await admission
            earlier_count = bisect.bisect_left(self._ticket_times, ticket.queued_at)
            return_seconds = RETURN_FRACTION * self._estimate_seconds(earlier_count)
            retry_after_seconds = max(1, min(int(return_seconds), MAX_RETRY_AFTER_SECONDS))
            error = ApiError(
                ErrorCode.UPLOAD_QUEUED, f"{earlier_count} uploads precede this one at this node"
            )
            error.response_headers["Retry-After"] = str(retry_after_seconds)
            raise error
        finally:
            return_seconds = MAX_RETURN_FACTOR * retry_after_seconds + RETURN_GRACE_SECONDS
            ticket.expires_at = time.monotonic() + return_seconds

    def _estimate_seconds(self, upload_count: int) -> float:
        """Until a rate is measured, assume that an admitted upload takes a second."""
        assert self._started_at is not None
        unmeasured_seconds = max(0, self._started_at + RATE_WINDOW_SECONDS - time.monotonic())
        admitted_count = len(self._admission_times) + self._upload_limit * unmeasured_seconds
        return upload_count * RATE_WINDOW_SECONDS / max(1, admitted_count)

    def _remove_ticket(self, site_name: str) -> None:
        if ticket := self._tickets.pop(site_name, None):
            del self._ticket_times[bisect.bisect_left(self._ticket_times, ticket.queued_at)]

    async def _admit_waiters(self) -> None:
        while self._tickets or self._waiters:
            await asyncio.sleep(STEP_SECONDS)
            now, free_count = time.monotonic(), self._upload_limit - self._count_uploads()
            while self._waiters and (free_count > 0 or self._waiters[0][1].done()):
                if not (admission := self._waiters.pop(0)[1]).done():
                    admission.set_result(None)
                    free_count -= 1
            while self._admission_times and self._admission_times[0] < now - RATE_WINDOW_SECONDS:
                self._admission_times.popleft()
            self._report_oldest_ticket(now)
        self._started_at = None

    def _report_oldest_ticket(self, now: float) -> None:
        """First remove the older tickets of the sites that have not returned."""
        while self._tickets:
            site_name, ticket = next(iter(self._tickets.items()))
            if ticket.expires_at > now:
                self._report_delay(now - ticket.queued_at)
                return
            self._remove_ticket(site_name)
