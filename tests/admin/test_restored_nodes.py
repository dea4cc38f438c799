"""Removed nodes, before and after a restore."""

import shutil
from contextlib import suppress

import click
import pytest

from petrel import PetrelError
from petrel.client.endpoint import Endpoint
from tests.admin.disk_copies import lose_every_disk, start_restored_nodes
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


@pytest.mark.slow
def test_restarted_removed_node_serves_the_list_after_a_restore_and_a_rotation(tmp_path):
    with start_small_network(tmp_path, 2) as network:
        cluster = network.cluster
        run_operator_command(network, "cluster", "rotate-keys", cluster.directory)
        network.publish_round()
        create_backup(network)
        lose_every_disk(network)
        run_operator_command(network, "backup", "restore", tmp_path / "backup", cluster.directory)
        assert all(any(cluster.get_data_directory(index).glob("blobs/*")) for index in range(2))
        start_restored_nodes(network)
        run_operator_command(network, "node", "remove", 1)

        def fetch_list(node_index):
            url, context = (
                cluster.addresses[node_index].endpoint,
                network.operator.transport.tls_context,
            )
            with suppress(PetrelError):
                return (
                    Endpoint(url, "none", context)
                    .fetch_response(
                        "GET", "/v1/endpoints", connect_timeout_seconds=30, read_timeout_seconds=30
                    )
                    .body
                )

        expected = wait_until(lambda: fetch_list(0))
        cluster.kill_node(1)
        cluster.start_node(1)

        assert wait_until(lambda: fetch_list(1), 60) == expected
