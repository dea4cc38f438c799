"""The states of an upload on its gateway, and their transitions."""

from dataclasses import dataclass

from petrel.protocol.errors import ErrorRecord
from petrel.server.round_plans import StoredUpload
from petrel.server.upload.pipeline import Pipeline


@dataclass(frozen=True)
class Registering:
    """The transaction that makes the attempt live is pending."""


@dataclass(frozen=True)
class Storing:
    """The attempt is live. `predecessor` is an earlier one whose stripes it has yet to adopt."""

    site_index: int
    pipeline: Pipeline
    predecessor: StoredUpload | None = None


@dataclass(frozen=True)
class VerifyingRetry:
    """The idempotency key has a receipt. The body is only hashed, for comparison with it."""

    saved_round: int


@dataclass(frozen=True)
class Aborted:
    """The body is only hashed, because the attempt that replaced this one may save the key."""


@dataclass(frozen=True)
class Ended:
    """Every further request raises `error`."""

    error: ErrorRecord


UploadState = Registering | Storing | VerifyingRetry | Aborted | Ended

UPLOAD_TRANSITIONS: dict[type[UploadState], tuple[type[UploadState], ...]] = {
    Registering: (Storing, VerifyingRetry, Ended),
    Storing: (Storing, Aborted, Ended),
    VerifyingRetry: (Ended,),
    Aborted: (Ended,),
    Ended: (),
}
