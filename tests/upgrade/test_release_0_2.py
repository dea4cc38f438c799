"""Clusters, backups and clients of release 0.2.0, with the current code."""

import json
import re
import shutil
import sys
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from petrel import Client
from petrel.aggregation import ALGORITHM_VERSION
from petrel.client.operator import OperatorClient
from petrel.simulation.local_cluster import ClusterStartError
from tests.admin.operator_support import wait_until
from tests.admin.test_proxy_set_update import write_table
from tests.release import RELEASE_0_2, build_publication_stall, install_release
from tests.upgrade.released_cluster import (
    NODE_COUNT,
    SHAPE,
    SITE_COUNT,
    TRUTH,
    ReleasedCluster,
    check_labels,
)
from tests.upgrade.test_upgrade import check_receipts, download_with_command, upload_with_command

STALLED_ROUND = 5
LAST_VERSION = 5
"""Versions 1 to 3 are of rounds 1 to 3, version 4 retracts 3, and version 5 is of round 4."""
OPEN_ROUND = STALLED_ROUND + 2


@pytest.fixture(scope="module")
def release_python(tmp_path_factory):
    directory = tmp_path_factory.mktemp("release")
    return install_release(directory, build_publication_stall(STALLED_ROUND), RELEASE_0_2)


def run_operator_command(cluster, python, *arguments):
    result = cluster.run_command(python, cluster.admin_credentials_path, *arguments, "--json")
    return json.loads(result.stdout)


def run_restore(cluster, python, backup_path):
    """`backup restore` takes no credentials."""
    for index in range(cluster.node_count):
        shutil.rmtree(cluster.get_data_directory(index))
    arguments = ["backup", "restore", backup_path, cluster.directory, "--json"]
    return json.loads(cluster.run_command(python, None, *arguments).stdout)


def read_operator_documents(cluster, *paths):
    documents = (
        cluster.send_request(cluster.admin_credentials, "GET", f"/v1/admin/{path}").body
        for path in paths
    )
    return list(map(json.loads, documents))


def read_files(cluster):
    names = ("", "/labels.npy", "/codes", "/provisional")
    paths = [f"/v1/teachers/{v}{name}" for v in range(1, LAST_VERSION + 1) for name in names]
    paths += ["/v1/teachers/2/patch", "/v1/signing-keys"]
    paths.append(f"/v1/proxy-sets/{cluster.proxy_set_id}/image-ids")
    return {path: cluster.get_body(0, path) for path in paths}


def read_records(cluster):
    """Return what the operator stored, without the fields that a later release may add."""
    sites, settings, audit, history = read_operator_documents(
        cluster, "sites", "settings", "audit", "history/versions"
    )
    return SimpleNamespace(
        sites=[(site["name"], site["state"], site["findings"]) for site in sites],
        kept_state_count=settings["values"]["storage.kept_state_count"],
        audit_entries=audit["entries"],
        upload_counts={each["version"]: each["upload_count"] for each in history["versions"]},
    )


@pytest.fixture
def used(tmp_path, release_python):
    """A cluster of the release with an archive, a rotation, a retraction and a backup.

    One round has statistics, the next is only closed, and the last has half of its uploads.
    """
    settings = {"storage.kept_state_count": 2}
    with ReleasedCluster(tmp_path / "cluster", release_python, settings) as cluster:
        cluster.enrol_sites()
        receipts, backup_path = {}, tmp_path / "backup"
        for number in range(1, OPEN_ROUND):
            if number == 2:
                run_operator_command(
                    cluster, release_python, "cluster", "rotate-keys", cluster.directory
                )
            receipts |= cluster.upload_sites(number)
            cluster.end_round(number, "close")
            if number == 3:
                cluster.wait_for_labels(3)
                run_operator_command(
                    cluster, release_python, "teacher", "retract", 3, "--reason=test"
                )
        receipts |= cluster.upload_sites(OPEN_ROUND, range(20))
        run_operator_command(cluster, release_python, "site", "suspend", f"site-{SITE_COUNT}")
        check_labels(download_with_command(cluster, release_python, STALLED_ROUND - 1))
        wait_until(lambda: LAST_VERSION in read_records(cluster).upload_counts)
        run_operator_command(cluster, release_python, "backup", "create", backup_path)
        yield SimpleNamespace(
            cluster=cluster,
            receipts=receipts,
            backup_path=backup_path,
            files=read_files(cluster),
            records=read_records(cluster),
        )


