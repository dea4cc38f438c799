"""One real node process, with its own network namespace, disk and wall clock."""

import os
import signal
import struct
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from petrel.server.config import NodeDirectory
from tests.faults.testbed.commands import run_command
from tests.faults.testbed.disk import Disk
from tests.faults.testbed.isolation import REPOSITORY_DIRECTORY, RUNTIME_DIRECTORY
from tests.faults.testbed.network import build_namespace_prefix
from tests.faults.testbed.orphans import EXIT_TIMEOUT_SECONDS, wait_until_orphans_exit
from tests.faults.testbed.tracer import tamper_with_syncs

STOP_TIMEOUT_SECONDS = 5


def compile_clock_library() -> Path:
    library_path = RUNTIME_DIRECTORY / "clock_offset.so"
    source_path = Path(__file__).with_name("clock_offset.c")
    run_command("cc", "-O2", "-shared", "-fPIC", "-o", library_path, source_path)
    return library_path


class Node:
    """`patch_name` selects a function of `node_patches.py` to apply inside the process.

    A change of `patch_name`, `python` or `environment` takes effect at the next start.
    """

    def __init__(self, node_path: Path, log_path: Path, clock_library_path: Path, patch_name=None):
        config = NodeDirectory(node_path).config
        self.index = config.node_index
        self.address = config.nodes[self.index]
        self.log_path = log_path
        self.disk = Disk(RUNTIME_DIRECTORY / f"disk-{self.index}")
        self.process: subprocess.Popen | None = None
        self._clock_path = RUNTIME_DIRECTORY / f"clock-{self.index}"
        self._clock_path.write_bytes(bytes(8))
        self.patch_name = patch_name
        self.python = sys.executable
        self.environment = os.environ | {
            "PYTHONFAULTHANDLER": "1",
            "LD_PRELOAD": str(clock_library_path),
            "CLOCK_OFFSET_PATH": str(self._clock_path),
        }
        self._arguments = ["node", "run", node_path, "--data-directory", self.disk.data_directory]

    @property
    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def start(self):
        assert not self.is_running, f"node {self.index} is already running"
        module = ["tests.faults.node_patches", self.patch_name] if self.patch_name else ["petrel"]
        command = [*build_namespace_prefix(self.index), self.python, "-m", *module]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                [*command, *self._arguments],
                cwd=REPOSITORY_DIRECTORY,
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def list_processes(self) -> list[psutil.Process]:
        """Return the node's process and its descendants, if they run."""
        if not self.is_running:
            return []
        parent = psutil.Process(self.process.pid)
        return [parent, *parent.children(recursive=True)]

    def find_processes(self, name: str) -> list[psutil.Process]:
        """Return the descendants named `etcd`, `petrel-bytes` or `petrel-compute`."""
        found = []
        for process in self.list_processes()[1:]:
            with suppress(psutil.NoSuchProcess):
                if process.name() == name:
                    found.append(process)
        return found

    @contextmanager
    def pause(self, includes_etcd=True):
        processes = self.list_processes()[:1]
        _stop_processes(processes)
        if includes_etcd:
            # Only a stopped node's list of children is complete.
            processes = self.list_processes()
            _stop_processes(processes)
        try:
            yield
        finally:
            _send_signal(processes, signal.SIGCONT)

    def set_clock_offset(self, offset_seconds: int):
        with self._clock_path.open("r+b") as file:
            file.write(struct.pack("q", offset_seconds))

    def tamper_with_syncs(self, injection: str):
        return tamper_with_syncs([process.pid for process in self.list_processes()], injection)


def kill_nodes(nodes: list[Node]):
    """Send SIGKILL to each node but not to its etcd member or workers, which must exit with it."""
    _stop_processes([process for node in nodes for process in node.list_processes()[:1]])
    children = [process for node in nodes for process in node.list_processes()[1:]]
    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.process.wait(EXIT_TIMEOUT_SECONDS)
        node.process = None
    deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
    while running := [child for child in children if child.is_running()]:
        assert time.monotonic() < deadline, f"{running} did not exit with the node"
        time.sleep(0.002)
    wait_until_orphans_exit()  # A node may have exited by itself before its children were listed.


def _stop_processes(processes):
    """Return once every thread has stopped; the others run until one has handled the signal."""
    _send_signal(processes, signal.SIGSTOP)
    # A parent that waits in vfork for a stopped child never stops, but it does not run either.
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    for process in processes:
        while _has_running_thread(process) and time.monotonic() < deadline:
            time.sleep(0.001)


def _has_running_thread(process: psutil.Process) -> bool:
    try:
        states = {psutil.Process(thread.id).status() for thread in process.threads()}
    except psutil.NoSuchProcess:
        return process.is_running()
    return not states <= {psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE}


def _send_signal(processes, signal_number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)
