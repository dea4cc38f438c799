"""What an operator token can do without the cluster key, through the commands and the HTTP API."""

import json
import shutil

import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from petrel import Client
from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import write_credentials
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import RoundInfo
from petrel.protocol.operator import cluster_key
from petrel.protocol.signatures import decode_signed
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import (
    create_predictions,
    publish_round,
    run_command,
    upload_predictions,
)

SHAPE = (200, 2)
NAMES = [f"site-{index}" for index in range(40)]
REFUSAL = "cluster_key_required"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A cluster with default privacy settings, in which the first site has uploaded."""
    directory = tmp_path_factory.mktemp("cluster-key")
    settings = {"round.period_seconds": 0, "round.window_seconds": 3600}
    with LocalCluster(directory / "cluster", 1, *SHAPE, settings) as cluster:
        cluster.token_path = shutil.copy(cluster.admin_credentials_path, directory)
        with OperatorClient.from_credentials(cluster.token_path) as token_only:
            cluster.token_only, cluster.sites = token_only, cluster.add_sites(NAMES)
            upload_predictions(cluster.sites[0], create_predictions(SHAPE, 0))
            yield cluster


@pytest.mark.parametrize(
    "command",
    [
        "config set aggregation.min_contributors=2",
        "config set aggregation.noise_sigma_logits=256",
        "config set aggregation.noise_sigma_logits=0.001 storage.teacher_retention_days=9",
        f"site approve {' '.join(NAMES[1:])} --finding finding-01",
        f"site revoke {' '.join(NAMES[1:])}",
        f"site schedule {' '.join(NAMES[1:])} --last-round 9",
        f"site add {' '.join(f'new-{index}' for index in range(29))} --output-directory sites",
    ],
    ids=lambda command: " ".join(command.split()[:3]),
)
def test_token_alone_cannot_isolate_a_site(cluster, command, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    operator = cluster.operator
    before = operator.list_sites(), operator.get_settings()

    output = run_command(cluster.token_path, *command.split(), exit_code=1)

    assert REFUSAL in output and "--cluster-directory" in output
    assert (operator.list_sites(), operator.get_settings()) == before
    assert not list(tmp_path.glob("sites/*"))


def test_sites_read_the_signed_settings_before_uploading_and_in_the_manifest(cluster, tmp_path):
    site_path = tmp_path / "site.toml"
    write_credentials(site_path, cluster.sites[1])
    with Client.from_credentials(site_path, state_directory=tmp_path) as client:
        settings = client.get_current_round().privacy_settings
        body = client.transport.send_request("GET", "/v1/rounds/current").body
        uploads = [(site, create_predictions(SHAPE, i)) for i, site in enumerate(cluster.sites)]
        publish_round(cluster.operator, uploads)
        assert client.get_latest_teacher().manifest.privacy_settings == settings

    assert settings["aggregation.min_contributors"] == 30
    assert settings["aggregation.noise_sigma_logits"] == 16
    output = run_command(site_path, "check", "--state-directory", tmp_path)
    assert "aggregation.min_contributors = 30" in output
    forged = body.replace(b'min_contributors":30', b'min_contributors":31')
    with pytest.raises(VerificationError, match="round's signature"):
        decode_signed(forged, RoundInfo, cluster.sites[1].signing_public_keys)


def test_command_with_other_credentials_takes_the_cluster_directory(cluster, tmp_path):
    arguments = ["site", "rotate", NAMES[-1], "--output-directory", tmp_path]
    assert "petrel round pause" in run_command(cluster.token_path, *arguments, exit_code=1)

    run_command(cluster.token_path, *arguments, "--cluster-directory", cluster.directory)

    entry = list(cluster.operator.iterate_audit_entries())[-1]
    assert entry.action == "site.rotate" and entry.details["cluster_key"]["reasons"]
    cluster.sites[-1] = cluster.operator.rotate_site_token(NAMES[-1])


def test_a_proof_authorizes_one_request_once(cluster):
    key = cluster_key.find_cluster_key(cluster.admin_credentials_path)
    path, name = "/v1/admin/settings", "round.window_seconds"

    def sign_request(key, challenge, value):
        body = json.dumps({"values": {name: value}}, separators=(",", ":")).encode()
        return cluster_key.create_proof(key, challenge, path, body)

    def send_request(proof, value):
        headers, request = {cluster_key.PROOF_HEADER: proof}, {"values": {name: value}}
        cluster.token_only.transport.send_request("POST", path, headers=headers, json=request)

    def get_refusal(proof, value):
        with pytest.raises(ProblemError) as refusal:
            send_request(proof, value)
        return refusal.value

    challenge = get_refusal(sign_request(key, "", 20), 20).headers[cluster_key.CHALLENGE_HEADER]
    proof = sign_request(key, challenge, 20)
    other_key = cluster_key.ClusterKey(ec.generate_private_key(ec.SECP256R1()), key.cluster_path)
    for invalid in (
        sign_request(other_key, challenge, 20),
        sign_request(key, challenge, 21),
        "é:x",
    ):
        assert get_refusal(invalid, 20).code == REFUSAL
    send_request(proof, 20)
    send_request(proof, 20)  # A retry after a lost reply changes nothing, and succeeds.
    assert cluster.operator.get_settings().values[name] == 20

    cluster.token_only.set_settings({name: 3600})
    assert get_refusal(proof, 20).code == "stale_challenge"
    assert cluster.operator.get_settings().values[name] == 3600


def test_commands_find_the_key_beside_the_admin_credentials(cluster, tmp_path):
    arguments = ["config", "set", "aggregation.quorum_margin=3"]
    output = run_command(
        cluster.token_path, *arguments, "--cluster-directory", tmp_path, exit_code=1
    )
    assert "cannot read the cluster key" in output

    run_command(cluster.admin_credentials_path, *arguments)

    assert cluster.operator.get_settings().values["aggregation.quorum_margin"] == 3
    restoration = ["config", "set", "aggregation.quorum_margin=2"]
    assert "needs the cluster key" in run_command(cluster.token_path, *restoration, exit_code=1)
    run_command(cluster.admin_credentials_path, *restoration)
    run_command(cluster.token_path, "config", "set", "round.max_backlog=4")
