"""The receipt of the SDK's upload confirms no guess of its scores."""

import hashlib

import pytest
from msgspec.structs import replace

from petrel.client.predictions import load_predictions
from petrel.client.upload import build_body
from petrel.client.upload_transfer import UploadRecord
from tests.admin.operator_support import create_predictions
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import SHAPE, start_small_network
from tests.admin.test_proxy_set_recovery import update_proxy_set
from tests.admin.test_proxy_set_update import OLD_IDS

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
            client.accept_proxy_set(network.operator.get_proxy_set().id)
        predictions, site = load_predictions(SCORES, client.get_proxy_set()), client.get_site()
        receipt = client.upload_predictions(SCORES)
        guessed_site = replace(other.get_site(), site=site.site, rounding_phase=site.rounding_phase)

    own_digest, guessed_digest = (
        hashlib.sha256(build_body(predictions, each, set(), is_later_set)).hexdigest()
        for each in (site, guessed_site)
    )
    assert own_digest == receipt.sha256 != guessed_digest


def test_unresolved_upload_counts_once_after_rotations_of_the_token_and_the_keys(network):
    with network.create_client() as client:
        receipt = client.upload_predictions(SCORES)
        path = client.state.get_upload_directory(client.get_site()) / receipt.sha256
        record = client.state.read_record(path, UploadRecord)
        client.state.write_record(path, replace(record, receipt=None, unresolved_round=1))
    network.credentials[0] = network.operator.rotate_site_token("site-0")
    run_operator_command(network, "cluster", "rotate-keys", network.cluster.directory)
    network.publish_round(range(1, 8))

    with network.create_client() as client:
        assert client.upload_predictions(SCORES) == receipt
