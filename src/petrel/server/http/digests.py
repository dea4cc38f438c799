"""The digest fields of RFC 9530. Digests are hexadecimal SHA-256."""

import base64
import hashlib
import re
from collections.abc import Mapping

from petrel.protocol.errors import ApiError, ErrorCode, InvalidInputError

CONTENT_DIGEST = "Content-Digest"
REPR_DIGEST = "Repr-Digest"
EMPTY_SHA256 = hashlib.sha256().hexdigest()


def parse_digest(headers: Mapping[str, str], name: str) -> str | None:
    """Return None if the header is absent; raise INVALID_REQUEST if it cannot be checked."""
    if (header := headers.get(name)) is None:
        return None
    if (match := re.search(r"\bsha-256=:([A-Za-z0-9+/]{43}=):", header)) is None:
        raise InvalidInputError(f"{name} must contain sha-256=:BASE64:")
    return base64.b64decode(match[1]).hex()


def get_upload_digest(headers: Mapping[str, str], has_content: bool) -> str | None:
    """Return the digest of the whole upload that a PUT, or a POST without content, declares.

    On the POST, a Content-Digest that is not that of empty content describes the whole upload,
    unless Repr-Digest does: released clients send it so.
    """
    content_sha256 = parse_digest(headers, CONTENT_DIGEST)
    upload_sha256 = parse_digest(headers, REPR_DIGEST)
    if content_sha256 is None or (content_sha256 == EMPTY_SHA256 and not has_content):
        return upload_sha256
    if upload_sha256 is not None:
        check_content_digest(content_sha256, upload_sha256 if has_content else EMPTY_SHA256)
    return content_sha256


def check_content_digest(declared_sha256: str, expected_sha256: str) -> None:
    if declared_sha256 != expected_sha256:
        raise ApiError(
            ErrorCode.DIGEST_MISMATCH,
            f"{CONTENT_DIGEST} gives the SHA-256 {declared_sha256}; expected {expected_sha256} "
            "for this request's content",
        )
