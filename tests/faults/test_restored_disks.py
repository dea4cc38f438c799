"""Two of five disks return as older copies, and the only other holder of a round is silent."""

import asyncio
from contextlib import ExitStack

import pytest

from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.workload import Workload
from tests.faults.injectors.partitions import isolate_nodes
from tests.faults.local_run import run_scenario
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, complete_round
from tests.faults.testbed.node import kill_nodes

pytestmark = pytest.mark.isolated

# Longer than every timeout of a recovery; the readers record any answer.
SILENCE_SECONDS = 45


async def leave_round_on_one_node(run, silence_holder):
    """Publish round 2 on nodes 0 to 2, silence node 0, and start the others without the round."""
    holder, *others = run.nodes
    restored_nodes, lagging_nodes = others[:2], others[2:]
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
    for node in others:
        node.start()


@pytest.mark.parametrize("silence", ["stopped", "partitioned"])
def test_cluster_waits_for_the_only_holder_of_a_round(tmp_path, silence):
    async def restore_two_disks(run):
        Workload(run.sender).start_readers()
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
