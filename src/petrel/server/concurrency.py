"""Thread pools and task patterns that the node's services share."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Generic, TypeVar, TypeVarTuple

from petrel.rpc.tasks import spawn_task

Arguments = TypeVarTuple("Arguments")
Key = TypeVar("Key", bound=Hashable)
Result = TypeVar("Result")


# Separate pools keep slow syncs from delaying reads and writes, and both from delaying computation.
_cpu_pool = ThreadPoolExecutor(1, "cpu")
_disk_pool = ThreadPoolExecutor(8, "disk")
_sync_pool = ThreadPoolExecutor(16, "sync")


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


async def gather_results(calls: Iterable[Awaitable[Result]]) -> list[Result]:
    """Like `asyncio.gather`, but every call ends before an error is raised."""
    results = []
    for result in await asyncio.gather(*calls, return_exceptions=True):
        if isinstance(result, BaseException):
            raise result
        results.append(result)
    return results


class SingleFlight(Generic[Key, Result]):
    """Lets concurrent callers with one key share one run, which outlives their cancellation."""

    def __init__(self) -> None:
        self._tasks: dict[Key, asyncio.Task[Result]] = {}

    async def run(self, key: Key, start: Callable[[], Coroutine[Any, Any, Result]]) -> Result:
        if key not in self._tasks:
            self._tasks[key] = spawn_task(start())
            self._tasks[key].add_done_callback(lambda _: self._tasks.pop(key))
        return await asyncio.shield(self._tasks[key])


class CancellableSingleFlight(Generic[Key, Result]):
    """Like SingleFlight, but a run is cancelled with its last caller."""

    def __init__(self) -> None:
        self._tasks: dict[Key, asyncio.Task[Result]] = {}
        self._caller_counts = Counter[Key]()

    async def run(self, key: Key, start: Callable[[], Coroutine[Any, Any, Result]]) -> Result:
        if key not in self._tasks or self._tasks[key].done():
            self._tasks[key] = spawn_task(start())
        self._caller_counts[key] += 1
        try:
            return await asyncio.shield(self._tasks[key])
        finally:
            self._caller_counts[key] -= 1
            if not self._caller_counts[key]:
                del self._caller_counts[key]
                self._tasks.pop(key).cancel()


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
