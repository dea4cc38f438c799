"""The founder of a grown cluster was once its only voter, and must not act as that again."""

import asyncio

import pytest

from tests.faults.testbed.commands import run_command
from tests.metadata.member_cluster import GrowingCluster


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
            await cluster.supervisors[1].declare_lost([0])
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
