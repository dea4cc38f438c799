"""`benchmarks/training_sites.py` against a real node."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np

from petrel.simulation.local_cluster import LocalCluster

SCRIPT = Path(__file__).parents[2] / "benchmarks" / "training_sites.py"


def test_teachers_of_training_sites_are_checked_against_their_recorded_votes(tmp_path):
    settings = {
        "round.period_seconds": 0,
        "aggregation.min_contributors": 4,
        "aggregation.noise_sigma_logits": 1.6,
    }
    with LocalCluster(tmp_path / "cluster", 1, 3000, 2, settings) as cluster:
        command = [sys.executable, SCRIPT, f"--credentials={cluster.admin_credentials_path}"]
        command += [f"--record-directory={tmp_path}", "--sites=12", "--rounds=2"]
        with subprocess.Popen([*command, "control"], stdout=subprocess.PIPE, text=True) as control:
            assert control.stdout.readline() == "Enrolled 12 sites\n"
            machines = [subprocess.Popen([*command, "run", f"--range={r}"]) for r in ("0", "1-11")]
            assert [process.wait() for process in (*machines, control)] == [0, 0, 0]

        output = subprocess.check_output([*command, "check"], text=True)
        *summaries, first_check, second_check = map(json.loads, output.splitlines())
        assert [summary["site_count"] for summary in summaries] == [12, 12]
        assert all(0 < summary["teacher_wait_seconds"]["max"] < 600 for summary in summaries)
        assert first_check["checked_cell_count"] == second_check["checked_cell_count"] > 4000

        (tmp_path / "cells.npz").unlink()
        record_path = tmp_path / "votes-2-3.npz"
        np.savez(record_path, votes=np.load(record_path)["votes"], digest="0" * 64)
        result = subprocess.run([*command, "check"], capture_output=True, text=True)
        assert "version 2 differs from the reference" in result.stderr
