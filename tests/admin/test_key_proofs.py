"""A token that has seen a proof of the cluster key cannot use it for a later change."""

import hashlib
from contextlib import suppress

import msgspec
import numpy as np
import pytest

from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.protocol.operator.cluster_key import (
    CHALLENGE_HEADER,
    PROOF_HEADER,
    create_proof,
    find_cluster_key,
)
from petrel.server.http.operator.proxy_sets import MAX_UNUSED_FILE_COUNT
from tests.admin.small_network import SITE_INDICES, start_small_network
from tests.server.raw_http import RawConnection

pytestmark = pytest.mark.slow


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        yield network


def send_signed_request(network, challenge, path, request=None):
    """Return the refusal, if any."""
    body = b"" if request is None else msgspec.json.encode(request)
    key = find_cluster_key(network.cluster.admin_credentials_path)
    headers = {PROOF_HEADER: create_proof(key, challenge, path, body)}
    try:
        network.operator.transport.send_request("POST", path, headers=headers, json=request)
    except ProblemError as error:
        return error
    return None


def fetch_challenge(network):
    refusal = send_signed_request(network, "", "/v1/admin/sites/revoke", {"names": ["absent"]})
    return refusal.headers[CHALLENGE_HEADER]


def test_proof_of_a_refused_request_is_not_valid_later(network):
    request = network, fetch_challenge(network), "/v1/admin/rounds/1/close"
    assert send_signed_request(*request).code == "too_few_uploads"
    network.upload_round()

    refusal = send_signed_request(*request)

    assert network.operator.get_round(1).state == "open"
    assert refusal.code == "stale_challenge"


def test_request_that_changes_nothing_uses_up_its_challenge(network):
    challenge = fetch_challenge(network)
    path, request = "/v1/admin/operators/revoke", {"name": "unknown"}
    assert send_signed_request(network, "none", path, request) is None
    assert fetch_challenge(network) == challenge

    assert send_signed_request(network, challenge, path, request) is None

    assert fetch_challenge(network) != challenge


def test_undelivered_proof_is_invalid_after_a_confirmation_with_the_key(network):
    challenge = fetch_challenge(network)
    network.operator.resume_sites(["absent"])

    path, request = "/v1/admin/sites/suspend", {"names": ["absent"]}
    refusal = send_signed_request(network, challenge, path, request)

    assert network.operator.list_sites()[-1].state == "active"
    assert refusal.code == "stale_challenge"


def test_operator_revokes_itself_with_a_current_proof(network):
    second = network.operator.add_operator("second")
    path, request = "/v1/admin/operators/revoke", {"name": "admin"}
    assert send_signed_request(network, fetch_challenge(network), path, request) is None
    with OperatorClient(second) as operator:
        assert [each.name for each in operator.list_operators()] == ["second"]


def test_only_a_current_proof_lifts_the_quota_of_image_ids(network):
    for index in range(MAX_UNUSED_FILE_COUNT):
        network.operator.prepare_proxy_set_update(b"image-%d\n" % index, ["finding"])
    body = b"image\n"
    path = f"/v1/admin/proxy-set/image-ids?sha256={hashlib.sha256(body).hexdigest()}"
    key = find_cluster_key(network.cluster.admin_credentials_path)
    headers = {PROOF_HEADER: create_proof(key, fetch_challenge(network), path, b"")}
    statuses = []
    for _ in range(2):
        with RawConnection(network.operator.credentials) as connection:
            statuses.append(connection.send_request(f"PUT {path}", headers, body)[0])

    assert statuses == [200, 409]
    assert network.operator.prepare_proxy_set_update(body * 5_000_000, ["finding"]).image_ids


def test_token_alone_cannot_make_a_teacher_show_the_abstentions_of_one_site(network):
    def omit_images(site_index, values):
        values[: 50 * (site_index == 3)] = np.nan
        return values

    with OperatorClient(network.operator.credentials) as token_only, suppress(ProblemError):
        token_only.set_settings({"aggregation.min_contributors": len(SITE_INDICES)})
    network.publish_round()
    version = network.publish_round(change=omit_images)

    with network.create_client() as client:
        assert not np.isnan(client.get_teacher(version).labels[:50]).all()


@pytest.mark.parametrize("name", ["absent", "unknown"])
def test_copies_of_expired_proofs_do_not_replace_the_challenge(network, name):
    path, request = "/v1/admin/sites/resume", {"names": [name]}
    send_signed_request(network, expired := fetch_challenge(network), path, request)
    challenge = fetch_challenge(network)

    for recorded_challenge in ("", "none", expired):
        send_signed_request(network, recorded_challenge, path, request)

    assert fetch_challenge(network) == challenge != expired
