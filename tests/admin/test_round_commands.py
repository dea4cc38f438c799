"""One cluster with three published versions, as its operator sees it."""

import json
import re
from pathlib import Path

import numpy as np
import pytest

from petrel.client.errors import ProblemError
from petrel.protocol.errors import ErrorCode
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import (
    SMALL_NETWORK_SETTINGS,
    create_predictions,
    publish_round,
    run_command,
    run_json_command,
    scrape_metrics,
    upload_predictions,
    wait_until,
)

REPOSITORY = Path(__file__).parents[2]
FINDINGS = ["Common", "Rare", "Partial", '<img src="x">']
SHAPE = (400, len(FINDINGS))
MISSING_SITE = "A <b>&amp; B"
SITE_COUNT = 12


def create_site_predictions(site_index):
    predictions = create_predictions(SHAPE, site_index)
    predictions[:100, 2] = np.nan
    if site_index == 0:
        predictions[:, 0] = 1 - predictions[:, 0]
    return predictions


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    image_ids = "".join(f"{index}\n" for index in range(SHAPE[0]))
    (directory / "proxy.csv").write_text(f"image_id,{','.join(FINDINGS)}\n{image_ids}")
    options = {"settings": SMALL_NETWORK_SETTINGS, "proxy_set_path": directory / "proxy.csv"}
    with LocalCluster(directory, **options) as cluster:
        names = [f"site-{index}" for index in range(SITE_COUNT)]
        usual_roster = [finding for finding in FINDINGS if finding != "Rare"]
        rosters = [None] * 3 + [usual_roster] * (SITE_COUNT - 3)
        cluster.sites = cluster.add_sites(names, rosters)
        cluster.add_sites([MISSING_SITE], [usual_roster])
        cluster.initial_status = cluster.operator.get_status()
        uploads = [(site, create_site_predictions(i)) for i, site in enumerate(cluster.sites)]
        assert [publish_round(cluster.operator, uploads) for _ in range(3)] == [1, 2, 3]
        upload_predictions(*uploads[0])
        yield cluster


@pytest.fixture
def admin(cluster):
    return cluster.admin_credentials_path


def test_status_gives_the_reason_for_each_gap(cluster, admin):
    predicted_reasons = [finding.gap_reason for finding in cluster.initial_status.findings]
    assert predicted_reasons == [None, "roster", None, None]
    status = run_json_command(admin, "status")
    assert status["latest_version"] == 3
    gaps = [(finding["coverage"], finding["gap_reason"]) for finding in status["findings"]]
    assert gaps == [(1, None), (0, "roster"), (0.75, "abstentions"), (1, None)]
    assert re.search(r"Rare +0\.0% +3 .*approved sites: 3", run_command(admin, "status"))


def test_round_show_covers_open_published_and_archived_rounds(cluster, admin):
    assert "1 of 13 sites" in run_command(admin, "round", "show")
    published = run_json_command(admin, "round", "show", 3)
    assert published["missing_sites"] == [MISSING_SITE]
    assert published["inputs"]["site_indices"] == list(range(SITE_COUNT))
    wait_until(lambda: cluster.operator.get_round(1).enrolled_count is None)
    archived = run_json_command(admin, "round", "show", 1)
    assert (archived["teacher_version"], archived["upload_count"]) == (1, SITE_COUNT)
    assert "has not opened" in run_command(admin, "round", "show", 9, exit_code=1)


def test_close_and_abandon_are_refused_where_they_would_break_a_promise(admin):
    assert "round.min_uploads" in run_command(admin, "round", "close", exit_code=1)
    assert "cannot be abandoned" in run_command(admin, "round", "abandon", 3, exit_code=1)


def test_site_categories(admin):
    sites = run_json_command(admin, "site", "categories")["sites"]
    assert sites["site-0"][0] == "uncorrelated"
    assert sites["site-5"][:2] == ["eligible", "not_approved"]
    assert sites[MISSING_SITE][:2] == ["no_upload", "not_approved"]
    assert re.search("site-0 +uncorrelated +Common", run_command(admin, "site", "categories"))
    assert "no site is named" in run_command(admin, "site", "categories", "site-99", exit_code=1)


def test_privacy_report_follows_the_latest_manifest(cluster, admin):
    report = run_json_command(admin, "privacy", "report")
    assert report["cumulative_rho"] == cluster.operator.list_teachers()[-1].privacy.cumulative_rho
    assert "up to version 3" in run_command(admin, "privacy", "report", "--delta=1e-5")


