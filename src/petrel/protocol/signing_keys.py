"""The signing keys that succeed those in a credentials file.

The site-facing certificate authority endorses each one. Sites already trust it and no node has its
private key, so a leaked signing key cannot appoint a successor.
"""

import re
from collections.abc import Sequence
from contextlib import suppress
from typing import Annotated, NamedTuple

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from petrel.protocol.tasks import DEFAULT_TASK

ALGORITHM = ec.ECDSA(hashes.SHA256())
AUTHORITY_SUBJECT_PATTERN = re.compile(r"CN=Petrel (\S+) public authority")


class ClusterAuthority(NamedTuple):
    cluster_id: str
    public_key: ec.EllipticCurvePublicKey


class SigningKey(msgspec.Struct, frozen=True, omit_defaults=True):
    """It alone signs the documents of `task` from `first_round` until its successor's."""

    first_round: int
    public_key: str
    endorsement: str
    task: str = DEFAULT_TASK


class SeenKey(msgspec.Struct, frozen=True):
    """The newest key that a site knows, and the `ca_certificate` of its credentials."""

    signing_key: SigningKey
    ca_certificate: Annotated[str, msgspec.Meta(max_length=2**16)]


def endorse_key(
    authority_key: ec.EllipticCurvePrivateKey,
    first_round: int,
    public_key: str,
    task: str = DEFAULT_TASK,
) -> SigningKey:
    signature = authority_key.sign(_build_message(first_round, public_key, task), ALGORITHM)
    return SigningKey(first_round, public_key, signature.hex(), task)


def is_endorsed(key: SigningKey, ca_certificate: str) -> bool:
    """`ca_certificate` is the PEM text of a credentials file."""
    if authority := find_cluster_authority(ca_certificate):
        message = _build_message(key.first_round, key.public_key, key.task)
        with suppress(InvalidSignature, ValueError):
            authority.public_key.verify(bytes.fromhex(key.endorsement), message, ALGORITHM)
            return True
    return False


def is_issuer(ca_certificate: str, certificate_chain: bytes) -> bool:
    """Whether the cluster's authority in `ca_certificate` signed the chain's first certificate."""
    if authority := find_cluster_authority(ca_certificate):
        certificate = x509.load_pem_x509_certificates(certificate_chain)[0]
        with suppress(InvalidSignature):
            authority.public_key.verify(
                certificate.signature, certificate.tbs_certificate_bytes, ALGORITHM
            )
            return True
    return False


def find_cluster_authority(ca_certificate: str) -> ClusterAuthority | None:
    """Return the cluster's own authority. The text's other certificates count only for TLS."""
    with suppress(ValueError):
        for certificate in x509.load_pem_x509_certificates(ca_certificate.encode()):
            match = AUTHORITY_SUBJECT_PATTERN.fullmatch(certificate.subject.rfc4514_string())
            if match and isinstance(key := certificate.public_key(), ec.EllipticCurvePublicKey):
                return ClusterAuthority(match[1], key)
    return None


def select_public_keys(
    first_keys: Sequence[str], successors: Sequence[SigningKey], round_number: int
) -> Sequence[str]:
    """Return the keys that may sign a document of the round."""
    current = [key for key in successors if key.first_round <= round_number]
    return [max(current, key=lambda key: key.first_round).public_key] if current else first_keys


def _build_message(first_round: int, public_key: str, task: str) -> bytes:
    """It starts with text, so that it is never a valid certificate."""
    suffix = "" if task == DEFAULT_TASK else f"\n{task}"
    return f"Petrel-Signing-Key{suffix}\n{first_round}\n{public_key}".encode()
