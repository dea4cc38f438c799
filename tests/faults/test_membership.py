"""Member supervision against real etcd members, under disk and process faults."""

import asyncio
import contextlib
import dataclasses
import os
import random
import resource
import signal
import subprocess
import time

import psutil
import pytest

from petrel.etcd.client import EtcdError
from petrel.etcd.supervisor import member_rules, outage_rules, recovery_rules, start_rules, wal
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.replacement_rules import ReplacementRecord
from petrel.etcd.supervisor.slow_disk import ProbeTimes, SlowDiskDetector
from petrel.etcd.supervisor.voter_changer import VoterChanger
from tests.metadata.member_cluster import MemberCluster, retry_request


def get_segment_path(cluster, index):
    return wal.list_segments(cluster.get_etcd_path(index) / "member" / "wal")[-1]


def get_database_path(cluster, index):
    return cluster.get_etcd_path(index) / "member" / "snap" / "db"


def flip_receipt_bits(path):
    """Change every copy of a receipt in place, so that a running etcd sees it too."""
    content = path.read_bytes()
    offset = content.index(b"value of")
    with path.open("r+b") as file:
        while offset >= 0:
            file.seek(offset)
            file.write(b"w")
            offset = content.find(b"value of", offset + 1)


def truncate_file(path, size):
    with path.open("r+b") as file:
        file.truncate(size)


DISK_FAULTS = {
    "flipped_log": lambda cluster, index: flip_receipt_bits(get_segment_path(cluster, index)),
    "flipped_database": lambda cluster, index: flip_receipt_bits(get_database_path(cluster, index)),
    "truncated_log": lambda cluster, index: truncate_file(get_segment_path(cluster, index), 1500),
    "empty_log": lambda cluster, index: truncate_file(get_segment_path(cluster, index), 0),
    "truncated_database": lambda cluster, i: truncate_file(get_database_path(cluster, i), 9000),
    "missing_database": lambda cluster, index: get_database_path(cluster, index).unlink(),
    "truncated_marker": lambda cluster, i: truncate_file(
        cluster.get_etcd_path(i) / "voter.json", 5
    ),
    "old_disk": lambda cluster, index: cluster.restore_disk(index),
    "empty_disk": lambda cluster, index: cluster.erase_disk(index),
}


async def wait_until_stored(cluster, index):
    """etcd writes its database in batches, and a pending batch would overwrite any damage."""
    last_value = list(cluster.receipts.values())[-1]
    await cluster.wait_until(lambda: last_value in get_database_path(cluster, index).read_bytes())


@pytest.mark.parametrize("stopped_indices", [(0,), (0, 1, 2)], ids=["one_node", "all_nodes"])
@pytest.mark.parametrize("fault", DISK_FAULTS)
async def test_damaged_disk_loses_and_changes_no_receipt(tmp_path, fault, stopped_indices):
    async with MemberCluster(tmp_path, 3) as cluster:
        cluster.pause(0)
        cluster.back_up_disk(0)
        cluster.resume(0)
        await cluster.write_receipts(0)
        await wait_until_stored(cluster, 0)
        await cluster.kill(*stopped_indices)
        DISK_FAULTS[fault](cluster, 0)
        cluster.start(*stopped_indices)
        await cluster.check_receipts()
        assert len(await cluster.get_voter_ids(0)) == 3


@pytest.mark.parametrize("fault", ["flipped_database", "empty_disk"])
async def test_damage_under_a_running_member_is_repaired(tmp_path, fault):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.write_receipts(0)
        await wait_until_stored(cluster, 0)
        first_ids = await cluster.get_voter_ids(0)
        DISK_FAULTS[fault](cluster, 0)
        await cluster.wait_until(lambda: not cluster.supervisors[0].is_serving)
        await cluster.check_receipts()
        assert (await cluster.get_voter_ids(0))[0] != first_ids[0]


