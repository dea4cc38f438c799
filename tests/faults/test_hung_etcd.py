"""A node restarts an etcd that hangs, also if that hang is what took the quorum."""

import asyncio

import pytest

from tests.metadata.member_cluster import MemberCluster


@pytest.mark.parametrize(("node_count", "hung_count"), [(1, 1), (2, 1), (3, 2)])
async def test_hung_members_are_restarted(tmp_path, node_count, hung_count):
    async with MemberCluster(tmp_path, node_count) as cluster:
        await cluster.write_receipts(0)
        processes = [cluster.find_etcd_process(index) for index in range(hung_count)]
        for process in processes:
            process.suspend()
        await cluster.wait_until(lambda: not any(process.is_running() for process in processes))
        await cluster.check_receipts()


async def test_member_that_only_lacks_a_quorum_keeps_running(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        process = cluster.find_etcd_process(0)
        await cluster.kill(1, 2)
        await asyncio.sleep(45)  # A hung member is killed after 30 s.
        assert process.is_running()
