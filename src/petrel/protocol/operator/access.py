"""JSON documents about operators, keys and the audit log."""

from datetime import datetime
from typing import Any, Literal

from msgspec import Struct

from petrel.protocol.operator.fields import (
    Name,
    Request,
    Sha256,
)
from petrel.protocol.signing_keys import SigningKey

OperatorRole = Literal["operator", "read-only"]


class NewOperator(Request, frozen=True):
    name: Name
    role: OperatorRole
    token_sha256: Sha256


class OperatorRevocation(Request, frozen=True):
    name: Name


class OperatorDetails(Struct, frozen=True):
    name: str
    role: str


class KeyGeneration(Request, frozen=True):
    """A cluster secret and a signing key. The first generation has no endorsement."""

    fingerprint: Sha256
    signing_key: SigningKey


class KeyStaging(Request, frozen=True):
    """Public signing keys: the newest successor in the cluster directory, and one to be added."""

    newest_key: Sha256 | None = None
    new_key: Sha256 | None = None
    is_newest_committed: bool = False
    """Whether the directory has finished that rotation, so a fork must not leave it staged."""


class AuditEntry(Struct, frozen=True):
    """An operator's action or a publication."""

    time: datetime
    actor: str
    action: str
    details: dict[str, Any]


class AuditPage(Struct, frozen=True):
    """Entries in commit order. `next_page` is null on the last page."""

    entries: list[AuditEntry]
    next_page: int | None
