"""Dividing workers between tasks by time, so that long jobs give a task no larger share."""

import asyncio
import math
import time
from collections import defaultdict, deque

USAGE_DECAY_SECONDS = 10.0


class FairSlots:
    """A free slot goes to the oldest waiter of the task with the least recent usage."""

    def __init__(self, slot_count: int) -> None:
        self._free_count = slot_count
        self._waiters = defaultdict[str, deque[asyncio.Future[None]]](deque)
        self._usage_seconds: dict[str, float] = {}
        self._decayed_at = time.monotonic()

    async def acquire(self, task: str) -> None:
        if self._free_count:
            self._free_count -= 1
            return
        self._waiters[task].append(grant := asyncio.Future[None]())
        try:
            await grant
        except asyncio.CancelledError:
            if not grant.cancelled():
                self.release(task, 0)
            raise

    def release(self, task: str, used_seconds: float) -> None:
        now = time.monotonic()
        factor, self._decayed_at = math.exp((self._decayed_at - now) / USAGE_DECAY_SECONDS), now
        usage = self._usage_seconds = {name: s * factor for name, s in self._usage_seconds.items()}
        usage[task] = usage.get(task, 0) + used_seconds
        while waiting_tasks := [name for name, waiters in self._waiters.items() if waiters]:
            grant = self._waiters[min(waiting_tasks, key=lambda name: usage.get(name, 0))].popleft()
            if not grant.done():
                grant.set_result(None)
                return
        self._free_count += 1
