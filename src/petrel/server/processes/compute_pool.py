"""Running pure functions in worker processes, one for each core.

Threads do not scale here: NumPy releases the GIL for microseconds at a time, and then waits for it.
"""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from copy import copy
from typing import TypeVar, TypeVarTuple

from petrel.protocol.tasks import DEFAULT_TASK
from petrel.rpc.tasks import spawn_task
from petrel.server.allocator import trim_heap
from petrel.server.processes.channel import Channel, WorkerLostError
from petrel.server.processes.fair_slots import FairSlots
from petrel.server.processes.job_buffer import free_job_buffer
from petrel.server.processes.launcher import Launcher
from petrel.server.processes.shared_memory import clear_value_cache
from petrel.server.processes.supervisor import WorkerProcess, describe_crash_loop

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")

MAX_ATTEMPT_COUNT = 3
FIRST_TIMEOUT_SECONDS = 120.0
"""It doubles after each timeout, so a job that is only slow finishes in the end."""
IDLE_SECONDS = 5


class ComputePool:
    """A task's jobs start in the order of their calls. Tasks get equal time."""

    def __init__(self, launcher: Launcher, worker_count: int) -> None:
        self.worker_count = worker_count
        self._workers = [WorkerProcess(launcher, "compute", JobRunner) for _ in range(worker_count)]
        self._timeout_seconds = FIRST_TIMEOUT_SECONDS
        self._idle_workers = list(self._workers)
        self._slots = FairSlots(worker_count)
        self._task = DEFAULT_TASK

    def select_task(self, task: str) -> "ComputePool":
        """Return the pool of another task, which shares this one's workers."""
        pool = copy(self)
        pool._task = task
        return pool

    def describe_failure(self) -> str | None:
        return describe_crash_loop(self._workers, "compute")

    async def run(self) -> None:
        """Keep the workers alive until cancelled."""
        await asyncio.gather(*(worker.run() for worker in self._workers))

    async def run_job(self, function: Callable[[*Arguments], Result], *args: *Arguments) -> Result:
        """Return `function(*args)`, which must be picklable and safe to repeat. Raises ApiError."""
        for attempt_index in range(MAX_ATTEMPT_COUNT - 1):
            try:
                return await self._attempt_job(attempt_index > 0, function, *args)
            except WorkerLostError:
                continue
        return await self._attempt_job(True, function, *args)

    async def _attempt_job(
        self, is_retry: bool, function: Callable[[*Arguments], Result], *args: *Arguments
    ) -> Result:
        """A retry may hold the GIL until its timeout, or a long native call could never finish."""
        await self._slots.acquire(self._task)
        # The worker that was used last has the shared values and a buffer; the others stay small.
        worker = max(reversed(self._idle_workers), key=lambda idle: idle.is_running)
        self._idle_workers.remove(worker)
        worker.counts_cpu_time = is_retry

        async def run_in_worker() -> Result:
            timeout_seconds, started_at = self._timeout_seconds, time.monotonic()
            try:
                async with asyncio.timeout(timeout_seconds):
                    channel = await worker.wait_for_channel()
                    return await channel.call(JobRunner.run_job, function, args)
            except TimeoutError:
                worker.kill_process()
                self._timeout_seconds = max(self._timeout_seconds, 2 * timeout_seconds)
                raise WorkerLostError(f"a job had no result in {timeout_seconds} s") from None
            finally:
                worker.counts_cpu_time = False
                self._idle_workers.append(worker)
                self._slots.release(self._task, time.monotonic() - started_at)

        # A running function cannot be cancelled, so its worker stays occupied.
        return await asyncio.shield(spawn_task(run_in_worker()))


class JobRunner:
    """A compute worker's service. Jobs run in a thread, so that the event loop answers pings."""

    def __init__(self, channel: Channel) -> None:
        self._thread = ThreadPoolExecutor(1)
        self._release: asyncio.TimerHandle | None = None

    async def run_job(self, function: Callable[..., Result], args: tuple[object, ...]) -> Result:
        loop = asyncio.get_running_loop()
        if self._release:
            self._release.cancel()
        try:
            return await loop.run_in_executor(self._thread, function, *args)
        finally:
            self._release = loop.call_later(IDLE_SECONDS, self._thread.submit, _release_memory)


def _release_memory() -> None:
    clear_value_cache()
    free_job_buffer()
    trim_heap()
