"""Who may appoint a signing key, and what a retired key can still sign."""

from datetime import UTC, datetime

import msgspec
import pytest
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from petrel.client.state import StateDirectory
from petrel.client.verifier import DocumentVerifier
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest, PrivacyParameters, RoundInfo
from petrel.protocol.signatures import sign_document
from petrel.protocol.signing_keys import endorse_key, is_endorsed
from petrel.provisioning.certificates import Authority
from petrel.server.config import KeyPair

OLD_KEYS, NEW_KEYS = KeyPair.generate(), KeyPair.generate()
AUTHORITY = Authority.create("Petrel cluster public authority")
CA_CERTIFICATE = AUTHORITY.certified_key.certificate.decode()
SUCCESSOR = AUTHORITY.endorse_key(10, NEW_KEYS.public_key)
PLACEHOLDERS = {int: 1, float: 1.0, str: "", datetime: datetime(2030, 1, 1, tzinfo=UTC)}
PLACEHOLDERS |= {list[str]: [], list[float]: [], dict[str, float]: {}}


def create_document(document_type, **values):
    """The other required fields get any valid value."""
    for field in msgspec.structs.fields(document_type):
        if field.required and field.type is PrivacyParameters:
            values[field.name] = create_document(PrivacyParameters)
        elif field.required:
            values.setdefault(field.name, PLACEHOLDERS.get(field.type))
    return document_type(**values)


@pytest.fixture
def verify_document(tmp_path):
    """Each call is a new process of one site."""

    def verify_document(keys, document_type, **values):
        credentials = Credentials(["https://node.test"], "t", CA_CERTIFICATE, [OLD_KEYS.public_key])
        verifier = DocumentVerifier(credentials, lambda _: [], StateDirectory(tmp_path))
        verifier.add_successors([SUCCESSOR])
        document = sign_document(create_document(document_type, **values), keys.private_key)
        assert verifier.verify_document(msgspec.json.encode(document), document_type) == document

    return verify_document


def test_only_the_authority_of_the_cluster_endorses_a_key():
    organisation = Authority.create("Organisation")
    node = organisation.issue_certificate("node", ["node.test"], 1, is_client=False)
    chain = (node.certificate + organisation.certified_key.certificate).decode()
    node_key = load_pem_private_key(node.private_key, None)
    for ca_certificate in (CA_CERTIFICATE + chain, chain + CA_CERTIFICATE):
        assert is_endorsed(SUCCESSOR, ca_certificate)
        assert not is_endorsed(organisation.endorse_key(10, NEW_KEYS.public_key), ca_certificate)
        assert not is_endorsed(endorse_key(node_key, 10, NEW_KEYS.public_key), ca_certificate)
    assert not is_endorsed(SUCCESSOR, "")


def test_retired_key_signs_no_version_after_the_first_of_its_successor(verify_document):
    verify_document(NEW_KEYS, Manifest, round=10, version=12)
    verify_document(OLD_KEYS, Manifest, round=9, version=11)
    for version in (12, 2**62):
        with pytest.raises(VerificationError, match="retired key"):
            verify_document(OLD_KEYS, Manifest, round=9, version=version)


def test_retired_key_signs_only_the_round_that_was_open_at_the_rotation(verify_document):
    with pytest.raises(VerificationError, match="retired key"):
        verify_document(OLD_KEYS, RoundInfo, state="open", round=8)
    verify_document(OLD_KEYS, RoundInfo, state="open", round=9)
    verify_document(NEW_KEYS, RoundInfo, state="open", round=10)
    with pytest.raises(VerificationError, match="retired key"):
        verify_document(OLD_KEYS, RoundInfo, state="open", round=9)
