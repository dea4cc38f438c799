"""A node that reaches exactly half of the nodes is ready, but cannot close a round."""

import asyncio

import pytest

from tests.faults.clients.workload import Workload
from tests.faults.injectors.partitions import list_links
from tests.faults.local_run import run_scenario
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, complete_round
from tests.faults.testbed.network import drop_packets


def get_peer_ports(node):
    return range(node.address.peer_port, node.address.peer_port + 1)


@pytest.mark.isolated
def test_rounds_close_while_the_lowest_of_four_nodes_reaches_only_one_other(tmp_path):
    async def run_steps(run):
        Workload(run.sender).start_readers()
        await complete_round(run, 1)
        lowest, others = run.nodes[:1], run.nodes[2:]
        links = list_links(lowest, others, get_peer_ports)
        with drop_packets(links + list_links(others, lowest, get_peer_ports)):
            await asyncio.sleep(10)  # The nodes have noticed the broken links.
            await complete_round(run, 2)

    report = run_scenario(run_steps, tmp_path, 4, MANUAL_ROUND_SETTINGS)
    assert not report.violations, str(report)
