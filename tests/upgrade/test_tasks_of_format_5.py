"""The cluster, the backup and the cluster directory of release 0.5.0, with a second task."""

import json
import shutil
import sys

import pytest

from petrel.metadata.records import FORMAT_VERSION
from petrel.protocol.tasks import get_task_route
from tests.admin.operator_support import wait_until
from tests.release import RELEASE_0_5, build_publication_stall, install_release
from tests.upgrade.conftest import Release
from tests.upgrade.released_cluster import (
    SETTINGS,
    SHAPE,
    SITE_COUNT,
    ReleasedCluster,
    check_labels,
)

TASK = "chest"


class SecondTaskCluster(ReleasedCluster):
    """Every request of a site goes to the second task."""

    def _enrol_sites(self):
        self.task = "default"
        super()._enrol_sites()
        options = [f"--set={name}={value}" for name, value in SETTINGS.items()]
        options += [f"--images={SHAPE[0]}", f"--findings={SHAPE[1]}"]
        self.run_operator_command(self.release_python, "task", "add", TASK, *options)
        self.run_operator_command(self.release_python, "task", "enrol", TASK, "--all-sites")
        self.task = TASK

    def send_request(self, credentials, method, path, **options):
        return super().send_request(credentials, method, get_task_route(self.task, path), **options)

    def close_round(self, python, round_number):
        self.run_operator_command(python, "round", "close", round_number, "--task", TASK)


@pytest.mark.parametrize("is_restored", [False, True], ids=["upgrade", "restore"])
def test_second_task_keeps_its_rounds_versions_and_keys(tmp_path, is_restored):
    """Round 1 is published, round 2 is closed under new keys, and round 3 has half its uploads."""
    (tmp_path / "release").mkdir()
    python = str(install_release(tmp_path / "release", build_publication_stall(2), RELEASE_0_5))
    with SecondTaskCluster(tmp_path, Release(5, python), node_count=3) as cluster:
        receipts = cluster.upload_sites(1)
        cluster.run_operator_command(python, "cluster", "rotate-keys", cluster.directory)
        cluster.close_round(python, 1)
        first_labels = cluster.wait_for_labels(1)
        later_receipts = cluster.upload_sites(2)
        cluster.close_round(python, 2)
        later_receipts |= cluster.upload_sites(3, range(SITE_COUNT // 2))
        cluster.run_operator_command(python, "backup", "create", tmp_path / "backup")
        cluster.stop_nodes()
        for index in range(cluster.node_count if is_restored else 1):
            shutil.rmtree(cluster.get_data_directory(index))
        if is_restored:
            arguments = "backup", "restore", tmp_path / "backup", cluster.directory, "--json"
            result = json.loads(cluster.run_command(sys.executable, None, *arguments).stdout)
            assert (result["lost_files"], result["lost_tasks"]) == ({}, [])
        cluster.start_nodes(sys.executable)
        cluster.wait_until_ready()

        assert cluster.wait_for_labels(1).tobytes() == first_labels.tobytes()
        if is_restored:
            arguments = "round", "resume", "--confirm-repeated", "--task", TASK
            cluster.run_operator_command(sys.executable, *arguments)
            lost = result["task_lost_histories"][TASK]
            round_number, version = lost["last_round"] + 1, lost["last_version"] + 1
            cluster.upload_sites(round_number)
        else:
            check_labels(cluster.wait_for_labels(2))
            round_number, version, receipts = 3, 3, receipts | later_receipts
            cluster.upload_sites(round_number, range(SITE_COUNT // 2, SITE_COUNT))
        cluster.close_round(sys.executable, round_number)
        check_labels(cluster.wait_for_labels(version))
        cluster.check_receipts(receipts)


def test_release_refuses_migrated_data_and_its_backup(tmp_path):
    (tmp_path / "release").mkdir()
    python = str(install_release(tmp_path / "release", commit=RELEASE_0_5))
    with SecondTaskCluster(tmp_path, Release(5, python), node_count=1) as cluster:
        receipts = cluster.upload_sites(1, range(3))
        cluster.upgrade_nodes()
        cluster.run_operator_command(sys.executable, "backup", "create", tmp_path / "backup")
        cluster.stop_nodes()

        arguments = "backup", "restore", tmp_path / "backup", cluster.directory
        refusal = cluster.run_command(python, None, *arguments, check=False)
        cluster.start_nodes(python)

        expected_text = f"has format version {FORMAT_VERSION}"
        assert expected_text in refusal.stderr
        wait_until(lambda: not cluster.is_running(0), 60)
        assert expected_text in cluster.get_log_path(0).read_text()
        cluster.upgrade_nodes()
        cluster.check_receipts(receipts)
