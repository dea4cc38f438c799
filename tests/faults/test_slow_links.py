"""A node with a distant or flapping link gives up its roles under load, and later returns."""

import asyncio
from contextlib import suppress

import pytest

from petrel.client.operator import OperatorClient
from petrel.protocol.errors import PetrelError
from petrel.server.slow_link import SLOW_LINK_REASON
from tests.faults.clients.progress import wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.injectors.partitions import isolate_nodes
from tests.faults.local_run import run_scenario
from tests.faults.testbed.delays import delay_packets, list_host_pairs

pytestmark = pytest.mark.isolated


def test_distant_leader_is_replaced_and_flapping_node_is_avoided(tmp_path):

    async def run_steps(run):
        operator = OperatorClient.from_credentials(run.cluster_directory / "admin.toml")
        leader = None

        async def find_leader():
            nonlocal leader
            leader = await run.find_etcd_leader()
            return None if leader else "etcd has no leader"

        async def check_status(node):
            with suppress(PetrelError):
                status = await asyncio.to_thread(operator.get_status)
                details = [detail for problem in status.problems for detail in problem.details]
                if f"Node {node.index}: {SLOW_LINK_REASON}" in details:
                    return None
            return f"the status does not name node {node.index}"

        async def check_leader():
            return "no other leader" if await run.find_etcd_leader() in (None, leader) else None

        async def interrupt_link():
            with isolate_nodes([flapping], [node for node in run.nodes if node is not flapping]):
                await asyncio.sleep(2)
            await asyncio.sleep(2)
            return None if '"slow link"' in flapping.log_path.read_text() else "no slow link"

        Workload(run.sender).start()
        await run.require_publication(1)
        await wait_until_resolved(find_leader)
        pairs = list_host_pairs([leader.index], range(len(run.nodes)))
        with delay_packets(dict.fromkeys(pairs, 400)):
            await wait_until_resolved(lambda: check_status(leader))
            await wait_until_resolved(check_leader)
            await run.require_publication(run.progress.open_round + 1)
        await run.require_recovery()
        flapping = run.nodes[leader.index - 1]
        await wait_until_resolved(interrupt_link)
        await run.require_recovery()

    report = run_scenario(run_steps, tmp_path)
    assert not report.violations, str(report)