def test_audit_export_joins_the_archive_and_etcd(cluster, admin):
    wait_until(lambda: cluster.operator.get_round(2).enrolled_count is None)
    cluster.operator.add_operator("auditor", "read-only")
    actions = [
        json.loads(line)["action"] for line in run_command(admin, "audit", "export").splitlines()
    ]
    assert actions[:8] == ["site.add"] * 2 + ["round.close", "teacher.publish"] * 3
    assert actions[-1] == "operator.add"


def test_prune_deletes_labels_and_keeps_manifests(cluster, admin):
    assert "latest version is 3" in run_command(
        admin, "teacher", "prune", "--before=4", exit_code=1
    )
    assert run_json_command(admin, "teacher", "prune", "--keep=2") == {"first_kept_version": 2}
    transport = cluster.operator.transport
    with pytest.raises(ProblemError) as caught:
        transport.send_request("GET", "/v1/teachers/1/labels.npy")
    assert caught.value.code is ErrorCode.TEACHER_PRUNED
    assert transport.send_request("GET", "/v1/teachers/2/labels.npy").status == 200
    assert [m["version"] for m in run_json_command(admin, "teacher", "list")] == [1, 2, 3]
    wait_until(lambda: not list(cluster.directory.glob("node-*/data/blobs/codes-1-*")))


def test_metrics_match_the_cluster_the_alerts_and_the_manual(cluster):
    wait_until(lambda: scrape_metrics(cluster, 1).get(("petrel_round_uploads",)) == 1)
    wait_until(lambda: scrape_metrics(cluster, 1).get(("petrel_teacher_recorded_version",)) == 3)
    metrics = scrape_metrics(cluster, 1)
    assert metrics["petrel_teacher_version",] == 3
    assert metrics["petrel_teacher_coverage_ratio", "Partial"] == 0.75
    assert metrics["petrel_teacher_coverage_ratio", FINDINGS[3]] == 1
    assert not any("site-" in part for key in metrics for part in key)
    names = {key[0] for key in metrics if key[0].startswith("petrel_")}
    names |= {"petrel_teacher_auroc", "petrel_teacher_average_precision"}  # No reference labels.
    names |= {"petrel_region_nodes", "petrel_region_loss_tolerated"}  # No regions.
    alerts, manual = (
        (REPOSITORY / p).read_text() for p in ("deploy/alerts.yml", "docs/monitoring.md")
    )
    assert set(re.findall(r"petrel_\w+", alerts)) <= names == set(re.findall(r"petrel_\w+", manual))


def test_abandoning_applies_the_schedule_and_the_settings_of_the_next_round(
    cluster, admin, tmp_path
):
    run_command(admin, "site", "add", "late", "--first-round=5", "--output-directory", tmp_path)
    run_command(admin, "site", "schedule", "site-1", "site-2", "--last-round=4")
    run_command(admin, "config", "set", "round.min_uploads=11")
    assert cluster.operator.get_round(4).min_uploads != 11
    assert "Round 4: abandoned" in run_command(admin, "round", "abandon", 4)
    wait_until(lambda: cluster.operator.get_current_round().state == "open")
    report = cluster.operator.get_round(5)
    assert (report.enrolled_count, report.min_uploads) == (12, 11)
    assert "late" in report.missing_sites
    with pytest.raises(ProblemError, match="not enrolled"):
        upload_predictions(cluster.sites[1], create_site_predictions(1))


def test_renewal_and_declared_loss_bring_two_of_three_nodes_back(cluster, admin):
    node_path = cluster.get_node_directory(0)
    assert "has a quorum" in run_command(admin, "node", "declare-lost", node_path, 2, exit_code=1)
    expiry_key = ("petrel_certificate_expiry_timestamp_seconds", "public")
    previous_expiry = scrape_metrics(cluster, 0)[expiry_key]
    run_command(admin, "cluster", "renew-certificates", cluster.directory, "--validity-days=1000")
    for node_index in range(3):
        cluster.kill_node(node_index)
    cluster.start_node(0)
    cluster.start_node(1)
    expected_status = "nodes [2] do not answer and may"
    wait_until(lambda: expected_status in run_command(admin, "status", exit_code=1))
    output = run_command(admin, "node", "declare-lost", node_path, 2)
    assert "Declared lost: node 2." in output and "quorum" not in output
    cluster.wait_until_ready([0, 1])
    status = cluster.operator.get_status()
    assert (status.latest_version, status.nodes[2].state) == (3, "unreachable")
    assert scrape_metrics(cluster, 0)[expiry_key] > previous_expiry