def check_stored_data(used):
    cluster, expected = used.cluster, used.records
    check_receipts(cluster, used.receipts)
    assert read_files(cluster) == used.files
    records = read_records(cluster)
    assert (records.sites, records.kept_state_count) == (expected.sites, expected.kept_state_count)
    assert records.audit_entries[: len(expected.audit_entries)] == expected.audit_entries
    assert records.upload_counts.items() >= expected.upload_counts.items()
    run_operator_command(cluster, sys.executable, "status", "--wait=120")
    assert len(run_operator_command(cluster, sys.executable, "site", "history")) > 0


def publish_with_both_clients(cluster, release_python, number, first_site_index=0):
    """The release's client uploads, and patches the teacher that it cached before."""
    cluster.upload_sites(number, range(first_site_index, SITE_COUNT - 2))
    upload_with_command(cluster, release_python, number, SITE_COUNT - 2)
    upload_with_command(cluster, sys.executable, number, SITE_COUNT - 1)
    cluster.end_round(number, "close")
    labels = download_with_command(cluster, release_python, number)
    check_labels(labels)
    np.testing.assert_array_equal(labels, download_with_command(cluster, sys.executable, number))


def check_new_manifest(used):
    """The latest version continues the release's ledger and list of retractions."""
    previous = json.loads(used.files[f"/v1/teachers/{LAST_VERSION}"])
    latest = json.loads(used.cluster.get_body(0, "/v1/teachers/latest"))
    assert latest["algorithm_version"] == ALGORITHM_VERSION
    assert latest["retractions"] == previous["retractions"]
    assert latest["privacy"]["cumulative_rho"] > previous["privacy"]["cumulative_rho"]


def test_rounds_in_every_state_survive_an_upgrade(used, release_python, tmp_path):
    cluster = used.cluster
    cluster.stop_nodes()
    # The first node's fragments must be decoded from the release's parity.
    shutil.rmtree(cluster.get_data_directory(0))
    cluster.start_nodes(sys.executable)

    check_labels(cluster.wait_for_labels(LAST_VERSION + 1))
    check_labels(cluster.wait_for_labels(LAST_VERSION + 2))
    for key_round in (1, 3, STALLED_ROUND, OPEN_ROUND):
        retry = cluster.send_upload(OPEN_ROUND, 0, key_round)
        assert retry.body.startswith(used.receipts[key_round, 0].removesuffix(b"}"))
    publish_with_both_clients(cluster, release_python, OPEN_ROUND, first_site_index=20)
    publish_with_both_clients(cluster, release_python, OPEN_ROUND + 1)
    check_new_manifest(used)
    check_stored_data(used)
    for command in (["status"], ["teacher", "list"], ["site", "list"]):
        run_operator_command(cluster, release_python, *command)
    for command in (["check"], ["report"]):
        cluster.run_command(release_python, cluster.get_site_path(0), *command)

    # A retraction returns to a version of the release, and its backup directory is extended.
    run_operator_command(
        cluster, sys.executable, "teacher", "retract", LAST_VERSION + 1, "--reason=test"
    )
    with Client(cluster.sites[1], state_directory=tmp_path / "state") as client:
        restored = client.get_latest_teacher().codes
    assert restored.tobytes() == used.files[f"/v1/teachers/{LAST_VERSION}/codes"]
    update = run_operator_command(cluster, sys.executable, "backup", "create", used.backup_path)
    assert update["repaired_files"] == []
    cluster.run_command(sys.executable, None, "backup", "verify", used.backup_path)


