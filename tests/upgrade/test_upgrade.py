"""A cluster that the last release created and used continues on the current code."""

import json
import shutil
import sys
import time
from importlib.metadata import version

import numpy as np
import pytest

from petrel.client.operator import OperatorClient
from tests.admin.operator_support import wait_until
from tests.release import build_publication_stall, install_release
from tests.upgrade.released_cluster import (
    NODE_COUNT,
    SITE_COUNT,
    TIMEOUT_SECONDS,
    ReleasedCluster,
    check_labels,
    create_predictions,
)

ABANDONED_ROUND_COUNT = 130
"""More than an archive page has, and more keys than the release remembered."""
STALLED_ROUND = ABANDONED_ROUND_COUNT + 3


@pytest.fixture(scope="module")
def release_python(tmp_path_factory):
    return install_release(
        tmp_path_factory.mktemp("release"), build_publication_stall(STALLED_ROUND)
    )


def check_receipts(cluster, receipts):
    for (round_number, site_index), original in receipts.items():
        served = cluster.get_body(site_index, f"/v1/rounds/{round_number}/receipt")
        assert served.startswith(original.removesuffix(b"}") + b',"round_state"')


def upload_with_command(cluster, python, round_number, site_index):
    path = cluster.directory / "predictions.npy"
    np.save(path, create_predictions(round_number, site_index))
    result = cluster.run_command(
        python, cluster.get_site_path(site_index), "upload", path, "--json"
    )
    assert json.loads(result.stdout)["round"] == round_number


def download_with_command(cluster, python, round_number):
    """Every call shares one state directory, and so the cached teacher of the call before."""
    path = cluster.directory / "teacher.npy"
    options = ["--output", path, "--wait-for-round", round_number]
    cluster.run_command(python, cluster.get_site_path(0), "download", *options)
    return np.load(path)


@pytest.mark.parametrize("redundancy", ["coded", "replicated"])
def test_rounds_in_every_state_survive_an_upgrade(tmp_path, release_python, redundancy):
    """Two rounds are published, one has statistics, one is only closed, and one is open."""
    settings = {"storage.redundancy": redundancy}
    with ReleasedCluster(tmp_path / "cluster", release_python, settings) as cluster:
        cluster.enrol_sites()
        receipts, open_round = {}, STALLED_ROUND + 2
        for round_number in range(1, ABANDONED_ROUND_COUNT + 1):
            receipts |= cluster.upload_sites(round_number, [0])
            cluster.end_round(round_number, "abandon")
        for round_number in range(ABANDONED_ROUND_COUNT + 1, open_round):
            receipts |= cluster.upload_sites(round_number)
            cluster.end_round(round_number, "close")
        receipts |= cluster.upload_sites(open_round, range(20))
        check_labels(download_with_command(cluster, release_python, STALLED_ROUND - 1))
        paths = [
            f"/v1/teachers/{v}{file}" for v in (1, 2) for file in ("", "/labels.npy", "/codes")
        ]
        files = {path: cluster.get_body(0, path) for path in paths}
        assert json.loads(cluster.get_body(0, "/v1/teachers/latest"))["version"] == 2

        for node_index in range(NODE_COUNT):
            cluster.kill_node(node_index)
        # The first node's fragments must be decoded from the release's parity.
        shutil.rmtree(cluster.get_data_directory(0))
        for node_index in range(NODE_COUNT):
            cluster.upgrade_node(node_index)

        check_labels(cluster.wait_for_labels(3))
        check_labels(cluster.wait_for_labels(4))
        assert json.loads(cluster.get_body(0, "/v1/teachers/3"))["algorithm_version"] == 5
        for key_round in (1, 128, 129, STALLED_ROUND - 1, STALLED_ROUND, open_round):
            retry = cluster.send_upload(open_round, 0, key_round)
            assert retry.status == 200
            assert retry.body.startswith(receipts[key_round, 0].removesuffix(b"}"))
        check_labels(download_with_command(cluster, release_python, open_round - 1))
        receipts |= cluster.upload_sites(open_round, range(20, SITE_COUNT - 2))
        upload_with_command(cluster, release_python, open_round, SITE_COUNT - 2)
        upload_with_command(cluster, sys.executable, open_round, SITE_COUNT - 1)
        cluster.end_round(open_round, "close")
        labels = download_with_command(cluster, release_python, open_round)
        check_labels(labels)
        np.testing.assert_array_equal(labels, cluster.wait_for_labels(5))

        receipts |= cluster.upload_sites(open_round + 1)
        cluster.end_round(open_round + 1, "close")
        check_labels(download_with_command(cluster, sys.executable, open_round + 1))
        cluster.wait_until_ready()
        check_receipts(cluster, receipts)
        assert {path: cluster.get_body(0, path) for path in files} == files
        check_version_history(cluster)


