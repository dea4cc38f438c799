"""A queue that processes its items in groups, so that a fixed cost arises once per interval."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from petrel.protocol.errors import ApiError, ErrorRecord
from petrel.rpc.tasks import spawn_task, translate_defects

Item = TypeVar("Item")
Result = TypeVar("Result")


@dataclass(frozen=True)
class GroupLimits:
    interval_seconds: float
    """From the start of one group to the next. So an item in an idle queue starts at once."""
    sufficient_bytes: int
    """A group of this size does not wait for the interval."""
    max_group_bytes: int
    max_running_bytes: int
    """A group starts only while the running ones are smaller."""


class GroupQueue(Generic[Item, Result]):
    """All items of a group get the result, or the ApiError, of one call of `process_group`."""

    def __init__(
        self, process_group: Callable[[list[Item]], Awaitable[Result]], limits: GroupLimits
    ) -> None:
        self._process_group = process_group
        self._limits = limits
        self._entries: dict[asyncio.Future[Result], tuple[Item, int]] = {}
        self._waiting_bytes = self._running_bytes = 0
        self._started_at = -math.inf
        self._is_due = False
        self._timer: asyncio.TimerHandle | None = None

    def submit_item(self, item: Item, size: int) -> asyncio.Future[Result]:
        future = self.defer_item(item, size)
        self.start_items()
        return future

    def defer_item(self, item: Item, size: int) -> asyncio.Future[Result]:
        """The item waits for `start_items`, unless it can join earlier ones."""
        self._is_due &= bool(self._entries)
        future = asyncio.Future[Result]()
        self._entries[future] = item, size
        self._waiting_bytes += size
        return future

    def start_items(self) -> None:
        self._is_due = True
        self._start_groups()

    def cancel_item(self, future: asyncio.Future[Result]) -> None:
        """Cancel `future`, and drop its item unless that has started."""
        future.cancel()
        if entry := self._entries.pop(future, None):
            self._waiting_bytes -= entry[1]

    def _start_groups(self) -> None:
        loop, limits = asyncio.get_running_loop(), self._limits
        while self._is_due and self._entries and self._running_bytes < limits.max_running_bytes:
            delay_seconds = self._started_at + limits.interval_seconds - loop.time()
            if delay_seconds > 0 and self._waiting_bytes < limits.sufficient_bytes:
                self._timer = self._timer or loop.call_later(delay_seconds, self._end_interval)
                return
            if self._timer is not None:
                self._timer.cancel()
            self._timer, self._started_at = None, loop.time()
            spawn_task(self._run_group(*self._take_group()))

    def _end_interval(self) -> None:
        self._timer, self._started_at = None, -math.inf
        self._start_groups()

    def _take_group(self) -> tuple[dict[asyncio.Future[Result], Item], int]:
        group, group_size = {}, 0
        for future, (item, size) in self._entries.items():
            group[future] = item
            group_size += size
            if group_size >= self._limits.max_group_bytes:
                break
        for future in group:
            del self._entries[future]
        self._waiting_bytes -= group_size
        # An empty group must count too, or it could overlap with the next one.
        self._running_bytes += max(group_size, 1)
        return group, max(group_size, 1)

    async def _run_group(self, group: dict[asyncio.Future[Result], Item], size: int) -> None:
        failure = None
        try:
            with translate_defects("a group of writes"):
                result = await self._process_group(list(group.values()))
        except ApiError as error:
            failure = ErrorRecord.from_error(error)  # A traceback would keep the items in memory.
        for future in group:
            if future.cancelled():
                continue
            if failure is None:
                future.set_result(result)
            else:
                future.set_exception(failure.create_error())
        self._running_bytes -= size
        self._start_groups()
