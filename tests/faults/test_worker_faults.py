"""Single workers die and hang in every phase of a round, under load and hostile traffic."""

from functools import partial

import pytest

from tests.faults.injectors import inject_faults
from tests.faults.injectors.context import PHASES
from tests.faults.local_run import run_scenario

pytestmark = pytest.mark.isolated


@pytest.mark.parametrize("node_count", [3, 5])
@pytest.mark.parametrize("fault_name", ["kill_workers", "pause_workers"])
def test_promises_hold_while_workers_fail(tmp_path, fault_name, node_count):
    schedule = [(fault_name, phase) for phase in PHASES]
    report = run_scenario(partial(inject_faults, schedule=schedule), tmp_path, node_count)
    assert not report.violations, str(report)
    assert report.counts["faults"] == len(schedule)
    logs = "".join(path.read_text() for path in tmp_path.glob("node-*.log"))
    assert logs.count("worker process lost") >= len(schedule)
