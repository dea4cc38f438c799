"""The backups of every release that has them are restored whole."""

import json
import shutil
import sys
from functools import partial

import pytest

from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import read_credentials
from tests.expected_failures import expect_failure
from tests.upgrade.released_cluster import SHAPE, ReleasedCluster, select_formats
from tests.upgrade.stored_data import StoredData


@select_formats(2, 3, 4)
@pytest.mark.parametrize("is_restored_by_release", [False, True])
def test_backup_is_restored_whole(tmp_path, release, is_restored_by_release):
    with ReleasedCluster(tmp_path, release, {"storage.kept_state_count": 2}, 1) as cluster:
        stored = StoredData(cluster, release.format_version)
        cluster.stop_nodes()
        shutil.rmtree(cluster.get_data_directory(0))
        cluster.run_command(sys.executable, None, "backup", "verify", stored.backup_path)
        python = release.python if is_restored_by_release else sys.executable
        arguments = ["backup", "restore", stored.backup_path, cluster.directory, "--json"]
        result = json.loads(cluster.run_command(python, None, *arguments).stdout)
        cluster.start_nodes(python)
        cluster.wait_until_ready()
        if is_restored_by_release:
            cluster.upgrade_nodes()

        assert not result.get("lost_files")
        stored.check_unchanged()
        with OperatorClient.from_credentials(cluster.admin_credentials_path) as operator:
            operator.confirm_recovery()
        cluster.environment["PETREL_PROXY_SET_ID"] = cluster.proxy_set_id
        cluster.publish_with_commands(result["next_round"])
        stored.check_latest_manifest()


@select_formats(3, 4)
def test_accepted_sets_become_the_scored_ones(tmp_path, release):
    with ReleasedCluster(tmp_path, release, node_count=1) as cluster:
        run_release = partial(cluster.run_operator_command, release.python)
        addition = ("site", "add", "--output-directory", cluster.directory / "sites")
        run_release(*addition, "site-scheduled", "--first-round=2")
        cluster.update_proxy_set(reversed(range(SHAPE[0])))
        cluster.end_round(1, "abandon")
        cluster.run_command(release.python, cluster.get_site_path(0), "proxy-set", "accept")
        run_release(*addition, "site-later")
        run_release("backup", "create", tmp_path / "backup")
        sites = [read_credentials(cluster.get_site_path(i)) for i in (0, 1, "later", "scheduled")]

        def list_set_ids():
            bodies = (cluster.send_request(site, "GET", "/v1/site").body for site in sites)
            return [json.loads(body)["proxy_set"] for body in bodies]

        expected = list_set_ids()
        assert expected[0] == expected[2] != expected[1]
        cluster.upgrade_nodes()
        assert list_set_ids() == expected

        cluster.stop_nodes()
        shutil.rmtree(cluster.get_data_directory(0))
        arguments = ("backup", "restore", tmp_path / "backup", cluster.directory)
        cluster.run_command(sys.executable, None, *arguments)
        cluster.start_nodes(sys.executable)
        assert list_set_ids() == expected


@select_formats(4)
def test_backups_after_an_upgrade_keep_the_last_one_of_the_release(tmp_path, release):
    backup_path = tmp_path / "backup"
    with ReleasedCluster(tmp_path, release, node_count=1) as cluster:
        cluster.upload_sites(1)
        cluster.end_round(1, "close")
        cluster.wait_for_labels(1)
        expected = cluster.get_body(0, "/v1/teachers/1/labels.npy")
        cluster.run_operator_command(release.python, "backup", "create", backup_path)
        cluster.upgrade_nodes()
        cluster.upload_sites(2)
        cluster.end_round(2, "close")
        cluster.wait_for_labels(2)
        cluster.run_operator_command(sys.executable, "teacher", "prune", "--keep=1")
        for _ in range(2):
            cluster.run_operator_command(sys.executable, "backup", "create", backup_path)
        cluster.stop_nodes()
        shutil.rmtree(cluster.get_data_directory(0))
        for path in tmp_path.rglob("data-stamp"):
            path.unlink()

        shutil.copy(backup_path / "previous-release.json", backup_path / "index.json")
        cluster.run_command(release.python, None, "backup", "verify", backup_path)
        arguments = ("backup", "restore", backup_path, cluster.directory)
        cluster.run_command(release.python, None, *arguments)
        cluster.start_nodes(release.python)
        cluster.wait_until_ready()

        assert cluster.get_body(0, "/v1/teachers/1/labels.npy") == expected


@expect_failure("the command of an earlier release does not compare the releases of two indices")
@select_formats(4)
def test_earlier_command_keeps_the_backup_from_before_an_upgrade(tmp_path, release):
    backup_path = tmp_path / "backup"
    with ReleasedCluster(tmp_path, release, node_count=1) as cluster:
        cluster.run_operator_command(release.python, "backup", "create", backup_path)
        expected = (backup_path / "index.json").read_bytes()
        cluster.upgrade_nodes()

        cluster.run_operator_command(release.python, "backup", "create", backup_path)

    assert any(path.read_bytes() == expected for path in backup_path.glob("*.json"))
