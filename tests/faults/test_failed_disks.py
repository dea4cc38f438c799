"""A node's file system returns only errors, blocks every sync, or loses its power."""

import asyncio
import os
import shutil
import subprocess
import sys
import threading
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest

from petrel.storage.data_directory import DataDirectory
from tests.faults import node_changes
from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.progress import wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.injectors.partitions import isolate_nodes
from tests.faults.local_run import run_scenario
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, complete_round
from tests.faults.testbed.disk import Disk
from tests.faults.testbed.isolation import RUNTIME_DIRECTORY, mount_runtime_directory
from tests.faults.testbed.network import build_namespace_prefix
from tests.faults.testbed.node import kill_nodes
from tests.faults.testbed.sync_delays import delay_syncs
from tests.metadata.member_cluster import MemberCluster

PATCH_NAME = "intercept_syncs"


async def wait_for_readiness_text(run, node_index, expected):
    async def get_problem():
        operation = await run.recorder.read_as_operator(node_index, "/readyz")
        return None if expected in operation.response else str(operation)

    await wait_until_resolved(get_problem)


async def declare_failed_node_lost(run, node_index):
    """Run the command on the machine of `node_index`."""
    arguments = ["node", "declare-lost", run.cluster_directory / f"node-{node_index}", "2"]
    command = [*build_namespace_prefix(node_index), sys.executable, "-m", "petrel", *arguments]
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)


@pytest.mark.isolated
@pytest.mark.parametrize(
    ("disk_fault", "event"),
    [
        ("error", "partition"),
        ("error", "restart"),
        ("900s", "restart"),
        ("12s", "restart"),
        ("12s", "idle-restart"),
    ],
)
def test_node_with_a_failed_disk_counts_as_silent(tmp_path, disk_fault, event):
    async def run_steps(run):
        first, second, failed = run.nodes
        Workload(run.sender).start_readers()
        await complete_round(run, 1)
        if is_idle := event == "idle-restart":
            await asyncio.sleep(20)  # The round's last writes end, so all later reads succeed.
        with ExitStack() as stack:
            if disk_fault != "error":
                stack.enter_context(delay_syncs(failed.process.pid, int(disk_fault.rstrip("s"))))
            else:
                failed.disk.stop_file_system()
            for action in () if is_idle else ("pause", "resume"):  # Only a write meets the fault.
                await node_changes.run_command(run, "round", action)
            if event == "partition":
                with isolate_nodes([first], [second]):
                    await asyncio.sleep(30)  # Longer than the grace period of a recovery.
            else:
                await wait_for_readiness_text(run, 2, "cannot use its disk")
                kill_nodes([second])
                second.start()
                await wait_for_readiness_text(run, 1, "nodes [2] do not answer and may")
                assert "on another node" in (await declare_failed_node_lost(run, 2)).stderr
                result = await declare_failed_node_lost(run, 1)
                assert result.returncode == 0, result.stderr
            await wait_until_ready(run.sender, [0, 1])
        if disk_fault == "error":
            kill_nodes([failed])
            failed.disk.mount_again()
            failed.start()
        await wait_until_ready(run.sender)
        await complete_round(run, 2)

    report = run_scenario(run_steps, tmp_path, 3, MANUAL_ROUND_SETTINGS, patch_name=PATCH_NAME)
    assert not report.violations, str(report)


@pytest.mark.isolated
def test_node_restarts_while_another_disk_is_slow(tmp_path):
    async def run_steps(run):
        Workload(run.sender).start_readers()
        await complete_round(run, 1)
        with delay_syncs(run.nodes[2].process.pid, 2.5):
            kill_nodes(run.nodes[1:2])
            run.nodes[1].start()
            await wait_until_ready(run.sender, [0, 1])
        await complete_round(run, 2)

    report = run_scenario(run_steps, tmp_path, 3, MANUAL_ROUND_SETTINGS, patch_name=PATCH_NAME)
    assert not report.violations, str(report)


@pytest.mark.isolated
def test_status_blames_a_hung_disk_and_not_the_quorum(tmp_path):
    async def run_steps(run):
        Workload(run.sender).start_readers()
        await complete_round(run, 1)
        with delay_syncs(run.nodes[2].process.pid, 900):
            await wait_for_readiness_text(run, 2, "cannot use its disk")
            status = await node_changes.run_command(run, "status")
        detail = status["nodes"][2]["detail"]
        assert "cannot use its disk" in detail and "quorum" not in detail
        assert any(f"Node 2: {detail}" in problem["details"] for problem in status["problems"])
        await wait_until_ready(run.sender)
        await complete_round(run, 2)

    report = run_scenario(run_steps, tmp_path, 3, MANUAL_ROUND_SETTINGS, patch_name=PATCH_NAME)
    assert not report.violations, str(report)


@pytest.mark.isolated
def test_unsynced_copy_of_a_restored_directory_survives_a_power_cut_after_the_start(tmp_path):
    mount_runtime_directory()
    disk, restore_id = Disk(RUNTIME_DIRECTORY / "disk"), "0" * 64
    prepared = DataDirectory(tmp_path / "data", restore_id)
    name = prepared.blobs.write_blob("codes", 1, b"content")
    prepared.restore_plan_path.write_bytes(b"plan")
    shutil.copytree(prepared.path, disk.data_directory)
    DataDirectory(disk.data_directory, restore_id).close()

    disk.drop_unsynced_writes()

    data = DataDirectory(disk.data_directory, restore_id)
    assert data.blobs.read_range(name, 0, 100) == b"content"
    assert data.restore_plan_path.read_bytes() == b"plan"


async def test_disk_that_hangs_in_a_replacement_blocks_no_other_replacement(tmp_path, monkeypatch):
    has_hung, has_resumed = threading.Event(), threading.Event()

    def delay_sync(sync, descriptor):
        path = cluster.get_etcd_path(0)
        # The learner's log is created after its node has taken the replacement record.
        if (path / "member").exists() and path in Path(f"/dev/fd/{descriptor}").resolve().parents:
            has_hung.set()
            has_resumed.wait()
        sync(descriptor)

    async with MemberCluster(tmp_path, 5) as cluster:
        await cluster.write_receipts(0)
        await cluster.kill(0)
        cluster.erase_disk(0)
        for name in ("fsync", "fdatasync"):
            monkeypatch.setattr(os, name, partial(delay_sync, getattr(os, name)))
        try:
            cluster.start(0)
            await cluster.wait_until(has_hung.is_set)
            await cluster.kill(1)
            cluster.erase_disk(1)
            cluster.start(1)
            await cluster.wait_until_serving(1, 2, 3, 4)
            await cluster.write_receipts(1)
            assert not cluster.supervisors[0].is_serving
        finally:
            has_resumed.set()
        await cluster.check_receipts()
