"""Two of five disks return as older copies, and the only other holder of a round is silent."""

import asyncio
import subprocess
import sys
from contextlib import ExitStack

import pytest

from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.progress import wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.injectors.partitions import isolate_nodes
from tests.faults.local_run import run_scenario
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, complete_round
from tests.faults.testbed.node import kill_nodes
from tests.metadata.member_cluster import delete_reference_files

pytestmark = pytest.mark.isolated

# Longer than every timeout of a recovery; the readers record any answer.
SILENCE_SECONDS = 45


async def leave_round_on_one_node(run, silence_holder):
    """Publish round 2 on nodes 0 to 2, silence node 0, and start the others without the round."""
    holder, *others = run.nodes
    restored_nodes, lagging_nodes = others[:2], others[2:]
    Workload(run.sender).start_readers()
    await complete_round(run, 1)
    for node in restored_nodes:
        with node.pause():
            node.disk.save_backup()
    kill_nodes(lagging_nodes)
    await complete_round(run, 2)
    silence_holder(holder, others)
    kill_nodes(restored_nodes)
    for node in restored_nodes:
        node.disk.restore_backup()
        delete_reference_files(
            run.cluster_directory / f"node-{node.index}", node.disk.data_directory
        )
    for node in others:
        node.start()


@pytest.mark.parametrize("silence", ["stopped", "partitioned"])
def test_cluster_waits_for_the_only_holder_of_a_round(tmp_path, silence):
    async def restore_two_disks(run):
        with ExitStack() as stack:

            def silence_holder(holder, others):
                if silence == "stopped":
                    kill_nodes([holder])
                    stack.callback(holder.start)
                else:
                    stack.enter_context(isolate_nodes([holder], others))

            await leave_round_on_one_node(run, silence_holder)
            await asyncio.sleep(SILENCE_SECONDS)
        await wait_until_ready(run.sender, timeout=60)
        await complete_round(run, 3)

    report = run_scenario(restore_two_disks, tmp_path, 5, MANUAL_ROUND_SETTINGS)
    assert not report.violations, str(report)
    assert report.counts["receipts"] == 30


def run_petrel(*arguments):
    command = [sys.executable, "-m", "petrel", *map(str, arguments)]
    return asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)


def test_running_node_that_was_declared_lost_keeps_its_round_and_alerts(tmp_path):
    """The operator gives up round 2, so this checks the holder's answers, not the history."""
    cluster_directory = tmp_path / "cluster"
    status_arguments = ("status", "--credentials", cluster_directory / "admin.toml")

    async def declare_holder_lost(run):
        holder = run.nodes[0]

        async def declare_loss():
            result = await run_petrel("node", "declare-lost", cluster_directory / "node-1", 0)
            return result.stderr if result.returncode else None

        async def check_alert():
            operation = await run.recorder.read_latest("site-0", holder.index)
            assert not operation.is_successful, operation
            metrics = await run.recorder.read_as_operator(1, "/metrics")
            if 'petrel_node_diverged{node="0"} 1' not in metrics.response:
                return "petrel_node_diverged is not set"
            status = await run_petrel(*status_arguments)
            has_failed = status.returncode == 1 and "nodes [0] hold commits" in status.stderr
            return None if has_failed else f"petrel status ends with {status}"

        with ExitStack() as stack:
            await leave_round_on_one_node(
                run, lambda node, others: stack.enter_context(isolate_nodes([node], others))
            )
            await wait_until_resolved(declare_loss)
            await wait_until_ready(run.sender, [1, 2, 3, 4])
            assert await declare_loss() is None, "the command can be repeated"
            # Longer than the leaderless time after which a member needs a confirmation.
            await asyncio.sleep(8)
            blob_paths = holder.disk.list_files("blobs")
        for _ in range(2):
            await wait_until_resolved(check_alert, 60)
            kill_nodes([holder])
            assert holder.disk.list_files("blobs") == blob_paths
            database_path = holder.disk.data_directory / "etcd" / "member" / "snap" / "db"
            assert b'"version":2' in database_path.read_bytes()
            holder.start()

        kill_nodes([holder])
        holder.disk.data_directory.rename(holder.disk.data_directory.with_name("diverged"))
        holder.start()
        await wait_until_ready(run.sender)
        assert (await run_petrel(*status_arguments)).returncode == 0

    report = run_scenario(declare_holder_lost, tmp_path, 5, MANUAL_ROUND_SETTINGS)
    assert "no_progress" not in report.violation_names, str(report)
