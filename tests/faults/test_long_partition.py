"""A partition lasts until TCP's retransmissions are a minute apart. Run it on each etcd release."""

import asyncio
import time
from contextlib import ExitStack

import pytest

from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.workload import Workload
from tests.faults.injectors.partitions import isolate_nodes
from tests.faults.local_run import run_scenario
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, complete_round

pytestmark = pytest.mark.isolated

# The retransmissions follow 51 and 102 s after a loss, so the timeout ends before the next one.
PARTITION_SECONDS = 60
RECOVERY_TIMEOUT_SECONDS = 20


@pytest.mark.parametrize("isolated_count", [1, 3])
def test_nodes_serve_before_the_next_retransmission(tmp_path, isolated_count):
    async def run_steps(run):
        Workload(run.sender).start_readers()
        await complete_round(run, 1)
        with ExitStack() as stack:
            for index, node in enumerate(run.nodes[:isolated_count][:2]):
                stack.enter_context(isolate_nodes([node], run.nodes[index + 1 :]))
            await asyncio.sleep(PARTITION_SECONDS)
        healed_at = time.monotonic()
        await wait_until_ready(run.sender, timeout=RECOVERY_TIMEOUT_SECONDS)
        print(f"all nodes are ready {time.monotonic() - healed_at:.1f} s after the partition")
        await complete_round(run, 2)

    report = run_scenario(run_steps, tmp_path, 3, MANUAL_ROUND_SETTINGS)
    assert not report.violations, str(report)
