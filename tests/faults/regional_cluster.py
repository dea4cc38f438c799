"""Real nodes and SDK sites in regions of the testbed. Every teacher is compared with Aggregator's.

Node i runs on host i, and the sites of each region share one further host.
"""

import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from petrel import Client
from petrel.aggregation import Aggregator
from petrel.client.operator import OperatorClient
from petrel.server.config import NodeDirectory
from tests.faults.clients.progress import PROGRESS_TIMEOUT_SECONDS
from tests.faults.deployment import run_petrel
from tests.faults.local_run import BASE_PORT, wait_for_nodes
from tests.faults.testbed.delays import delay_packets, enter_host, list_host_pairs
from tests.faults.testbed.isolation import mount_runtime_directory
from tests.faults.testbed.network import create_network, drop_packets, get_host
from tests.faults.testbed.node import Node, compile_clock_library, kill_nodes


@dataclass(frozen=True)
class RoundResult:
    receipt_seconds: list[float]
    teacher_seconds: list[float]
    """From the last receipt."""
    gateways: list[int]
    """The node that gave each site its receipt."""


class RegionalCluster:
    """`regions` has one letter per node. The nodes end with the isolated process."""

    def __init__(
        self,
        directory: Path,
        regions: str,
        site_count: int,
        shape,
        window_seconds=3600,
        cache_mib=256,
    ):
        self.regions, self.shape, self.round_number = regions, shape, 0
        self.host_regions = [*regions, *sorted(set(regions))]
        site_hosts = range(len(regions), len(self.host_regions))
        self.site_hosts = [site_hosts[i * len(site_hosts) // site_count] for i in range(site_count)]
        mount_runtime_directory()
        create_network(len(self.host_regions))
        path, node_indices = directory / "cluster", range(len(regions))
        run_petrel(
            sys.executable,
            *("cluster", "init", path, "--hosts", ",".join(map(get_host, node_indices))),
            *("--base-port", BASE_PORT, "--regions", ",".join(regions), "--sites", site_count),
            *("--images", shape[0], "--findings", shape[1], "--set=round.period_seconds=0"),
            f"--set=round.window_seconds={window_seconds}",
        )
        for config_path in path.glob("node-*/node.toml"):
            options = f"core_count = 1\ncache_mib = {cache_mib}\n"
            config_path.write_text(options + config_path.read_text())
        library_path = compile_clock_library()
        self.nodes = [
            Node(path / f"node-{i}", directory / f"node-{i}.log", library_path)
            for i in node_indices
        ]
        self._admin_path = path / "admin.toml"
        for node in self.nodes:
            node.start()
        self.wait_for_nodes()
        self.operator = OperatorClient.from_credentials(self._admin_path, retry_seconds=60)
        self._directory, self.clients = directory, []
        self._sites = self.operator.add_sites([f"site-{index}" for index in range(site_count)])
        self.create_clients()
        node = NodeDirectory(path / "node-0")
        secret = bytes.fromhex(node.secrets.cluster_secret)
        self._aggregator = Aggregator(
            site_count, *shape, settings=node.settings.aggregation, secret=secret
        )

    def create_clients(self):
        """The new ones keep their cached teachers, and measure the distances again."""
        for client in self.clients:
            client.close()
            client.transport.endpoint_store.distances_path.unlink(missing_ok=True)
        self.clients = [Client(s, state_directory=self._directory / s.name) for s in self._sites]

    def wait_for_nodes(self):
        wait_for_nodes(self._admin_path, self.nodes)

    def delay_regions(self, round_trip_ms: float):
        """See `delay_packets`."""
        pairs = itertools.permutations(enumerate(self.host_regions), 2)
        return delay_packets({(a, b): round_trip_ms for (a, r), (b, s) in pairs if r != s})

    def list_nodes(self, region: str) -> list[Node]:
        return [node for node in self.nodes if self.regions[node.index] == region]

    def partition_nodes(self, nodes: list[Node], includes_sites=False):
        hosts = range(len(self.host_regions if includes_sites else self.nodes))
        pairs = list_host_pairs([node.index for node in nodes], hosts)
        return drop_packets([(*pair, None) for pair in pairs])

    @contextmanager
    def power_off_nodes(self, nodes: list[Node]):
        """Unlike a killed process, a lost machine does not refuse connections."""
        with self.partition_nodes(nodes, includes_sites=True):
            kill_nodes(nodes)
            yield
        for node in nodes:
            node.start()

    def run_round(self, spread_seconds=0.0, fault=None, receipt_count=0) -> RoundResult:
        """Upload from every site, and check that each is in the round and gets the right teacher.

        The context `fault` lasts from receipt `receipt_count` until every site has the teacher.
        """
        self.round_number += 1
        site_count, receipt_times, lock = len(self.clients), [], threading.Lock()
        predictions = list(map(self._create_predictions, range(site_count)))
        receipt_counter, has_receipts = itertools.count(1), threading.Event()

        def run_site(index):
            client = self.clients[index]
            enter_host(self.site_hosts[index])
            time.sleep(spread_seconds * (index * 7 % site_count) / site_count)
            started_at = time.monotonic()
            try:
                with client.transport.override_retry_seconds(PROGRESS_TIMEOUT_SECONDS):
                    receipt = client.upload_predictions(predictions[index], should_validate=False)
            finally:
                with lock:
                    receipt_times.append(saved_at := time.monotonic())
                    if next(receipt_counter) == receipt_count:
                        has_receipts.set()
            assert receipt.round == self.round_number, f"site {index} missed its round"
            gateway = int(client.transport.endpoints[0].host.split(".")[2])
            labels = client.wait_for_teacher(receipt.round, PROGRESS_TIMEOUT_SECONDS).labels
            return saved_at - started_at, time.monotonic(), gateway, labels

        with ExitStack() as stack, ThreadPoolExecutor(site_count) as pool:
            if fault and not receipt_count:
                stack.enter_context(fault)
            results = pool.map(run_site, range(site_count))
            if fault and receipt_count:
                has_receipts.wait()
                stack.enter_context(fault)
            receipt_seconds, teacher_times, gateways, teachers = zip(*results, strict=True)
        expected = self._aggregator.combine_round(dict(enumerate(predictions))).tobytes()
        assert all(labels.tobytes() == expected for labels in teachers), "wrong teacher"
        teacher_seconds = [each - max(receipt_times) for each in teacher_times]
        return RoundResult(list(receipt_seconds), teacher_seconds, list(gateways))

    def _create_predictions(self, site_index: int):
        logits = np.random.default_rng(0).standard_normal(self.shape, np.float32) * 2 - 2
        generator = np.random.default_rng([self.round_number, site_index])
        logits += generator.random(self.shape, np.float32)
        return (1 / (1 + np.exp(-logits))).astype(np.float16)
