"""The founder of a grown cluster was once its only voter, and must not act as that again."""

import asyncio

import pytest

from petrel.etcd.supervisor import wal
from petrel.etcd.supervisor.replacement_rules import ReplacementRecord
from tests.faults.testbed.commands import run_command
from tests.metadata.member_cluster import MemberCluster, create_registry


class GrowingCluster(MemberCluster):
    """Node 0 founds the cluster alone."""

    def __init__(self, path):
        super().__init__(path, 2)
        self.indices = range(1)
        self.get_token_path(1).unlink()

    def create_registry(self, index):
        return create_registry(self.nodes[:1], self.get_etcd_path(index))

    async def start_with_list_of(self, index, source_index):
        """Real nodes pass their lists on through the peer port."""
        await self.create_registry(index).adopt_list(self.registries[source_index].node_list)
        self.start(index)

    async def add_second_node(self):
        node_list = self.registries[0].node_list.add_node(self.nodes[1])
        async with self.open_admin(0) as admin:
            assert await admin.swap_record((0, 0), ReplacementRecord(), node_list)
        await self.registries[0].adopt_list(node_list)
        await self.start_with_list_of(1, 0)
        await self.wait_until_serving(1)
        await self.registries[0].adopt_list(self.registries[1].node_list)

    def count_copied_bytes(self):
        paths = wal.list_segments(self.get_etcd_path(0) / "member" / "wal")
        return sum(len(path.read_bytes()[: 2**22].rstrip(b"\0")) for path in paths)


@pytest.mark.isolated
@pytest.mark.parametrize("leader_fault", [None, "kill", "pause"])
def test_erased_founder_copies_the_log_over_a_slow_link(tmp_path, leader_fault):
    async def run_steps():
        async with GrowingCluster(tmp_path) as cluster:
            await cluster.write_receipts(0, count=40, size=100_000)
            await cluster.add_second_node()
            await cluster.write_receipts(1)
            await cluster.kill(0)
            cluster.erase_disk(0)
            await cluster.start_with_list_of(0, 1)
            await cluster.wait_for_status(0, "petrel node declare-lost")
            limit = ("rate", "6mbit", "burst", "128k", "limit", "256k")
            run_command("tc", "qdisc", "add", "dev", "lo", "root", "tbf", *limit)
            cluster.supervisors[1].declare_lost([0])
            await cluster.wait_until(lambda: cluster.count_copied_bytes() > 2**19)
            if leader_fault == "kill":
                await cluster.kill(1)
                await asyncio.sleep(5)
                cluster.start(1)
            elif leader_fault == "pause":
                # The founder elects itself after at most 100 s, and its node stops that member.
                process = cluster.find_etcd_process(0)
                cluster.pause(1)
                await cluster.wait_until(lambda: not process.is_running())
                cluster.resume(1)
            await cluster.wait_until_serving()
            run_command("tc", "qdisc", "delete", "dev", "lo", "root")
            await cluster.check_receipts()

    run_command("ip", "link", "set", "lo", "up")
    asyncio.run(run_steps())


async def test_founder_returns_with_a_disk_from_before_the_growth(tmp_path):
    async with GrowingCluster(tmp_path) as cluster:
        await cluster.write_receipts(0)
        cluster.pause(0)
        cluster.back_up_disk(0)
        cluster.resume(0)
        await cluster.add_second_node()
        await cluster.write_receipts(1)
        await cluster.kill(0, 1)
        cluster.restore_disk(0)
        await cluster.start_with_list_of(0, 1)
        cluster.start(1)
        await cluster.check_receipts()
