"""Thread pools and task patterns that the node's services share."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any, Generic, TypeVar, TypeVarTuple

import structlog

from petrel.protocol.errors import ApiError, IncompatibleError

Arguments = TypeVarTuple("Arguments")
Key = TypeVar("Key", bound=Hashable)
Result = TypeVar("Result")

logger = structlog.get_logger()

INCOMPATIBILITY_LOG_INTERVAL_SECONDS = 60
# Separate pools keep slow syncs from delaying reads and writes, and both from delaying computation.
_cpu_pool = ThreadPoolExecutor(1, "cpu")
_disk_pool = ThreadPoolExecutor(8, "disk")
_sync_pool = ThreadPoolExecutor(16, "sync")
_background_tasks: set[asyncio.Task[Any]] = set()


def set_cpu_thread_count(thread_count: int) -> None:
    """Call it before the first `run_on_cpu`."""
    global _cpu_pool
    _cpu_pool = ThreadPoolExecutor(thread_count, "cpu")


def run_on_cpu(function: Callable[[*Arguments], Result], *args: *Arguments) -> Awaitable[Result]:
    return asyncio.get_running_loop().run_in_executor(_cpu_pool, function, *args)


def run_on_disk(function: Callable[[*Arguments], Result], *args: *Arguments) -> Awaitable[Result]:
    return asyncio.get_running_loop().run_in_executor(_disk_pool, function, *args)


def run_with_fsync(
    function: Callable[[*Arguments], Result], *args: *Arguments
) -> Awaitable[Result]:
    return asyncio.get_running_loop().run_in_executor(_sync_pool, function, *args)


def spawn_task(coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
    """Start a task that need not be awaited. An error other than ApiError is logged."""
    task = asyncio.create_task(coroutine)
    _background_tasks.add(task)
    task.add_done_callback(_finish_task)
    return task


def _finish_task(task: asyncio.Task[Any]) -> None:
    _background_tasks.discard(task)
    error = None if task.cancelled() else task.exception()
    if error is not None and not isinstance(error, ApiError):
        logger.error("task failed", exc_info=error)


async def repeat_step(
    step: Callable[[], Awaitable[None]], wait: Callable[[], Awaitable[None]]
) -> None:
    """Alternate `step` and `wait` for ever.

    A run of equal ApiErrors is logged once. An IncompatibleError persists until an operator acts,
    so it is logged as an error every INCOMPATIBILITY_LOG_INTERVAL_SECONDS.
    """
    last_detail, next_log_time = None, 0.0
    while True:
        try:
            await step()
            last_detail = None
        except ApiError as error:
            if isinstance(error, IncompatibleError):
                if error.detail != last_detail or time.monotonic() >= next_log_time:
                    logger.error("step incompatible", step=step.__qualname__, reason=error.detail)
                    next_log_time = time.monotonic() + INCOMPATIBILITY_LOG_INTERVAL_SECONDS
            elif error.detail != last_detail:
                logger.warning("step postponed", step=step.__qualname__, reason=error.detail)
            last_detail = error.detail
            await asyncio.sleep(0.2)
        await wait()


class SingleFlight(Generic[Key, Result]):
    """Lets concurrent callers with one key share one run, which outlives their cancellation."""

    def __init__(self) -> None:
        self._tasks: dict[Key, asyncio.Task[Result]] = {}

    async def run(self, key: Key, start: Callable[[], Coroutine[Any, Any, Result]]) -> Result:
        if key not in self._tasks:
            self._tasks[key] = spawn_task(start())
            self._tasks[key].add_done_callback(lambda _: self._tasks.pop(key))
        return await asyncio.shield(self._tasks[key])


class TaskCache(Generic[Key, Result]):
    """Like SingleFlight, but it also keeps each result. A run that failed is started again."""

    def __init__(self) -> None:
        self._tasks: dict[Key, asyncio.Task[Result]] = {}

    def start(
        self, key: Key, start: Callable[[], Coroutine[Any, Any, Result]]
    ) -> asyncio.Task[Result]:
        task = self._tasks.get(key)
        if task is None or (task.done() and (task.cancelled() or task.exception())):
            task = self._tasks[key] = spawn_task(start())
        return task

    async def run(self, key: Key, start: Callable[[], Coroutine[Any, Any, Result]]) -> Result:
        return await asyncio.shield(self.start(key, start))

    def forget_result(self, key: Key) -> None:
        if key in self._tasks and self._tasks[key].done():
            del self._tasks[key]


class FanOut(Generic[Result]):
    """One call per node. Calls that a wait does not need continue, and still add results."""

    def __init__(self, calls: Mapping[int, Awaitable[Result]]) -> None:
        self.results: dict[int, Result] = {}
        self.errors: dict[int, BaseException] = {}
        self.pending = {
            node: spawn_task(call) if isinstance(call, Coroutine) else asyncio.ensure_future(call)
            for node, call in calls.items()
        }
        self._progressed = asyncio.Event()
        for node_index, future in self.pending.items():
            future.add_done_callback(partial(self._record_outcome, node_index))

    async def wait_until(self, is_sufficient: Callable[[], bool]) -> bool:
        """Return True once `is_sufficient` holds, or False if all calls end before that."""
        while not is_sufficient():
            if not self.pending:
                return False
            self._progressed.clear()
            await self._progressed.wait()
        return True

    async def wait_for_all(self, timeout_seconds: float) -> None:
        if self.pending:
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await self.wait_until(lambda: not self.pending)

    def _record_outcome(self, node_index: int, future: asyncio.Future[Result]) -> None:
        del self.pending[node_index]
        if error := asyncio.CancelledError() if future.cancelled() else future.exception():
            self.errors[node_index] = error
        else:
            self.results[node_index] = future.result()
        self._progressed.set()
