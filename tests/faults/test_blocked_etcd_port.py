"""A node whose etcd reaches no other member, while the node itself reaches its peers."""

import asyncio

import pytest

from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.workload import Workload
from tests.faults.injectors.partitions import list_links
from tests.faults.local_run import run_scenario
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, complete_round
from tests.faults.testbed.network import drop_packets
from tests.faults.testbed.node import kill_nodes


def get_etcd_ports(node):
    return range(node.address.etcd_peer_port, node.address.etcd_peer_port + 1)


@pytest.mark.isolated
def test_restart_of_all_nodes_recovers_without_the_blocked_one(tmp_path):
    async def run_steps(run):
        Workload(run.sender).start_readers()
        await complete_round(run, 1)
        await asyncio.sleep(10)  # The logs of an idle cluster are equal.
        kill_nodes(run.nodes)
        blocked, others = run.nodes[:1], run.nodes[1:]
        links = list_links(blocked, others, get_etcd_ports)
        with drop_packets(links + list_links(others, blocked, get_etcd_ports)):
            for node in run.nodes:
                node.start()
            await wait_until_ready(run.sender, [1, 2], timeout=240)
        await complete_round(run, 2)

    report = run_scenario(run_steps, tmp_path, 3, MANUAL_ROUND_SETTINGS)
    assert not report.violations, str(report)
