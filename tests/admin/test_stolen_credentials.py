"""The commands that end a thief's access, and what an operator token alone can still do."""

import asyncio
import hashlib
import shutil
import ssl

import msgspec
import pytest
from msgspec.structs import replace

from petrel import Client
from petrel.client.errors import ProblemError
from petrel.client.network.transport import Transport
from petrel.client.operator import OperatorClient
from petrel.client.verifier import DocumentVerifier
from petrel.etcd.client import EtcdClient, EtcdError
from petrel.protocol.credentials import read_credentials
from petrel.protocol.errors import UnavailableError, VerificationError
from petrel.protocol.messages import RoundInfo
from petrel.protocol.recovery.privacy_events import read_privacy_events
from petrel.protocol.signatures import sign_document
from petrel.rpc.client import call_once
from petrel.server.config import NodeDirectory, read_secrets
from petrel.server.methods.nodes import HAS_KEY_GENERATION
from tests.admin.operator_support import run_command, run_json_command, scrape_metrics
from tests.admin.recovery_support import create_backup, restore_backup
from tests.admin.small_network import start_small_network
from tests.expected_failures import expect_failure
from tests.server.raw_http import RawConnection
from tests.server.suspended_etcd import suspend_etcd
from tests.stored_files import copy_without_data


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        yield network


@pytest.fixture
def thief(network):
    with OperatorClient(network.operator.add_operator("thief"), retry_seconds=60) as client:
        yield client


def is_token_valid(credentials):
    with RawConnection(credentials) as connection:
        return {200: True, 401: False}[connection.send_request("GET /v1/rounds/current")[0]]


def recover_operator(cluster, *options):
    arguments = "operator", "recover", cluster.directory, *options
    return run_json_command(cluster.admin_credentials_path, *arguments)


def test_recovery_invalidates_every_token_that_a_thief_issued(network, thief):
    issued = [thief.add_operator("second"), thief.add_operator("reader", "read-only")]

    recover_operator(network.cluster)

    assert not any(map(is_token_valid, [thief.credentials, *issued]))
    assert all(map(is_token_valid, network.credentials))


def test_recovery_of_a_lost_token_can_keep_the_others(network, thief):
    reader = thief.add_operator("reader", "read-only")

    result = recover_operator(network.cluster, "--keep-other-tokens")

    assert result["revoked"] == ["admin", "thief"]
    assert is_token_valid(reader)


@pytest.mark.slow
@pytest.mark.timeout(300)
@pytest.mark.parametrize("is_fork", [False, True], ids=["restore", "fork"])
def test_recovery_finishes_while_revoked_tokens_may_work(network, thief, is_fork):
    network.publish_round()
    if is_fork:
        network.operator.declare_fork()
    else:
        create_backup(network)
        restore_backup(network, should_resume=False)

    assert recover_operator(network.cluster)["revoked"] == ["admin", "thief"]

    assert not is_token_valid(thief.credentials)


def test_thief_cannot_postpone_a_recovery_with_changes(network, thief, monkeypatch):
    send_request, values = Transport.send_request, list(range(1, 6))

    def send_after_a_change(transport, method, path, **options):
        if "operator-recovery" in path:
            assert values, "the recovery repeats its request after every change"
            thief.set_settings({"storage.max_backup_age_hours": values.pop()})
        return send_request(transport, method, path, **options)

    monkeypatch.setattr(Transport, "send_request", send_after_a_change)

    recover_operator(network.cluster)

    assert not is_token_valid(thief.credentials)


def test_proof_of_a_recovery_cannot_be_replayed(network, monkeypatch):
    send_request, requests = Transport.send_request, []

    def send_and_record(transport, method, path, **options):
        if "operator-recovery" in path:
            requests.append((path, options["headers"]["Petrel-Key-Proof"]))
        return send_request(transport, method, path, **options)

    monkeypatch.setattr(Transport, "send_request", send_and_record)
    recover_operator(network.cluster)
    path, proof = requests[-1]
    recover_operator(network.cluster)

    with RawConnection(network.credentials[0]) as connection:
        problem = connection.send_request(f"POST {path}", {"Petrel-Key-Proof": proof})[2]

    assert problem["code"] == "stale_challenge"


