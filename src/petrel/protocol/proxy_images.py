"""The signed statement of where the proxy images are, and which index lists their digests.

The site-facing certificate authority signs it. Sites already trust that key, no node has it, and
neither a key rotation nor a restore replaces it.
"""

import json
from contextlib import suppress
from datetime import datetime
from typing import Annotated

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec import Meta, Struct

from petrel.protocol.signing_keys import ALGORITHM, find_cluster_authority

MAX_INDEX_BYTES = 2**32
MAX_URL_LENGTH = 2000
URL_PATTERN = r"^https?://[\[\]A-Za-z0-9._:-]+([/?][!-\"$-~]*)?$"
"""Printable ASCII, without a password or a fragment."""


class SignedIndex(Struct, frozen=True, forbid_unknown_fields=True):
    """`url` is the directory with `index.json` and the shards. `byte_count` sums the images."""

    url: Annotated[str, Meta(max_length=MAX_URL_LENGTH, pattern=URL_PATTERN)]
    index_sha256: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
    index_size: Annotated[int, Meta(ge=1, le=MAX_INDEX_BYTES)]
    image_count: Annotated[int, Meta(ge=1, le=2**53)]
    byte_count: Annotated[int, Meta(ge=0, le=2**53)]
    signed_at: Annotated[datetime, Meta(tz=True)]
    signature: Annotated[str, Meta(pattern="^[0-9a-f]{0,256}$")] = ""


def sign_index(index: SignedIndex, authority_key: ec.EllipticCurvePrivateKey) -> SignedIndex:
    signature = authority_key.sign(_build_message(index), ALGORITHM)
    return msgspec.structs.replace(index, signature=signature.hex())


def has_valid_signature(index: SignedIndex, ca_certificate: str) -> bool:
    """`ca_certificate` is the PEM text of a credentials file."""
    if authority := find_cluster_authority(ca_certificate):
        with suppress(InvalidSignature, ValueError):
            signature = bytes.fromhex(index.signature)
            authority.public_key.verify(signature, _build_message(index), ALGORITHM)
            return True
    return False


def _build_message(index: SignedIndex) -> bytes:
    """It starts with text, so that it is never a valid certificate."""
    fields = msgspec.to_builtins(index)
    del fields["signature"]
    return f"SignedIndex\n{json.dumps(fields, sort_keys=True, separators=(',', ':'))}".encode()
