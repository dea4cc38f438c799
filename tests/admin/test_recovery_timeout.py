"""`recovery.timeout_seconds`, set with the command, on real nodes."""

import pytest

from tests.admin.operator_support import run_command, wait_until
from tests.admin.small_network import start_small_network


@pytest.mark.slow
def test_quorum_recovers_without_a_node_that_died_in_the_outage(tmp_path):
    with start_small_network(tmp_path, 3) as network:
        cluster, admin = network.cluster, network.cluster.admin_credentials_path
        assignment = "recovery.timeout_seconds=2"
        arguments = "task", "add", "other", "--images", 100, "--findings", 2, "--set", assignment
        assert "applies to the cluster" in run_command(admin, *arguments, exit_code=1)
        run_command(admin, "config", "set", assignment)
        for index in range(2):
            wait_until((cluster.get_data_directory(index) / "etcd" / "timeout.json").exists)
        [receipt] = network.upload_round([0])

        for index in range(3):
            cluster.kill_node(index)
        for index in range(2):
            cluster.start_node(index)

        cluster.wait_until_ready([0, 1])
        with network.create_client(0) as client:
            assert client.get_receipt(receipt.round).sha256 == receipt.sha256