async def read_etcd_revision(address, certificates):
    client = EtcdClient(
        address.etcd_client_url, certificates.create_context(ssl.Purpose.SERVER_AUTH)
    )
    try:
        return await client.get_revision()
    finally:
        await client.close()


@pytest.mark.slow
def test_new_peer_authority_excludes_a_leaked_node_directory_and_keeps_uploads(tmp_path):
    with start_small_network(tmp_path, 3) as network:
        cluster, leaked_path = network.cluster, tmp_path / "leaked"
        network.upload_round()
        node_path, admin_path = cluster.get_node_directory(1), cluster.admin_credentials_path
        copy_without_data(node_path, leaked_path)
        target = cluster.addresses[0], NodeDirectory(leaked_path).peer_certificates
        assert asyncio.run(call_once(*target, HAS_KEY_GENERATION, "")) is False
        for index in range(3):
            cluster.kill_node(index)

        run_command(admin_path, "cluster", "replace-peer-authority", cluster.directory)

        for index in range(3):
            cluster.start_node(index)
        cluster.wait_until_ready()
        shutil.copy(node_path / "peer-ca.crt", leaked_path)  # Only the nodes' check may refuse it.
        with pytest.raises(UnavailableError):
            asyncio.run(call_once(*target, HAS_KEY_GENERATION, ""))
        with pytest.raises(EtcdError):
            asyncio.run(read_etcd_revision(*target))
        with OperatorClient.from_credentials(admin_path, retry_seconds=60) as network.operator:
            assert network.close_round(1) == 1


def test_token_alone_cannot_cause_a_departure(network, thief):
    network.upload_round([0])
    with pytest.raises(ProblemError, match="cluster_key_required"):
        thief.revoke_sites(["site-0"])


def test_token_alone_cannot_enrol_a_majority(thief):
    with pytest.raises(ProblemError, match="cluster_key_required"):
        thief.add_sites([f"fake-{index}" for index in range(30)])


def test_token_alone_cannot_read_the_digest_of_an_upload(network, thief, tmp_path):
    network.upload_round([0])
    with (
        pytest.raises(ProblemError),
        Client(thief.rotate_site_token("site-0"), state_directory=tmp_path / "thief") as client,
    ):
        assert client.get_receipt(1).sha256


@pytest.mark.parametrize("method_name", ["close_round", "abandon_round"])
def test_token_alone_cannot_select_the_uploads_of_a_round(network, thief, method_name):
    network.upload_round()

    with pytest.raises(ProblemError, match=r"selects the uploads.*needs the cluster key"):
        getattr(thief, method_name)(1)

    assert thief.get_round(1).state == "open"
    getattr(network.operator, method_name)(1)
    assert thief.get_round(1).state != "open"
    assert not read_privacy_events(network.cluster.directory)


def test_token_alone_pauses_the_rounds_and_revokes_an_operator(network, thief):
    with OperatorClient(network.operator.credentials) as token_only:
        token_only.pause_rounds("a token has leaked")
        token_only.revoke_operator("thief")
        assert not is_token_valid(thief.credentials)
        token_only.resume_rounds()

    assert network.list_actions()[-3:] == ["round.pause", "operator.revoke", "round.resume"]


def test_recovery_request_of_release_0_3_revokes_only_operators(network, thief):
    reader = thief.add_operator("reader", "read-only")

    network.operator._send_signed(f"/v1/operator-recovery/{'a' * 64}", None, list[str])

    assert is_token_valid(reader) and not is_token_valid(thief.credentials)


def test_token_rotations_do_not_postpone_a_retraction(network, thief, monkeypatch):
    for _ in range(6):  # A retraction of a first release would need the key's challenge.
        version = network.publish_round()
    send_request, names = thief.transport.send_request, ["site-0", "site-1", "site-2"]

    def send_after_a_rotation(*arguments, **options):
        assert names, "the retraction repeats its request after every rotation"
        network.operator.rotate_site_token(names.pop())
        return send_request(*arguments, **options)

    monkeypatch.setattr(thief.transport, "send_request", send_after_a_rotation)

    assert thief.retract_teachers(version, "poisoned").version == version + 1


