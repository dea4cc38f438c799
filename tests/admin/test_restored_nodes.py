"""Removed nodes, before and after a restore."""

import shutil
from contextlib import suppress

import click
import pytest

from petrel import PetrelError
from petrel.client.network.endpoint import Endpoint
from petrel.client.network.transport import Transport
from petrel.client.state import StateDirectory
from petrel.protocol.credentials import read_credentials
from petrel.protocol.operator.nodes import EndpointList
from petrel.protocol.operator.status import ClusterStatus
from tests.admin.disk_copies import lose_every_disk, start_restored_nodes
from tests.admin.operator_support import wait_until
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.test_node_commands import add_node
from tests.expected_failures import expect_failure
from tests.metadata.member_cluster import copy_sparse_file, delete_reference_files


def interrupt_command(*_):
    raise click.Abort


def fetch_list(network, node_index):
    url = network.cluster.addresses[node_index].endpoint
    endpoint = Endpoint(url, "none", network.operator.transport.tls_context)
    timeouts = {"connect_timeout_seconds": 30, "read_timeout_seconds": 30}
    with suppress(PetrelError):
        return endpoint.fetch_response("GET", "/v1/endpoints", **timeouts).body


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

        expected = wait_until(lambda: fetch_list(network, 0))
        cluster.kill_node(1)
        cluster.start_node(1)

        assert wait_until(lambda: fetch_list(network, 1), 60) == expected


@pytest.mark.slow
def test_node_that_was_down_during_its_removal_serves_the_list(tmp_path):
    with start_small_network(tmp_path, 3) as network:
        cluster = network.cluster
        run_operator_command(network, "cluster", "rotate-keys", cluster.directory)
        network.publish_round()
        create_backup(network)
        lose_every_disk(network)
        run_operator_command(network, "backup", "restore", tmp_path / "backup", cluster.directory)
        start_restored_nodes(network)
        run_operator_command(network, "round", "resume", "--confirm-repeated")
        network.publish_round()
        cluster.kill_node(2)
        run_operator_command(network, "node", "remove", 2)
        expected = wait_until(lambda: fetch_list(network, 0))

        cluster.start_node(2)
        assert wait_until(lambda: fetch_list(network, 2), 60) == expected

        cluster.kill_node(2)
        # Release 0.5.0 stored the signed list in that file.
        (cluster.get_data_directory(2) / "etcd" / "endpoints.json").write_bytes(expected)
        cluster.start_node(2)
        assert wait_until(lambda: fetch_list(network, 2), 60) == expected


@pytest.mark.slow
@pytest.mark.parametrize("source", ["backup", "cluster directory"])
def test_restore_keeps_the_id_and_the_retired_endpoint_of_an_erased_node(tmp_path, source):
    with start_small_network(tmp_path, 1, spare_node_count=2) as network:
        cluster = network.cluster
        original_paths = set(cluster.directory.iterdir())
        create_backup(network)
        add_node(cluster)
        run_operator_command(network, "node", "remove", 1)
        cluster.kill_node(1)
        shutil.rmtree(cluster.get_node_directory(1))
        if source == "backup":
            create_backup(network)
            for path in set(cluster.directory.glob("*.json")) - original_paths:
                path.unlink()

        restore_backup(network)

        response = network.operator.transport.send_request("GET", "/v1/endpoints")
        assert response.decode(EndpointList).retired_endpoints == [cluster.addresses[1].endpoint]
        output = run_operator_command(network, "node", "add", cluster.directory)
        assert "Node 2 is registered" in output


