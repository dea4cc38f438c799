"""Accepting sockets within the descriptor limit, and holding each until its client sends a byte.

It runs in the node, so that a flood of silent sockets reaches no worker.
"""

import asyncio
import os
import resource
import select
import socket
import time
from collections import OrderedDict
from collections.abc import Callable
from typing import NamedTuple

import structlog

from petrel.rpc.addresses import create_listening_socket
from petrel.server.processes.channel import MAX_DESCRIPTOR_COUNT, Descriptor

LISTEN_BACKLOG = 4096
# Otherwise the kernel takes up to 4 MiB of each download that nobody reads.
MAX_UNSENT_BYTES = 2**18
# The number in <linux/tcp.h>. conda-forge builds Python on older headers, which lack it.
TCP_NOTSENT_LOWAT = 25
MAX_SOCKET_COUNT = 65536
# These descriptors stay free for peers, etcd and files.
RESERVED_DESCRIPTOR_COUNT = 1024
SILENCE_TIMEOUT_SECONDS = 20.0
# A client behind a CONNECT proxy sends its first byte one round trip after the accept.
SILENCE_GRACE_SECONDS = 0.5
EXPIRY_INTERVAL_SECONDS = 1.0
# This size bounds the work of one event loop iteration.
MAX_ACCEPT_BATCH_SIZE = 512
ACCEPT_PAUSE_SECONDS = 0.25
WARNING_INTERVAL_SECONDS = 60

logger = structlog.get_logger()


class AcceptedSocket(NamedTuple):
    descriptor: Descriptor
    queued_at: float
    """When its first byte was seen. All processes of a node share the monotonic clock."""
    source_host: str = ""


def get_socket_limit() -> int:
    descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    reserved_count = min(RESERVED_DESCRIPTOR_COUNT, descriptor_limit // 2)
    return min(MAX_SOCKET_COUNT, descriptor_limit - reserved_count)


def is_abandoned(descriptor: int) -> bool:
    poller = select.poll()
    poller.register(descriptor, select.POLLRDHUP)
    return bool(poller.poll(0))


def create_public_socket(bind_host: str, port: int) -> socket.socket:
    """Raises OSError."""
    listening_socket = create_listening_socket(bind_host, port, LISTEN_BACKLOG)
    listening_socket.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
    return listening_socket


class Acceptor:
    """`pass_sockets` takes over the sockets that have sent data.

    `count_passed_sockets` returns how many of them this process has not closed yet.
    """

    def __init__(
        self,
        listening_socket: socket.socket,
        pass_sockets: Callable[[list[AcceptedSocket]], None],
        count_passed_sockets: Callable[[], int],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._listening_socket = listening_socket
        self._pass_sockets = pass_sockets
        self._count_passed_sockets = count_passed_sockets
        self._silent_sockets = OrderedDict[int, tuple[float, str]]()
        """The time of the accept and the source host, by descriptor."""
        # The event loop's own poller costs six more system calls for each socket.
        self._silence_poller = select.epoll()
        self._warned_at = float("-inf")

    async def run(self) -> None:
        """Serve until cancelled; then close the listening socket and the silent ones."""
        self._listening_socket.setblocking(False)
        self._loop.add_reader(self._silence_poller, self._pass_readable_sockets)
        try:
            await asyncio.gather(self._accept_sockets(), self._expire_sockets())
        finally:
            self._loop.remove_reader(self._listening_socket)
            self._listening_socket.close()
            self._loop.remove_reader(self._silence_poller)
            self._silence_poller.close()
            while self._close_silent_socket(0):
                pass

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
        socket_limit, passed_count, reason = get_socket_limit(), self._count_passed_sockets(), None
        for _ in range(MAX_ACCEPT_BATCH_SIZE):
            if len(self._silent_sockets) + passed_count >= socket_limit:
                reason = f"{socket_limit} sockets are open, the most that RLIMIT_NOFILE allows"
                if not self._close_silent_socket(SILENCE_GRACE_SECONDS):
                    break
            try:
                # `accept` also builds a socket object, which doubles the cost of a silent one.
                descriptor, address = self._listening_socket._accept()  # type: ignore[attr-defined]
            except BlockingIOError:
                break
            except OSError as error:
                return f"accept failed: {error.strerror}"
            self._silent_sockets[descriptor] = time.monotonic(), address[0]
            self._silence_poller.register(descriptor, select.EPOLLIN | select.EPOLLONESHOT)
        return reason

    def _close_silent_socket(self, min_age_seconds: float) -> bool:
        """Close the oldest. Return False if none has reached `min_age_seconds`."""
        oldest = next(iter(self._silent_sockets), None)
        if oldest is None or time.monotonic() - self._silent_sockets[oldest][0] < min_age_seconds:
            return False
        del self._silent_sockets[oldest]
        os.close(oldest)
        return True

    def _pass_readable_sockets(self) -> None:
        sockets, now = [], time.monotonic()
        for number, _ in self._silence_poller.poll(0, MAX_DESCRIPTOR_COUNT):
            # A subprocess that is being started keeps a closed socket in the poller for a moment.
            if (silent := self._silent_sockets.pop(number, None)) is None:
                continue
            # The worker's duplicate would keep the socket in the poller.
            self._silence_poller.unregister(number)
            if is_abandoned(number):
                os.close(number)
            else:
                sockets.append(AcceptedSocket(Descriptor(number), now, silent[1]))
        self._pass_sockets(sockets)

    async def _expire_sockets(self) -> None:
        while True:
            await asyncio.sleep(EXPIRY_INTERVAL_SECONDS)
            while self._close_silent_socket(SILENCE_TIMEOUT_SECONDS):
                pass
