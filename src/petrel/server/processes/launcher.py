"""The process that forks a node's workers.

A node with threads cannot fork safely, and a new interpreter would import for a second, share no
memory, and run other code after an upgrade of the package. So the node forks the launcher before
it starts any thread, and the launcher forks each worker.

Invariant: the kernel kills the launcher when the node ends, and each worker when the launcher does.
"""

import asyncio
import ctypes
import os
import signal
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol

import psutil
import structlog
import uvloop

from petrel.protocol.errors import PetrelError
from petrel.server.processes.channel import Channel

PR_SET_PDEATHSIG = 1
PR_SET_NAME = 15
MAX_NAME_SIZE = 8
PROCESS_ID_SIZE = 4
NAME_PREFIX = "petrel-"
"""`ps` and `top` show a process of the node under this prefix and its name."""

logger = structlog.get_logger()


class Launcher(Protocol):
    worker_ids: set[int]
    """The process IDs of the workers that `kill_worker` has not ended."""

    async def start_worker(self, name: str) -> tuple[int, socket.socket]:
        """Return a new process's ID, and a connection to its `serve_channel`. Raises OSError."""

    def kill_worker(self, process_id: int) -> None: ...


class ForkingLauncher:
    """Construct it after the imports, and before the process has a thread, a lock or a port."""

    def __init__(self) -> None:
        self.worker_ids: set[int] = set()
        self._requests, requests = socket.socketpair(type=socket.SOCK_SEQPACKET)

        def serve_requests() -> None:
            self._requests.close()
            _serve_requests(requests)

        with requests:
            self._process_id = _fork_process("launcher", serve_requests)
        self._requests.setblocking(False)

    def close(self) -> None:
        """End the launcher, and so every worker."""
        os.kill(self._process_id, signal.SIGKILL)
        os.waitpid(self._process_id, 0)
        self._requests.close()

    async def watch_launcher(self) -> None:
        """Raise PetrelError once the launcher has ended, because no worker can start then."""
        with suppress(ConnectionError):
            await asyncio.get_running_loop().sock_recv(self._requests, 1)
        raise PetrelError("the launcher of the node's worker processes has ended")

    async def start_worker(self, name: str) -> tuple[int, socket.socket]:
        connection, worker_connection = socket.socketpair()
        try:
            with worker_connection:
                socket.send_fds(self._requests, [name.encode()], [worker_connection.fileno()])
            connection.setblocking(False)
            reply = await asyncio.get_running_loop().sock_recv(connection, PROCESS_ID_SIZE)
            if not reply:
                raise OSError("the launcher could not fork")
        except BaseException:
            connection.close()
            raise
        self.worker_ids.add(process_id := int.from_bytes(reply))
        return process_id, connection

    def kill_worker(self, process_id: int) -> None:
        self.worker_ids.discard(process_id)
        with suppress(psutil.NoSuchProcess):
            # The ID of a worker that has ended may belong to another process by now.
            if (process := psutil.Process(process_id)).ppid() == self._process_id:
                process.kill()


async def serve_channel(connection: socket.socket) -> None:
    """Answer the node's calls until it closes the channel. The first call creates the service."""
    channel = Channel(connection)
    channel.service = channel
    try:
        await channel.wait_until_closed()
    finally:
        channel.close()


def _serve_requests(requests: socket.socket) -> None:
    # A terminal or a service manager signals every process of the node, but only the node decides.
    for stop_signal in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(stop_signal, signal.SIG_IGN)
    signal.signal(signal.SIGCHLD, _reap_workers)

    def run_worker() -> None:
        requests.close()
        # `uvloop.run` would wait for the tasks and threads that remain.
        uvloop.new_event_loop().run_until_complete(serve_channel(connection))

    while True:
        name, descriptors, _, _ = socket.recv_fds(requests, MAX_NAME_SIZE, 1)
        if not name:
            return
        for descriptor in descriptors:
            # If the fork fails, the node sees a closed channel and asks again.
            with socket.socket(fileno=descriptor) as connection, suppress(OSError):
                process_id = _fork_process(name.decode(), run_worker)
                # The worker writes nothing until the node, which waits for this ID, has called it.
                connection.sendall(process_id.to_bytes(PROCESS_ID_SIZE))


def _reap_workers(*_: object) -> None:
    """Waiting for a worker adds its CPU time to the launcher's counters, for the metrics."""
    with suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


def _fork_process(name: str, run: Callable[[], None]) -> int:
    """Return the ID of a child process that calls `run` and exits. Raises OSError."""
    parent_id = os.getpid()
    if process_id := os.fork():
        return process_id
    try:
        libc = ctypes.CDLL(None)
        libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        libc.prctl(PR_SET_NAME, (NAME_PREFIX + name).encode())
        if os.getppid() == parent_id:  # The parent may have ended before the first call.
            run()
        os._exit(0)
    except BaseException:
        logger.exception("process failed", name=name)
    finally:
        os._exit(1)