@pytest.mark.parametrize("destroyed_indices", [(0, 1, 2, 3), (1, 4, 6, 8)])
async def test_four_of_nine_destroyed_nodes_rejoin(tmp_path, destroyed_indices):
    async with MemberCluster(tmp_path, 9) as cluster:
        await cluster.write_receipts(destroyed_indices[0])
        await cluster.kill(*destroyed_indices)
        cluster.erase_disk(*destroyed_indices)
        await cluster.check_receipts()
        cluster.start(*destroyed_indices)
        await cluster.check_receipts()
        assert sorted(await cluster.get_voter_ids(0)) == list(range(9))


async def test_empty_node_rejoins_while_three_of_nine_are_paused(tmp_path):
    async with MemberCluster(tmp_path, 9) as cluster:
        first_ids = await cluster.get_voter_ids(4)
        await cluster.kill(8)
        cluster.erase_disk(8)
        cluster.pause(0, 1, 2)
        await cluster.write_receipts(4)
        cluster.start(8)
        await cluster.wait_until_serving(8)
        assert (await cluster.get_voter_ids(4))[8] != first_ids[8]
        cluster.resume(0, 1, 2)
        await cluster.check_receipts()


async def test_node_rejoins_although_another_died_during_its_replacement(tmp_path, monkeypatch):
    async with MemberCluster(tmp_path, 5) as cluster:
        await cluster.write_receipts(0)
        await cluster.kill(3, 4)
        cluster.erase_disk(3, 4)
        is_promoting = asyncio.Event()

        async def block_promotion(*arguments):
            is_promoting.set()
            await asyncio.Event().wait()

        with monkeypatch.context() as patch:
            patch.setattr(EtcdAdmin, "promote_member", block_promotion)
            cluster.start(3)
            await is_promoting.wait()
            await cluster.kill(3)

        cluster.start(4)
        await cluster.check_receipts()
        assert (await cluster.get_voter_ids(0)).keys() == {0, 1, 2, 4, None}
        await cluster.kill(0, 1, 2, 4)
        cluster.start(*cluster.indices)
        await cluster.check_receipts()
        assert sorted(await cluster.get_voter_ids(0)) == list(range(5))


