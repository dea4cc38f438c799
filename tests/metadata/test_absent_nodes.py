"""Recoveries of real etcd members without a node that has been dead for a while."""

import asyncio

import pytest

from petrel.etcd.supervisor import member_rules, messages, wal
from petrel.etcd.supervisor.absence_rules import Admission
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.member_directory import MemberDirectory, RecoveryTimeout
from tests.metadata.member_cluster import MemberCluster, delete_reference_files, retry_request

pytestmark = pytest.mark.slow


@pytest.fixture
def short_timeouts(monkeypatch):
    monkeypatch.setattr(messages, "DEAD_NODE_SECONDS", 3)
    monkeypatch.setattr(member_rules, "DEAD_NODE_INTERVAL_SECONDS", 1)


async def wait_for_absence(cluster, absent_nodes):
    """Later faults then make no further node absent."""
    others = [each for index, each in cluster.supervisors.items() if index not in absent_nodes]
    await cluster.wait_until(
        lambda: all(each.is_serving and each.list_absent_nodes() == absent_nodes for each in others)
    )
    messages.DEAD_NODE_SECONDS = 3600


def restore_disk_undetectably(cluster, index):
    cluster.restore_disk(index)
    delete_reference_files(
        cluster.get_token_path(index).parent, cluster.get_etcd_path(index).parent
    )


async def test_old_disk_loses_no_commit_beside_an_absent_node(tmp_path, short_timeouts):
    async with MemberCluster(tmp_path, 3) as cluster:
        cluster.pause(2)
        await wait_for_absence(cluster, [2])
        await cluster.kill(1)
        cluster.back_up_disk(1)
        cluster.start(1)
        await cluster.write_receipts(0)
        await cluster.kill(0, 1)
        restore_disk_undetectably(cluster, 1)
        cluster.start(0, 1)
        await cluster.wait_until_serving(0, 1)
        cluster.resume(2)
        await cluster.check_receipts()


async def test_old_disk_does_not_make_a_readmitted_node_absent_again(tmp_path, short_timeouts):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.kill(2)
        await wait_for_absence(cluster, [2])
        await cluster.kill(1)
        cluster.back_up_disk(1)
        cluster.start(1)
        await cluster.check_receipts()
        cluster.start(2)
        await cluster.check_receipts()
        await cluster.kill(0)
        await cluster.write_receipts(2)
        await cluster.kill(1, 2)
        restore_disk_undetectably(cluster, 1)

        cluster.start(0, 1)
        for index in (0, 1):
            await cluster.wait_for_status(index, "nodes [2] do not answer and may")

        cluster.start(2)
        await cluster.check_receipts()


async def test_absent_node_is_not_admitted_while_the_others_cannot_reach_it(
    tmp_path, short_timeouts
):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.write_receipts(0)
        await cluster.kill(2)
        await wait_for_absence(cluster, [2])
        cluster.unreachable_indices.add(2)
        cluster.start(2)

        await cluster.wait_for_status(2, "only 0 of 3 nodes reach this absent node")
        async with cluster.open_admin(0) as admin:
            assert await retry_request(lambda: admin.read_admissions([2])) == [Admission(2, 0)]

        cluster.unreachable_indices.clear()
        await cluster.check_receipts()
        assert cluster.supervisors[0].list_absent_nodes() == []


async def ignore_request(_):
    await asyncio.Event().wait()


@pytest.mark.parametrize("step", ["JOIN_RECOVERY", "CONFIRM_RECOVERY"])
async def test_exclusion_needs_no_step_of_one_live_node(tmp_path, short_timeouts, step):
    async with MemberCluster(tmp_path, 5) as cluster:
        await cluster.write_receipts(0)
        voter_ids = await cluster.get_voter_ids(0)
        cluster.supervisors[3].handlers[getattr(messages, step)] = ignore_request
        await cluster.kill(4)

        await wait_for_absence(cluster, [4])

        await cluster.check_receipts()
        assert await cluster.get_voter_ids(0) == voter_ids