def check_version_history(cluster):
    """The release published versions 1 and 2."""
    with OperatorClient.from_credentials(cluster.admin_credentials_path) as operator:
        wait_until(lambda: len(operator.get_version_history().versions) == 6)
        versions = operator.get_version_history().versions
    assert [summary.upload_count for summary in versions] == [SITE_COUNT] * 6
    assert versions[1].findings[0].change is not None and versions[1].publication_seconds > 0


def read_stored_files(cluster, node_index):
    paths = cluster.get_data_directory(node_index).rglob("*")
    return {path: hash(path.read_bytes()) for path in paths if path.is_file()}


def wait_for_log(cluster, node_index, text):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while text not in cluster.get_log_path(node_index).read_text():
        assert time.monotonic() < deadline, f"node {node_index} did not log {text!r}"
        time.sleep(0.1)


def test_upgrade_node_by_node_loses_nothing_and_names_the_remaining_nodes(tmp_path, release_python):
    with ReleasedCluster(tmp_path / "cluster", release_python, {}) as cluster:
        cluster.enrol_sites()
        receipts = cluster.upload_sites(1)
        cluster.end_round(1, "close")
        for node_index in range(NODE_COUNT - 1):
            cluster.kill_node(node_index)
            stored_files = read_stored_files(cluster, node_index)
            cluster.upgrade_node(node_index)
            remaining = ", ".join(map(str, range(node_index + 1, NODE_COUNT)))
            wait_for_log(
                cluster, node_index, f"Upgrade the nodes with an older version: {remaining}."
            )
            if node_index < 2:  # The release still has a majority.
                receipts |= cluster.upload_sites(2, range(10 * node_index, 10 * node_index + 10))
            assert read_stored_files(cluster, node_index).items() <= stored_files.items()
        status = cluster.run_command(
            sys.executable, cluster.admin_credentials_path, "status", check=False
        )
        assert status.returncode != 0
        assert f"Upgrade the nodes with an older version: {NODE_COUNT - 1}." in status.stderr

        cluster.kill_node(NODE_COUNT - 1)
        cluster.upgrade_node(NODE_COUNT - 1)
        cluster.wait_until_ready()
        receipts |= cluster.upload_sites(2, range(20, SITE_COUNT))
        cluster.end_round(2, "close")
        check_labels(cluster.wait_for_labels(1))
        check_labels(cluster.wait_for_labels(2))
        check_receipts(cluster, receipts)
        status = cluster.run_command(sys.executable, cluster.admin_credentials_path, "status")
        assert status.stdout.count(version("petrel-distill")) == NODE_COUNT

        # The release's cluster directory already holds the cluster key.
        token_path = shutil.copy(cluster.admin_credentials_path, tmp_path)
        revocation = ["site", "revoke", *(f"site-{index}" for index in range(7))]
        refusal = cluster.run_command(sys.executable, token_path, *revocation, check=False)
        assert "cluster_key_required" in refusal.stderr
        cluster.run_command(sys.executable, cluster.admin_credentials_path, *revocation)


def test_nodes_of_an_upgraded_cluster_can_be_moved(tmp_path, release_python):
    """The open round's uploads, the directories and the credentials are the release's."""
    with ReleasedCluster(tmp_path / "cluster", release_python, {}, spare_node_count=1) as cluster:
        cluster.enrol_sites()
        receipts = cluster.upload_sites(1)
        cluster.end_round(1, "close")
        cluster.wait_for_labels(1)
        receipts |= cluster.upload_sites(2)
        for node_index in range(NODE_COUNT):
            cluster.kill_node(node_index)
        for node_index in range(NODE_COUNT):
            cluster.upgrade_node(node_index)
        cluster.wait_until_ready()

        admin = cluster.admin_credentials_path
        cluster.run_command(sys.executable, admin, "node", "add", cluster.directory)
        cluster.start_node(NODE_COUNT)
        cluster.wait_until_ready([NODE_COUNT])
        cluster.end_round(2, "close")
        cluster.run_command(sys.executable, admin, "node", "remove", 0)
        cluster.kill_node(0)
        cluster.upload_sites(3)
        cluster.end_round(3, "close")
        for python in (release_python, sys.executable):
            check_labels(download_with_command(cluster, python, 3))
        check_receipts(cluster, receipts)
