"""Running pure functions in worker processes, one for each core.

Threads do not scale here: NumPy releases the GIL for microseconds at a time, and then waits for it.
"""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from petrel.rpc.tasks import spawn_task
from petrel.server.allocator import trim_heap
from petrel.server.processes.channel import Channel, WorkerLostError
from petrel.server.processes.launcher import Launcher
from petrel.server.processes.shared_memory import clear_value_cache
from petrel.server.processes.supervisor import WorkerProcess
from petrel.server.processes.task_buffer import free_task_buffer

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")

MAX_ATTEMPT_COUNT = 3
FIRST_TIMEOUT_SECONDS = 120.0
"""It doubles after each timeout, so a task that is only slow finishes in the end."""
IDLE_SECONDS = 5


class ComputePool:
    """Tasks start in the order of their calls."""

    def __init__(self, launcher: Launcher, worker_count: int) -> None:
        self._workers = [
            WorkerProcess(launcher, "compute", TaskRunner) for _ in range(worker_count)
        ]
        self._timeout_seconds = FIRST_TIMEOUT_SECONDS
        self._idle_workers = list(self._workers)
        self._slots = asyncio.Semaphore(worker_count)

    async def run(self) -> None:
        """Keep the workers alive until cancelled."""
        await asyncio.gather(*(worker.run() for worker in self._workers))

    async def run_task(self, function: Callable[[*Arguments], Result], *args: *Arguments) -> Result:
        """Return `function(*args)`, which must be picklable and safe to repeat. Raises ApiError."""
        for attempt_index in range(MAX_ATTEMPT_COUNT - 1):
            try:
                return await self._attempt_task(attempt_index > 0, function, *args)
            except WorkerLostError:
                continue
        return await self._attempt_task(True, function, *args)

    async def _attempt_task(
        self, is_retry: bool, function: Callable[[*Arguments], Result], *args: *Arguments
    ) -> Result:
        """A retry may hold the GIL until its timeout, or a long native call could never finish."""
        await self._slots.acquire()
        # The worker that was used last has the shared values and a buffer; the others stay small.
        worker = max(reversed(self._idle_workers), key=lambda idle: idle.is_running)
        self._idle_workers.remove(worker)
        worker.counts_cpu_time = is_retry

        async def run_in_worker() -> Result:
            timeout_seconds = self._timeout_seconds
            try:
                async with asyncio.timeout(timeout_seconds):
                    channel = await worker.wait_for_channel()
                    return await channel.call(TaskRunner.run_task, function, args)
            except TimeoutError:
                worker.kill_process()
                self._timeout_seconds = max(self._timeout_seconds, 2 * timeout_seconds)
                raise WorkerLostError(f"a task had no result in {timeout_seconds} s") from None
            finally:
                worker.counts_cpu_time = False
                self._idle_workers.append(worker)
                self._slots.release()

        # A running function cannot be cancelled, so its worker stays occupied.
        return await asyncio.shield(spawn_task(run_in_worker()))


class TaskRunner:
    """A compute worker's service. Tasks run in a thread, so that the event loop answers pings."""

    def __init__(self, channel: Channel) -> None:
        self._thread = ThreadPoolExecutor(1)
        self._release: asyncio.TimerHandle | None = None

    async def run_task(self, function: Callable[..., Result], args: tuple[object, ...]) -> Result:
        loop = asyncio.get_running_loop()
        if self._release:
            self._release.cancel()
        try:
            return await loop.run_in_executor(self._thread, function, *args)
        finally:
            self._release = loop.call_later(IDLE_SECONDS, self._thread.submit, _release_memory)


def _release_memory() -> None:
    clear_value_cache()
    free_task_buffer()
    trim_heap()
