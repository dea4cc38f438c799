"""Starting the TLS handshakes of a worker's sockets in turn, and closing expired connections.

A socket that waits here is a bare descriptor, without TLS state. The source address sets no limit,
because all sites may share one. It only orders the handshakes when they have to wait.
"""

import asyncio
import socket
import time
from collections import deque
from collections.abc import Callable

from petrel.server.listener.acceptor import (
    EXPIRY_INTERVAL_SECONDS,
    AcceptedSocket,
    close_oldest_socket,
    get_socket_limit,
    is_abandoned,
)
from petrel.server.listener.registry import ConnectionRegistry

DEFERRED_CLOSE_SECONDS = 30.0
# This size bounds the work of one event loop iteration.
MAX_HANDSHAKE_BATCH_SIZE = 32
HANDSHAKE_PAUSE_SECONDS = 0.01
DELAY_REPORT_INTERVAL_SECONDS = 0.1


class HandshakeQueue:
    """`start_connection` takes over a socket, its address and its wait.

    `report_delay` takes the wait of the oldest socket, for as long as any waits.
    """

    def __init__(
        self,
        registry: ConnectionRegistry,
        start_connection: Callable[[socket.socket, str, float], None],
        report_delay: Callable[[float], None],
    ) -> None:
        self._registry = registry
        self._start_connection = start_connection
        self._report_delay = report_delay
        self._queue = deque[AcceptedSocket]()
        self._suspect_queue = deque[AcceptedSocket]()
        self._is_queued = asyncio.Event()
        self._has_sockets = asyncio.Event()
        self._turn_count = 0
        self._reported_at = 0.0

    def add_sockets(self, sockets: list[AcceptedSocket]) -> None:
        """At the descriptor limit, a socket replaces an unused one, or else is closed."""
        socket_limit = get_socket_limit() - self._registry.bulk_count
        for accepted in sockets:
            if self._count_sockets() < socket_limit or self._release_descriptor():
                is_suspect = self._registry.is_suspect(accepted.address)
                (self._suspect_queue if is_suspect else self._queue).append(accepted)
        self._is_queued.set()
        self._has_sockets.set()

    async def run(self) -> None:
        await asyncio.gather(self._start_handshakes(), self._expire_connections())

    def _count_sockets(self) -> int:
        registry, waiting_count = self._registry, len(self._queue) + len(self._suspect_queue)
        return waiting_count + len(registry.connections) + len(registry.deferred_closes)

    def _release_descriptor(self) -> bool:
        if close_oldest_socket(self._registry.deferred_closes, 0) is not None:
            return True
        if len(self._suspect_queue) > len(self._registry.connections):
            self._suspect_queue.popleft()
            return True
        return self._registry.evict_unused_connection()

    async def _start_handshakes(self) -> None:
        while True:
            await self._is_queued.wait()
            now, queues = time.monotonic(), filter(None, (self._queue, self._suspect_queue))
            queued_at = min((queue[0].queued_at for queue in queues), default=now)
            if now > max(queued_at, self._reported_at) + DELAY_REPORT_INTERVAL_SECONDS:
                self._reported_at = now
                self._report_delay(now - queued_at)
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
        if not is_abandoned(descriptor.fileno()):
            accepted = socket.socket(fileno=descriptor.detach())
            accepted.setblocking(False)
            self._start_connection(accepted, address, time.monotonic() - queued_at)

    async def _expire_connections(self) -> None:
        deferred_closes = self._registry.deferred_closes
        while True:
            await self._has_sockets.wait()
            await asyncio.sleep(EXPIRY_INTERVAL_SECONDS)
            while close_oldest_socket(deferred_closes, DEFERRED_CLOSE_SECONDS) is not None:
                pass
            self._registry.abort_expired_connections()
            if self._count_sockets() == 0:
                self._has_sockets.clear()
