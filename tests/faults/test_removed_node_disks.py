"""A node with a restored disk misses its own removal, and then meets a second restored disk."""

import asyncio
from contextlib import ExitStack

import pytest

from tests.admin.operator_support import wait_until
from tests.faults.clients.workload import Workload
from tests.faults.injectors.partitions import isolate_nodes, list_links
from tests.faults.node_changes import remove_node, wait_until_complete
from tests.faults.test_blocked_etcd_port import get_etcd_ports
from tests.faults.test_disks_before_growth import check_scenario
from tests.faults.testbed.network import drop_packets
from tests.faults.testbed.node import kill_nodes
from tests.metadata.member_cluster import delete_reference_files

PARTITION_SECONDS = 30
"""Longer than an election and the grace period of a recovery."""


def get_peer_ports(node):
    return range(node.address.peer_port, node.address.peer_port + 1)


def block_ports(nodes, other_nodes, get_ports):
    links = list_links(nodes, other_nodes, get_ports)
    return drop_packets(links + list_links(other_nodes, nodes, get_ports))


def count_member_starts(node):
    return node.log_path.read_text().count("etcd started")


def restart_from_snapshot(run, node):
    kill_nodes([node] if node.is_running else [])
    node.disk.restore_backup()
    delete_reference_files(run.cluster_directory / f"node-{node.index}", node.disk.data_directory)
    node.start()


@pytest.mark.isolated
def test_removed_member_and_a_second_restored_disk_lose_no_commit(tmp_path):
    async def run_steps(run):
        holder, restored, lagging, removed = run.nodes
        Workload(run.sender).start()
        await run.require_publication(1)
        for node in (restored, removed):
            with node.pause():
                node.disk.save_backup()
        await run.require_publication(run.progress.open_round + 1)
        start_count = count_member_starts(removed)

        async def check_no_node_serves():
            await asyncio.sleep(PARTITION_SECONDS)
            for node in (restored, lagging, removed):
                operation = await run.recorder.read_as_operator(node.index, "/readyz")
                assert not operation.is_successful and "was removed" not in operation.response

        with ExitStack() as stack:
            # The barrier uses the peer port, so the member starts, but its log cannot catch up.
            with block_ports([removed], [holder, lagging], get_etcd_ports):
                with block_ports([removed], [restored], get_etcd_ports):
                    restart_from_snapshot(run, removed)
                    await asyncio.to_thread(
                        wait_until, lambda: count_member_starts(removed) > start_count
                    )
                    stack.enter_context(block_ports([removed], [holder, lagging], get_peer_ports))
                    with block_ports([removed], [restored], get_peer_ports):
                        await remove_node(run, removed)
                        await wait_until_complete(run)
                        with isolate_nodes([lagging], [holder, restored]):
                            await run.require_publication(run.progress.open_round + 1)
                            kill_nodes([restored])
                            stack.enter_context(holder.pause())
                # Only `holder` has the last commits. The others are a quorum of the earlier voters.
                stack.enter_context(block_ports([restored], [lagging], get_peer_ports))
                restart_from_snapshot(run, restored)
                await check_no_node_serves()
                assert removed.find_processes("etcd")
            await check_no_node_serves()
        await run.require_recovery()
        kill_nodes([removed])

    check_scenario(run_steps, tmp_path, 4)
