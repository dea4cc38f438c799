"""A pilot of 12 sites, with the settings of `cluster init --sites 12`, on three nodes."""

import re
from functools import partial

import numpy as np
import pytest
from scipy.special import expit

from petrel import Client, TeacherTimeoutError
from petrel.aggregation.keys import select_pool_indices
from petrel.aggregation.network_size import choose_network_settings
from petrel.client.errors import ProblemError
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.credentials import write_credentials
from petrel.protocol.ranking import compute_ranking_scores
from petrel.server.config import read_secrets
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import (
    publish_round,
    run_command,
    run_json_command,
    scrape_metrics,
    upload_predictions,
    wait_for_histories,
    wait_until,
)

SHAPE = (3000, 3)
SITE_COUNT = 12
SIGNAL = np.random.default_rng(0).normal(-2, 2, SHAPE)
TRUTH = (np.random.default_rng(1).random(SHAPE) < expit(SIGNAL)).astype(np.float64)
SETTINGS = {"round.period_seconds": 0, "round.window_seconds": 3600} | {
    f"aggregation.{name}": value for name, value in choose_network_settings(SITE_COUNT).items()
}


def create_logits(site_index):
    return SIGNAL + np.random.default_rng(site_index + 2).normal(0, 1, SHAPE)


class Pilot:
    def __init__(self, directory, cluster):
        self.directory, self.cluster, self.operator = directory, cluster, cluster.operator
        self.admin_path = directory / "cluster" / "admin.toml"
        # The last site never uploads, so only a command closes a round.
        self.sites = cluster.add_sites([*(f"site-{i}" for i in range(SITE_COUNT)), "absent"])
        for site in self.sites:
            write_credentials(directory / f"{site.name}.toml", site)

    def publish_round(self, change=lambda index, logits: logits):
        """Return the version's summary, once the histories and the upload checks cover it."""
        uploads = [
            (site, expit(change(index, create_logits(index))).astype(np.float32, order="C"))
            for index, site in enumerate(self.sites[:SITE_COUNT])
        ]
        publish_round(self.operator, uploads)
        return wait_for_histories(self.cluster, 1 % self.cluster.node_count)

    def list_alerts(self):
        return {(alert.kind, alert.finding) for alert in self.operator.get_status().alerts}

    def run_site_command(self, index, *arguments, **options):
        path = self.directory / f"site-{index}.toml"
        state_option = f"--state-directory={self.directory / f'state-{index}'}"
        return run_command(path, *arguments, state_option, **options)

    def create_client(self, index):
        return Client(self.sites[index], state_directory=self.directory / f"state-{index}")


@pytest.fixture
def pilot(tmp_path):
    with LocalCluster(tmp_path / "cluster", 3, *SHAPE, SETTINGS) as cluster:
        yield Pilot(tmp_path, cluster)


def test_first_version_is_useful_and_a_slow_poisoning_raises_the_alert(pilot):
    first = pilot.publish_round()
    with pilot.create_client(0) as client:
        labels = client.get_latest_teacher().labels.astype(np.float64)
    mean = np.mean([expit(create_logits(index)) for index in range(SITE_COUNT)], axis=0)
    for finding, column, mean_column, truth in zip(
        first.findings, labels.T, mean.T, TRUTH.T, strict=True
    ):
        assert finding.coverage == 1
        auroc = compute_ranking_scores(column, truth)[0]
        assert auroc > compute_ranking_scores(mean_column, truth)[0] - 0.015
    assert (first.upload_count, first.findings[0].change) == (SITE_COUNT, None)
    assert first.epsilon > 0 and first.publication_seconds > 0
    for _ in range(3):
        pilot.publish_round()
    assert pilot.list_alerts() == set()

    # Two thirds of the sites raise a tenth of the first finding's labels a little in each round.
    shift = np.zeros(SHAPE)
    for _ in range(30):
        shift[::10, 0] += 0.2
        summary = pilot.publish_round(lambda index, logits: logits + shift * (index < 8))
        if pilot.list_alerts():
            break
    finding = summary.findings[0].finding
    assert pilot.list_alerts() == {("drift", finding)}
    [alert] = pilot.operator.get_status().alerts
    drifts = {
        v.version: v.findings[0].drift for v in pilot.operator.get_version_history(50).versions
    }
    assert drifts[alert.version - 1] < drifts[summary.version] / 4
    assert f"since version {alert.version}" in run_command(pilot.admin_path, "status")

    def count_drift_alerts():
        return scrape_metrics(pilot.cluster, 1).get(("petrel_teacher_alerts", "drift"))

    wait_until(lambda: count_drift_alerts() == 1)
    with pytest.raises(ProblemError, match="expected the last one"):
        pilot.operator.accept_teacher(summary.version - 1)
    run_command(pilot.admin_path, "teacher", "accept", summary.version)
    accepted = pilot.publish_round(lambda index, logits: logits + shift * (index < 8))
    assert accepted.baseline_version == summary.version and pilot.list_alerts() == set()
    assert "teacher.accept" in [e.action for e in pilot.operator.iterate_audit_entries()]


