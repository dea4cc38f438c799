"""Numbers, keys and privacy loss after rollbacks and restores, combined with key rotations."""

import hashlib
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import msgspec
import pytest
from msgspec.structs import replace

from petrel import Client, PetrelError
from petrel.client.errors import HistoryForkError, ProblemError
from petrel.client.operator import OperatorClient
from petrel.client.operator.backup_directory import BackupDirectory
from petrel.client.operator.backup_storage import DirectoryStorage
from petrel.metadata import records
from petrel.metadata.recovery import restoration
from petrel.protocol.messages import Manifest, Receipt
from petrel.protocol.operator.nodes import EndpointList
from petrel.protocol.signatures import decode_signed, sign_document
from petrel.provisioning.certificates import Authority
from petrel.server.config import KeyPair, read_secrets
from petrel.storage.encryption import Keyring
from tests.admin.disk_copies import (
    copy_disks,
    lose_every_disk,
    roll_back_disks,
    start_restored_nodes,
)
from tests.admin.operator_support import (
    run_command,
    run_json_command,
    scrape_metrics,
    wait_until,
)
from tests.admin.small_network import start_small_network
from tests.stored_files import copy_without_data


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1, {"round.period_seconds": 3600}) as network:
        yield network


def run_operator_command(network, *arguments, exit_code=0):
    return run_command(network.cluster.admin_credentials_path, *arguments, exit_code=exit_code)


def rotate_keys(network):
    run_operator_command(network, "cluster", "rotate-keys", network.cluster.directory)


def restore_backup(network):
    lose_every_disk(network)
    backup = network.directory / "backup"
    run_operator_command(network, "backup", "restore", backup, network.cluster.directory)
    start_restored_nodes(network)
    network.operator.confirm_recovery()


def list_key_pairs(network):
    return read_secrets(network.cluster.get_node_directory(0)).pairs


def fetch_latest_manifest(network):
    """Site 0 then holds the version."""
    with network.create_client() as client:
        return client.get_latest_teacher().manifest


def list_problem_keys(network):
    return [problem.key for problem in network.operator.get_status().problems]


def assert_next_round_has_newest_key(network):
    """Return the round's manifest."""
    receipts = network.upload_round()
    network.close_round(receipts[0].round)
    manifest, public_keys = fetch_latest_manifest(network), [list_key_pairs(network)[-1].public_key]
    decode_signed(msgspec.json.encode(receipts[0]), Receipt, public_keys)
    decode_signed(msgspec.json.encode(manifest), Manifest, public_keys)
    return manifest


@pytest.mark.parametrize("rotation_count", [1, 2])
def test_rollback_past_a_rotation_stops_the_retired_key_before_any_site_calls(
    tmp_path, rotation_count
):
    with start_small_network(tmp_path, 3, {"round.period_seconds": 3600}) as network:
        network.publish_round()
        [unpublished] = network.upload_round([7])
        copy_disks(network.cluster)
        for _ in range(rotation_count):
            rotate_keys(network)
            network.publish_round(range(7))
        network.publish_round()
        lost = fetch_latest_manifest(network)
        roll_back_disks(network.cluster)

        new_state = tmp_path / "new-state"
        with (
            Client(network.credentials[1], state_directory=new_state) as client,
            pytest.raises((PetrelError, TimeoutError), match="acknowledge-fork"),
        ):
            client.transport.send_request("GET", "/v1/rounds/current", retry_seconds=0)
        assert "rotation" in run_operator_command(network, "status", exit_code=1)
        run_operator_command(network, "teacher", "acknowledge-fork")

        manifest = assert_next_round_has_newest_key(network)
        assert manifest.version > lost.version and manifest.round > lost.round + 1
        assert manifest.privacy.cumulative_rho > lost.privacy.cumulative_rho
        assert len(list_key_pairs(network)) == 1 + rotation_count
        with network.create_client(7) as client:
            assert client.get_receipt(unpublished.round).round_state == "abandoned"
        copy_disks(network.cluster)
        assert "fork" not in list_problem_keys(network)


