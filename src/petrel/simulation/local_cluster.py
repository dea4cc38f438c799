"""A cluster of real node processes on the loopback interface, for demos and tests."""

import secrets
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Iterable, Mapping, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, Self

import psutil
import urllib3

from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import Credentials, read_credentials
from petrel.protocol.errors import PetrelError
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.provisioning.cluster_directory import ADMIN_CREDENTIALS_FILE, get_node_path
from petrel.provisioning.node_addresses import LOOPBACK_HOST, PORTS_PER_NODE, plan_addresses
from petrel.provisioning.node_processes import start_node_process, stop_node_processes

BASE_PORTS = range(10_000, 31_000, PORTS_PER_NODE)
"""Below the ephemeral range, so that no outgoing connection takes a stopped node's port."""

READY_TIMEOUT_SECONDS = 180
OPERATOR_RETRY_SECONDS = 60


class ClusterStartError(PetrelError):
    """A node exited or did not become ready."""


class LocalCluster:
    """The constructor initialises `directory`; entering the context starts every node."""

    def __init__(
        self,
        directory: Path,
        node_count: int = 3,
        image_count: int = 1000,
        finding_count: int = 4,
        settings: Mapping[str, Any] | None = None,
        proxy_set_path: Path | None = None,
        python: str | Path = sys.executable,
        spare_node_count: int = 0,
        regions: Sequence[str] = (),
        label_type: str | None = None,
    ) -> None:
        """`proxy_set_path` replaces the synthetic set; `python` runs `cluster init` and nodes.

        `spare_node_count` reserves the ports of nodes that `petrel node add` creates later.
        """
        self.directory = Path(directory)
        self.node_count = node_count
        self.python = str(python)
        self.base_port, self._exit_stack = reserve_ports(node_count + spare_node_count)
        options = [f"--nodes={node_count}", f"--base-port={self.base_port}"]
        if regions:
            options.append(f"--regions={','.join(regions)}")
        if label_type:
            options.append(f"--label-type={label_type}")
        if proxy_set_path:
            options.append(f"--proxy-set={proxy_set_path}")
        else:
            options += [f"--images={image_count}", f"--findings={finding_count}"]
        for name, value in (settings or {}).items():
            options.append(f"--set={name}={'null' if value is None else value}")
        command = [self.python, "-m", "petrel", "cluster", "init", str(self.directory), *options]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode:
            self._exit_stack.close()
            raise ClusterStartError(f"petrel cluster init failed: {result.stderr}")
        self.addresses = plan_addresses(
            [LOOPBACK_HOST] * (node_count + spare_node_count), self.base_port
        )
        self.admin_credentials_path = self.directory / ADMIN_CREDENTIALS_FILE
        self.admin_credentials = read_credentials(self.admin_credentials_path)
        self.operator = self._exit_stack.enter_context(
            OperatorClient.from_credentials(
                self.admin_credentials_path, retry_seconds=OPERATOR_RETRY_SECONDS, task=DEFAULT_TASK
            )
        )
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        with ExitStack() as cleanup:
            cleanup.callback(self.stop)
            for node_index in range(self.node_count):
                self.start_node(node_index)
            self.wait_until_ready()
            cleanup.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def stop(self) -> None:
        stop_node_processes(self._processes.values())
        self._exit_stack.close()

    def add_sites(
        self, names: Sequence[str], rosters: Sequence[Sequence[str] | None] | None = None
    ) -> list[Credentials]:
        """Enrol sites. A roster lists the approved findings by name; None approves all."""
        return self.operator.add_sites(names, rosters)

    def get_node_directory(self, node_index: int) -> Path:
        return get_node_path(self.directory, node_index)

    def get_data_directory(self, node_index: int) -> Path:
        return self.get_node_directory(node_index) / "data"

    def get_log_path(self, node_index: int) -> Path:
        return self.directory / f"node-{node_index}.log"

    def get_process_id(self, node_index: int) -> int:
        return self._processes[node_index].pid

    def is_running(self, node_index: int) -> bool:
        return node_index in self._processes and self._processes[node_index].poll() is None

    def start_node(self, node_index: int) -> None:
        """Start the node's process without waiting for it to become ready."""
        if self.is_running(node_index):
            raise ClusterStartError(f"node {node_index} is already running")
        with self.get_log_path(node_index).open("ab") as log:
            node_path = self.get_node_directory(node_index)
            self._processes[node_index] = start_node_process(node_path, log, self.python)

    def kill_node(self, node_index: int) -> None:
        """Send SIGKILL to the node; return once none of its processes can write."""
        process = self._processes[node_index]
        children = (
            psutil.Process(process.pid).children(recursive=True) if process.poll() is None else []
        )
        process.kill()
        process.wait()
        for child in children:
            with suppress(psutil.NoSuchProcess):
                child.kill()
                while child.status() != psutil.STATUS_ZOMBIE or child.num_threads() > 1:
                    time.sleep(0.005)

    def wait_until_ready(
        self, indices: Iterable[int] | None = None, timeout: float = READY_TIMEOUT_SECONDS
    ) -> None:
        """Wait for `/readyz` of the given nodes, by default all. Raises ClusterStartError."""
        deadline = time.monotonic() + timeout
        context = ssl.create_default_context(cadata=self.admin_credentials.ca_certificate)
        with urllib3.PoolManager(ssl_context=context, retries=False, timeout=5) as pool:
            for node_index in range(self.node_count) if indices is None else indices:
                while reason := _get_unready_reason(pool, self.addresses[node_index].endpoint):
                    self._check_running(node_index)
                    if time.monotonic() > deadline:
                        raise self._create_error(node_index, f"is not ready: {reason}")
                    time.sleep(0.05)

    def _check_running(self, node_index: int) -> None:
        if not self.is_running(node_index):
            raise self._create_error(node_index, "is not running")

    def _create_error(self, node_index: int, problem: str) -> ClusterStartError:
        log = self.get_log_path(node_index).read_text(errors="replace")
        return ClusterStartError(f"node {node_index} {problem}; its log ends with:\n{log[-3000:]}")


def reserve_ports(node_count: int) -> tuple[int, ExitStack]:
    """Return a base port whose range is free, and the reservation to close after use.

    The last port of each node's range stays bound, which excludes other local clusters.
    """
    for _ in range(100):
        base_port = secrets.choice(BASE_PORTS)
        with ExitStack() as reservation, suppress(OSError):
            for offset in reversed(range(PORTS_PER_NODE * node_count)):
                bound_socket = reservation.enter_context(socket.socket())
                bound_socket.bind((LOOPBACK_HOST, base_port + offset))
                if offset % PORTS_PER_NODE != PORTS_PER_NODE - 1:
                    bound_socket.close()
            return base_port, reservation.pop_all()
    raise ClusterStartError(f"found no range of {PORTS_PER_NODE * node_count} free ports")


def _get_unready_reason(pool: urllib3.PoolManager, endpoint: str) -> str | None:
    try:
        response = pool.request("GET", f"{endpoint}/readyz")
    except urllib3.exceptions.HTTPError as error:
        return str(error)
    return None if response.status == 200 else f"{response.status} {response.data.decode()}"
