"""A restore omits a node whose `node remove` was interrupted."""

import shutil

import click
import pytest

from tests.admin.operator_support import wait_until
from tests.admin.recovery_support import create_backup, run_operator_command
from tests.admin.small_network import start_small_network


def interrupt_command(*_):
    raise click.Abort


@pytest.mark.slow
@pytest.mark.parametrize("is_backup_older", [False, True])
def test_restored_cluster_starts_without_the_removed_node(tmp_path, monkeypatch, is_backup_older):
    with start_small_network(tmp_path, 2) as network:
        cluster = network.cluster
        if is_backup_older:
            create_backup(network)
            monkeypatch.setattr("petrel.cli.node_changes._wait_for_removal", interrupt_command)
            run_operator_command(network, "node", "remove", 1, exit_code=1)
        else:
            network.operator.remove_node(1)
        wait_until(lambda: network.operator.get_membership().nodes[1].state == "removed")
        if not is_backup_older:
            create_backup(network)
        for index in range(2):
            cluster.kill_node(index)
            shutil.rmtree(cluster.get_data_directory(index))

        run_operator_command(network, "backup", "restore", tmp_path / "backup", cluster.directory)

        assert not cluster.get_data_directory(1).exists()
        cluster.start_node(0)
        cluster.wait_until_ready([0])
