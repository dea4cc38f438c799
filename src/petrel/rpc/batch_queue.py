"""A queue that groups concurrent requests into batches, each of which is one call."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Generic, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


class BatchQueue(Generic[Item, Result]):
    """An item starts at once if fewer than `max_running_count` batches run, so batches form only
    under load.

    `get_batch_size` returns how many of the waiting items, at least one, form the next batch.
    `process_batch` returns one outcome per item; an exception that it raises fails every item.
    """

    def __init__(
        self,
        process_batch: Callable[[list[Item]], Awaitable[Sequence[Result | Exception]]],
        get_batch_size: Callable[[Iterable[Item]], int],
        max_running_count: int,
    ) -> None:
        self._process_batch = process_batch
        self._get_batch_size = get_batch_size
        self._max_running_count = max_running_count
        self._entries: deque[tuple[Item, asyncio.Future[Result]]] = deque()
        self._tasks: set[asyncio.Task[None]] = set()

    def submit_item(self, item: Item) -> asyncio.Future[Result]:
        """Return the future of the item's outcome. Cancelling it drops an item that still waits."""
        self._drop_cancelled_head()
        future = asyncio.Future[Result]()
        self._entries.append((item, future))
        if len(self._tasks) < self._max_running_count:
            self._tasks.add(asyncio.create_task(self._run_batches()))
        return future

    def _drop_cancelled_head(self) -> None:
        while self._entries and self._entries[0][1].cancelled():
            self._entries.popleft()

    async def _run_batches(self) -> None:
        try:
            while batch := self._take_batch():
                await self._run_batch(batch)
        finally:
            # A done callback would run later, and an item submitted before it would never start.
            self._tasks.discard(asyncio.current_task())

    def _take_batch(self) -> list[tuple[Item, asyncio.Future[Result]]]:
        self._drop_cancelled_head()
        if not self._entries:
            return []
        waiting = (item for item, future in self._entries if not future.cancelled())
        batch = []
        for _ in range(self._get_batch_size(waiting)):
            self._drop_cancelled_head()
            batch.append(self._entries.popleft())
        return batch

    async def _run_batch(self, batch: list[tuple[Item, asyncio.Future[Result]]]) -> None:
        try:
            outcomes = await self._process_batch([item for item, _ in batch])
        except Exception as error:  # Each item's future raises it again.
            outcomes = [error] * len(batch)
        for (_, future), outcome in zip(batch, outcomes, strict=True):
            if future.cancelled():
                continue
            if isinstance(outcome, Exception):
                future.set_exception(outcome)
            else:
                future.set_result(outcome)
