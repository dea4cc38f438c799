"""Accepting peer connections, with bounds on those that have shown no certificate yet.

Nodes have addresses of their own, unlike sites, so a flood displaces only its own address.
"""

import asyncio
import socket
import ssl
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress

from petrel.rpc.addresses import create_listening_socket
from petrel.rpc.channel import Channel, accept_channel
from petrel.rpc.tasks import spawn_task

LISTEN_BACKLOG = 1024
MAX_ACCEPT_BATCH_SIZE = 256
ACCEPT_PAUSE_SECONDS = 0.25
# A peer has one handshake at a time.
MAX_HANDSHAKE_COUNT = 128
HANDSHAKE_TIMEOUT_SECONDS = 10.0
# Of one address. Its further connections in that second are closed before any TLS.
MAX_FAILURES_PER_SECOND = 32

SocketServer = Callable[[socket.socket, Channel], Awaitable[object]]
"""Takes over a socket after its handshake."""


class PeerAcceptor:
    """Listens until `close`. Raises OSError if `address` cannot be bound."""

    def __init__(
        self,
        address: tuple[str, int],
        tls_context: ssl.SSLContext,
        serve_socket: SocketServer,
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._tls_context = tls_context
        self._serve_socket = serve_socket
        self._handshakes: dict[socket.socket, str] = {}
        """The source host of each, oldest first."""
        self._failure_counts = Counter[str]()
        self._failure_second = 0
        self._socket = create_listening_socket(*address, LISTEN_BACKLOG)
        self._socket.setblocking(False)
        self._resume_accepting()

    def close(self) -> None:
        self._loop.remove_reader(self._socket)
        self._socket.close()
        for accepted in list(self._handshakes):
            self._abort_handshake(accepted)

    def _resume_accepting(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket, self._accept_batch)

    def _accept_batch(self) -> None:
        if self._failure_second != (second := int(time.monotonic())):
            self._failure_second, self._failure_counts = second, Counter()
        for _ in range(MAX_ACCEPT_BATCH_SIZE):
            try:
                accepted, (host, *_) = self._socket.accept()
            except BlockingIOError:
                return
            except OSError:  # Without descriptors, the socket would stay readable.
                self._loop.remove_reader(self._socket)
                self._loop.call_later(ACCEPT_PAUSE_SECONDS, self._resume_accepting)
                return
            if self._failure_counts[host] >= MAX_FAILURES_PER_SECOND:
                accepted.close()
                continue
            self._handshakes[accepted] = host
            spawn_task(self._complete_handshake(accepted))
            if len(self._handshakes) > MAX_HANDSHAKE_COUNT:
                self._evict_handshake()

    def _evict_handshake(self) -> None:
        """Abort the oldest of the host with the most."""
        [(host, _)] = Counter(self._handshakes.values()).most_common(1)
        self._abort_handshake(next(key for key, value in self._handshakes.items() if value == host))

    def _abort_handshake(self, accepted: socket.socket) -> None:
        self._failure_counts[self._handshakes.pop(accepted)] += 1
        with suppress(OSError):
            accepted.shutdown(socket.SHUT_RDWR)

    async def _complete_handshake(self, accepted: socket.socket) -> None:
        accepted.setblocking(False)
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                channel = await accept_channel(accepted, self._tls_context)
            self._handshakes.pop(accepted, None)
            await self._serve_socket(accepted, channel)
        except OSError:
            accepted.close()
            if host := self._handshakes.get(accepted):
                self._failure_counts[host] += 1
        finally:
            self._handshakes.pop(accepted, None)
