"""Starting the TLS handshakes of a worker's sockets in turn, and closing expired connections.

A socket that waits here is a bare descriptor, without TLS state. Its source address decides only
the order and the use of reserve slots, because all sites may share one.
"""

import asyncio
import socket
import time
from collections import OrderedDict, deque
from collections.abc import Callable

from petrel.server.listener.acceptor import (
    EXPIRY_INTERVAL_SECONDS,
    AcceptedSocket,
    get_socket_limit,
    is_abandoned,
)
from petrel.server.listener.registry import ConnectionRegistry

# This size bounds the work of one event loop iteration.
MAX_HANDSHAKE_BATCH_SIZE = 32
MAX_SKIPPED_HOST_COUNT = 32
HANDSHAKE_PAUSE_SECONDS = 0.01
DELAY_REPORT_INTERVAL_SECONDS = 0.1


class WaitingSockets:
    """Alternates between the oldest socket and a round robin over the source hosts.

    The round robin bounds the delay by a flood from few other hosts. The oldest socket keeps many
    flooding hosts from starving the sites that share one.
    """

    def __init__(self) -> None:
        self._by_age = OrderedDict[AcceptedSocket, None]()
        self._by_host = OrderedDict[str, deque[AcceptedSocket]]()
        self._is_round_robin = True

    def __len__(self) -> int:
        return len(self._by_age)

    def add_socket(self, accepted: AcceptedSocket) -> None:
        self._by_age[accepted] = None
        self._by_host.setdefault(accepted.source_host, deque()).append(accepted)

    def get_oldest_socket(self) -> AcceptedSocket:
        return next(iter(self._by_age))

    def pop_socket(self, admit_host: Callable[[str], bool]) -> AcceptedSocket | None:
        """Skip the hosts that `admit_host` refuses. The next call continues after them."""
        for _ in range(MAX_SKIPPED_HOST_COUNT):
            if admit_host(host := self._select_next_host()):
                del self._by_age[accepted := self._by_host[host].popleft()]
                if not self._by_host[host]:
                    del self._by_host[host]
                return accepted
        return None

    def _select_next_host(self) -> str:
        self._is_round_robin = not self._is_round_robin
        if not self._is_round_robin:
            return self.get_oldest_socket().source_host
        self._by_host.move_to_end(host := next(iter(self._by_host)))
        return host


class HandshakeQueue:
    """`start_connection` takes over a socket, with its source host and its wait.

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
        self._queue = WaitingSockets()
        self._is_queued = asyncio.Event()
        self._has_sockets = asyncio.Event()
        self._reported_at = 0.0

    def add_sockets(self, sockets: list[AcceptedSocket]) -> None:
        """At the descriptor limit, a socket replaces an unused one, or else is closed."""
        socket_limit = get_socket_limit() - self._registry.bulk_count
        for accepted in sockets:
            if self._count_sockets() < socket_limit or self._registry.evict_unused_connection():
                self._queue.add_socket(accepted)
        self._is_queued.set()
        self._has_sockets.set()

    async def run(self) -> None:
        await asyncio.gather(self._start_handshakes(), self._expire_connections())

    def _count_sockets(self) -> int:
        return len(self._queue) + len(self._registry.connections)

    async def _start_handshakes(self) -> None:
        while True:
            await self._is_queued.wait()
            for _ in range(MAX_HANDSHAKE_BATCH_SIZE):
                if not self._queue:
                    self._is_queued.clear()
                    break
                self._report_oldest_wait()
                if not (self._registry.has_handshake_time() and self._start_next_handshake()):
                    await asyncio.sleep(HANDSHAKE_PAUSE_SECONDS)
                    break
            await asyncio.sleep(0)

    def _start_next_handshake(self) -> bool:
        """Return whether a socket had a slot. An abandoned one closes with its last reference."""
        if (waiting := self._queue.pop_socket(self._registry.free_anonymous_slot)) is None:
            return False
        descriptor, queued_at, source_host = waiting
        if not is_abandoned(descriptor.fileno()):
            accepted = socket.socket(fileno=descriptor.detach())
            accepted.setblocking(False)
            self._start_connection(accepted, source_host, time.monotonic() - queued_at)
        return True

    def _report_oldest_wait(self) -> None:
        now, queued_at = time.monotonic(), self._queue.get_oldest_socket().queued_at
        if now > max(queued_at, self._reported_at) + DELAY_REPORT_INTERVAL_SECONDS:
            self._reported_at = now
            self._report_delay(now - queued_at)

    async def _expire_connections(self) -> None:
        while True:
            await self._has_sockets.wait()
            await asyncio.sleep(EXPIRY_INTERVAL_SECONDS)
            self._registry.abort_expired_connections()
            if self._count_sockets() == 0:
                self._has_sockets.clear()
