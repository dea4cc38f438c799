"""The clusters of every release continue whole on the current code."""

import json
import re
import shutil
import sys
import time
from importlib.metadata import version

import numpy as np
import pytest

from petrel.metadata.records import FORMAT_VERSION
from petrel.simulation.local_cluster import ClusterStartError
from tests.admin.operator_support import wait_until
from tests.upgrade.released_cluster import (
    NODE_COUNT,
    SHAPE,
    SITE_COUNT,
    STALLED_ROUND,
    TIMEOUT_SECONDS,
    TRUTH,
    ReleasedCluster,
    check_labels,
    select_formats,
)
from tests.upgrade.stored_data import OPEN_ROUND, StoredData


def test_rounds_in_every_state_survive_an_upgrade(tmp_path, release):
    settings = {"storage.kept_state_count": 2} if release.format_version > 1 else {}
    with ReleasedCluster(tmp_path, release, settings | {"storage.redundancy": "coded"}) as cluster:
        stored = StoredData(cluster, release.format_version)
        cluster.stop_nodes()
        # The first node's fragments must be decoded from the release's parity.
        shutil.rmtree(cluster.get_data_directory(0))
        cluster.start_nodes(sys.executable)

        check_labels(cluster.wait_for_labels(stored.last_version + 1))
        check_labels(cluster.wait_for_labels(stored.last_version + 2))
        for key_round in (1, 3, STALLED_ROUND, OPEN_ROUND):
            retry = cluster.send_upload(OPEN_ROUND, 0, key_round)
            assert retry.body.startswith(stored.receipts[key_round, 0].removesuffix(b"}"))
        cluster.publish_with_commands(OPEN_ROUND, first_site_index=20)
        cluster.publish_with_commands(OPEN_ROUND + 1)
        stored.check_latest_manifest()
        stored.check_unchanged()

        # A retraction returns to a version of the release, and its backup directory is extended.
        retraction = ("teacher", "retract", stored.last_version + 1, "--reason=test")
        cluster.run_operator_command(sys.executable, *retraction)
        latest = json.loads(cluster.get_body(0, "/v1/teachers/latest"))
        assert latest["codes_sha256"] == stored.manifest["codes_sha256"]
        update = cluster.run_operator_command(
            sys.executable, "backup", "create", stored.backup_path
        )
        assert update["repaired_files"] == []
        cluster.run_command(sys.executable, None, "backup", "verify", stored.backup_path)


@select_formats(2, 3, 4)
def test_release_refuses_migrated_data_and_leaves_it_whole(tmp_path, release):
    with ReleasedCluster(tmp_path, release, node_count=3) as cluster:
        receipts = cluster.upload_sites(1, range(3))
        cluster.upgrade_nodes()
        cluster.stop_nodes()

        cluster.start_nodes(release.python)

        def find_refusal():
            pattern = rf"etcd (holds Cluster\(format_version=|has format version ){FORMAT_VERSION}"
            return any(re.search(pattern, cluster.get_log_path(i).read_text()) for i in range(3))

        wait_until(lambda: find_refusal() or not any(map(cluster.is_running, range(3))))
        with pytest.raises(ClusterStartError):
            cluster.wait_until_ready(timeout=5)
        cluster.upgrade_nodes()
        cluster.check_receipts(receipts)


@select_formats(2, 3, 4)
def test_changed_nodes_proxy_set_and_reference_labels_survive_an_upgrade(tmp_path, release):
    with ReleasedCluster(tmp_path, release, node_count=3, spare_node_count=1) as cluster:
        cluster.run_operator_command(release.python, "node", "add", cluster.directory)
        cluster.start_node(3)
        cluster.wait_until_ready([3])
        cluster.run_operator_command(release.python, "node", "remove", 0)
        cluster.kill_node(0)
        is_labelled = np.arange(SHAPE[0])[:, None] < 200
        cluster.operator.set_reference_labels(np.where(is_labelled, TRUTH > -2, np.nan))
        cluster.update_proxy_set(reversed(range(SHAPE[0])))
        receipts = cluster.upload_sites(1)
        cluster.end_round(1, "close")
        cluster.wait_for_labels(1)
        receipts |= cluster.upload_sites(2)
        nodes, reference_labels = map(cluster.read_document, ["nodes", "reference-labels"])

        current_nodes = range(1, 4)
        for index in current_nodes:
            cluster.kill_node(index)
        for index in current_nodes:
            cluster.upgrade_node(index)
        cluster.wait_until_ready(current_nodes)

        cluster.end_round(2, "close")
        check_labels(cluster.wait_for_labels(2)[::-1])
        # The site's credentials lack the added node.
        cluster.environment["PETREL_PROXY_SET_ID"] = cluster.proxy_set_id
        check_labels(cluster.download_with_command(sys.executable, 2))
        cluster.check_receipts(receipts)
        states = [node["state"] for node in cluster.read_document("nodes")["nodes"]]
        assert states == [node["state"] for node in nodes["nodes"]]
        assert cluster.read_document("reference-labels") == reference_labels | {"next_round": 4}
        assert reference_labels["image_count"] == 200
        assert wait_until(lambda: cluster.read_upload_counts().get(2)) == SITE_COUNT


@select_formats(3)
@pytest.mark.parametrize("should_accept", [False, True])
def test_uploads_on_a_small_part_of_the_proxy_set_count(tmp_path, release, should_accept):
    with ReleasedCluster(tmp_path, release, node_count=1) as cluster:
        cluster.update_proxy_set(range(12 * SHAPE[0]))
        cluster.end_round(1, "abandon")
        cluster.upload_sites(2)
        current_id = json.loads(cluster.get_body(0, "/v1/proxy-set"))["id"]
        for site in cluster.sites if should_accept else ():
            cluster.send_request(site, "POST", f"/v1/proxy-sets/{current_id}/accept")
        cluster.upgrade_nodes()
        cluster.end_round(2, "close")

        assert np.isfinite(cluster.wait_for_labels(1)[: SHAPE[0]]).mean() > 0.9


def read_stored_files(cluster, node_index):
    paths = cluster.get_data_directory(node_index).rglob("*")
    return {path: hash(path.read_bytes()) for path in paths if path.is_file()}


def wait_for_log(cluster, node_index, text):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while text not in cluster.get_log_path(node_index).read_text():
        assert time.monotonic() < deadline, f"node {node_index} did not log {text!r}"
        time.sleep(0.1)


@select_formats(1, 4)
def test_upgrade_node_by_node_loses_nothing_and_names_the_remaining_nodes(tmp_path, release):
    with ReleasedCluster(tmp_path, release) as cluster:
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
        cluster.check_receipts(receipts)
        status = cluster.run_command(sys.executable, cluster.admin_credentials_path, "status")
        assert status.stdout.count(version("petrel-distill")) == NODE_COUNT

        # The release's cluster directory already holds the cluster key.
        token_path = shutil.copy(cluster.admin_credentials_path, tmp_path)
        revocation = ["site", "revoke", *(f"site-{index}" for index in range(7))]
        refusal = cluster.run_command(sys.executable, token_path, *revocation, check=False)
        assert "cluster_key_required" in refusal.stderr
        cluster.run_command(sys.executable, cluster.admin_credentials_path, *revocation)
