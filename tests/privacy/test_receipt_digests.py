"""The receipt of the SDK's upload confirms no guess of its scores."""

import hashlib

import pytest
from msgspec.structs import replace

from petrel.client.predictions import load_predictions
from petrel.client.uploads.upload import build_body
from petrel.protocol.upload_body import build_votes_body
from tests.admin.operator_support import create_predictions
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import SHAPE, start_small_network
from tests.admin.test_proxy_set_recovery import update_proxy_set
from tests.admin.test_proxy_set_update import OLD_IDS
from tests.expected_failures import expect_failure, require_setup

pytestmark = pytest.mark.slow
SCORES = create_predictions(SHAPE, 0)


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        yield network


@pytest.mark.parametrize("is_later_set", [False, True])
def test_other_site_cannot_confirm_the_scores_of_a_receipt(network, is_later_set):
    with network.create_client() as client, network.create_client(1) as other:
        if is_later_set:
            update_proxy_set(network, OLD_IDS[::-1])
            client.proxy_set_id = network.operator.get_proxy_set().id
        predictions, site = load_predictions(SCORES, client.get_proxy_set()), client.get_site()
        receipt = client.upload_predictions(SCORES)
        guessed_site = replace(other.get_site(), site=site.site, rounding_phase=site.rounding_phase)

    own_digest, guessed_digest = (
        hashlib.sha256(build_body(predictions, each, is_later_set)).hexdigest()
        for each in (site, guessed_site)
    )
    assert own_digest == receipt.sha256 != guessed_digest


@pytest.mark.parametrize("rotated", ["token", "keys"])
def test_salt_from_before_a_rotation_confirms_no_later_receipt(network, rotated):
    with network.create_client() as client:
        salt = bytes.fromhex((site := client.get_site()).rotating_salt)
        probabilities = load_predictions(SCORES, client.get_proxy_set()).probabilities
        body = build_votes_body(probabilities, site.rounding_phase, salt=salt)
        assert client.upload_predictions(SCORES).sha256 == hashlib.sha256(body).hexdigest()
    if rotated == "token":
        network.credentials[0] = network.operator.rotate_site_token("site-0")
    else:
        run_operator_command(network, "cluster", "rotate-keys", network.cluster.directory)
    network.publish_round(range(1, 8))

    with network.create_client() as client:
        assert client.upload_predictions(SCORES).sha256 != hashlib.sha256(body).hexdigest()


@expect_failure("that SDK recognizes a retry only if `upload_salt` is constant")
def test_salt_of_the_0_4_sdk_changes_with_the_token_and_the_keys(network):
    with require_setup():
        with network.create_client() as client:
            leaked_salt = client.get_site().upload_salt
        network.credentials[0] = network.operator.rotate_site_token("site-0")
        run_operator_command(network, "cluster", "rotate-keys", network.cluster.directory)
        network.publish_round(range(1, 8))

    with network.create_client() as client:
        assert client.get_site().upload_salt != leaked_salt
