"""Keeping one worker process alive: starting it, finding that it hangs, and replacing it."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

import psutil
import structlog

from petrel.protocol.errors import ApiError
from petrel.server.processes.channel import Channel
from petrel.server.processes.launcher import Launcher

PING_INTERVAL_SECONDS = 2.0
# An unused worker is pinged this rarely, or pings would be most of a large node's idle CPU time.
MAX_UNUSED_SECONDS = 30.0
ANSWER_INTERVAL_SECONDS = 1.0
# Intervals are counted instead of seconds, so that a pause of the whole node kills no worker.
MAX_UNANSWERED_INTERVAL_COUNT = 5
EXIT_TIMEOUT_SECONDS = 1.0
RESTART_DELAY_SECONDS = 0.1
CRASH_LOOP_LOSS_COUNT = 20
MAX_CRASH_INTERVAL_SECONDS = 1.0
"""It is below the timeout of a ping, so kills of a starved worker are never a crash loop."""

logger = structlog.get_logger()


class WorkerHealth(NamedTuple):
    """Of a pool's workers. Times are monotonic."""

    silent_since: float = math.inf
    """When the oldest unanswered ping was sent."""
    failed_at: float = -math.inf
    """The last time at which a worker was being replaced."""


class WorkerProcess:
    """`create_service` is pickled, and called in each new process with its channel to the node.

    `node_service` answers the worker's calls. `on_start` runs before any caller gets the channel of
    a new process. `name` has at most 8 bytes.
    """

    def __init__(
        self,
        launcher: Launcher,
        name: str,
        create_service: Callable[[Channel], object],
        node_service: object = None,
        on_start: Callable[[Channel], Awaitable[None]] | None = None,
    ) -> None:
        self.channel: Channel | None = None
        """That of the running process, if there is one."""
        self.counts_cpu_time = False
        """Whether use of the CPU counts as an answer to a ping. The caller then needs a timeout."""
        self._launcher = launcher
        self._name = name
        self._create_service = create_service
        self._node_service = node_service
        self._on_start = on_start
        self._process_id: int | None = None
        self._has_started = asyncio.Event()
        self._loss_count = 0
        self._lost_at = -math.inf

    @property
    def is_running(self) -> bool:
        return self.channel is not None and not self.channel.is_closed

    @property
    def is_in_crash_loop(self) -> bool:
        return self._loss_count >= CRASH_LOOP_LOSS_COUNT and self._has_recent_loss()

    def _has_recent_loss(self) -> bool:
        return asyncio.get_running_loop().time() < self._lost_at + MAX_CRASH_INTERVAL_SECONDS

    async def wait_for_channel(self) -> Channel:
        while self.channel is None or self.channel.is_closed:
            self._has_started.clear()
            await self._has_started.wait()
        return self.channel

    def kill_process(self) -> None:
        """Fail the running process's calls; `run` then starts another."""
        self.channel = None
        if self._process_id is not None:
            self._launcher.kill_worker(self._process_id)

    async def run(self) -> None:
        """Run until cancelled."""
        while True:
            try:
                reason = await self._run_process()
            except OSError as error:
                reason = f"it cannot start: {error}"
            self._loss_count = self._loss_count + 1 if self._has_recent_loss() else 1
            self._lost_at = asyncio.get_running_loop().time()
            logger.warning("worker process lost", name=self._name, reason=reason)
            await asyncio.sleep(RESTART_DELAY_SECONDS)

    async def _run_process(self) -> str:
        """Return why the process has ended. Raises OSError."""
        self._process_id, connection = await self._launcher.start_worker(self._name)
        channel = Channel(connection, self._node_service)

        def measure_progress() -> tuple[int, float]:
            cpu_seconds = 0.0
            if self.counts_cpu_time and self.is_running:
                with suppress(psutil.Error, OSError):
                    times = psutil.Process(self._process_id).cpu_times()
                    cpu_seconds = times.user + times.system
            return channel.received_byte_count, cpu_seconds

        try:
            is_answered = await _wait_for_answer(measure_progress, self._start_service(channel))
            while is_answered:
                with suppress(TimeoutError):
                    async with asyncio.timeout(MAX_UNUSED_SECONDS):
                        await channel.wait_until_used()
                await _wait_for_close(channel, PING_INTERVAL_SECONDS)
                is_answered = await _wait_for_answer(measure_progress, channel.call(answer_ping))
            self.kill_process()
            await _wait_for_close(channel, EXIT_TIMEOUT_SECONDS)
            return "it stopped answering"
        except ApiError as error:
            return error.detail
        finally:
            channel.close()  # The kill opens a file in /proc, and may need this descriptor.
            self.kill_process()
            self._process_id = None

    async def _start_service(self, channel: Channel) -> None:
        await channel.call(_create_service, self._create_service)
        if self._on_start:
            await self._on_start(channel)
        self.channel = channel
        self._has_started.set()


def describe_crash_loop(workers: Sequence[WorkerProcess], kind: str) -> str | None:
    """Return None unless all `workers` are in a crash loop, because one can do a pool's work."""
    if not all(worker.is_in_crash_loop for worker in workers):
        return None
    return f"Its {kind} workers keep ending, or cannot start; see `worker process lost` in its log."


async def _wait_for_answer(measure_progress: Callable[[], object], call: Awaitable[None]) -> bool:
    """Return True once `call` has finished, or raise its error. Return False if the worker hangs.

    While `measure_progress()` changes, the worker is only busy, and a kill would lose its work.
    """
    task, silent_interval_count = asyncio.ensure_future(call), 0
    try:
        while silent_interval_count < MAX_UNANSWERED_INTERVAL_COUNT:
            progress = measure_progress()
            await asyncio.wait([task], timeout=ANSWER_INTERVAL_SECONDS)
            if task.done():
                task.result()
                return True
            is_silent = measure_progress() == progress
            silent_interval_count = silent_interval_count + 1 if is_silent else 0
        return False
    finally:
        task.cancel()


async def _wait_for_close(channel: Channel, timeout_seconds: float) -> None:
    with suppress(TimeoutError):
        # On Python 3.11, `wait_for` would lose a cancellation that coincides with the close.
        async with asyncio.timeout(timeout_seconds):
            await channel.wait_until_closed()


async def _create_service(channel: Channel, create_service: Callable[[Channel], object]) -> None:
    channel.service = create_service(channel)


async def answer_ping(service: object) -> None:
    pass