def test_rollback_of_the_node_directories_too_is_proven_by_a_sites_endorsed_key(network):
    secrets_path = network.cluster.get_node_directory(0) / "secrets.toml"
    network.publish_round()
    copy_disks(network.cluster)
    old_secrets = secrets_path.read_bytes()
    rotate_keys(network)
    network.publish_round()
    network.publish_round()
    lost, lost_pairs = fetch_latest_manifest(network), list_key_pairs(network)
    secrets_path.write_bytes(old_secrets)
    roll_back_disks(network.cluster)

    with pytest.raises(HistoryForkError):
        fetch_latest_manifest(network)
    fork = network.operator.get_status().fork
    assert (fork.manifest, fork.lost_key) == (lost, lost_pairs[-1].public_key)
    run_operator_command(network, "teacher", "acknowledge-fork")

    assert assert_next_round_has_newest_key(network).version > lost.version
    assert len(list_key_pairs(network)) == 2


def test_key_that_another_authority_endorsed_is_no_evidence(network):
    other = Authority.create("Petrel other public authority")
    key = other.endorse_key(5, KeyPair.generate().public_key)
    with network.create_client() as client:
        for text in (
            other.certified_key.certificate.decode(),
            network.credentials[0].ca_certificate,
        ):
            seen = {"signing_key": key, "ca_certificate": text}
            with pytest.raises(ProblemError, match="endorsed no such key"):
                client.transport.send_request("POST", "/v1/signing-keys/seen", json=seen)
    assert network.operator.get_status().fork is None


def test_only_a_signed_list_of_lost_endpoints_stops_the_other_sites(network):
    rotate_keys(network)
    network.publish_round()
    retired_key, current_key = (pair.private_key for pair in list_key_pairs(network))
    with network.create_client() as client:
        send_request = partial(client.transport.send_request, retry_seconds=0)
        own = send_request("GET", "/v1/endpoints").decode(EndpointList)
        newer = replace(own, version=own.version + 1)
        send_request("POST", "/v1/endpoints/seen", json=own)
        for forged in (newer, sign_document(newer, retired_key)):
            with pytest.raises(ProblemError, match="invalid_signature"):
                send_request("POST", "/v1/endpoints/seen", json=forged)
        assert network.operator.get_status().fork is None

        with pytest.raises(ProblemError, match="history_forked"):
            send_request("POST", "/v1/endpoints/seen", json=sign_document(newer, current_key))
        copy_disks(network.cluster)
        for method, path in (("GET", "/v1/teachers/latest"), ("PUT", "/v1/rounds/2/upload")):
            with pytest.raises(ProblemError, match="stale_node"):
                send_request(method, path)
        assert "change of the nodes" in run_operator_command(network, "status", exit_code=1)

        run_operator_command(network, "teacher", "acknowledge-fork")
        send_request("POST", "/v1/endpoints/seen", json=sign_document(newer, current_key))
    assert_next_round_has_newest_key(network)


def test_retraction_after_a_restore_is_not_signed_by_a_retired_key(network):
    for _ in range(2):
        network.publish_round()
    run_operator_command(network, "backup", "create", network.directory / "backup")
    rotate_keys(network)
    for _ in range(2):
        network.publish_round()
    lost = fetch_latest_manifest(network)
    restore_backup(network)

    network.operator.retract_teachers(2, "test")

    manifest = fetch_latest_manifest(network)
    assert manifest.version > lost.version and manifest.find_retraction(2)
    decode_signed(msgspec.json.encode(manifest), Manifest, [list_key_pairs(network)[-1].public_key])


def test_restart_during_an_unfinished_rotation_is_no_fork(network, tmp_path):
    network.publish_round()
    copy = copy_without_data(network.cluster.directory, tmp_path / "copy")
    command = [copy / "admin.toml", "cluster", "rotate-keys", copy]
    assert "lack the new keys" in run_command(*command, exit_code=1)
    shutil.copy(copy / "node-0/secrets.toml", network.cluster.get_node_directory(0))
    copy_disks(network.cluster)

    assert network.publish_round() == 2
    assert run_json_command(*command, "--continue")["first_round"] == 4


def test_unannounced_key_of_an_earlier_release_can_be_dismissed(network):
    path = network.cluster.get_node_directory(0)
    secrets = replace(read_secrets(path), rotations=[KeyPair.generate()])
    (path / "secrets.toml").write_bytes(msgspec.toml.encode(secrets))
    copy_disks(network.cluster)
    wait_until(lambda: "fork" in list_problem_keys(network), 20)

    run_operator_command(network, "teacher", "dismiss-fork")

    assert network.publish_round() == 1


