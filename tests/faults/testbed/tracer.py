"""System call injection with strace."""

import os
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from tests.faults.testbed.commands import COMMAND_TIMEOUT_SECONDS

DETACH_TIMEOUT_SECONDS = 1


@contextmanager
def trace_processes(process_ids: list[int], *options: str):
    """Apply strace's `options` to every thread of the processes, and to their new children."""
    status_paths = [
        path / "status" for number in process_ids for path in Path(f"/proc/{number}").glob("task/*")
    ]
    command = ["strace", "--follow-forks", "--output", os.devnull, "--quiet=all", *options]
    tracer = subprocess.Popen([*command, *(f"--attach={number}" for number in process_ids)])
    try:
        deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
        while untraced_paths := [path for path in status_paths if _is_untraced(path)]:
            assert tracer.poll() is None and time.monotonic() < deadline, (
                f"strace did not attach to {untraced_paths}"
            )
            time.sleep(0.002)
        yield
    finally:
        _stop_tracer(tracer)


def tamper_with_syncs(process_ids: list[int], injection: str):
    """Apply an strace injection, such as `error=EIO`, to fsync and fdatasync."""
    return trace_processes(
        process_ids, "--trace=fsync,fdatasync", f"--inject=fsync,fdatasync:{injection}"
    )


def _is_untraced(status_path: Path) -> bool:
    try:
        status = status_path.read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return "TracerPid:\t0\n" in status and "State:\tZ" not in status


def _stop_tracer(tracer: subprocess.Popen):
    """End strace, also if it deadlocks.

    On SIGTERM it waits for each tracee in turn to stop. A parent in vfork cannot stop while its
    child awaits strace. After SIGKILL the kernel detaches all tracees, but can lose a signal that
    strace was forwarding, so SIGTERM comes first.
    """
    tracer.terminate()
    try:
        tracer.wait(DETACH_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        tracer.kill()
        tracer.wait(COMMAND_TIMEOUT_SECONDS)
