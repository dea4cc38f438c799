"""Ed25519 signatures of receipts, manifests, the current round and the endpoint list.

The signed message is the document's type name, a newline, and its JSON with sorted keys, no
whitespace, ASCII escapes and no unsigned fields. Keys and signatures are hexadecimal.
"""

import json
from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import Any, TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest, Receipt, RoundInfo
from petrel.protocol.operator.nodes import EndpointList
from petrel.protocol.signing_keys import SigningKey, select_public_keys

Signed = TypeVar("Signed", Receipt, Manifest, RoundInfo, EndpointList)

UNSIGNED_FIELDS = frozenset({"signature", "round_state", "teacher_version"})


def _build_message(document_type: type[Signed], fields: dict[str, Any]) -> bytes:
    signed_fields = {name: fields[name] for name in fields.keys() - UNSIGNED_FIELDS}
    canonical_json = json.dumps(signed_fields, sort_keys=True, separators=(",", ":"))
    return f"{document_type.__name__}\n{canonical_json}".encode()


def sign_document(document: Signed, private_key: Ed25519PrivateKey) -> Signed:
    message = _build_message(type(document), msgspec.to_builtins(document))
    return msgspec.structs.replace(document, signature=private_key.sign(message).hex())


def decode_document(body: bytes, document_type: type[Signed]) -> Signed:
    """Decode `body` without verifying it; raise VerificationError."""
    try:
        document = msgspec.json.decode(body, type=document_type)
        bytes.fromhex(document.signature)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise VerificationError(f"the {_get_name(document_type)} is malformed: {error}") from error
    return document


def decode_signed(body: bytes, document_type: type[Signed], public_keys: Iterable[str]) -> Signed:
    """Decode `body`, or raise VerificationError unless one of `public_keys` signed it."""
    document, name = decode_document(body, document_type), _get_name(document_type)
    if find_signer(body, document, public_keys) is None:
        raise VerificationError(f"the {name}'s signature matches no key in signing_public_keys")
    return document


def find_signer(body: bytes, document: Signed, public_keys: Iterable[str]) -> str | None:
    """Return the key that signed `body`, from which `document` was decoded."""
    signature = bytes.fromhex(document.signature)
    try:
        message = _build_message(type(document), msgspec.json.decode(body))
    except (ValueError, RecursionError):  # In a field that the typed decoding has skipped.
        return None
    for public_key in public_keys:
        with suppress(InvalidSignature):
            Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key)).verify(signature, message)
            return public_key
    return None


def find_signing_round(
    body: bytes, document: Signed, first_keys: Sequence[str], successors: Sequence[SigningKey]
) -> int | None:
    """Return a round whose key signed the document.

    That is its own, except that a later key signs a retraction which follows a restore.
    """
    rounds = [document.round]
    if isinstance(document, Manifest) and document.find_retraction(document.parent_version or 0):
        first_rounds = (key.first_round for key in successors)
        rounds += sorted((first for first in first_rounds if first > document.round), reverse=True)
    for round_number in rounds:
        if find_signer(body, document, select_public_keys(first_keys, successors, round_number)):
            return round_number
    return None


def _get_name(document_type: type[Signed]) -> str:
    return document_type.__name__.removesuffix("Info").lower()
