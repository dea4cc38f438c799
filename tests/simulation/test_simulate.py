"""`petrel demo` and `petrel simulate` as commands, against real nodes."""

import json
import subprocess
import sys
import time

import click
import msgspec
import pytest

from petrel.cli.simulate import parse_range
from petrel.simulation.local_cluster import LocalCluster
from petrel.simulation.populations import Population
from petrel.simulation.results import SimulationReport, build_report, summarize_round
from petrel.simulation.sites import SiteSimulation

PETREL = [sys.executable, "-m", "petrel"]


@pytest.mark.usefixtures("seeded_commands")
def test_demo_beats_the_plain_mean_and_training_alone(tmp_path):
    result = subprocess.run(
        [*PETREL, "demo", "--rounds=1", "--json"], cwd=tmp_path, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    [summary] = json.loads(result.stdout)["summaries"]
    assert (summary["site_count"], summary["honest_site_count"]) == (100, 85)
    assert summary["teacher_auroc"] > summary["plain_mean_auroc"] + 0.03
    assert summary["student"]["auroc"] > summary["alone"]["auroc"] + 0.03
    assert summary["student"]["roster_auroc"] > summary["alone"]["roster_auroc"] + 0.01
    assert [path.name for path in tmp_path.iterdir()] == ["petrel-demo.html"]
    report = " ".join((tmp_path / "petrel-demo.html").read_text().split())
    assert f"{summary['teacher_auroc']:.3f}" in report
    assert "of the 15 bad sites" in report and "Inverted scores <td>3 <td>0" in report


def test_machines_run_ranges_of_sites_but_never_beside_real_ones(tmp_path):
    settings = {
        "round.period_seconds": 0,
        "aggregation.min_contributors": 4,
        "aggregation.noise_sigma_logits": 1.6,
        "aggregation.quorum_margin": 2,
    }
    with LocalCluster(tmp_path / "cluster", 1, 2000, 2, settings) as cluster:
        command = [*PETREL, "simulate", f"--credentials={cluster.admin_credentials_path}"]
        command += ["--sites=12", "--rounds=2", "--json"]
        subprocess.run([*command, "--enrol-only"], check=True)
        machines = [
            subprocess.Popen([*command, f"--range={indices}"], stdout=subprocess.PIPE)
            for indices in ("0", "1-11")
        ]
        reports = [
            msgspec.json.decode(machine.communicate()[0], type=SimulationReport)
            for machine in machines
        ]
        merged = build_report(result for report in reports for result in report.rounds)
        assert [(summary.round, summary.site_count) for summary in merged.summaries] == [
            (1, 12),
            (2, 12),
        ]
        assert merged.summaries[-1].coverage > 0.5

        cluster.add_sites(["st-marys"])
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 1
        assert "'st-marys'" in result.stderr
        assert cluster.operator.get_round(3).upload_count == 0


def test_late_site_distills_and_a_timeout_keeps_completed_rounds(tmp_path):
    settings = {"round.period_seconds": 0, "round.min_uploads": 2}
    with LocalCluster(tmp_path / "cluster", 1, 2000, 2, settings) as cluster:
        command = [*PETREL, "simulate", f"--credentials={cluster.admin_credentials_path}"]
        command += ["--sites=3", "--json"]
        subprocess.run([*command, "--enrol-only"], check=True)
        population = Population("tabular", 3, 2000, 2, min_known_fraction=1)
        with (
            SiteSimulation(cluster.operator, population, [2], tmp_path / "late", 60) as late_site,
            subprocess.Popen(
                [*command, "--range=0-1", "--rounds=2", "--timeout-seconds=20"],
                stdout=subprocess.PIPE,
            ) as machine,
        ):
            while cluster.operator.get_round(1).upload_count < 2:
                assert machine.poll() is None
                time.sleep(0.1)
            cluster.operator.close_round(1)
            late_result = late_site.run_round(1)
            report = msgspec.json.decode(machine.communicate()[0], type=SimulationReport)
        assert machine.returncode == 1
        assert summarize_round(late_result).receipt_latency_seconds is None
        [summary] = build_report([*report.rounds, late_result]).summaries
        assert (summary.round, summary.site_count, summary.missing_receipt_count) == (1, 3, 1)


@pytest.mark.parametrize("text", ["12", "3-2", "0-12", "-1", "a", "1-2-3"])
def test_invalid_range_is_refused(text):
    with pytest.raises(click.BadParameter, match="within 0-11"):
        parse_range(text, 12)