def test_token_cannot_postpone_the_rotation_of_a_site_token(network, thief, monkeypatch):
    transport, values = network.operator.transport, list(range(1, 6))
    send_request = transport.send_request

    def send_after_changes(*arguments, **options):
        assert values, "the rotation repeats its request after every change"
        thief.set_settings({"storage.max_backup_age_hours": values.pop()})
        thief.add_operator(f"thief-{len(values)}")
        thief.resume_sites(["site-0"])
        return send_request(*arguments, **options)

    monkeypatch.setattr(transport, "send_request", send_after_changes)

    assert is_token_valid(network.operator.rotate_site_token("site-0"))


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize("is_reused_connection", [False, True])
def test_late_request_without_an_id_does_not_end_a_later_pause(
    network, is_reused_connection, is_repeated
):
    network.operator.pause_rounds()
    with RawConnection(network.operator.credentials) as stalled:
        if is_reused_connection:
            assert stalled.send_request("GET /v1/rounds/current")[0] == 200
        with RawConnection(network.operator.credentials) as other:
            if is_repeated:
                assert other.send_request("POST /v1/admin/resume")[0] == 200
            assert other.send_request("POST /v1/admin/pause", body=b"{}")[0] == 200

        assert stalled.send_request("POST /v1/admin/resume")[0] == 503
        assert network.list_actions()[-1] == "round.pause"

        assert stalled.send_request("POST /v1/admin/resume")[0] == 200
        assert network.list_actions()[-1] == "round.resume"


def test_delayed_copy_of_a_refused_request_does_not_commit(network):
    headers = {"Petrel-Request-Id": "a" * 32, "Petrel-Action-Count": "1"}
    request = "POST /v1/admin/teachers/prune", headers, b'{"first_kept_version": 2}'
    with RawConnection(network.operator.credentials) as connection:
        assert connection.send_request(*request)[2]["code"] == "conflict"
    assert [network.publish_round(), network.publish_round()] == [1, 2]

    with RawConnection(network.operator.credentials) as connection:
        assert connection.send_request(*request)[0] == 409

    assert "teacher.prune" not in network.list_actions()


def test_audit_log_names_the_sender_of_image_ids_once(network, thief):
    for _ in range(2):
        thief.prepare_proxy_set_update(b"image\n", ["finding"])

    [entry] = [each for each in network.operator.iterate_audit_entries() if each.actor == "thief"]
    assert entry.action == "proxy-set.send-image-ids"
    assert entry.details == {"sha256": hashlib.sha256(b"image\n").hexdigest()}


def test_credentials_issued_after_a_rotation_never_trust_the_retired_key(network, tmp_path):
    cluster, admin_path = network.cluster, network.cluster.admin_credentials_path
    retired_key = read_secrets(cluster.get_node_directory(0)).private_key
    run_command(admin_path, "cluster", "rotate-keys", cluster.directory)
    network.operator.abandon_round(1)
    current = network.operator.get_current_round()
    forged = msgspec.json.encode(sign_document(current, retired_key))

    for verb, name in [("add", "new"), ("rotate", "site-0")]:
        run_command(admin_path, "site", verb, name, "--output-directory", tmp_path / "issued")
        credentials = read_credentials(tmp_path / "issued" / f"{name}.toml")
        verifier = DocumentVerifier(credentials, lambda _: [], None)
        with pytest.raises(VerificationError):
            verifier.verify_document(forged, RoundInfo)
        assert verifier.verify_document(msgspec.json.encode(current), RoundInfo) == current


@expect_failure("a retired key's forged manifest makes version numbers skip")
def test_retired_key_cannot_change_the_next_version_number(network):
    cluster = network.cluster
    run_command(cluster.admin_credentials_path, "cluster", "rotate-keys", cluster.directory)
    network.publish_round()
    forged = replace(network.operator.list_teachers()[0], version=5)
    forged = sign_document(forged, read_secrets(cluster.get_node_directory(0)).private_key)
    with RawConnection(network.credentials[-1]) as connection:
        connection.send_request("POST /v1/teachers/seen", body=msgspec.json.encode(forged))

    assert network.publish_round() == 2


@pytest.mark.slow
def test_metrics_need_a_confirmed_token(network):
    """The node cannot know whether the token has been revoked since its etcd stopped."""
    with suspend_etcd(network.cluster, 0):
        names = {name for name, *_ in scrape_metrics(network.cluster, 0)}
        assert names == {"petrel_node_ready", "petrel_node_absent", "petrel_node_awaited"}
