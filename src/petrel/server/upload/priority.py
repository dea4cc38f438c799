"""The order in which a node serves uploads that together exceed its capacity."""

import asyncio
import heapq
import itertools
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

# A sender that is faster than the node fills the HTTP parser's buffer.
MIN_BACKLOGGED_CHUNK_BYTES = 2**17
# Proxies drop a connection that carries nothing for a minute.
MAX_WAIT_SECONDS = 30.0
# With no bound, a long queue is all overdue, and no upload would end before the others.
MAX_OVERDUE_FRACTION = 1 / 8

Priority = tuple[bool, int]
"""The lowest is served first."""


def get_priority(received_size: int, backlogged_size: int, remaining_size: int) -> Priority:
    """Slow senders come first, then the shortest remainder, which minimizes the mean latency.

    `backlogged_size` of the `received_size` bytes came in chunks of MIN_BACKLOGGED_CHUNK_BYTES or
    more. If most did not, the sender needs little capacity, and could not make up for a delay.
    """
    return 2 * backlogged_size >= received_size, remaining_size


class _Waiter(NamedTuple):
    priority: Priority
    sequence_number: int
    size: int
    expires_at: float
    grant: asyncio.Future[None]


class PrioritySemaphore:
    """Grants bytes while fewer than `capacity` are in use, so no size is too large.

    A request that has waited MAX_WAIT_SECONDS precedes all others, but such requests get at most
    MAX_OVERDUE_FRACTION of the grants out of their order.
    """

    def __init__(self, capacity: int, get_time: Callable[[], float] = time.monotonic) -> None:
        self._free_size = capacity
        self._get_time = get_time
        self._sequence_numbers = itertools.count()
        self._by_priority: list[_Waiter] = []
        self._by_age: deque[_Waiter] = deque()
        self._overdue_credit = 1.0
        self.waiting_count = 0

    async def acquire(self, size: int, priority: Priority) -> None:
        if self._free_size > 0:
            self._free_size -= size
            return
        expires_at = self._get_time() + MAX_WAIT_SECONDS
        waiter = _Waiter(priority, next(self._sequence_numbers), size, expires_at, asyncio.Future())
        heapq.heappush(self._by_priority, waiter)
        self._by_age.append(waiter)
        self.waiting_count += 1
        try:
            await waiter.grant
        except asyncio.CancelledError:
            if not waiter.grant.cancelled():
                self.release(size)
            raise
        finally:
            self.waiting_count -= 1

    def release(self, size: int) -> None:
        self._free_size += size
        while self._free_size > 0 and (waiter := self._select_waiter()):
            self._free_size -= waiter.size
            waiter.grant.set_result(None)

    def _select_waiter(self) -> _Waiter | None:
        while self._by_age and self._by_age[0].grant.done():
            self._by_age.popleft()
        while self._by_priority and self._by_priority[0].grant.done():
            heapq.heappop(self._by_priority)
        if not self._by_age:
            return None
        oldest = self._by_age[0]
        self._overdue_credit = min(1.0, self._overdue_credit + MAX_OVERDUE_FRACTION)
        if self._overdue_credit < 1 or oldest.expires_at > self._get_time():
            return self._by_priority[0]
        self._overdue_credit = 0.0
        return oldest
