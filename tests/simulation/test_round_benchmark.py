"""benchmarks/round.py against real nodes. No test asserts a speed."""

import json
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
from load_suite.check import GeneratedUploads, check_teachers

from petrel.protocol.errors import VerificationError
from petrel.server.config import SECRETS_FILE, NodeDirectory
from petrel.simulation.local_cluster import LocalCluster

BENCHMARK = [sys.executable, Path(__file__).parents[2] / "benchmarks" / "round.py"]
WORKLOAD = ["--sites=50", "--processes=1", "--timeout-seconds=240"]


def summarize_output(output):
    result = subprocess.run(
        [*BENCHMARK, "summarize", "--json", "-"], input=output, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


def test_local_round_survives_a_kill_with_uneven_traffic():
    options = ["--images=3000", "--findings=2", "--rounds=1", "--download=plain", "--json"]
    options += ["--kill-at=close", "--stalled-fraction=0.1", "--busy-fraction=0.04"]
    result = subprocess.run(
        [*BENCHMARK, "local", *WORKLOAD, *options], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    [summary] = summarize_output(result.stdout)
    assert (summary["receipt_count"], summary["missing_receipt_count"]) == (45, 0)
    assert summary["checked_cell_count"] >= 4000
    assert summary["server_cpu_seconds"] > 0


def test_realistic_rounds_run_the_sdk():
    options = ["--images=3000", "--findings=2", "--rounds=2", "--nodes=1", "--json", "--realistic"]
    options += ["--spread-seconds=1", "--limit-downlinks", "--stalled-fraction=0.1"]
    result = subprocess.run(
        [*BENCHMARK, "local", *WORKLOAD, *options], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    summaries = summarize_output(result.stdout)
    assert [summary["receipt_count"] for summary in summaries] == [45, 45]
    assert all(summary["checked_cell_count"] >= 4000 for summary in summaries)


def test_two_workers_share_remote_rounds_and_the_check_can_fail(tmp_path):
    settings = {"round.period_seconds": 0}
    with LocalCluster(tmp_path / "cluster", 1, 3000, 2, settings) as cluster:
        options = [f"--credentials={cluster.admin_credentials_path}", "--worker-count=2"]
        options += [f"--start-at={time.time()}", "--rounds=2", "--pause-seconds=0"]
        options += ["--body=float16", "--body=votes"]
        workers = [
            subprocess.Popen(
                [*BENCHMARK, "remote", *WORKLOAD, *options, f"--worker-index={index}"],
                stdout=subprocess.PIPE,
                text=True,
            )
            for index in range(2)
        ]
        output = "".join(worker.communicate()[0] for worker in workers)
        assert [worker.returncode for worker in workers] == [0, 0]
        summaries = summarize_output(output)
        assert [summary["teacher_file"] for summary in summaries] == ["codes", "patch"]
        for summary in summaries:
            assert summary["receipt_count"] == 50
            assert summary["checked_cell_count"] >= 4000
            assert summary["withheld_checked_cell_count"] < 500
            assert summary["node_peak_memory_max_mib"] > 0

        # Another secret gives other noise, so the recomputed cells must differ.
        node_path = tmp_path / "other-node"
        shutil.copytree(cluster.get_node_directory(0), node_path, ignore=lambda *_: ["data"])
        secrets_path = node_path / SECRETS_FILE
        secret = NodeDirectory(node_path).secrets.cluster_secret
        secrets_path.write_text(secrets_path.read_text().replace(secret, "00" * 32))
        [check_directory] = cluster.directory.glob("check-*")
        (check_directory / "cells.npz").unlink()
        with (
            ThreadPoolExecutor(1) as executor,
            pytest.raises(VerificationError, match="version 1 differs from the reference"),
        ):
            get_uploads = partial(GeneratedUploads, check_directory)
            node = NodeDirectory(node_path)
            check_teachers(cluster.operator, node, check_directory, executor, get_uploads)
