"""The cluster key, which authorizes what an operator token alone may not do.

It is the peer authority's private key. Only the cluster directory has it, and every node has its
certificate. A proof is the header `Petrel-Key-Proof: CHALLENGE:SIGNATURE`. The signed message
starts with text, so that it is never a valid certificate.
"""

import os
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from petrel.protocol.credentials import CredentialsError
from petrel.protocol.errors import ApiError, ErrorCode

AUTHORITY_DIRECTORY = "authorities"
KEY_FILE = f"{AUTHORITY_DIRECTORY}/peer.key"
PROOF_HEADER = "Petrel-Key-Proof"
CHALLENGE_HEADER = "Petrel-Challenge"
ALGORITHM = ec.ECDSA(hashes.SHA256())


@dataclass(frozen=True)
class ClusterKey:
    private_key: ec.EllipticCurvePrivateKey
    cluster_path: Path


class StaleChallengeError(ApiError):
    """The proof is for another state of the cluster. The caller signs `challenge` and retries."""

    def __init__(self, challenge: str) -> None:
        detail = f"{PROOF_HEADER} is outdated; sign the value of {CHALLENGE_HEADER}"
        super().__init__(ErrorCode.STALE_CHALLENGE, detail)
        self.challenge = self.response_headers[CHALLENGE_HEADER] = challenge


def find_cluster_key(
    credentials_path: Path, cluster_directory: Path | None = None
) -> ClusterKey | None:
    """Return the key in `cluster_directory`, else the one beside the credentials, if readable."""
    cluster_path = cluster_directory or credentials_path.parent
    path = cluster_path / KEY_FILE
    if cluster_directory is None and not os.access(path, os.R_OK):
        return None
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), None)
    except (OSError, ValueError, TypeError) as error:
        raise CredentialsError(f"cannot read the cluster key {path}: {error}") from error
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise CredentialsError(f"the cluster key {path} is not an elliptic-curve key")
    return ClusterKey(key, cluster_path.absolute())


def create_proof(key: ClusterKey, challenge: str, path: str, body: bytes) -> str:
    signature = key.private_key.sign(_build_message(challenge, path, body), ALGORITHM)
    return f"{challenge}:{signature.hex()}"


def verify_proof(authority: x509.Certificate, proof: str, path: str, body: bytes) -> str:
    """Return the challenge that the key signed with this request. Raises CLUSTER_KEY_REQUIRED."""
    public_key = authority.public_key()
    assert isinstance(public_key, ec.EllipticCurvePublicKey)
    challenge, _, signature = proof.partition(":")
    try:
        message = _build_message(challenge, path, body)
        public_key.verify(bytes.fromhex(signature), message, ALGORITHM)
    except (InvalidSignature, ValueError):
        raise ApiError(
            ErrorCode.CLUSTER_KEY_REQUIRED,
            f"{PROOF_HEADER} is not a signature of this request by this cluster's {KEY_FILE}",
        ) from None
    return challenge


def _build_message(challenge: str, path: str, body: bytes) -> bytes:
    return f"{PROOF_HEADER}\n{challenge}\n{path}\n".encode() + body
