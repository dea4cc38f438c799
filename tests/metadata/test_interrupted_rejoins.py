"""Recoveries of real etcd members while a node is replacing its member."""

import asyncio
import contextlib

import pytest

from petrel.etcd.client import EtcdError
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from tests.metadata.member_cluster import MemberCluster, delete_reference_files, retry_request


@contextlib.asynccontextmanager
async def suspend_rejoin(cluster, index, monkeypatch, is_promoted):
    """Replace the node's member, up to the moment before or after its promotion."""
    is_suspended, promote_member = asyncio.Event(), EtcdAdmin.promote_member

    async def suspend_at_promotion(admin, member_id):
        if is_promoted:
            await promote_member(admin, member_id)
        is_suspended.set()
        await asyncio.Event().wait()

    await cluster.kill(index)
    cluster.erase_disk(index)
    with monkeypatch.context() as patch:
        patch.setattr(EtcdAdmin, "promote_member", suspend_at_promotion)
        cluster.start(index)
        await cluster.wait_until(is_suspended.is_set)
        yield


async def test_rejoin_keeps_the_quorum_size_of_four_nodes(tmp_path, monkeypatch):
    async with MemberCluster(tmp_path, 4) as cluster:
        await cluster.write_receipts(0)
        async with suspend_rejoin(cluster, 3, monkeypatch, is_promoted=False):
            assert (await cluster.get_voter_ids(0)).keys() == {0, 1, 2, None}
            await cluster.kill(*cluster.indices)
        cluster.start(*cluster.indices)
        await cluster.check_receipts()
        assert (await cluster.get_voter_ids(0)).keys() == {0, 1, 2, 3}


async def test_recovery_omits_a_learner_that_shares_the_highest_log(tmp_path, monkeypatch):
    async with MemberCluster(tmp_path, 4) as cluster:
        await cluster.write_receipts(0)
        async with suspend_rejoin(cluster, 3, monkeypatch, is_promoted=False):
            async with cluster.open_admin(0) as admin:
                leader_id = (await retry_request(admin.get_position)).leader_id
            voter_ids = await cluster.get_voter_ids(0)
            leader_index = next((i for i in range(3) if voter_ids[i] == leader_id), 0)
            await cluster.kill(*{0, 1, 2} - {leader_index})
            with contextlib.suppress(EtcdError):  # Only the leader and the learner get this entry.
                await cluster.try_write_receipt(leader_index)
            await cluster.kill(leader_index, 3)
        cluster.start(*cluster.indices)
        await cluster.check_receipts()


async def test_recovery_uses_the_log_of_a_member_that_was_just_promoted(tmp_path, monkeypatch):
    async with MemberCluster(tmp_path, 3) as cluster:
        async with suspend_rejoin(cluster, 2, monkeypatch, is_promoted=True):
            while 2 not in await cluster.get_voter_ids(0):
                await asyncio.sleep(0.1)
            await cluster.kill(1)
            cluster.pause(0)
            cluster.back_up_disk(0)
            cluster.resume(0)
            await cluster.write_receipts(0)
            await cluster.kill(0, 2)
        cluster.restore_disk(0)
        delete_reference_files(cluster.get_token_path(0).parent, cluster.get_etcd_path(0).parent)
        cluster.start(*cluster.indices)
        await cluster.check_receipts()


@pytest.mark.slow
async def test_recovery_passes_over_a_declared_node_without_a_voter(tmp_path, monkeypatch):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.write_receipts(0)
        async with suspend_rejoin(cluster, 1, monkeypatch, is_promoted=False):
            await cluster.kill(*cluster.indices)
        cluster.erase_disk(1, 2)
        cluster.start(*cluster.indices)
        await cluster.wait_for_status(0, "nodes [1, 2] have no usable data")
        await cluster.supervisors[0].declare_lost([1, 2])
        await cluster.check_receipts()
