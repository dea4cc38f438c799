"""A node refuses the data directory of another cluster or node, before any recovery."""

import shutil

import pytest

from petrel.server.config import NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import wait_until
from tests.client.network import FINDING_COUNT, IMAGE_COUNT, SETTINGS, Network


@pytest.mark.parametrize("has_marker", [True, False])
def test_directory_of_a_pilot_replaces_no_data(tmp_path, has_marker):
    shape = IMAGE_COUNT, FINDING_COUNT
    with LocalCluster(tmp_path / "pilot", 1, *shape, SETTINGS) as pilot:
        pilot.kill_node(0)
        pilot.start_node(0)  # The recovery gives its log a higher term than the cluster's.
        pilot.wait_until_ready()
    pilot_id = NodeDirectory(pilot.get_node_directory(0)).config.cluster_id
    if not has_marker:
        for path in pilot.get_data_directory(0).glob("etcd/cluster-*"):
            path.unlink()
    with LocalCluster(tmp_path / "cluster", 3, *shape, SETTINGS) as cluster:
        network = Network(cluster, tmp_path)
        network.publish_round()
        for index in range(3):
            cluster.kill_node(index)
        shutil.rmtree(data_path := cluster.get_data_directory(0))
        pilot.get_data_directory(0).rename(data_path)
        for index in range(3):
            cluster.start_node(index)
        wait_until(lambda: not cluster.is_running(0), 60)
        expected_text = f"has the data of cluster {pilot_id}"
        log_text = cluster.get_log_path(0).read_text()
        assert expected_text in log_text
        assert log_text.count("node started") == 1, "the node opened its peer port"

        shutil.rmtree(data_path)
        cluster.start_node(0)
        cluster.wait_until_ready()
        assert network.publish_round().version == 2


def test_swapped_directories_are_refused(tmp_path):
    def swap_directories():
        first, second = map(cluster.get_data_directory, (0, 1))
        first.rename(tmp_path / "data")
        second.rename(first)
        (tmp_path / "data").rename(second)
        for index in (0, 1):
            cluster.start_node(index)

    with LocalCluster(tmp_path / "cluster", 3) as cluster:
        for index in (0, 1):
            cluster.kill_node(index)
        swap_directories()
        wait_until(lambda: not cluster.is_running(0) and not cluster.is_running(1), 60)
        assert "has the data of node 1; expected node 0" in cluster.get_log_path(0).read_text()
        swap_directories()
        cluster.wait_until_ready()
