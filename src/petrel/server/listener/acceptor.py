"""Accepting sockets within the descriptor limit, and starting their TLS handshakes in turn.

A socket that waits here is a bare descriptor, without TLS state. The source address sets no limit,
because all sites may share one. It only orders the handshakes when they have to wait.
"""

import asyncio
import os
import resource
import select
import socket
import time
from collections import OrderedDict, deque
from collections.abc import Callable
from typing import NamedTuple

import structlog

from petrel.server.listener.registry import ConnectionRegistry

MAX_SOCKET_COUNT = 65536
# For peers, etcd and files, beside one for each upload's temporary file.
RESERVED_DESCRIPTOR_COUNT = 1024
SILENCE_TIMEOUT_SECONDS = 20.0
# A client behind a CONNECT proxy sends its first byte one round trip after the accept.
SILENCE_GRACE_SECONDS = 0.5
PARKING_SECONDS = 30.0
EXPIRY_INTERVAL_SECONDS = 1.0
# Each bounds the work of one event loop iteration.
MAX_ACCEPT_BATCH_SIZE = 512
MAX_HANDSHAKE_BATCH_SIZE = 32
ACCEPT_PAUSE_SECONDS = 0.25
HANDSHAKE_PAUSE_SECONDS = 0.01
WARNING_INTERVAL_SECONDS = 60

logger = structlog.get_logger()


