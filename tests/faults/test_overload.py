"""Honest sites get their receipts while 15% of the sites and an anonymous client misbehave."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

BENCHMARK = [sys.executable, Path(__file__).parents[2] / "benchmarks" / "overload.py"]
MAX_MEMORY_MIB = 768


@pytest.mark.timeout(1200)
def test_receipts_arrive_and_memory_is_bounded_under_every_misbehaviour_at_once():
    options = ["--pairs=1", "--images=100000", "--lead-seconds=5"]
    result = subprocess.run([*BENCHMARK, *options], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    _, overloaded, _ = map(json.loads, result.stdout.splitlines())
    assert overloaded["missing_receipt_count"] == 0
    assert overloaded["exited_node_count"] == overloaded["loss_report_count"] == 0
    # A machine that withholds the CPU for 5 s has a worker replaced, but none may exit by itself.
    assert set(overloaded["worker_loss_reasons"]) <= {"it stopped answering"}
    assert overloaded["peak_memory_mib"] <= MAX_MEMORY_MIB
    assert {"poll 429", "upload 429"} <= overloaded["misbehaviour_responses"].keys()
