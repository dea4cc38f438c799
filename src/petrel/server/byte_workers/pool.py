"""The node's side of its byte workers: starting them, and choosing one for each socket."""

import asyncio
import math
import socket
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar, cast

from petrel.protocol.tcp_info import TcpInfo
from petrel.rpc.channel import Channel as PeerChannel
from petrel.rpc.tasks import FanOut, spawn_task
from petrel.server.byte_workers.worker import ByteWorker, NodeServices, NodeView, WorkerConfig
from petrel.server.fragments.files import FragmentFiles
from petrel.server.fragments.slice_jobs import SliceFetch
from petrel.server.http.frontend.server import Frontend
from petrel.server.listener.acceptor import AcceptedSocket
from petrel.server.processes.channel import Channel, Descriptor, WorkerLostError
from petrel.server.processes.launcher import Launcher
from petrel.server.processes.remote import RemoteObject
from petrel.server.processes.supervisor import (
    WorkerHealth,
    WorkerProcess,
    answer_ping,
    describe_crash_loop,
)
from petrel.server.upload.writer import AttemptWriter

Result = TypeVar("Result")

START_TIMEOUT_SECONDS = 10.0
STOP_TIMEOUT_SECONDS = 2.0
COMMIT_TIME_TIMEOUT_SECONDS = 1.0
PING_TIMEOUT_SECONDS = 0.1
TCP_INFO_TIMEOUT_SECONDS = 0.5
"""A hung worker delays the detection of a failed peer by this much."""