@pytest.mark.slow
def test_repeated_restore_replaces_a_damaged_file_of_the_earlier_one(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        network.publish_round()
        command = ["backup", "restore", create_backup(network), network.cluster.directory]
        lose_every_disk(network)
        run_operator_command(network, *command)
        [path] = network.cluster.get_data_directory(0).glob("blobs/codes-*")
        expected = path.read_bytes()
        path.write_bytes(b"damaged")

        run_operator_command(network, *command)

        assert path.read_bytes() == expected


def roll_back_past_node_move(network, tmp_path):
    cluster, node_path = network.cluster, network.cluster.get_node_directory(0)
    cluster.kill_node(0)
    shutil.copytree(node_path, tmp_path / "snapshot", copy_function=copy_sparse_file)
    cluster.start_node(0)
    cluster.wait_until_ready([0])
    add_node(cluster)
    run_operator_command(network, "node", "remove", 0)
    network.publish_round()
    for index in range(2):
        cluster.kill_node(index)
    shutil.rmtree(node_path)
    (tmp_path / "snapshot").rename(node_path)
    delete_reference_files(node_path, cluster.get_data_directory(0))
    cluster.start_node(0)
    cluster.wait_until_ready([0])


@pytest.mark.slow
def test_operator_resolves_a_rollback_past_a_move_of_all_nodes(tmp_path):
    with start_small_network(tmp_path, 1, spare_node_count=1) as network:
        roll_back_past_node_move(network, tmp_path)
        with network.create_client() as client, pytest.raises(PetrelError) as raised:
            client.transport.send_request("GET", "/v1/rounds/current", retry_seconds=3)

        # A cluster directory on another machine does not return to the snapshot.
        (network.cluster.get_node_directory(0) / "removed").touch()
        option = f"--removed-endpoint={network.cluster.addresses[0].endpoint}"
        output = run_operator_command(network, "teacher", "acknowledge-fork", "--dry-run", option)
        run_operator_command(network, "site", "revoke", "site-7")
        run_operator_command(network, "operator", "recover", network.cluster.directory)
        run_operator_command(network, "teacher", "acknowledge-fork")

        admin = read_credentials(network.cluster.admin_credentials_path)
        assert network.cluster.addresses[0].endpoint in admin.endpoints
        assert "Evidence:" in output
        assert "acknowledge-fork --dry-run" in str(raised.value)
        with network.create_client() as client:
            client.transport.send_request("GET", "/v1/rounds/current")


@pytest.mark.slow
def test_dry_run_sends_no_token_to_a_removed_node_that_it_does_not_name(tmp_path, monkeypatch):
    with start_small_network(tmp_path, 1, spare_node_count=1) as network:
        roll_back_past_node_move(network, tmp_path)
        removed_url, tokens = network.cluster.addresses[0].endpoint, set()

        def create_endpoint(url, token, *arguments):
            if url == removed_url:
                tokens.add(token)
            return Endpoint(url, token, *arguments)

        monkeypatch.setattr("petrel.client.network.transport.Endpoint", create_endpoint)
        output = run_operator_command(
            network, "teacher", "acknowledge-fork", "--dry-run", exit_code=1
        )

        assert tokens == {"none"}
        assert f"--removed-endpoint {removed_url}" in output


@pytest.mark.slow
@pytest.mark.parametrize("is_recovery", [False, True])
def test_credentials_omit_a_removed_endpoint_once_a_current_node_answers(tmp_path, is_recovery):
    with start_small_network(tmp_path, 1, spare_node_count=1) as network:
        roll_back_past_node_move(network, tmp_path)
        cluster = network.cluster
        (cluster.get_node_directory(0) / "removed").touch()
        option = f"--removed-endpoint={cluster.addresses[0].endpoint}"
        run_operator_command(network, "teacher", "acknowledge-fork", "--dry-run", option)
        cluster.kill_node(0)
        cluster.start_node(1)
        cluster.wait_until_ready([1])

        if is_recovery:
            run_operator_command(network, "operator", "recover", cluster.directory)
            paths = [cluster.admin_credentials_path]
        else:
            commands = ["operator add second", "site rotate site-0", "site add new"]
            for command in commands:
                run_operator_command(network, *command.split(), "--output-directory", tmp_path)
            paths = [tmp_path / f"{command.split()[-1]}.toml" for command in commands]

        for path in paths:
            assert read_credentials(path).endpoints == [cluster.addresses[1].endpoint]


@pytest.mark.slow
@expect_failure("a client sends no token to a retired endpoint, so it presents no evidence there")
def test_site_reveals_a_rollback_past_a_move_of_all_nodes(tmp_path):
    with start_small_network(tmp_path, 1, spare_node_count=1) as network:
        roll_back_past_node_move(network, tmp_path)

        with network.create_client() as client, suppress(PetrelError):
            client.transport.send_request("GET", "/v1/rounds/current", retry_seconds=3)

        state = StateDirectory(tmp_path / "empty")
        credentials = network.cluster.admin_credentials
        with Transport(credentials, state=state, retry_seconds=60) as transport:
            assert transport.send_request("GET", "/v1/admin/status").decode(ClusterStatus).fork
