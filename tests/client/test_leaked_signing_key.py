"""What a node's retired signing key or replaced certificate can still do to a site."""

from contextlib import suppress

import msgspec
import pytest

from petrel import Client, NotSavedError
from petrel.client.state import StateDirectory
from petrel.client.verifier import DocumentVerifier
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest
from petrel.protocol.operator.nodes import EndpointList
from petrel.protocol.signatures import sign_document
from tests.client.ordered_network import start_ordered_network
from tests.client.test_retired_keys import CA_CERTIFICATE, OLD_KEYS, SUCCESSOR, create_document
from tests.expected_failures import expect_failure


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="a thief who answers for a node can hide the rotation",
)
@pytest.mark.parametrize("document_type", [Manifest, EndpointList])
def test_site_refuses_a_retired_key_although_its_successor_is_withheld(tmp_path, document_type):
    credentials = Credentials(["https://node.test"], "t", CA_CERTIFICATE, [OLD_KEYS.public_key])
    verifier = DocumentVerifier(credentials, lambda _: [], StateDirectory(tmp_path))
    document = create_document(document_type, round=SUCCESSOR.first_round, version=99)
    forged = msgspec.json.encode(sign_document(document, OLD_KEYS.private_key))

    with pytest.raises(VerificationError):
        verifier.verify_document(forged, document_type)


@expect_failure("no command revokes a node's site-facing certificate")
def test_relay_with_a_replaced_certificate_receives_no_upload(tmp_path):
    with start_ordered_network(tmp_path) as ordered:
        # The interceptor has loaded the node's certificate from before these commands.
        for command in ("rotate-keys", "renew-certificates"):
            ordered.run_operator_command("cluster", command, ordered.network.cluster.directory)
        ordered.network.publish_round()
        site = ordered.add_site()
        with Client(site, state_directory=ordered.get_state_directory(site)) as client:
            scores = ordered.create_scores(client.get_latest_teacher(), 0)
        with ordered.create_client(site, retry_seconds=0) as client, suppress(NotSavedError):
            client.upload_predictions(scores)

        assert not ordered.interceptor.list_paths("PATCH")
