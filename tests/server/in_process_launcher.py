"""A launcher whose workers are tasks of the caller's event loop, behind real channels."""

from petrel.rpc.tasks import spawn_task
from petrel.server.processes.launcher import serve_channel


class InProcessLauncher:
    def start_worker(self, name, connection):
        spawn_task(serve_channel(connection.dup()))

    def kill_worker(self, process_id):
        """A worker's task ends when the supervisor closes its channel."""
