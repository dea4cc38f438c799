"""Rotating the cluster's keys, and recovering the last operator token, on real nodes."""

import shutil

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.client.verifier import DocumentVerifier
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest, Receipt
from petrel.protocol.operator.cluster_key import ClusterKey
from petrel.protocol.signatures import decode_signed, sign_document
from petrel.protocol.signing_keys import endorse_key
from petrel.server.config import KeyPair, read_secrets
from tests.admin.operator_support import (
    create_predictions,
    run_command,
    run_json_command,
    upload_predictions,
    wait_until,
)
from tests.admin.small_network import SHAPE, start_small_network
from tests.shell_blocks import run_shell_block
from tests.stored_files import copy_without_data, read_stored_files


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 3) as network:
        yield network


def retry_upload(credentials, receipt):
    """Send the upload of `receipt` again, to the open round."""
    return upload_predictions(credentials, create_predictions(SHAPE, 0), receipt.idempotency_key)


def test_sites_follow_a_rotation_and_the_old_keys_sign_nothing_new(network):
    cluster, site = network.cluster, network.credentials[0]
    network.publish_round()
    old_receipt = upload_predictions(site, create_predictions(SHAPE, 0))
    old_pair = read_secrets(cluster.get_node_directory(0))

    output = run_shell_block("incidents.md#Keys", 1, network.directory)

    assert "from round 3" in output
    command = [cluster.admin_credentials_path, "cluster", "rotate-keys", cluster.directory]
    assert "no keys were generated" in run_command(*command, exit_code=1)
    network.publish_round(range(1, 8))
    assert retry_upload(site, old_receipt) == old_receipt
    receipts = network.upload_round()
    assert network.close_round(3) == 3
    network.publish_round()
    assert retry_upload(site, old_receipt) == old_receipt
    with network.create_client() as client:
        assert [client.get_receipt(n).round for n in (1, 2, 3)] == [1, 2, 3]
        assert [client.get_teacher(n).round for n in (1, 2, 3, 4)] == [1, 2, 3, 4]
        latest = client.get_latest_teacher().manifest
    with pytest.raises(VerificationError):
        decode_signed(msgspec.json.encode(receipts[0]), Receipt, site.signing_public_keys)

    forged = sign_document(msgspec.structs.replace(latest, version=99), old_pair.private_key)
    with network.create_client() as client:
        with pytest.raises(VerificationError):
            client.transport.verifier.verify_document(msgspec.json.encode(forged), Manifest)
        with pytest.raises(ProblemError, match="no current key signed"):
            client.transport.send_request("POST", "/v1/teachers/seen", json=forged)
    assert network.list_actions().count("cluster.rotate-keys") == 1
    new_pair = read_secrets(cluster.get_node_directory(0)).rotations[0]
    for content in read_stored_files(cluster.get_data_directory(0)).values():
        assert new_pair.cluster_secret.encode() not in content


def test_key_that_the_authority_did_not_endorse_is_ignored(network):
    pair, thief_key = KeyPair.generate(), ec.generate_private_key(ec.SECP256R1())
    [receipt] = network.upload_round([0])
    document = msgspec.json.encode(sign_document(receipt, pair.private_key))
    served = [endorse_key(thief_key, 1, pair.public_key)]
    with pytest.raises(VerificationError):
        DocumentVerifier(network.credentials[0], lambda _: served, None).verify_document(
            document, Receipt
        )


def test_rotation_waits_for_running_nodes_and_a_node_without_the_keys_says_so(network, tmp_path):
    cluster, copy = network.cluster, tmp_path / "copy"
    copy_without_data(cluster.directory, copy)
    command = [copy / "admin.toml", "cluster", "rotate-keys", copy]
    network.operator.list_key_generations()
    cluster.kill_node(2)

    assert "nodes [0, 1] lack the new keys" in run_command(*command, exit_code=1)
    for index in (0, 1):
        shutil.copy(copy / f"node-{index}/secrets.toml", cluster.get_node_directory(index))
    assert run_json_command(*command)["first_round"] == 2

    cluster.start_node(2)
    wait_until(lambda: not cluster.is_running(2))
    assert "wrong secret" in cluster.get_log_path(2).read_text()
    shutil.copy(copy / "node-2/secrets.toml", cluster.get_node_directory(2))
    cluster.start_node(2)
    cluster.wait_until_ready()
    assert [network.publish_round(), network.publish_round()] == [1, 2]


def test_cluster_directory_alone_replaces_every_operator_token(network):
    operator, admin_path = network.operator, network.cluster.admin_credentials_path
    thief, monitor = operator.add_operator("thief"), operator.add_operator("monitor", "read-only")
    other_key = ClusterKey(ec.generate_private_key(ec.SECP256R1()), network.cluster.directory)
    for key in (None, other_key):
        with (
            OperatorClient(operator.create_credentials("admin"), cluster_key=key) as client,
            pytest.raises(ProblemError, match="cluster_key_required"),
        ):
            client.recover_operator()
    admin_path.unlink()

    output = run_shell_block("incidents.md#Keys", 0, network.directory)

    assert "Revoked: admin, monitor, thief" in output
    for credentials in (operator.credentials, thief, monitor):
        with OperatorClient(credentials) as client, pytest.raises(ProblemError, match="revoked"):
            client.list_sites()
    with OperatorClient.from_credentials(admin_path) as client:
        assert [*client.iterate_audit_entries()][-1].action == "operator.recover"
    run_command(admin_path, "site", "add", "new", "--output-directory", network.directory)
    run_command(network.directory / "new.toml", "check", "--state-directory", network.directory)