def test_rotation_after_a_rollback_leaves_an_alert_that_can_be_acknowledged(network):
    network.publish_round()
    copy_disks(network.cluster)
    for _ in range(2):
        network.publish_round()
    lost = fetch_latest_manifest(network)
    roll_back_disks(network.cluster)
    rotate_keys(network)
    network.operator.abandon_round(2)

    with pytest.raises(HistoryForkError):
        fetch_latest_manifest(network)
    assert "unconfirmed_fork" in list_problem_keys(network)
    assert scrape_metrics(network.cluster, 0)[("petrel_teacher_fork_unconfirmed",)] == 1
    assert network.publish_round(range(1, 8)) > lost.version
    assert "may be forged" in run_operator_command(network, "teacher", "acknowledge-fork")

    manifest = assert_next_round_has_newest_key(network)
    assert manifest.privacy.cumulative_rho > lost.privacy.cumulative_rho
    assert manifest.round > lost.round + 1 and "unconfirmed_fork" not in list_problem_keys(network)


def test_acknowledgement_includes_evidence_that_arrives_during_the_command(network, monkeypatch):
    network.publish_round()
    copy_disks(network.cluster)
    rotate_keys(network)
    network.publish_round()
    lost = fetch_latest_manifest(network)
    roll_back_disks(network.cluster)
    acknowledge_fork = OperatorClient.acknowledge_fork

    def present_and_acknowledge(client, request):
        with pytest.raises(ProblemError, match="history_forked"):
            client.transport.send_request("POST", "/v1/teachers/seen", json=lost)
        return acknowledge_fork(client, request)

    monkeypatch.setattr(OperatorClient, "acknowledge_fork", present_and_acknowledge)

    assert "saw a version 2" in run_operator_command(network, "teacher", "acknowledge-fork")
    assert_next_round_has_newest_key(network)


DELAYED_EVIDENCE = """
import asyncio, sys
from pathlib import Path

if "node" in sys.orig_argv:
    from petrel.etcd.store import MetadataStore

    run_transaction, gate_path = MetadataStore.run_transaction, Path(__file__).with_name("gate")

    async def run_after_gate(store, decide, *arguments):
        while getattr(decide, "__name__", "") == "record_lost_document" and gate_path.exists():
            gate_path.with_suffix(".reached").touch()
            await asyncio.sleep(0.01)
        return await run_transaction(store, decide, *arguments)

    MetadataStore.run_transaction = run_after_gate
"""


@pytest.mark.parametrize("later_rotation_count", [0, 1])
def test_evidence_that_is_committed_after_the_acknowledgement_is_no_new_fork(
    network, tmp_path, monkeypatch, later_rotation_count
):
    network.publish_round()
    copy_disks(network.cluster)
    rotate_keys(network)
    network.publish_round()
    network.publish_round()
    lost = fetch_latest_manifest(network)
    for _ in range(later_rotation_count):
        rotate_keys(network)
    (tmp_path / "sitecustomize.py").write_text(DELAYED_EVIDENCE)
    (tmp_path / "gate").touch()
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    roll_back_disks(network.cluster)
    wait_until(lambda: network.operator.get_status().fork)

    with network.create_client() as client, ThreadPoolExecutor() as executor:
        send_request = client.transport.send_request
        report = executor.submit(send_request, "POST", "/v1/teachers/seen", json=lost)
        wait_until((tmp_path / "gate.reached").exists)
        run_operator_command(network, "teacher", "acknowledge-fork")
        (tmp_path / "gate").unlink()
        assert report.result().decode(dict)["is_lost"]

    assert network.operator.get_status().fork is None
    assert_next_round_has_newest_key(network)


def test_operator_can_declare_a_rollback_that_no_site_reports(network):
    network.publish_round()
    copy_disks(network.cluster)
    network.publish_round()
    [lost] = network.operator.list_teachers(1)
    roll_back_disks(network.cluster)
    assert "add --declare" in run_operator_command(network, "teacher", "acknowledge-fork")

    run_operator_command(network, "teacher", "acknowledge-fork", "--declare")

    manifest = assert_next_round_has_newest_key(network)
    assert manifest.version > lost.version and manifest.round > lost.round + 1
    assert manifest.privacy.cumulative_rho > lost.privacy.cumulative_rho


