"""What a retired signing key can do to a site that has not learnt of the rotation."""

import msgspec
import pytest

from petrel.client.state import StateDirectory
from petrel.client.verifier import DocumentVerifier
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest
from petrel.protocol.node_messages import EndpointList
from petrel.protocol.signatures import sign_document
from tests.client.test_retired_keys import CA_CERTIFICATE, OLD_KEYS, SUCCESSOR, create_document


@pytest.mark.xfail(strict=True, reason="a thief who answers for a node can hide the rotation")
@pytest.mark.parametrize("document_type", [Manifest, EndpointList])
def test_site_refuses_a_retired_key_although_its_successor_is_withheld(tmp_path, document_type):
    credentials = Credentials(["https://node.test"], "t", CA_CERTIFICATE, [OLD_KEYS.public_key])
    verifier = DocumentVerifier(credentials, lambda _: [], StateDirectory(tmp_path))
    document = create_document(document_type, round=SUCCESSOR.first_round, version=99)
    forged = msgspec.json.encode(sign_document(document, OLD_KEYS.private_key))

    with pytest.raises(VerificationError):
        verifier.verify_document(forged, document_type)