@pytest.mark.parametrize("is_restored_by_release", [False, True])
def test_backup_is_restored_whole(used, release_python, is_restored_by_release):
    cluster = used.cluster
    cluster.stop_nodes()
    cluster.run_command(sys.executable, None, "backup", "verify", used.backup_path)
    python = release_python if is_restored_by_release else sys.executable
    result = run_restore(cluster, python, used.backup_path)
    if is_restored_by_release:
        cluster.start_nodes(release_python)
        cluster.wait_until_ready()
        cluster.stop_nodes()
    cluster.start_nodes(sys.executable)
    cluster.wait_until_ready()

    assert not result.get("lost_files")
    check_stored_data(used)
    with OperatorClient.from_credentials(cluster.admin_credentials_path) as operator:
        operator.confirm_recovery()
    publish_with_both_clients(cluster, release_python, result["next_round"])
    check_new_manifest(used)


def test_release_refuses_migrated_data_and_leaves_it_whole(tmp_path, release_python):
    with ReleasedCluster(tmp_path / "cluster", release_python, {}) as cluster:
        cluster.enrol_sites()
        receipts = cluster.upload_sites(1, range(3))
        cluster.stop_nodes()
        cluster.start_nodes(sys.executable)
        cluster.wait_until_ready()
        cluster.stop_nodes()

        cluster.start_nodes(release_python)

        def find_refusal():
            logs = (cluster.get_log_path(index).read_text() for index in range(cluster.node_count))
            return any(
                re.search(r"etcd (holds Cluster\(format_version=|has format version )4", log)
                for log in logs
            )

        wait_until(lambda: find_refusal() or not any(map(cluster.is_running, range(NODE_COUNT))))
        with pytest.raises(ClusterStartError):
            cluster.wait_until_ready(timeout=5)
        cluster.stop_nodes()
        cluster.start_nodes(sys.executable)
        check_receipts(cluster, receipts)


def test_changed_nodes_proxy_set_and_reference_labels_survive_an_upgrade(tmp_path, release_python):
    with ReleasedCluster(tmp_path / "cluster", release_python, {}, spare_node_count=1) as cluster:
        cluster.enrol_sites()
        run_release_command = partial(run_operator_command, cluster, release_python)
        run_release_command("node", "add", cluster.directory)
        cluster.start_node(NODE_COUNT)
        run_release_command("node", "remove", 0)
        cluster.kill_node(0)
        proxy_set = cluster.operator.download_proxy_set()
        cluster.operator.set_reference_labels(
            np.where(np.arange(SHAPE[0])[:, None] < 200, TRUTH > -2, np.nan)
        )
        table_path = write_table(tmp_path, proxy_set.image_ids[::-1], proxy_set.findings)
        run_release_command("proxy-set", "update", table_path)
        receipts = cluster.upload_sites(1)
        cluster.end_round(1, "close")
        cluster.wait_for_labels(1)
        receipts |= cluster.upload_sites(2)
        paths = ("nodes", "reference-labels")
        nodes, reference_labels = read_operator_documents(cluster, *paths)

        current_nodes = range(1, NODE_COUNT + 1)
        for index in current_nodes:
            cluster.kill_node(index)
        for index in current_nodes:
            cluster.upgrade_node(index)
        cluster.wait_until_ready(current_nodes)

        cluster.end_round(2, "close")
        check_labels(cluster.wait_for_labels(2)[::-1])
        # The release's client still has the first order, and its credentials lack the added node.
        check_labels(download_with_command(cluster, release_python, 2))
        check_receipts(cluster, receipts)
        new_nodes, new_reference_labels = read_operator_documents(cluster, *paths)
        assert [n["state"] for n in new_nodes["nodes"]] == [n["state"] for n in nodes["nodes"]]
        assert new_reference_labels == reference_labels | {"next_round": 4}
        assert reference_labels["image_count"] == 200
        assert wait_until(lambda: read_records(cluster).upload_counts.get(2)) == SITE_COUNT