def get_socket_limit() -> int:
    descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    reserved_count = min(RESERVED_DESCRIPTOR_COUNT, descriptor_limit // 2)
    return min(MAX_SOCKET_COUNT, descriptor_limit - reserved_count)


class _QueuedSocket(NamedTuple):
    descriptor: int
    address: str
    queued_at: float


class Acceptor:
    """`start_connection` takes over a socket that has sent data, its address and its wait.

    `record_queue_delay` takes the wait of the oldest socket, for as long as any waits.
    """

    def __init__(
        self,
        listening_socket: socket.socket,
        registry: ConnectionRegistry,
        start_connection: Callable[[socket.socket, str, float], None],
        record_queue_delay: Callable[[float], None],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._listening_socket = listening_socket
        self._registry = registry
        self._start_connection = start_connection
        self._record_queue_delay = record_queue_delay
        self._silent_since = OrderedDict[int, float]()
        self._silent_addresses: dict[int, str] = {}
        # The event loop's own poller costs six more system calls for each socket.
        self._silence_poller = select.epoll()
        self._queue = deque[_QueuedSocket]()
        self._suspect_queue = deque[_QueuedSocket]()
        self._is_queued = asyncio.Event()
        self._turn_count = 0
        self._warned_at = float("-inf")

    async def run(self) -> None:
        """Serve until cancelled; then close the listening socket and the waiting ones."""
        self._listening_socket.setblocking(False)
        self._loop.add_reader(self._silence_poller, self._queue_handshakes)
        try:
            await asyncio.gather(
                self._accept_sockets(), self._start_handshakes(), self._expire_connections()
            )
        finally:
            self._loop.remove_reader(self._listening_socket)
            self._listening_socket.close()
            self._loop.remove_reader(self._silence_poller)
            self._silence_poller.close()
            self._close_old_sockets(0, 0)
            for queued in self._queue + self._suspect_queue:
                os.close(queued.descriptor)

    async def _accept_sockets(self) -> None:
        is_readable = asyncio.Event()
        while True:
            is_readable.clear()
            self._loop.add_reader(self._listening_socket, is_readable.set)
            await is_readable.wait()
            self._loop.remove_reader(self._listening_socket)
            if reason := self._accept_batch():
                if time.monotonic() > self._warned_at + WARNING_INTERVAL_SECONDS:
                    self._warned_at = time.monotonic()
                    logger.warning("public connections limited", reason=reason)
                await asyncio.sleep(ACCEPT_PAUSE_SECONDS)

    def _accept_batch(self) -> str | None:
        """Return why accepting must pause, if it must. The kernel's backlog then holds the rest."""
        socket_limit, reason = get_socket_limit() - self._registry.bulk_count, None
        for _ in range(MAX_ACCEPT_BATCH_SIZE):
            if self._count_sockets() >= socket_limit:
                reason = f"{socket_limit} sockets are open, the most that RLIMIT_NOFILE allows"
                if not self._release_descriptor():
                    break
            try:
                # `accept` also builds a socket object, which doubles the cost of a silent one.
                descriptor, (address, *_) = self._listening_socket._accept()  # type: ignore[attr-defined]
            except BlockingIOError:
                break
            except OSError as error:
                return f"accept failed: {error.strerror}"
            self._silent_since[descriptor] = time.monotonic()
            self._silent_addresses[descriptor] = address
            self._silence_poller.register(descriptor, select.EPOLLIN | select.EPOLLONESHOT)
        return reason

    def _count_sockets(self) -> int:
        waiting_count = len(self._silent_since) + len(self._queue) + len(self._suspect_queue)
        return waiting_count + len(self._registry.connections) + len(self._registry.parked_since)

    def _release_descriptor(self) -> bool:
        if self._close_oldest_socket(self._silent_since, SILENCE_GRACE_SECONDS):
            return True
        if self._silent_since:  # They will soon pass their grace period.
            return False
        if self._close_oldest_socket(self._registry.parked_since, 0):
            return True
        if len(self._suspect_queue) > len(self._registry.connections):
            os.close(self._suspect_queue.popleft().descriptor)
            return True
        return self._registry.evict_unused_connection()

    def _close_old_sockets(self, silence_seconds: float, parking_seconds: float) -> None:
        while self._close_oldest_socket(self._silent_since, silence_seconds):
            pass
        while self._close_oldest_socket(self._registry.parked_since, parking_seconds):
            pass

    def _close_oldest_socket(
        self, start_times: OrderedDict[int, float], min_age_seconds: float
    ) -> bool:
        """Return False if none has reached `min_age_seconds`."""
        oldest = next(iter(start_times), None)
        if oldest is None or time.monotonic() - start_times[oldest] < min_age_seconds:
            return False
        del start_times[oldest]
        self._silent_addresses.pop(oldest, None)
        os.close(oldest)
        return True

    def _queue_handshakes(self) -> None:
        for descriptor, _ in self._silence_poller.poll(0):
            # A subprocess that is being started keeps a closed socket in the poller for a moment.
            if (address := self._silent_addresses.pop(descriptor, None)) is None:
                continue
            del self._silent_since[descriptor]
            if _is_abandoned(descriptor):
                os.close(descriptor)
                continue
            queue = self._suspect_queue if self._registry.is_suspect(address) else self._queue
            queue.append(_QueuedSocket(descriptor, address, time.monotonic()))
            self._is_queued.set()

    async def _start_handshakes(self) -> None:
        while True:
            await self._is_queued.wait()
            for queue in filter(None, (self._queue, self._suspect_queue)):
                self._record_queue_delay(time.monotonic() - queue[0].queued_at)
            for _ in range(MAX_HANDSHAKE_BATCH_SIZE):
                if not (self._queue or self._suspect_queue):
                    self._is_queued.clear()
                    break
                if not self._registry.can_start_handshake():
                    await asyncio.sleep(HANDSHAKE_PAUSE_SECONDS)
                    break
                self._start_next_handshake()
            await asyncio.sleep(0)

    def _start_next_handshake(self) -> None:
        self._turn_count += 1
        # Sites may share a suspect address, so its oldest socket gets every eighth turn.
        is_suspect_turn = self._turn_count % 8 == 0 and self._suspect_queue
        queue = self._suspect_queue if is_suspect_turn or not self._queue else self._queue
        # A liveness probe cannot wait for a long queue, so every second turn goes to the newest.
        is_newest_first = len(queue) > MAX_HANDSHAKE_BATCH_SIZE and self._turn_count % 2 == 1
        descriptor, address, queued_at = queue.pop() if is_newest_first else queue.popleft()
        if _is_abandoned(descriptor):
            os.close(descriptor)
        else:
            accepted = socket.socket(fileno=descriptor)
            accepted.setblocking(False)
            self._start_connection(accepted, address, time.monotonic() - queued_at)

    async def _expire_connections(self) -> None:
        while True:
            await asyncio.sleep(EXPIRY_INTERVAL_SECONDS)
            self._close_old_sockets(SILENCE_TIMEOUT_SECONDS, PARKING_SECONDS)
            self._registry.abort_expired_connections()


def _is_abandoned(descriptor: int) -> bool:
    poller = select.poll()
    poller.register(descriptor, select.POLLRDHUP)
    return bool(poller.poll(0))