def test_a_majority_that_swaps_two_findings_raises_alerts_until_the_retraction(pilot):
    reference = np.full(SHAPE, np.nan)
    reference[:600] = TRUTH[:600]
    pilot.operator.set_reference_labels(reference)
    pilot.operator.set_settings({"storage.kept_state_count": 2})
    healthy = [pilot.publish_round() for _ in range(4)][-1]
    with pilot.create_client(0) as client:
        labels = client.get_latest_teacher().labels.astype(np.float64)
    expected = compute_ranking_scores(labels[:600, 0], TRUTH[:600, 0])
    scores = healthy.findings[0].auroc, healthy.findings[0].average_precision
    assert scores == pytest.approx(expected, abs=1e-3)

    def scrape_scores():
        metrics, finding = scrape_metrics(pilot.cluster, 0), healthy.findings[0].finding
        return tuple(
            metrics[f"petrel_teacher_{n}", finding] for n in ("auroc", "average_precision")
        )

    wait_until(lambda: scrape_scores() == scores)
    assert pilot.list_alerts() == set()

    findings = {finding.finding for finding in healthy.findings[:2]}
    for swapped_count in range(1, 21):
        pilot.publish_round(lambda index, logits: logits[:, [1, 0, 2]] if index < 7 else logits)
        alerts = pilot.list_alerts()
        assert {finding for _, finding in alerts} <= findings
        assert alerts or swapped_count < 8
        if {"drift", "falling_score"} <= {kind for kind, _ in alerts}:
            break
    assert {"drift", "falling_score"} <= {kind for kind, _ in alerts}

    replacement = pilot.operator.retract_teachers(healthy.version + 1, "swapped findings")
    assert pilot.list_alerts() == set()
    restored = wait_for_histories(pilot.cluster)
    assert restored.findings[0].auroc == healthy.findings[0].auroc
    assert restored.upload_count is None

    # The history, and the baseline of version 3, outlive pruning and the coordinator.
    before = pilot.operator.get_version_history().versions
    assert [summary.is_retracted for summary in before] == [False] * 4 + [True] * swapped_count + [
        False
    ]
    pilot.operator.prune_teachers(replacement.version)
    pilot.cluster.kill_node(0)
    last = pilot.publish_round()
    assert pilot.operator.get_version_history().versions == [*before, last]
    assert last.baseline_version == 3 and last.findings[0].drift < 0.05
    assert pilot.list_alerts() == set()
    assert run_command(pilot.admin_path, "teacher", "history").count("retracted") == swapped_count


def test_site_with_shuffled_rows_learns_of_it_without_the_operator(pilot, caplog):
    order = np.random.default_rng(0).permutation(SHAPE[0])

    def break_uploads(index, logits):
        return {0: logits[order], 1: logits[:, [1, 0, 2]]}.get(index, logits)

    pilot.publish_round()
    for _ in range(3):
        assert "No lasting problem" in pilot.run_site_command(0, "report")
        pilot.publish_round(break_uploads)
    output = pilot.run_site_command(0, "report")
    assert "4 receipts" in output and "rounds 2 to 4" in output and "shuffled" in output
    with pilot.create_client(1) as client:
        report = client.get_report(100)
        assert [receipt.teacher_version for receipt in report.receipts] == [1, 2, 3, 4]
        [problem] = report.problems
        assert (problem.kind, problem.findings) == ("swapped", client.get_proxy_set().findings[:2])
    with pilot.create_client(2) as client:
        assert client.get_report().problems == []

    sites = run_json_command(pilot.admin_path, "site", "history")["sites"]
    # The cluster's random secret decides which honest sites look like a group.
    outcomes = [sites[index]["recent_outcomes"].replace("d", "c") for index in (0, 1, 12)]
    assert outcomes == ["ciii", "cppp", "mmmm"]
    assert "ignored since round 2 (uncorrelated)" in run_command(
        pilot.admin_path, "site", "history", "site-0"
    )

    pilot.publish_round(lambda index, logits: logits[order] if index == 0 else logits)
    assert "No lasting problem" in pilot.run_site_command(1, "report")
    with pilot.create_client(0) as client:
        client.upload_predictions(expit(create_logits(0)[order]))
    assert "See `petrel report`" in caplog.text


