"""`petrel cluster restart` under load."""

import time

import numpy as np
import pytest

from tests.faults.clients.workload import Workload
from tests.faults.history import Fault
from tests.faults.local_run import run_scenario
from tests.faults.node_changes import run_command

pytestmark = pytest.mark.isolated


def measure_interruption(run) -> float:
    """Return the longest time without a successful linearizable read on any node."""
    operations = run.history.get_operations("read_round")
    return np.diff(sorted(each.finished_at for each in operations if each.is_successful)).max()


async def read_start_times(run):
    status = await run_command(run, "status", "--wait", 120)
    return {node["started_at"] for node in status["nodes"]}


def test_restart_under_load_keeps_every_promise(tmp_path):
    async def run_steps(run):
        Workload(run.sender).start()
        await run.require_recovery()
        start_times, started_at = await read_start_times(run), time.monotonic()

        await run_command(run, "cluster", "restart")

        run.history.append(Fault("restart", "any", [0, 1, 2], started_at, time.monotonic(), False))
        await run.require_recovery()
        assert start_times.isdisjoint(await read_start_times(run))
        print(f"service was interrupted for {measure_interruption(run):.1f} s")

    report = run_scenario(run_steps, tmp_path)
    assert not report.violations, str(report)
