"""The restart rules against real etcd members. Longer scenarios are in tests/faults."""

import asyncio
import contextlib
import shutil
import sys
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from petrel.etcd.supervisor.etcd_binary import EtcdBinaryError, find_etcd_binary
from petrel.etcd.supervisor.member_directory import MemberDirectory
from petrel.etcd.supervisor.replacement_rules import ReplacementRecord
from petrel.protocol.errors import ApiError, ErrorCode
from tests.metadata.member_cluster import MemberCluster


@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_lost_disk_with_leader_down_and_lagging_member_erases_no_receipt(tmp_path, disk):
    async with MemberCluster(tmp_path, 3) as cluster:
        cluster.pause(1)
        cluster.back_up_disk(1)
        cluster.resume(1)
        await cluster.kill(2)
        await cluster.write_receipts(0)
        await cluster.kill(0, 1)
        if disk == "old":
            cluster.restore_disk(1)
        else:
            cluster.erase_disk(1)

        cluster.start(1, 2)
        for index in (1, 2):
            await cluster.wait_for_status(index, "nodes [0] do not answer")
            assert cluster.find_etcd_process(index) is None

        cluster.start(0)
        await cluster.check_receipts()
        assert len(cluster.receipts) == 20


async def test_restart_keeps_the_member_and_empty_disk_replaces_it(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.write_receipts(0)
        first_ids = await cluster.get_voter_ids(0)
        await cluster.kill(1)
        cluster.start(1)
        await cluster.check_receipts()

        crashed_process = cluster.find_etcd_process(2)
        crashed_process.kill()
        await cluster.wait_until(
            lambda: cluster.find_etcd_process(2) not in (None, crashed_process)
        )
        await cluster.check_receipts()
        assert await cluster.get_voter_ids(0) == first_ids

        await cluster.kill(0)
        cluster.erase_disk(0)
        cluster.start(0)
        await cluster.check_receipts()
        second_ids = await cluster.get_voter_ids(0)
        assert [second_ids[index] == first_ids[index] for index in range(3)] == [False, True, True]


async def test_operator_can_declare_a_silent_node_lost(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.write_receipts(0)
        await cluster.wait_for_status(0, "is serving")
        for node_indices, code in [
            ([0], ErrorCode.INVALID_REQUEST),
            ([3], ErrorCode.INVALID_REQUEST),
        ]:
            with pytest.raises(ApiError) as raised:
                await cluster.supervisors[0].declare_lost(node_indices)
            assert raised.value.code is code

        await cluster.kill(1, 2)
        cluster.erase_disk(2)
        cluster.start(1)
        await cluster.wait_for_status(1, "declare-lost")
        await cluster.wait_for_status(0, "cannot reach a quorum")
        await cluster.supervisors[0].declare_lost([2])
        await cluster.check_receipts()

        cluster.start(2)
        await cluster.check_receipts()


async def test_single_node_restarts_but_never_starts_a_second_history(tmp_path):
    async with MemberCluster(tmp_path, 1) as cluster:
        assert not cluster.get_token_path(0).exists()
        await cluster.write_receipts(0)
        await cluster.kill(0)
        cluster.start(0)
        await cluster.check_receipts()

        await cluster.kill(0)
        cluster.erase_disk(0)
        cluster.start(0)
        await cluster.wait_for_status(0, "nodes [0] have no usable data")
        assert cluster.find_etcd_process(0) is None


async def test_etcd_dies_when_its_parent_is_killed(tmp_path):
    script = (
        "import asyncio, pathlib, sys\n"
        "from tests.metadata.member_cluster import MemberCluster\n"
        "async def main():\n"
        "    async with MemberCluster(pathlib.Path(sys.argv[1]), 1) as cluster:\n"
        "        print('etcd', cluster.find_etcd_process(0).pid, file=sys.stderr, flush=True)\n"
        "        await asyncio.sleep(600)\n"
        "asyncio.run(main())\n"
    )
    parent = await asyncio.create_subprocess_exec(
        *(sys.executable, "-c", script, tmp_path),
        cwd=Path(__file__).parents[2],
        stderr=asyncio.subprocess.PIPE,
    )
    try:
        line = await parent.stderr.readline()
        etcd_process = psutil.Process(int(line.removeprefix(b"etcd ")))
    finally:
        parent.kill()
        await parent.wait()
    with contextlib.suppress(psutil.NoSuchProcess):
        while etcd_process.status() != psutil.STATUS_ZOMBIE:
            await asyncio.sleep(0.02)
    shutil.rmtree(tmp_path)


def test_missing_configured_binary_is_an_error(tmp_path):
    with pytest.raises(EtcdBinaryError, match="is not an executable file"):
        find_etcd_binary(str(tmp_path / "etcd"))


async def test_list_of_release_0_2_0_gets_the_recoveries_of_its_history(tmp_path):
    async with MemberCluster(tmp_path, 1) as cluster:
        await cluster.kill(0)
        cluster.start(0)
        await cluster.wait_until_serving()
        registry = cluster.registries[0]
        old_list = replace(registry.node_list, version=2, log_index=1)
        async with cluster.open_admin(0) as admin:
            assert await admin.swap_record((0, 0), ReplacementRecord(), old_list)
        await registry.adopt_list(old_list)
        await cluster.wait_until(lambda: registry.node_list.version == 3)
        history = MemberDirectory(cluster.get_etcd_path(0), tmp_path / "token").read_history()
        assert registry.node_list.recovery_ids == (history[1].recovery_id,)
        await cluster.write_receipts(0)


@pytest.mark.parametrize("erased_index", [0, 1])
async def test_erased_disk_of_two_is_declared_lost(tmp_path, erased_index):
    async with MemberCluster(tmp_path, 2) as cluster:
        intact = cluster.supervisors[1 - erased_index]
        await cluster.write_receipts(0)
        await cluster.kill(erased_index)
        cluster.erase_disk(erased_index)
        await cluster.wait_for_status(1 - erased_index, "cannot reach a quorum")
        with pytest.raises(ApiError, match="start them with empty disks"):
            await intact.declare_lost([erased_index])
        # A restart discards that declaration.
        await cluster.kill(1 - erased_index)
        cluster.start(0, 1)
        intact = cluster.supervisors[1 - erased_index]
        await cluster.wait_for_status(1 - erased_index, "have no usable data")
        await cluster.wait_for_status(erased_index, "petrel node declare-lost")
        await intact.declare_lost([erased_index])
        await cluster.check_receipts()
        await cluster.write_receipts(erased_index)
        await cluster.kill(0, 1)
        cluster.start(0, 1)
        await cluster.check_receipts()


async def test_branch_stops_serving_as_soon_as_its_node_has_the_newer_list(tmp_path):
    """The node then admits clients that know that list, while its member may still run."""
    async with MemberCluster(tmp_path, 1) as cluster:
        await cluster.kill(0)
        cluster.start(0)
        await cluster.wait_until_serving()
        registry = cluster.registries[0]
        registry.node_list = replace(registry.node_list, version=2, log_index=99, recovery_ids=())
        assert not cluster.supervisors[0].is_serving
