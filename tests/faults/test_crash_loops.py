"""The status names a node whose worker processes end as soon as they start."""

import pytest

from tests.admin.operator_support import wait_until
from tests.admin.small_network import start_small_network
from tests.faults.test_lost_time import find_processes, list_fault_details

pytestmark = pytest.mark.slow

CRASHING_WORKERS = """
import os, pathlib, sys
if "node" in sys.orig_argv:
    from petrel.server.processes import launcher
    fork_process = launcher._fork_process
    def fork_crashing_process(name, run):
        marker_path = pathlib.Path(__file__).with_name(f"crash-{name}-{os.getppid()}")
        return fork_process(name, (lambda: os._exit(1)) if marker_path.exists() else run)
    launcher._fork_process = fork_crashing_process
"""


@pytest.fixture
def network(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(CRASHING_WORKERS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with start_small_network(tmp_path, 3) as network:
        yield network


def test_status_reports_crash_loops_until_they_end(tmp_path, network):
    def start_crash_loop(name):
        marker_path = tmp_path / f"crash-{name}-{network.cluster.get_process_id(2)}"
        marker_path.touch()
        for process in find_processes(network, [2], f"petrel-{name}"):
            process.kill()
        return marker_path

    def is_reported_as_not_ready():
        problems = network.operator.get_status().problems
        details = [
            detail for each in problems if each.key == "not_ready" for detail in each.details
        ]
        return any(detail.startswith("Node 2: Its byte workers keep ending") for detail in details)

    marker_path = start_crash_loop("compute")
    wait_until(lambda: "Node 2: Its compute workers" in "".join(list_fault_details(network)))
    marker_path.unlink()
    wait_until(lambda: not list_fault_details(network))

    marker_path = start_crash_loop("bytes")
    wait_until(is_reported_as_not_ready)
    marker_path.unlink()
    network.cluster.wait_until_ready()