class ByteWorkerPool:
    def __init__(self, launcher: Launcher, config: WorkerConfig) -> None:
        create_worker = partial(ByteWorker, config)
        self.workers = [
            WorkerProcess(launcher, "bytes", create_worker, on_start=self._connect_worker)
            for _ in range(config.budget.byte_worker_count)
        ]
        self._view = NodeView()
        self._epoch = 0
        self._channels: list[Channel] = []
        """Those that have received a view, and may be closed by now."""
        self._ping_times: dict[asyncio.Task[None], float] = {}
        self._replaced_at = -math.inf
        self._public_sockets = _Balancer(self.workers)
        self._peer_sockets = _Balancer(self.workers)
        self._slice_fetches = _Balancer(self.workers)

    async def run(self, create_services: Callable[[Frontend, AttemptWriter], NodeServices]) -> None:
        """Keep the workers alive until cancelled. Each one calls its own `create_services(...)`."""
        self._create_services = create_services
        await asyncio.gather(*(worker.run() for worker in self.workers))

    def describe_failure(self) -> str | None:
        return describe_crash_loop(self.workers, "byte")

    def set_view(self, view: NodeView) -> None:
        if view != self._view:
            self._view = view
            self._call_all(lambda channel: channel.call(ByteWorker.set_view, view))

    def set_epoch(self, epoch: int) -> None:
        self._epoch = epoch
        self._call_all(lambda channel: _get_files(channel).set_epoch(epoch))

    def release_memory(self) -> None:
        self._call_all(lambda channel: channel.call(ByteWorker.release_memory))

    def abort_connections(self) -> None:
        """End the public port's active requests at once."""
        self._call_all(lambda channel: _get_frontend(channel).abort_connections())

    async def close_connections(self) -> None:
        """Give the public port's active requests a moment, and close their connections."""
        if calls := self._call_all(lambda channel: _get_frontend(channel).close_connections()):
            await asyncio.wait(calls, timeout=STOP_TIMEOUT_SECONDS)

    def pass_public_sockets(self, sockets: list[AcceptedSocket]) -> None:
        async def add_sockets(batch: list[AcceptedSocket], channel: Channel) -> None:
            await _get_frontend(channel).add_sockets(batch)

        batches = defaultdict(list)
        for accepted in sockets:
            batches[self._public_sockets.assign_job()].append(accepted)
        for worker, batch in batches.items():
            spawn_task(
                self._public_sockets.run_jobs(worker, partial(add_sockets, batch), len(batch))
            )

    def count_passed_sockets(self) -> int:
        """Return how many public sockets wait for a worker to take them."""
        return self._public_sockets.count_jobs()

    async def pass_fragment_socket(self, accepted: socket.socket, keys: PeerChannel) -> None:
        """Raises ApiError. The keys go to one worker only, or its successor would reuse nonces."""
        descriptor = Descriptor(accepted.detach())
        await self._peer_sockets.run_jobs(
            self._peer_sockets.assign_job(),
            lambda channel: channel.call(ByteWorker.serve_fragment_socket, descriptor, keys),
        )

    async def fetch_slices(self, fetch: SliceFetch) -> None:
        """Raises ApiError. A fetch whose worker ends is repeated once."""

        def run_fetch() -> Awaitable[None]:
            return self._slice_fetches.run_jobs(
                self._slice_fetches.assign_job(),
                lambda channel: channel.call(ByteWorker.fetch_slices, fetch),
            )

        try:
            await run_fetch()
        except WorkerLostError:
            await run_fetch()

    async def has_fragment_connection(
        self, node_index: int, condition: Callable[[TcpInfo], bool]
    ) -> bool:
        """Return whether any worker's connection to `node_index` meets `condition`."""
        calls = FanOut(
            {
                index: channel.call(ByteWorker.read_fragment_tcp_info, node_index)
                for index, channel in enumerate(self._channels)
            }
        )
        with suppress(TimeoutError):
            async with asyncio.timeout(TCP_INFO_TIMEOUT_SECONDS):
                await calls.wait_until(lambda: any(map(condition, calls.results.values())))
        return any(map(condition, calls.results.values()))

    async def fetch_commit_time(self) -> float:
        """Return the monotonic time of the last sync of fragments by a worker that answers."""
        calls = FanOut({i: _get_files(c).get_commit_time() for i, c in enumerate(self._channels)})
        await calls.wait_for_all(COMMIT_TIME_TIMEOUT_SECONDS)
        return max(calls.results.values(), default=-math.inf)

    async def ping_workers(self) -> WorkerHealth:
        """Return within PING_TIMEOUT_SECONDS. A ping stays pending until its worker is replaced."""
        pings = self._call_all(lambda channel: channel.call(answer_ping))
        for ping in pings:
            self._ping_times[ping] = time.monotonic()
            ping.add_done_callback(self._ping_times.pop)
        if pings:
            await asyncio.wait(pings, timeout=PING_TIMEOUT_SECONDS)
        is_complete = all(worker.is_running for worker in self.workers)
        return WorkerHealth(
            min(self._ping_times.values(), default=math.inf),
            self._replaced_at if is_complete else time.monotonic(),
        )

    async def _connect_worker(self, channel: Channel) -> None:
        if any(other.is_closed for other in self._channels):
            self._replaced_at = time.monotonic()
        writer = cast(AttemptWriter, RemoteObject(channel, "writer"))
        channel.service = self._create_services(_get_frontend(channel), writer)
        self._channels = [channel, *(other for other in self._channels if not other.is_closed)]
        await channel.call(ByteWorker.set_view, self._view)
        await _get_files(channel).set_epoch(self._epoch)

    def _call_all(self, call: Callable[[Channel], Awaitable[None]]) -> list[asyncio.Task[None]]:
        """No caller should wait for the results, because a worker may hang."""

        async def call_worker(channel: Channel) -> None:
            await call(channel)

        return [spawn_task(call_worker(channel)) for channel in self._channels]


class _Balancer:
    """Gives each job to the worker with the fewest unfinished ones, and in turn among equals.

    A worker that is busy or hangs therefore gets no further jobs while the others keep up.
    """

    def __init__(self, workers: list[WorkerProcess]) -> None:
        self._job_counts = dict.fromkeys(workers, 0)
        """The least recently chosen worker comes first."""

    def count_jobs(self) -> int:
        return sum(self._job_counts.values())

    def assign_job(self) -> WorkerProcess:
        """`run_jobs` must follow."""
        counts = self._job_counts
        worker = min(counts, key=lambda candidate: (not candidate.is_running, counts[candidate]))
        counts[worker] = counts.pop(worker) + 1
        return worker

    async def run_jobs(
        self, worker: WorkerProcess, call: Callable[[Channel], Awaitable[Result]], count: int = 1
    ) -> Result:
        """Raises WorkerLostError, or the ApiError of `call`."""
        try:
            try:
                async with asyncio.timeout(START_TIMEOUT_SECONDS):
                    channel = await worker.wait_for_channel()
            except TimeoutError:
                raise WorkerLostError("the node cannot start a byte worker") from None
            return await call(channel)
        finally:
            self._job_counts[worker] -= count


def _get_files(channel: Channel) -> FragmentFiles:
    return cast(FragmentFiles, RemoteObject(channel, "files"))


def _get_frontend(channel: Channel) -> Frontend:
    return cast(Frontend, RemoteObject(channel, "frontend"))
