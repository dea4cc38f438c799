"""The etcd members and workers of nodes that have exited, which process 1 of the run inherits."""

import os
import time

import psutil

EXIT_TIMEOUT_SECONDS = 60


def wait_until_orphans_exit():
    """Return once process 1 has reaped every orphan, and so their files are closed.

    A node's children exit after it, also if the node was not killed but exited by itself.
    """
    deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
    while orphans := [child for child in psutil.Process(1).children() if child.pid != os.getpid()]:
        assert time.monotonic() < deadline, f"{orphans} did not exit with their node"
        time.sleep(0.002)
