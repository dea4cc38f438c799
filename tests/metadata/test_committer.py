"""Cluster-wide group commit, in virtual time, and its leader lookup on a real etcd."""

import asyncio

import pytest
from msgspec.structs import replace

from petrel.etcd import committer
from petrel.etcd.transaction import Table
from tests.metadata.member_cluster import MemberCluster, retry_request
from tests.metadata.protocol_simulation import Simulation
from tests.metadata.simulated_committers import CommitterNetwork
from tests.metadata.simulated_etcd import (
    ReliableClient,
    SimulatedEtcd,
    UnreliableClient,
    VirtualTimeLoop,
)

OWNERS = Table("owners", int, "cluster")
NODE_COUNT = 27


def claim_name(transaction, name, claimant):
    if (owner := transaction.get(OWNERS, name)) is None:
        transaction.put(OWNERS, name, claimant)
    return owner in (None, claimant)


def run_under_load(scenario):
    async def run_cluster():
        etcd, network = SimulatedEtcd(lambda changes: None), CommitterNetwork(NODE_COUNT)
        stores = [network.create_store(ReliableClient(etcd)) for _ in range(NODE_COUNT)]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(store.run()) for store in stores]
            await asyncio.gather(*(store.read_snapshot() for store in stores))
            for index in range(committer.MIN_TRANSACTIONS_PER_SECOND):
                await stores[1].run_transaction(claim_name, f"initial-{index}", 0)
            await asyncio.sleep(0.01)
            assert network.call_count == 0
            await scenario(etcd, network, stores)
            for task in tasks:
                task.cancel()

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        runner.run(run_cluster())


def test_nodes_share_requests_and_each_transaction_keeps_its_conditions():
    async def scenario(etcd, network, stores):
        async def claim_after_delay(index):
            await asyncio.sleep(index / 1000)
            store = stores[index % NODE_COUNT]
            has_won = await store.run_optimistic_transaction(claim_name, index % 490, index)
            snapshot = await stores[(index + 1) % NODE_COUNT].read_snapshot()
            assert (snapshot.get_all(OWNERS)[str(index % 490)] == index) == has_won
            return has_won

        initial_count = len(etcd.history)
        assert sum(await asyncio.gather(*map(claim_after_delay, range(500)))) == 490
        assert len(etcd.history) - initial_count <= 10
        claims = (store.run_transaction(claim_name, "name", i) for i, store in enumerate(stores))
        assert sum(await asyncio.gather(*claims)) == 1

    run_under_load(scenario)


def test_reads_alone_do_not_keep_the_committer_active():
    async def scenario(etcd, network, stores):
        for _ in range(100):
            await stores[1].read_snapshot()
        assert 0 < network.call_count < 15

    run_under_load(scenario)


@pytest.mark.parametrize("delayed_step", ["deliver_request", "deliver_reply"])
def test_stalled_committer_costs_one_timeout_and_commits_nothing_twice(delayed_step):
    async def scenario(etcd, network, stores):
        setattr(network, delayed_step, lambda: asyncio.sleep(30))
        started_at = asyncio.get_running_loop().time()
        for name in range(50):
            assert await stores[1].run_optimistic_transaction(claim_name, name, 1)
        assert network.call_count == 1
        assert asyncio.get_running_loop().time() - started_at < 2
        previous = etcd.snapshot
        await asyncio.sleep(60)
        assert etcd.snapshot.get_changes(OWNERS, previous) == {}

    run_under_load(scenario)


def test_reply_without_a_commit_is_not_believed():
    async def scenario(etcd, network, stores):
        network.committers[0].commit_transactions = lambda _: asyncio.sleep(0, len(etcd.history))
        assert await stores[1].run_optimistic_transaction(claim_name, "name", 1)
        assert network.call_count > 0
        assert etcd.snapshot.get(OWNERS, "name") == 1

    run_under_load(scenario)


def test_committer_of_another_history_writes_nothing():
    async def scenario(etcd, network, stores):
        branch = SimulatedEtcd(lambda changes: None)
        branch.leadership = replace(etcd.leadership, term=2)
        network.committers[0] = committer.Committer(ReliableClient(branch), network, lambda: True)
        assert await stores[1].run_optimistic_transaction(claim_name, "name", 1)
        assert (network.call_count, branch.history) == (1, [])

    run_under_load(scenario)


class ForwardingSimulation(Simulation):
    """The nodes disagree about the committer, and some calls outlast their timeout."""

    def __init__(self, seed):
        super().__init__(seed)
        self.network = CommitterNetwork(NODE_COUNT)
        self.network.deliver_request = self.network.deliver_reply = self.deliver_message

    def create_store(self):
        return self.network.create_store(UnreliableClient(self.etcd, self.generator))

    async def deliver_message(self):
        if self.generator.random() < 0.02:
            index = self.generator.randrange(len(self.nodes))
            self.etcd.leadership = replace(self.etcd.leadership, node_index=index)
        await self.pause(10 if self.generator.random() < 0.03 else 0.02)


def test_no_seed_breaks_an_invariant_of_the_protocol_with_several_committers(monkeypatch):
    monkeypatch.setattr(committer, "MIN_TRANSACTIONS_PER_SECOND", 1)
    monkeypatch.setattr(committer, "BYPASS_SECONDS", 0.1)
    simulations = [ForwardingSimulation(seed).run() for seed in range(20)]
    assert [simulation.violations for simulation in simulations] == [[]] * len(simulations)
    assert sum(simulation.network.call_count for simulation in simulations) > 500
    assert any(simulation.counts["version"] for simulation in simulations)


async def test_member_names_the_node_of_its_leader(tmp_path):
    async with MemberCluster(tmp_path, 1) as cluster:
        await retry_request(cluster.clients[0].get_revision)
        assert (await cluster.clients[0].fetch_leadership()).node_index == 0
