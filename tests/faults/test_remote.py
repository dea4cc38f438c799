"""The commands for separate machines, against a local cluster and with the whole combining rule."""

import subprocess
import sys
import time

import msgspec
import pytest

from petrel.simulation.local_cluster import LocalCluster
from tests.faults.deployment import FINDING_COUNT, IMAGE_COUNT, SETTINGS
from tests.faults.history import Fault
from tests.faults.testbed.isolation import REPOSITORY_DIRECTORY


@pytest.mark.timeout(900)
def test_remote_run_checks_history(tmp_path):
    settings = {name: value for name, value in SETTINGS.items() if ".enable_" not in name}
    fault = Fault("none", "any", [0], time.monotonic(), time.monotonic() + 900)
    (tmp_path / "faults.jsonl").write_bytes(msgspec.json.encode(fault))
    with LocalCluster(tmp_path / "cluster", 3, IMAGE_COUNT, FINDING_COUNT, settings) as cluster:
        command = [sys.executable, "-m", "tests.faults.remote", "run", "--duration-seconds=10"]
        command += ["--credentials", cluster.admin_credentials_path]
        command += ["--node-directory", cluster.get_node_directory(0)]
        command += ["--output-directory", tmp_path / "output"]
        command += ["--fault-log", tmp_path / "faults.jsonl"]
        subprocess.run(command, cwd=REPOSITORY_DIRECTORY, check=True)
    report = (tmp_path / "output" / "report.txt").read_text()
    assert report.endswith("\n0 violations\n")
    assert "checked_rounds=0" not in report
    assert "faults=1" in report and "rounds_under_fault=0" not in report
