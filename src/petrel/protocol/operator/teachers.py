"""JSON documents that retract, accept and prune teacher versions."""

from msgspec import Struct

from petrel.protocol.operator.fields import (
    Ordinal,
    Reason,
    Request,
)

MAX_LISTED_VERSIONS = 1000


class RetractionRequest(Request, frozen=True):
    """`version` is the first one to retract. Sites can read `reason`."""

    version: Ordinal
    reason: Reason


class Acceptance(Request, frozen=True):
    version: Ordinal


class PruneRequest(Request, frozen=True):
    """The files of all versions before `first_kept_version` are deleted for ever."""

    first_kept_version: Ordinal


class PruneResult(Struct, frozen=True):
    first_kept_version: int