def test_operator_who_knows_newer_endpoints_can_declare_a_second_rollback(network):
    network.publish_round()
    copy_disks(network.cluster)
    last_versions = []
    for _ in range(2):
        roll_back_disks(network.cluster)
        output = run_json_command(
            network.cluster.admin_credentials_path, "teacher", "acknowledge-fork", "--declare"
        )
        last_versions.append(output["last_version"])
        run_operator_command(network, "site", "list")
    assert last_versions[0] < last_versions[1]


def test_manifest_forged_with_a_retired_key_stops_nothing_and_costs_no_privacy(network):
    rotate_keys(network)
    network.publish_round()
    latest, retired_key = fetch_latest_manifest(network), list_key_pairs(network)[0].private_key
    privacy = replace(latest.privacy, cumulative_rho=1e9)
    with network.create_client() as client:
        for version in (2**31, 99):
            forged = sign_document(replace(latest, version=version, privacy=privacy), retired_key)
            with pytest.raises(ProblemError, match="no current key signed"):
                client.transport.send_request("POST", "/v1/teachers/seen", json=forged)
    assert network.operator.get_status().unconfirmed_fork.manifest == forged

    assert network.publish_round() < 2**30
    run_operator_command(network, "teacher", "dismiss-fork")

    assert "unconfirmed_fork" not in list_problem_keys(network)
    assert fetch_latest_manifest(network).privacy.lost_history_rho == 0


@pytest.mark.parametrize("has_records", [True, False])
def test_second_restore_of_one_backup_reuses_no_number(network, has_records):
    network.publish_round()
    run_operator_command(network, "backup", "create", network.directory / "backup")
    restore_backup(network)
    network.publish_round()
    [first] = network.operator.list_teachers(1)
    if not has_records:  # As with other copies of the cluster directory and the backup.
        (network.directory / "backup" / "petrel-restores.json").unlink()
        (network.cluster.directory / "recoveries.json").unlink(missing_ok=True)

    restore_backup(network)

    network.publish_round()
    [second] = network.operator.list_teachers(1)
    assert second.version > first.version and second.round > first.round + 1
    if has_records:
        assert second.privacy.cumulative_rho > first.privacy.cumulative_rho


def test_restore_continues_past_an_acknowledged_fork_that_its_backup_lacks(network):
    network.publish_round()
    run_operator_command(network, "backup", "create", network.directory / "backup")
    copy_disks(network.cluster)
    network.publish_round()
    fetch_latest_manifest(network)
    roll_back_disks(network.cluster)
    with pytest.raises(HistoryForkError):
        fetch_latest_manifest(network)
    run_operator_command(network, "teacher", "acknowledge-fork", "--last-lost-version=5000")
    network.publish_round()
    [lost] = network.operator.list_teachers(1)

    restore_backup(network)

    network.publish_round()
    [latest] = network.operator.list_teachers(1)
    assert latest.version > lost.version and latest.round > lost.round
    assert latest.privacy.cumulative_rho > lost.privacy.cumulative_rho


def remove_key_record(network):
    """Make the backup one that was taken before the cluster had recorded its first keys."""
    backup = BackupDirectory(DirectoryStorage(network.directory / "backup"))
    index, secret = backup.read_index(), bytes.fromhex(list_key_pairs(network)[0].cluster_secret)
    keyring = Keyring(index.cluster_id, lambda: {1: secret})
    content = keyring.unseal(restoration.BACKUP_PURPOSE, index.sealed_metadata)
    metadata = msgspec.msgpack.decode(content, type=restoration.ExportedMetadata)
    values = {k: v for k, v in metadata.values.items() if not k.startswith(records.KEYS.prefix)}
    content = msgspec.msgpack.encode(replace(metadata, values=values))
    sealed = keyring.seal(restoration.BACKUP_PURPOSE, content)
    document = msgspec.json.encode(replace(index, sealed_metadata=sealed))
    digest = hashlib.sha256(document).hexdigest().encode()
    (network.directory / "backup" / "index.json").write_bytes(b"%s\n%s\n" % (document, digest))


@pytest.mark.parametrize("has_rotated", [False, True])
def test_backup_without_a_key_record_has_the_first_generation(network, has_rotated):
    run_operator_command(network, "backup", "create", network.directory / "backup")
    remove_key_record(network)
    if has_rotated:
        rotate_keys(network)

    restore_backup(network)

    assert len(network.operator.list_key_generations()) == 1 + has_rotated
    assert_next_round_has_newest_key(network)
