"""A launcher whose workers are tasks of the caller's event loop, behind real channels."""

import os
import socket

from petrel.rpc.tasks import spawn_task
from petrel.server.processes.launcher import serve_channel


class InProcessLauncher:
    worker_ids = frozenset()

    async def start_worker(self, name):
        connection, worker_connection = socket.socketpair()
        spawn_task(serve_channel(worker_connection))
        return os.getpid(), connection

    def kill_worker(self, process_id):
        """A worker's task ends when the supervisor closes its channel."""
