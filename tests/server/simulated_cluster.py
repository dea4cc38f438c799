"""The real services of several nodes in one process, on virtual time and a seeded faulty network.

Gateways, fragment stores, workers and publishers run unchanged, on real files. Only the peer
transport, etcd and its supervisor are replaced.
"""

import asyncio
import random
from collections import defaultdict
from functools import partial
from types import SimpleNamespace

import msgspec

from petrel.protocol.errors import UnavailableError
from petrel.provisioning.cluster_directory import create_cluster_directory, get_node_path
from petrel.provisioning.node_addresses import plan_addresses
from petrel.provisioning.proxy_sets import create_synthetic_proxy_set
from petrel.rpc.client import PeerClient
from petrel.rpc.methods import ConnectionKind
from petrel.rpc.peers import Peers
from petrel.server import resources
from petrel.server.byte_workers import worker as byte_worker
from petrel.server.config import NodeDirectory
from petrel.server.loops import run_loop
from petrel.server.node.background_loops import list_steps
from petrel.server.node.peer_handlers import register_peer_methods
from petrel.server.node.process import run_byte_workers
from petrel.server.processes.remote import RemoteObject
from petrel.server.services import Services
from tests.metadata.simulated_etcd import (
    IntactMember,
    SimulatedEtcd,
    UnreliableClient,
    VirtualTimeLoop,
)
from tests.server.in_process_launcher import InProcessLauncher

PROCESS_STEPS = {
    "check_database",
    "check_disk",
    "compact_if_coordinating",
    "trim_heap_if_idle",
    "collect_garbage",
}
"""These maintain etcd's file and the process's heap, or time the real disk."""
MESSAGE_LOSS_PROBABILITY = 0.002


class InlineExecutorLoop(VirtualTimeLoop):
    """Runs each thread's work on the loop, after a seeded delay."""

    def __init__(self, generator):
        super().__init__()
        self._generator = generator

    def run_in_executor(self, executor, function, *arguments):
        async def run_later():
            await asyncio.sleep(0.02 * self._generator.random() ** 4)
            return function(*arguments)

        return self.create_task(run_later())


class ServingSupervisor(IntactMember):
    is_serving = has_leader = True
    has_slow_disk = has_failed_disk = is_diverged = False

    def __init__(self):
        self.handlers = {}

    def get_status(self):
        return SimpleNamespace(format_message=str)

    def list_absent_nodes(self):
        return []

    list_awaited_nodes = list_process_ids = list_absent_nodes

    async def store_recovery_timeout(self, timeout_seconds, revision):
        pass

    def find_last_rollback(self):
        return None


class SimulatedCalls:
    """Delays and loses requests and replies. A cut-off node reaches only itself."""

    async def exchange(self, node_index, method, request, payload=()):
        if node_index == self.node_index:
            return await super().exchange(node_index, method, request, payload)
        message, data = msgspec.msgpack.encode(request), memoryview(b"".join(payload))
        await self._cross_network(node_index)
        peer = self._cluster.nodes[node_index].core.peers
        if method.connection_kind is ConnectionKind.FRAGMENTS:
            peer = self._cluster.generator.choice(self._cluster.worker_peers[node_index])
        # As over a connection, the handler outlives a cancelled call.
        reply, parts = await asyncio.shield(
            peer.handlers.dispatch_request(method.id, message, data)
        )
        data = memoryview(b"".join(parts))
        await self._cross_network(node_index)
        return msgspec.msgpack.decode(reply, type=method.reply_type), data

    def _can_reach(self, node_index):
        pair = {self.node_index, node_index}
        return len(pair) == 1 or not pair & self._cluster.cut_off_nodes

    async def _cross_network(self, node_index):
        generator = self._cluster.generator
        await asyncio.sleep(0.05 * generator.random() ** 4)
        if not self._can_reach(node_index) or generator.random() < MESSAGE_LOSS_PROBABILITY:
            raise UnavailableError(f"a message to or from node {node_index} is lost")


class SimulatedWorkerPeers(SimulatedCalls, PeerClient):
    def __init__(self, cluster, node_index, certificates):
        super().__init__(node_index, certificates)
        self._cluster = cluster
        cluster.worker_peers[node_index].append(self)


class SimulatedPeers(SimulatedCalls, Peers):
    def __init__(self, cluster, directory, registry):
        super().__init__(directory.config.node_index, registry, directory.peer_certificates)
        self._cluster = cluster

    async def update_statuses(self):
        while True:
            for index, node in enumerate(self._cluster.nodes):
                if self._can_reach(index):
                    self._record_status(node.health.get_status())
                elif self.statuses.pop(index, None):
                    self._notify_subscribers()
            await asyncio.sleep(self._cluster.generator.uniform(0.2, 1))


class SimulatedCluster:
    """Must be created in `InlineExecutorLoop`."""

    def __init__(self, path, node_count, shape, settings, generator: random.Random, monkeypatch):
        monkeypatch.setattr(byte_worker, "PeerClient", partial(SimulatedWorkerPeers, self))
        monkeypatch.setattr(resources, "MAX_BYTE_WORKER_COUNT", 2)
        self.generator = generator
        self.cut_off_nodes = set()
        self.worker_peers = defaultdict(list)
        self.etcd = SimulatedEtcd(lambda changes: None)
        addresses = plan_addresses(["localhost"] * node_count, 7000)
        create_cluster_directory(path, addresses, create_synthetic_proxy_set(*shape), settings)
        directories = [NodeDirectory(get_node_path(path, index)) for index in range(node_count)]
        self.nodes = [
            Services(d, d.path / "data", InProcessLauncher(), self._connect) for d in directories
        ]

    def start_nodes(self, group: asyncio.TaskGroup) -> list[asyncio.Task]:
        loops = []
        for node in self.nodes:
            register_peer_methods(node)
            steps = [
                loop for loop in list_steps(node, node) if loop.step.__name__ not in PROCESS_STEPS
            ]
            loops += [
                node.core.store.run(),
                node.schedule_monitor.run(),
                node.core.peers.update_statuses(),
            ]
            loops.append(node.core.compute_pool.run())
            loops.append(run_byte_workers(node))
            loops += [run_loop(step, node.core.store, node.core.peers) for step in steps]
        return list(map(group.create_task, loops))

    async def select_writer(self, node):
        worker = self.generator.choice(node.core.byte_workers.workers)
        return RemoteObject(await worker.wait_for_channel(), "writer")

    def kill_byte_worker(self):
        """Close a random worker's channel, which is all that its node sees of its end."""
        worker = self.generator.choice(self.generator.choice(self.nodes).core.byte_workers.workers)
        if worker.channel is not None:
            worker.channel.close()

    def _connect(self, directory, data_path, reference_path, registry):
        etcd = UnreliableClient(self.etcd, self.generator)
        return SimulatedPeers(self, directory, registry), ServingSupervisor(), etcd
