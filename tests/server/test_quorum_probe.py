"""Which nodes read from etcd during a window, and how soon all of them notice a stall."""

import asyncio
import math
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from petrel.etcd.store import MetadataStore
from petrel.server.scheduling import quorum_probe
from petrel.server.scheduling.quorum_probe import ALERT_SECONDS, QuorumProbe
from tests.metadata.simulated_etcd import (
    IntactMember,
    ReliableClient,
    SimulatedEtcd,
    VirtualTimeLoop,
)


def get_time():
    return asyncio.get_running_loop().time()


class Cluster:
    def __init__(self, node_count):
        self.operational_nodes = list(range(node_count))
        self.read_times, self.handlers = [], {}
        self.is_stalled, self.is_window_active = False, True
        client = ReliableClient(SimulatedEtcd(lambda changes: None))
        client.get_revision = self.get_revision
        self.stores = [MetadataStore(client, IntactMember()) for _ in range(node_count)]

    async def get_revision(self):
        self.read_times.append(get_time())
        if self.is_stalled:
            await asyncio.sleep(math.inf)
        return 0

    def create_probe(self, index):
        peers = SimpleNamespace(
            node_index=index,
            list_operational_nodes=lambda: list(self.operational_nodes),
            register_call=lambda _, handler: self.handlers.update({index: handler}),
            call=lambda receiver, _, request: self.handlers[receiver](request),
        )
        return QuorumProbe(
            peers,
            self.stores[index],
            lambda: self.is_window_active,
            lambda: datetime.fromtimestamp(get_time(), UTC),
        )

    async def count_reads(self, duration_seconds):
        self.read_times.clear()
        await asyncio.sleep(duration_seconds)
        return len(self.read_times)


@pytest.fixture
def run_scenario(monkeypatch):
    monkeypatch.setattr(quorum_probe, "time", SimpleNamespace(monotonic=get_time))

    async def run_cluster(node_count, scenario):
        cluster = Cluster(node_count)
        runnables = [*cluster.stores, *map(cluster.create_probe, range(node_count))]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(each.run()) for each in runnables]
            await asyncio.sleep(ALERT_SECONDS + 1.1)
            await scenario(cluster)
            for task in tasks:
                task.cancel()

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        yield lambda *arguments: runner.run(run_cluster(*arguments))


@pytest.mark.parametrize(("node_count", "reads_per_second"), [(1, 2), (3, 6), (9, 4), (27, 4)])
def test_read_rate_does_not_grow_with_the_cluster(run_scenario, node_count, reads_per_second):
    async def scenario(cluster):
        assert await cluster.count_reads(20) == 20 * reads_per_second
        cluster.is_window_active = False
        assert await cluster.count_reads(20) == 0

    run_scenario(node_count, scenario)


@pytest.mark.parametrize("node_count", [3, 5, 27])
@pytest.mark.parametrize("start_seconds", [0, 0.2, 3.4])
def test_every_node_measures_a_stall_to_within_a_second(run_scenario, node_count, start_seconds):
    async def scenario(cluster):
        await asyncio.sleep(start_seconds)
        cluster.is_stalled = True
        await asyncio.sleep(3)
        assert min(store.stall_seconds for store in cluster.stores) > 2

    run_scenario(node_count, scenario)


def test_all_nodes_read_after_a_change_of_the_peers(run_scenario):
    async def scenario(cluster):
        cluster.operational_nodes.pop()
        await asyncio.sleep(1)
        assert max(store.read_age_seconds for store in cluster.stores) <= 0.5

    run_scenario(27, scenario)
