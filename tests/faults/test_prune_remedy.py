"""The command that the status offers for a full disk frees it."""

import os
import shutil
import subprocess

import pytest

from petrel.simulation.local_cluster import LocalCluster
from tests.admin import operator_support as support
from tests.admin.small_network import SmallNetwork
from tests.admin.test_remedy_commands import find_problem, follow_remedy

SHAPE = (200_000, 4)
MISSING_BYTES = 4 * 2**20
"""The deficit below the reserve: more than one version's files, and less than the pruned ones."""


@pytest.mark.isolated
def test_pruning_ends_a_full_disk_and_keeps_the_latest_version(tmp_path):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m", "none", tmp_path], check=True)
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
        fill_disk(3 * reserve_bytes)  # The node now keeps no optional file that it could delete.
        for number in range(26):
            version = publish_round(number)
        support.wait_for_histories(cluster)
        support.wait_until(lambda: operator.get_round(version - 1).enrolled_count is None)
        fill_disk(reserve_bytes - MISSING_BYTES)

        follow_remedy(network, "full_disk", "teacher prune", 1)

        support.wait_until(lambda: not find_problem(network, "full_disk"))
        with network.create_client() as client:
            assert client.get_latest_teacher().version == version
