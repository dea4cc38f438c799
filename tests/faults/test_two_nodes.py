"""Two nodes tolerate no failure, but either disk alone has everything that was confirmed."""

import shutil

import psutil
import pytest
from msgspec.structs import replace

from petrel import Client
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.disk_copies import declare_lost
from tests.admin.operator_support import run_command, wait_until
from tests.admin.small_network import start_small_network
from tests.client.network import FINDING_COUNT, IMAGE_COUNT, SETTINGS, Network, create_predictions
from tests.stored_files import replace_directory_with_file


@pytest.mark.parametrize("redundancy", ["coded", "replicated"])
def test_uploads_beside_a_hung_worker_survive_the_loss_of_the_other_disk(tmp_path, redundancy):
    settings = SETTINGS | {"storage.redundancy": redundancy}
    with LocalCluster(tmp_path / "cluster", 2, IMAGE_COUNT, FINDING_COUNT, settings) as cluster:
        network = Network(cluster, tmp_path)
        network.publish_round()
        sites = [network.add_site() for _ in range(3)]
        for process in psutil.Process(cluster.get_process_id(1)).children(recursive=True):
            if process.name() == "petrel-bytes":
                process.suspend()
        for seed, site in enumerate(sites):
            site = replace(site, endpoints=[cluster.addresses[0].endpoint])
            with Client(site, state_directory=tmp_path / "sites") as client:
                client.upload_predictions(create_predictions(100 + seed))
        for index in (0, 1):
            cluster.kill_node(index)
        shutil.rmtree(cluster.get_data_directory(0))
        for index in (0, 1):
            cluster.start_node(index)
        declare_lost(cluster, 1, [0])
        cluster.wait_until_ready()
        assert network.publish_round().version == 2


@pytest.mark.parametrize("dead_index", [0, 1])
def test_round_of_two_nodes_survives_one_failure_once_a_third_has_joined(tmp_path, dead_index):
    shape = IMAGE_COUNT, FINDING_COUNT
    settings = SETTINGS | {"aggregation.shard_cell_count": 1500}
    with LocalCluster(tmp_path / "cluster", 2, *shape, settings, spare_node_count=1) as cluster:
        network = Network(cluster, tmp_path)
        with Client(network.add_site(), state_directory=tmp_path / "sites") as client:
            client.upload_predictions(create_predictions(100))
        run_command(cluster.admin_credentials_path, "node", "add", cluster.directory)
        cluster.start_node(2)
        wait_until(lambda: "[0, 1, 2] until" in str(cluster.operator.get_membership()))
        cluster.kill_node(dead_index)
        assert network.publish_round().round == 1
        run_command(cluster.admin_credentials_path, "node", "remove", dead_index, "--yes")


def test_closed_round_that_one_of_two_disks_blocks_is_published_with_a_third_node(tmp_path):
    with start_small_network(tmp_path, 2, spare_node_count=1) as network:
        cluster, operator = network.cluster, network.operator
        network.upload_round()
        # Every write of a blob now fails with ENOTDIR.
        replace_directory_with_file(cluster.get_data_directory(1) / "blobs")
        operator.close_round(1)
        wait_until(lambda: "finding analyzed" in cluster.get_log_path(0).read_text())

        run_command(cluster.admin_credentials_path, "node", "add", cluster.directory)
        assert operator.get_round(1).state == "closed"
        cluster.start_node(2)

        assert wait_until(lambda: operator.get_round(1).teacher_version) == 1
