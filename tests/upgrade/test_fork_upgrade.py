"""Forks that a release has recorded, or that its files suggest after an upgrade."""

import sys

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from petrel.client.errors import ProblemError
from petrel.protocol.signatures import sign_document
from petrel.server.config import KeyPair, read_secrets
from tests.admin.operator_support import wait_until
from tests.upgrade.released_cluster import (
    SITE_COUNT,
    ReleasedCluster,
    create_predictions,
    select_formats,
)


@select_formats(4)
def test_unconfirmed_fork_keeps_its_shifted_schedules_and_the_released_sdk(tmp_path, release):
    python = release.python
    with ReleasedCluster(tmp_path, release, node_count=1) as cluster:

        def run_operator_command(*arguments):
            return cluster.run_operator_command(cluster.python, *arguments)

        def list_schedules():
            sites = run_operator_command("site", "list")
            return {site["name"]: (site["first_round"], site["last_round"]) for site in sites}

        operator = cluster.operator
        cluster.upload_sites(1)
        run_operator_command("cluster", "rotate-keys", cluster.directory)
        cluster.end_round(1, "close")
        cluster.wait_for_labels(1)
        addition = ("site", "add", "--output-directory", tmp_path)
        run_operator_command(*addition, "joining", "--first-round=5")
        operator.schedule_sites([f"site-{SITE_COUNT}"], last_round=4)
        lost = replace(operator.list_teachers(1)[0], version=9)
        lost = sign_document(lost, read_secrets(cluster.get_node_directory(0)).private_key)
        with pytest.raises(ProblemError, match="no current key"):
            operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)
        number = operator.get_current_round().round
        run_operator_command(*addition, "later", f"--first-round={number + 9}")
        schedules = list_schedules()
        assert number > 1000 and schedules["joining"] == (number + 3, None)

        cluster.upgrade_nodes()

        assert list_schedules() == schedules
        acknowledged = run_operator_command("teacher", "acknowledge-fork")
        number, version = acknowledged["last_round"] + 1, acknowledged["last_version"] + 1
        np.save(tmp_path / "scores.npy", create_predictions(number, 0))
        arguments = cluster.get_site_path(0), "upload", tmp_path / "scores.npy"
        assert (
            "Upgrade the Petrel SDK" in cluster.run_command(python, *arguments, check=False).stderr
        )
        cluster.run_command(sys.executable, *arguments, "--proxy-set-id", cluster.proxy_set_id)
        cluster.upload_sites(number, range(1, SITE_COUNT))
        cluster.end_round(number, "close")
        labels = cluster.wait_for_labels(version)
        for arguments in (["download", "--output", tmp_path / "labels.csv"], ["report"]):
            cluster.run_command(python, cluster.get_site_path(0), *arguments)
        table = np.genfromtxt(tmp_path / "labels.csv", delimiter=",", skip_header=1)
        np.testing.assert_allclose(table[:, 1:], labels, rtol=2e-3)
        arguments = cluster.get_site_path(0), "download", "--output", tmp_path / "labels.npy"
        assert "proxy-set accept" in cluster.run_command(python, *arguments, check=False).stderr
        cluster.run_command(sys.executable, *arguments, "--proxy-set-id", cluster.proxy_set_id)
        assert operator.list_teachers(1)[0].history_id
        assert np.array_equal(np.load(tmp_path / "labels.npy"), labels, equal_nan=True)


@select_formats(2)
def test_unfinished_rotation_stops_uploads_until_its_fork_is_dismissed(tmp_path, release):
    """That release announces no key in etcd, so a rollback past a rotation has the same files."""
    with ReleasedCluster(tmp_path, release, node_count=1) as cluster:
        receipts = cluster.upload_sites(1, range(20))
        path = cluster.get_node_directory(0)
        secrets = replace(read_secrets(path), rotations=[KeyPair.generate()])
        (path / "secrets.toml").write_bytes(msgspec.toml.encode(secrets))

        cluster.upgrade_nodes()

        assert wait_until(lambda: cluster.operator.get_status().fork).lost_key
        cluster.run_operator_command(sys.executable, "teacher", "dismiss-fork")
        cluster.publish_with_commands(cluster.operator.get_current_round().round, 20)
        cluster.check_receipts(receipts)
