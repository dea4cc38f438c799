"""etcd members that start 70 ms apart."""

import pytest

from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.workload import Workload
from tests.faults.local_run import run_scenario
from tests.faults.testbed.delays import delay_packets
from tests.faults.testbed.node import kill_nodes


def get_election_timeout_ms(node):
    [process] = node.find_processes("etcd")
    [option] = [each for each in process.cmdline() if each.startswith("--election-timeout=")]
    return int(option.partition("=")[2])


@pytest.mark.isolated
def test_distant_members_get_longer_election_timeouts_and_survive_a_loss(tmp_path):
    async def run_steps(run):
        kill_nodes(run.nodes)
        with delay_packets({(a, b): 70 for a in range(3) for b in range(3) if a != b}):
            for node in run.nodes:
                node.start()
            await wait_until_ready(run.sender)
            timeouts_ms = list(map(get_election_timeout_ms, run.nodes))
            print(f"election timeouts: {timeouts_ms} ms")
            assert min(timeouts_ms) >= 1700
            Workload(run.sender).start()
            await run.require_publication(1)
            kill_nodes(run.nodes[:1])
            await run.require_publication(run.progress.open_round + 1)
        run.nodes[0].start()
        await run.require_recovery()

    report = run_scenario(run_steps, tmp_path)
    assert not report.violations, str(report)
