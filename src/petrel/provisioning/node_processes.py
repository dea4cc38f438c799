"""Starting and stopping `petrel node run` processes on this machine."""

import signal
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path
from typing import IO

STOP_TIMEOUT_SECONDS = 20


def start_node_process(
    node_path: Path, log: IO[bytes] | None = None, python: str = sys.executable
) -> subprocess.Popen[bytes]:
    command = [python, "-m", "petrel", "node", "run", str(node_path)]
    return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def stop_node_processes(processes: Iterable[subprocess.Popen[bytes]]) -> None:
    """Send SIGTERM, also to suspended processes, and SIGKILL after STOP_TIMEOUT_SECONDS."""
    processes = list(processes)
    for process in processes:
        process.terminate()
        process.send_signal(signal.SIGCONT)
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    for process in processes:
        try:
            process.wait(max(0, deadline - time.monotonic()))
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
