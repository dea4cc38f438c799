"""A recorded run on a new cluster of real nodes in the testbed."""

import asyncio
import random
import ssl
import sys
import time
from base64 import b64decode
from contextlib import suppress
from pathlib import Path

import urllib3

from petrel.etcd.client import encode_prefix
from petrel.etcd.supervisor.messages import CALL_ETCD, EtcdCall
from petrel.protocol.credentials import read_credentials
from petrel.protocol.errors import ApiError
from petrel.provisioning.cluster_directory import get_node_path
from petrel.rpc.client import call_once
from petrel.server.config import NodeDirectory
from tests.faults.clients.progress import PROGRESS_TIMEOUT_SECONDS
from tests.faults.deployment import enrol_sites, initialize_cluster
from tests.faults.recorded_run import RecordedRun, Report
from tests.faults.testbed.isolation import mount_runtime_directory
from tests.faults.testbed.network import create_network, get_host
from tests.faults.testbed.node import Node, compile_clock_library

BASE_PORT = 7000
# Every node has several workers of each kind, whatever the machine.
CORE_COUNT = 3


class LocalRun(RecordedRun):
    """`nodes` are the current ones; `create_node` takes the ID of a directory in the cluster's."""

    def __init__(
        self, deployment, output_directory: Path, seed: int, nodes: list[Node], create_node
    ):
        super().__init__(deployment, output_directory, seed)
        self.nodes = nodes
        self.create_node = create_node
        self.cluster_directory = output_directory / "cluster"
        self.random = random.Random(f"faults-{seed}")

    @property
    def fault_tolerance(self) -> int:
        return (len(self.nodes) - 1) // 2

    async def read_etcd_values(self, prefix: str) -> list[bytes]:
        return list((await self.read_etcd_entries(prefix)).values())

    async def read_etcd_entries(self, prefix: str) -> dict[str, bytes]:
        """Read through the first node, with a quorum. Raises ApiError."""
        response = await self._call_etcd(self.nodes[0], EtcdCall("kv/range", encode_prefix(prefix)))
        return {
            b64decode(entry["key"]).decode(): b64decode(entry.get("value", ""))
            for entry in response.get("kvs", [])
        }

    async def find_etcd_leader(self) -> Node | None:
        for node in self.nodes:
            with suppress(ApiError):
                status = await self._call_etcd(node, EtcdCall("maintenance/status", {}))
                if status.get("leader") == status["header"]["member_id"]:
                    return node
        return None

    async def _call_etcd(self, node: Node, call: EtcdCall):
        directory = NodeDirectory(get_node_path(self.cluster_directory, node.index))
        return await call_once(node.address, directory.peer_certificates, CALL_ETCD, call)


def run_scenario(
    scenario,
    output_directory: Path,
    node_count=3,
    settings=None,
    seed=0,
    patch_name=None,
    cache_mib=None,
    python=sys.executable,
    regions=(),
) -> Report:
    """Await `scenario(run)` on a new cluster. The nodes end with the isolated process."""
    mount_runtime_directory()
    create_network(node_count)
    cluster_directory = output_directory / "cluster"
    hosts = [get_host(index) for index in range(node_count)]
    initialize_cluster(cluster_directory, hosts, BASE_PORT, settings or {}, python, regions)
    # Earlier releases refuse `core_count`.
    options = f"core_count = {CORE_COUNT}\n" if python == sys.executable else ""
    options += "" if cache_mib is None else f"cache_mib = {cache_mib}\n"
    for path in cluster_directory.glob("node-*/node.toml"):
        path.write_text(options + path.read_text())
    library_path = compile_clock_library()

    def create_node(index):
        log_path = output_directory / f"node-{index}.log"
        return Node(cluster_directory / f"node-{index}", log_path, library_path, patch_name)

    nodes = list(map(create_node, range(node_count)))
    for node in nodes:
        node.python = python
        node.start()
    admin_path = cluster_directory / "admin.toml"
    wait_for_nodes(admin_path, nodes)
    deployment = enrol_sites(admin_path, cluster_directory / "node-0", output_directory, python)

    async def execute():
        run = LocalRun(deployment, output_directory, seed, nodes, create_node)
        return await run.execute(scenario)

    report = asyncio.run(execute())
    print(report)
    return report


def wait_for_nodes(admin_path: Path, nodes: list[Node]):
    context = ssl.create_default_context(cadata=read_credentials(admin_path).ca_certificate)
    deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
    with urllib3.PoolManager(ssl_context=context, retries=False, timeout=10) as pool:
        for node in nodes:
            while not _is_ready(pool, node):
                assert node.is_running and time.monotonic() < deadline, (
                    f"node {node.index} did not start: {node.log_path.read_text()[-3000:]}"
                )
                time.sleep(0.1)


def _is_ready(pool, node: Node) -> bool:
    try:
        return pool.request("GET", f"{node.address.endpoint}/readyz").status == 200
    except urllib3.exceptions.HTTPError:
        return False
