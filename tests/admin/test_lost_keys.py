"""A site's newer key stops a cluster that has lost the rotation, however the cluster is set up."""

import shutil

import pytest
from msgspec.structs import replace

from petrel import PetrelError
from petrel.client.errors import HistoryForkError
from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import write_credentials
from petrel.protocol.signing_keys import SeenKey
from petrel.provisioning.certificates import Authority
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.disk_copies import copy_disks, roll_back_disks
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS, run_command
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import SHAPE, SmallNetwork, start_small_network
from tests.admin.test_high_water_marks import (
    assert_next_round_has_newest_key,
    fetch_latest_manifest,
    list_key_pairs,
    rotate_keys,
)

pytestmark = pytest.mark.slow


def install_external_certificate(cluster, directory):
    """Extend the credentials as `cluster init --ca-certificate` does, and run the command."""
    authority, admin_path = Authority.create("External root"), cluster.admin_credentials_path
    trusted = (
        cluster.admin_credentials.ca_certificate + authority.certified_key.certificate.decode()
    )
    cluster.admin_credentials = replace(cluster.admin_credentials, ca_certificate=trusted)
    admin_path.unlink()
    write_credentials(admin_path, cluster.admin_credentials)
    cluster.operator = OperatorClient.from_credentials(admin_path, retry_seconds=60)
    leaf = authority.issue_certificate("node", ["127.0.0.1"], 30, is_client=False)
    (directory / "chain.pem").write_bytes(leaf.certificate)
    (directory / "key.pem").write_bytes(leaf.private_key)
    files = ["--certificate", directory / "chain.pem", "--key", directory / "key.pem"]
    run_command(admin_path, "cluster", "install-certificate", cluster.directory, "--node=0", *files)


@pytest.mark.parametrize("is_installed_by_earlier_release", [False, True])
def test_site_proves_a_lost_key_to_a_node_with_an_installed_certificate(
    tmp_path, is_installed_by_earlier_release
):
    cluster = LocalCluster(tmp_path / "cluster", 1, *SHAPE, SMALL_NETWORK_SETTINGS)
    node_path = cluster.get_node_directory(0)
    (node_path / "public-ca.crt").unlink(missing_ok=True)  # An earlier release created the node.
    install_external_certificate(cluster, tmp_path)
    with cluster:
        network = SmallNetwork(tmp_path, cluster)
        copy_disks(cluster)
        old_secrets = (node_path / "secrets.toml").read_bytes()
        rotate_keys(network)
        network.operator.abandon_round(1)
        network.publish_round()
        fetch_latest_manifest(network)
        lost_key = list_key_pairs(network)[-1].public_key
        (node_path / "secrets.toml").write_bytes(old_secrets)
        if is_installed_by_earlier_release:
            (node_path / "public-ca.crt").unlink(missing_ok=True)
        else:
            shutil.rmtree(cluster.directory / "authorities")  # As on the node's own machine.
        roll_back_disks(cluster)

        with pytest.raises(HistoryForkError):
            fetch_latest_manifest(network)

        fork = network.operator.get_status().fork
        assert fork is not None and fork.lost_key == lost_key


@pytest.mark.parametrize(("rotation_count", "known_count"), [(1, 0), (2, 0), (2, 1), (2, 2)])
def test_restore_with_an_older_cluster_directory_stops_at_a_sites_newer_key(
    tmp_path, rotation_count, known_count
):
    with start_small_network(tmp_path, 1) as network:
        secrets_path = network.cluster.get_node_directory(0) / "secrets.toml"
        secrets_copies = [secrets_path.read_bytes()]
        create_backup(network)
        for number in range(1, rotation_count + 1):
            rotate_keys(network)
            network.operator.abandon_round(number)
            secrets_copies.append(secrets_path.read_bytes())
        network.publish_round()
        fetch_latest_manifest(network)
        lost_keys = [each.signing_key for each in network.operator.list_key_generations()[1:]]
        secrets_path.write_bytes(secrets_copies[known_count])
        restore_backup(network)

        with pytest.raises(PetrelError):
            fetch_latest_manifest(network)

        if known_count < rotation_count:
            assert "acknowledge-fork" in run_operator_command(network, "status", exit_code=1)
            run_operator_command(network, "teacher", "acknowledge-fork")
            assert list_key_pairs(network)[-1].public_key not in {k.public_key for k in lost_keys}
        for key in lost_keys:
            seen = SeenKey(key, network.credentials[0].ca_certificate)
            network.operator.transport.send_request("POST", "/v1/signing-keys/seen", json=seen)
        assert_next_round_has_newest_key(network)
