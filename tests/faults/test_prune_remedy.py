"""The command that the status offers for a low or full disk frees it."""

import os
import shutil
import subprocess

import pytest

from petrel.simulation.local_cluster import LocalCluster
from petrel.storage.disk import MAX_RESERVE_BYTES
from tests.admin import operator_support as support
from tests.admin.small_network import SmallNetwork
from tests.admin.test_remedy_commands import find_problem, follow_remedy
from tests.faults.testbed import disk

SHAPE = (200_000, 4)
MISSING_BYTES = 4 * 2**20
"""The deficit below the reserve: more than one version's files, and less than the pruned ones."""


@pytest.mark.isolated
@pytest.mark.parametrize("key", ["full_disk", "low_disk"])
def test_pruning_ends_a_lack_of_space_and_keeps_the_latest_version(tmp_path, monkeypatch, key):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if key == "full_disk":
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m", "none", tmp_path], check=True)
    else:
        # A tenth of the disk must exceed the largest reserve. The image is sparse.
        monkeypatch.setattr(disk, "DISK_SIZE_BYTES", 12 * 2**30)
        disk.Disk(tmp_path := tmp_path / "disk")
    settings = support.SMALL_NETWORK_SETTINGS | {"storage.kept_state_count": 2}
    with LocalCluster(tmp_path / "cluster", 1, *SHAPE, settings) as cluster:
        network, operator = SmallNetwork(tmp_path, cluster), cluster.operator

        def publish_round(number):
            sites = enumerate(network.credentials[:6], 6 * number)
            uploads = [(site, support.create_predictions(SHAPE, seed)) for seed, site in sites]
            return support.publish_round(operator, uploads)

        def fill_disk(free_bytes):
            with (tmp_path / f"filler-{free_bytes}").open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(tmp_path).free - free_bytes)

        reserve_bytes = shutil.disk_usage(tmp_path).total // 10
        # The node now keeps no optional file that it could delete.
        fill_disk(3 * min(reserve_bytes, MAX_RESERVE_BYTES))
        for number in range(26):
            version = publish_round(number)
        support.wait_for_histories(cluster)
        support.wait_until(lambda: operator.get_round(version - 1).enrolled_count is None)
        fill_disk(reserve_bytes - MISSING_BYTES)

        follow_remedy(network, key, "teacher prune", 1)

        support.wait_until(lambda: not find_problem(network, key))
        with network.create_client() as client:
            assert client.get_latest_teacher().version == version
