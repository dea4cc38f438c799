"""The peer methods between gateways."""

from msgspec import Struct

from petrel.protocol.messages import UploadProgress
from petrel.rpc.methods import ConnectionKind, Empty, Method


class ResumeRequest(Struct, frozen=True):
    """Without `offset`, only asks for the progress. The payload is sealed body bytes."""

    site_name: str
    upload_id: str
    offset: int | None
    content_id: str | None = None
    """Identifies an HTTP request with a Content-Digest, which is checked after its last bytes."""
    is_content_complete: bool = True
    relay_seconds: float = 0.0
    """For how long the relay has kept the sender waiting since its previous request."""


class UploadOutcome(Struct, frozen=True):
    progress: UploadProgress
    receipt: bytes | None = None
    """The JSON document."""
    is_retry: bool = False


class FailedAttempt(Struct, frozen=True):
    round_number: int
    site_name: str
    attempt_id: str


RESUME_UPLOAD = Method(9, ResumeRequest, UploadOutcome, 120, ConnectionKind.BULK)
EXEMPT_ATTEMPT = Method(70, FailedAttempt, Empty, 10)
"""The cluster failed this attempt, so it does not count against its site's budget."""