def test_report_tells_probing_sites_nothing_about_the_secret_pool(pilot):
    """The rule reads only the pool, so its verdicts would tell these sites where that is."""
    pilot.operator.set_settings({"aggregation.sample_image_count": 400})
    pilot.operator.abandon_round(1)
    secret = bytes.fromhex(read_secrets(pilot.cluster.get_node_directory(0)).cluster_secret)
    pool = select_pool_indices(secret, SHAPE[0], AggregationSettings(sample_image_count=400))
    others = np.setdiff1d(np.arange(SHAPE[0]), pool)
    inverted_images = {
        0: pool,
        1: others[::6][:400],
        2: others,
        3: np.setdiff1d(np.arange(SHAPE[0]), others[::6][:400]),
    }

    def invert_images(index, logits):
        images = inverted_images.get(index, [])
        logits[images] = -4 - logits[images]
        return logits

    for _ in range(3):
        pilot.publish_round(invert_images)
    histories = pilot.operator.get_site_histories().sites
    assert [site.recent_outcomes == "iii" for site in histories[:4]] == [True, False, False, True]
    problems = []
    for index in range(4):
        with pilot.create_client(index) as client:
            problems.append(client.get_report().problems)
    assert problems[0] == problems[1] == []
    assert problems[2] == problems[3] and problems[2][0].kind == "inverted"


def test_stuck_round_names_the_remedy_to_the_operator_and_the_wait_to_the_site(tmp_path):
    settings = {"round.period_seconds": 0, "round.window_seconds": 1}
    with LocalCluster(tmp_path / "cluster", 1, *SHAPE, settings) as cluster:
        pilot, operator = Pilot(tmp_path, cluster), cluster.operator
        upload_predictions(pilot.sites[0], expit(SIGNAL).astype(np.float32))
        status = operator.get_status()
        assert "needs 30 uploads, but has 13 active sites" in status.round.remedy
        assert all("`petrel site add`" in finding.gap_remedy for finding in status.findings)
        for command in (["status"], ["round", "show"]):
            assert "petrel config set" in run_command(pilot.admin_path, *command)
        wait_until(lambda: operator.get_status().server_time > operator.get_round(1).deadline)
        arguments = ["download", f"--output={tmp_path / 'teacher.npy'}", "--wait-for-round=1"]
        download = partial(pilot.run_site_command, 0, *arguments, "--timeout=1", exit_code=1)
        wait_until(lambda: "round 1 is past its deadline" in download())

        operator.pause_rounds("a confidential reason")
        assert "petrel round resume" in operator.get_round(1).remedy

        def get_timeout_message():
            with pilot.create_client(1) as client, pytest.raises(TeacherTimeoutError) as caught:
                client.wait_for_teacher(1, timeout=1)
            assert "confidential" not in str(caught.value)
            return str(caught.value)

        wait_until(lambda: "the operator has paused" in get_timeout_message())
        operator.resume_rounds()

        operator.set_settings({"round.window_seconds": 3600})
        for command in re.findall(r"`petrel ((?:config|round) .*?)`", status.round.remedy):
            run_command(pilot.admin_path, *command.split())
        summary = pilot.publish_round(lambda index, logits: logits * [1, 1, np.nan])
        assert [finding.coverage for finding in summary.findings] == [1, 1, 0]
        remedy = operator.get_status().findings[2].gap_remedy
        assert "score what they omit" in remedy and "site approve" not in remedy
        output = pilot.run_site_command(0, *arguments[:2])
        assert f"No trusted labels for {summary.findings[2].finding}:" in output