async def test_node_that_missed_an_admission_reads_it_and_excludes_the_node_again(
    tmp_path, short_timeouts
):
    async with MemberCluster(tmp_path, 5) as cluster:
        await cluster.kill(4)
        await wait_for_absence(cluster, [4])
        cluster.supervisors[0].handlers[messages.SYNC_ADMISSION] = ignore_request
        cluster.start(4)
        await cluster.wait_until_serving()
        await wait_for_absence(cluster, [])

        messages.DEAD_NODE_SECONDS = 3
        await cluster.kill(4)
        await wait_for_absence(cluster, [4])


async def test_unfinished_rejoin_does_not_block_an_exclusion(tmp_path, short_timeouts, monkeypatch):
    async with MemberCluster(tmp_path, 5) as cluster:
        await cluster.write_receipts(0)
        monkeypatch.setattr(EtcdAdmin, "promote_member", lambda *_: asyncio.sleep(0.1))
        await cluster.kill(3, 4)
        cluster.erase_disk(3)
        cluster.start(3)
        await cluster.wait_until(
            lambda: all(cluster.supervisors[i].list_absent_nodes() == [4] for i in range(3))
        )
        monkeypatch.undo()
        await cluster.check_receipts()


async def test_empty_disk_does_not_disable_the_recovery_timeout(tmp_path):
    async with MemberCluster(tmp_path, 5) as cluster:
        await cluster.write_receipts(0)
        for supervisor in cluster.supervisors.values():
            await supervisor.store_recovery_timeout(2, 1)
        await cluster.kill(*cluster.indices)
        cluster.erase_disk(3)
        cluster.start(0, 1, 2, 3)
        await cluster.check_receipts()


async def test_recovery_timeout_applies_only_if_every_node_has_it(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.write_receipts(0)
        await cluster.supervisors[0].store_recovery_timeout(0.001, 0)
        await cluster.kill(0, 1, 2)
        cluster.start(0, 1)
        for index in (0, 1):
            await cluster.wait_for_status(index, "nodes [2] do not answer and may")

        await cluster.supervisors[1].store_recovery_timeout(2, 0)

        await cluster.check_receipts()
        cluster.start(2)
        await cluster.check_receipts()


async def test_recovery_timeout_follows_the_newest_settings(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.write_receipts(0)
        await cluster.supervisors[0].store_recovery_timeout(0.001, 1)
        await cluster.supervisors[1].store_recovery_timeout(None, 2)
        await cluster.kill(0, 1, 2)
        cluster.start(0, 1)
        for index in (0, 1):
            await cluster.wait_for_status(index, "nodes [2] do not answer and may")

        await cluster.supervisors[0].store_recovery_timeout(2, 3)
        await cluster.kill(0)
        cluster.start(0)

        await cluster.check_receipts()


def test_recovery_timeout_of_release_0_5_is_read(tmp_path):
    (tmp_path / "timeout.json").write_text("5.0")
    directory = MemberDirectory(tmp_path, tmp_path / "bootstrap-token")
    assert directory.read_recovery_timeout() == RecoveryTimeout(5, 0)


async def test_recovery_prefers_a_returning_node_to_one_with_a_full_disk(
    tmp_path, short_timeouts, monkeypatch
):
    async with MemberCluster(tmp_path, 3) as cluster:
        voter_ids = await cluster.get_voter_ids(0)
        await cluster.kill(2)
        await wait_for_absence(cluster, [2])
        await cluster.write_receipts(0)
        await cluster.kill(0, 1)
        log_ends = [wal.read_log_tail(cluster.get_etcd_path(i) / "member/wal") for i in (0, 1)]
        full_index = min((0, 1), key=lambda index: log_ends[index].state)
        full_path = cluster.get_etcd_path(full_index)
        monkeypatch.setattr(
            MemberDirectory, "get_free_bytes", lambda self: 0 if self.path == full_path else 2**40
        )
        cluster.start(2)
        await cluster.wait_for_status(2, "no quorum")
        cluster.start(0, 1)
        await cluster.check_receipts()
        # Node 2 started from its own log, whereas a rejoin would have given it another ID.
        assert (await cluster.get_voter_ids(0))[2] == voter_ids[2]
