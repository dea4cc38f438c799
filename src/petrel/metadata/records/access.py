"""The records of tokens, keys and operators' actions."""

from datetime import datetime
from typing import Any, Literal

from msgspec import Struct

from petrel.etcd.transaction import Table
from petrel.protocol.operator.access import KeyGeneration

Role = Literal["site", "operator", "read-only"]


class Principal(Struct, frozen=True, gc=False):
    """The holder of a token. Revoking or rotating a token deletes its record."""

    role: Role
    name: str


class ClusterKeyState(Struct, frozen=True):
    """What the next proof must sign. A change of settings appends `settings_suffix`."""

    challenge: str = ""
    settings_suffix: str = ""


class AuditRecord(Struct, frozen=True):
    time: datetime
    actor: str
    action: str
    details: dict[str, Any]


TOKENS = Table("tokens", Principal, "cluster")
"""By the token's SHA-256."""
KEYS = Table("keys", list[KeyGeneration], "task")
"""Oldest first. Until it is recorded, the first generation of secrets.toml applies.

All tasks share the keys, but each switches to a new generation at a round of its own.
"""
STAGED_KEYS = Table("staged-keys", bool, "cluster")
"""By public key: the generations that a secrets.toml may have although KEYS does not."""
CLUSTER_KEY_STATE = Table("cluster-key-state", ClusterKeyState, "cluster")
AUDIT_LOG = Table("audit-log", AuditRecord, "task")
"""By zero-padded revision, until archived. The default task's also has the cluster's actions."""
REVOKED_TOKENS = Table("revoked-tokens", list[str], "cluster")
"""One record for each transaction that needed the cluster key, by its first digest."""
RECENT_REVOKED_TOKENS = Table("recent-revoked-tokens", list[str], "cluster")
"""The latest digests of the other transactions, oldest first. A token alone can cause those."""
