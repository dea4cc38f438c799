"""The field types and limits that the operator API's requests share."""

import re
from typing import Annotated

from msgspec import Meta, Struct

from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.names import has_formula

MAX_SITES_PER_REQUEST = 50
"""A request is one transaction, which stays within etcd's default of 128 writes."""
MAX_SITES_PER_ENROLMENT = 250
"""Three writes per site fit in the members' `max-txn-ops` of 1,024."""
MAX_NAME_BYTES = 200
Name = Annotated[str, Meta(min_length=1, max_length=MAX_NAME_BYTES)]
Names = Annotated[list[Name], Meta(min_length=1, max_length=MAX_SITES_PER_REQUEST)]
Sha256 = Annotated[str, Meta(pattern="^[0-9a-f]{64}$", max_length=64)]
Ordinal = Annotated[int, Meta(ge=1, le=2**31)]
VersionOrZero = Annotated[int, Meta(ge=0, le=2**31)]
Reason = Annotated[str, Meta(max_length=200, pattern=r"^[^\x00-\x1f\x7f-\x9f]*$")]
"""One line of text, which terminals and logs show."""


def check_name(name: str) -> None:
    """Raise ApiError unless `name` is usable as a key and, without its slashes, as a file name."""
    is_valid = name.isprintable() and re.fullmatch(r"\w([^\\]*[^\\ ])?", name)
    if not is_valid or len(name.encode()) > MAX_NAME_BYTES:
        raise ApiError(
            ErrorCode.INVALID_REQUEST,
            f"the name {name[:MAX_NAME_BYTES]!r} is invalid; expected a letter or digit first, no "
            f"backslash, control character or final space, and at most {MAX_NAME_BYTES} bytes",
        )


def check_new_name(name: str) -> None:
    """Also raise ApiError if a spreadsheet could read a formula in `name`."""
    check_name(name)
    if has_formula(name):
        raise ApiError(
            ErrorCode.INVALID_REQUEST,
            f"the name {name!r} is invalid; a spreadsheet would read the =, +, - or @ after its "
            "semicolon as a formula",
        )


class Request(Struct, frozen=True, forbid_unknown_fields=True):
    """A misspelt field is an error, so that it cannot silently select a default."""
