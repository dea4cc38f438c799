"""Open bug: without a witness, nodes do not notice that their whole machines went back."""

import shutil

from petrel.simulation.local_cluster import LocalCluster
from tests.admin.disk_copies import copy_disks, roll_back_disks
from tests.client.network import FINDING_COUNT, IMAGE_COUNT, SETTINGS, Network
from tests.expected_failures import expect_failure


@expect_failure("no node can recognize a snapshot of its machine")
def test_snapshots_of_whole_machines_reuse_no_version(tmp_path):
    with LocalCluster(tmp_path / "cluster", 1, IMAGE_COUNT, FINDING_COUNT, SETTINGS) as cluster:
        network = Network(cluster, tmp_path)
        copy_disks(cluster)
        lost_version = network.publish_round().version
        roll_back_disks(cluster)
        shutil.rmtree(tmp_path / "voters")
        assert network.publish_round().version > lost_version
