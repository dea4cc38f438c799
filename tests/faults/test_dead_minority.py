"""Power cuts and reboots beside a minority that has been silent for a while, under load."""

import time
from functools import partial

import pytest

from petrel.etcd.supervisor.absence_rules import find_absent_nodes
from petrel.etcd.supervisor.member_directory import MemberDirectory
from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.progress import wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.history import Fault
from tests.faults.injectors.partitions import isolate_nodes
from tests.faults.local_run import run_scenario
from tests.faults.node_changes import run_command
from tests.faults.testbed.node import kill_nodes
from tests.metadata.member_cluster import delete_reference_files

pytestmark = pytest.mark.isolated


async def wait_for_absence(live_nodes, absent_nodes):
    expected_indices = {node.index for node in absent_nodes}

    async def get_problem():
        for node in live_nodes:
            path = node.disk.data_directory / "etcd"
            record = MemberDirectory(path, path / "token").read_absences()
            if find_absent_nodes([record]) != expected_indices:
                return f"node {node.index} has {record}"
        return None

    await wait_until_resolved(get_problem)


async def check_reported_absence(run, node):
    for path, expected in [
        ("/metrics", 'petrel_node_absent{node="0"} 1'),
        ("/v1/admin/status", "Node 0 is absent"),
    ]:
        operation = await run.recorder.read_as_operator(node.index, path)
        if not operation.is_successful or expected not in operation.response:
            return f"{path} lacks {expected}"
    return None


async def require_service(run, live_nodes, event):
    started_at = time.monotonic()
    await wait_until_ready(run.sender, [node.index for node in live_nodes])
    print(f"ready {time.monotonic() - started_at:.1f} s after {event}")
    await run.require_publication(run.progress.open_round + 1)


def cut_power(nodes):
    kill_nodes(nodes)
    for node in nodes:
        node.disk.drop_unsynced_writes()


@pytest.mark.parametrize("node_count", [3, 5])
def test_restarts_beside_a_silent_minority_need_no_operator(tmp_path, node_count):
    """Node 0 is cut off and keeps running. The rest of the minority is dead."""

    async def run_steps(run):
        absent_nodes, live_nodes = (
            run.nodes[: run.fault_tolerance],
            run.nodes[run.fault_tolerance :],
        )
        old_node = live_nodes[0]
        Workload(run.sender).start()
        await run.require_recovery()
        kill_nodes(absent_nodes[1:])
        with isolate_nodes(absent_nodes[:1], run.nodes[1:]):
            started_at = time.monotonic()
            await wait_for_absence(live_nodes, absent_nodes)
            await require_service(run, live_nodes, "the exclusion")
            await wait_until_resolved(partial(check_reported_absence, run, old_node))

            await run_command(run, "cluster", "restart", "--now")

            cut_power([old_node])
            old_node.disk.save_backup()
            old_node.start()
            await require_service(run, live_nodes, "a reboot")

            cut_power(live_nodes)
            old_node.disk.restore_backup()
            node_path = run.cluster_directory / f"node-{old_node.index}"
            delete_reference_files(node_path, old_node.disk.data_directory)
            for node in live_nodes:
                node.start()
            await require_service(run, live_nodes, "a power cut with one old disk")
            run.history.append(Fault("absence", "any", [0], started_at, time.monotonic(), True))

        for node in absent_nodes[1:]:
            node.start()
        await require_service(run, run.nodes, "the minority's return")

    report = run_scenario(run_steps, tmp_path, node_count, patch_name="shorten_dead_node_timeout")
    assert not report.violations, str(report)