async def test_majority_restored_from_backups_continues_from_the_surviving_log(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        for index in (0, 1):
            cluster.pause(index)
            cluster.back_up_disk(index)
            cluster.resume(index)
        await cluster.write_receipts(2)
        await cluster.kill(0, 1)
        for index in (0, 1):
            cluster.restore_disk(index)
        cluster.start(0, 1)
        await cluster.check_receipts()


async def test_pause_of_a_majority_restarts_no_member(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.write_receipts(0)
        processes = [cluster.find_etcd_process(index) for index in cluster.indices]
        cluster.pause(1, 2)
        await cluster.wait_for_status(0, "cannot reach a quorum")
        await asyncio.sleep(35)
        cluster.resume(1, 2)
        await cluster.check_receipts()
        assert [cluster.find_etcd_process(index) for index in cluster.indices] == processes


async def test_leader_with_a_slow_disk_hands_over(tmp_path, monkeypatch):
    async with MemberCluster(tmp_path, 3) as cluster:

        async def find_leader_index():
            status = await retry_request(lambda: cluster.clients[0].call("maintenance/status", {}))
            voter_ids = await cluster.get_voter_ids(0)
            return next((i for i in voter_ids if str(voter_ids[i]) == status.get("leader")), None)

        while (slow_index := await find_leader_index()) is None:
            await asyncio.sleep(0.1)
        slow_path = cluster.get_etcd_path(slow_index) / "probe"
        monkeypatch.setattr(
            SlowDiskDetector,
            "_time_sync",
            lambda self: ProbeTimes(*[float(self._probe_path == slow_path)] * 2),
        )
        await cluster.wait_until(lambda: cluster.supervisors[slow_index].has_slow_disk)
        assert [i for i, node in cluster.supervisors.items() if node.has_slow_disk] == [slow_index]
        processes = [cluster.find_etcd_process(index) for index in cluster.indices]
        deadline = time.monotonic() + 60
        while await find_leader_index() in (None, slow_index) and time.monotonic() < deadline:
            await cluster.write_receipts(slow_index, 1)
        assert await find_leader_index() in set(cluster.indices) - {slow_index}
        await cluster.check_receipts()
        assert [cluster.find_etcd_process(index) for index in cluster.indices] == processes
        monkeypatch.setattr(SlowDiskDetector, "_time_sync", lambda self: ProbeTimes(1, 1))
        supervisors = cluster.supervisors.values()
        await cluster.wait_until(lambda: not any(node.has_slow_disk for node in supervisors))


async def test_hung_etcd_is_restarted(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.write_receipts(0)
        cluster.signal_etcd(0, psutil.Process.suspend)
        await cluster.wait_until(lambda: not cluster.supervisors[0].is_serving)
        await cluster.check_receipts()


async def test_recovery_waits_for_a_paused_node_until_it_is_declared_lost(tmp_path):
    async with MemberCluster(tmp_path, 5) as cluster:
        await cluster.write_receipts(0)
        await cluster.check_receipts()
        cluster.pause(0)
        await cluster.kill(1, 2, 3, 4)
        cluster.start(1, 2, 3, 4)
        await asyncio.sleep(25)
        await cluster.wait_for_status(1, "nodes [0] do not answer")
        assert not any(cluster.supervisors[index].is_serving for index in (1, 2, 3, 4))
        await cluster.supervisors[1].declare_lost([0])
        await cluster.wait_until_serving(1, 2, 3, 4)
        await cluster.write_receipts(1)
        cluster.resume(0)
        await cluster.check_receipts()


async def test_restart_beside_a_silent_node_skips_every_term_in_use(tmp_path):
    async with MemberCluster(tmp_path, 5) as cluster:

        async def get_term():
            await cluster.write_receipts(0, 1)
            return int((await cluster.clients[0].call("maintenance/status", {}))["raftTerm"])

        async def restart_and_count_terms():
            await cluster.kill(1)
            first_term = await get_term()
            await cluster.wait_until(lambda: cluster.supervisors[0].has_leader)
            cluster.start(1)
            await cluster.check_receipts()
            return await get_term() - first_term

        assert await restart_and_count_terms() < start_rules.TERMS_PER_LOG_INDEX
        await cluster.kill(4)
        assert await restart_and_count_terms() > start_rules.TERMS_PER_LOG_INDEX


async def test_exhausted_descriptors_end_no_supervisor_and_replace_no_member(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.write_receipts(0)
        first_ids = await cluster.get_voter_ids(0)
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        etcd_process = cluster.find_etcd_process(0)
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        try:
            os.kill(etcd_process.pid, signal.SIGKILL)
            await asyncio.sleep(member_rules.HASH_INTERVAL_SECONDS + 5)
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        await cluster.check_receipts()
        assert await cluster.get_voter_ids(0) == first_ids


async def test_logs_with_snapshots_and_several_segments_recover(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.kill(2)
        await asyncio.gather(*(cluster.write_receipts(0, 330, size=7000) for _ in range(32)))
        assert get_segment_path(cluster, 0).name > "0000000000000001"
        assert list(get_database_path(cluster, 0).parent.glob("*.snap"))
        cluster.start(2)
        await cluster.wait_until_serving()
        await cluster.kill(0, 1, 2)
        cluster.erase_disk(0)
        cluster.start(0, 1, 2)
        await cluster.check_receipts()


async def test_receipts_are_lost_if_a_recovery_ignores_silent_nodes(tmp_path, monkeypatch):
    """The control for the test of this sequence in tests/metadata: etcd alone loses them."""
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.leave_receipts_on_first_of_three_nodes()
        for module in (start_rules, outage_rules, recovery_rules):
            monkeypatch.setattr(module, "list_unreachable_nodes", lambda *arguments: [])
        cluster.start(1, 2)
        with pytest.raises(AssertionError, match="lost on node"):
            await cluster.check_receipts()


async def test_member_returns_after_its_disk_was_full(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.kill(0)
        volume_path = cluster.get_etcd_path(0).parent
        command = ["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", volume_path]
        if subprocess.run(command, capture_output=True).returncode != 0:
            pytest.skip("mounting a tmpfs is not permitted")
        try:
            cluster.start(0)
            await cluster.wait_until_serving()
            with contextlib.suppress(OSError), (volume_path / "filler").open("wb", 0) as file:
                while True:
                    file.write(bytes(2**20))
            # The status can end before the writes do: a restart frees etcd's preallocated segment.
            await asyncio.gather(
                cluster.wait_for_status(0, "no space left on device"),
                cluster.write_receipts(1, size=150_000),
            )
            (volume_path / "filler").unlink()
            await cluster.check_receipts()
        finally:
            await cluster.kill(0)
            subprocess.run(["umount", "--lazy", volume_path], check=True)


async def write_and_check_receipts(cluster, generator):
    while True:
        await asyncio.sleep(0.05)
        indices = [index for index, node in cluster.supervisors.items() if node.is_serving]
        if indices:
            index = generator.choice(indices)
            with contextlib.suppress(EtcdError):
                await cluster.try_write_receipt(index)
                await cluster.try_check_receipts(index)


@pytest.mark.parametrize(("node_count", "seed"), [(3, 1), (3, 2), (4, 3), (5, 4), (5, 5), (9, 6)])
async def test_random_faults_lose_no_receipt(tmp_path, node_count, seed):
    """Up to f disks are faulty at once, and any number of nodes crash, also during a repair."""
    generator = random.Random(seed)
    async with MemberCluster(tmp_path, node_count) as cluster, asyncio.TaskGroup() as group:
        client_task = group.create_task(write_and_check_receipts(cluster, random.Random(seed)))
        for index in cluster.indices:
            cluster.pause(index)
            cluster.back_up_disk(index)
            cluster.resume(index)
        for _ in range(6):
            faulty_indices = generator.sample(cluster.indices, (node_count - 1) // 2)
            for step_index in range(4):
                indices = generator.sample(cluster.indices, generator.randint(1, node_count))
                indices = faulty_indices if step_index == 0 else indices
                await cluster.kill(*indices)
                for index in sorted(set(indices) & set(faulty_indices)):
                    generator.choice([cluster.erase_disk, cluster.restore_disk, str])(index)
                for index in indices:
                    cluster.start(index)
                    await asyncio.sleep(generator.uniform(0, 0.2))
                await asyncio.sleep(generator.uniform(0, 2.5))
            await cluster.check_receipts()
        client_task.cancel()
        assert cluster.receipts


async def test_recovery_learns_a_committed_removal_from_the_removed_member(tmp_path, monkeypatch):
    """etcd does not sync its commit index, and a member that knows of its removal only exits."""
    async with MemberCluster(tmp_path, 2) as cluster:
        await cluster.write_receipts(1)
        await cluster.kill(0, 1)
        node_list = cluster.create_registry(0).node_list
        for state in ("draining", "drained", "demoting"):
            node_list = node_list.change_state([0], state)
        with monkeypatch.context() as patches:
            patches.setattr(VoterChanger, "run", lambda _: asyncio.sleep(0))
            cluster.start(0, 1)
            await cluster.wait_until_serving()
            admin = cluster.supervisors[1]._get_admin(1)
            with contextlib.suppress(EtcdError):
                await cluster.supervisors[0]._get_admin(0).transfer_leadership(1)
            await retry_request(lambda: admin.swap_record((0, 0), ReplacementRecord(), node_list))
            earlier_index = await admin.get_commit_index()
            await admin.remove_member((await cluster.get_voter_ids(1))[0])
            await cluster.kill(0, 1)
        tails = [wal.read_log_tail(cluster.get_etcd_path(i) / "member" / "wal") for i in (0, 1)]
        commit_indices = [min(tail.state.last_index for tail in tails), earlier_index]
        for index, tail in enumerate(tails):
            changed_tail = dataclasses.replace(tail, commit_index=commit_indices[index])
            wal.raise_term(changed_tail, tail.state.current_term + 1)
            await cluster.create_registry(index).adopt_list(node_list)

        cluster.start(0, 1)
        await cluster.wait_until(lambda: cluster.supervisors[0]._member is not None)
        cluster.supervisors[0]._member._is_closed = True  # Its member never runs.
        await cluster.wait_until(lambda: cluster.create_registry(1).node_list.voters == {1})
        await cluster.kill(0)
        await cluster.check_receipts()
