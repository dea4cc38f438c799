"""What a frontend and its node tell each other about a request."""

from collections.abc import Hashable, Mapping
from typing import NamedTuple, Protocol

from petrel.protocol.credentials import hash_token
from petrel.server.methods.uploads import ResumeRequest, UploadOutcome

FILE_BLOCK_BYTES = 2**20

Headers = list[tuple[str, str]]


class Hold(NamedTuple):
    """The worker repeats the request with this, after `seconds` or a release of `topic`."""

    topic: str
    seconds: float
    read_count: int
    """The node's `started_read_count` when it first received the request."""
    list_revision: int
    """That of the node list at the same time."""
    is_expired: bool
    has_read: bool = False
    """Whether a later read has ended. Such a poll must not wait for the read of another."""

    def get_batch_key(self) -> Hashable:
        return self.list_revision, self.is_expired, self.has_read


class RequestHead(NamedTuple):
    request_id: int
    method: str
    target: str
    """The path and the query, percent-encoded."""
    headers: Headers
    client: str
    """That of the connection's previous request."""
    is_first: bool
    """Whether it is the first request of its connection."""
    queue_seconds: float
    sent_after: float
    """A monotonic time before which the client cannot have sent the request."""
    hold: Hold | None = None
    shared_tokens: tuple[str, ...] = ()
    """If the head stands for the equal requests of several sites, their tokens' digests."""


class Response(NamedTuple):
    status: int
    headers: Headers
    body: bytes = b""
    is_last: bool = False
    """Whether the connection closes after it."""


class ExcludedTokens(NamedTuple):
    """A shared request has no answer, because these of its tokens need their own."""

    digests: list[str]


Answer = Response | Hold | None
"""None if the handler has had the worker send a file."""


class FileRange(NamedTuple):
    """`key` identifies the file's content, for the worker's cache."""

    key: str
    offset: int
    stop: int
    prefix_size: int = 0
    """In a large file, the bytes before this offset are sent ahead of the others."""


class ResumedContent(NamedTuple):
    """The body of a request that continues an upload at `offset`."""

    site_name: str
    upload_id: str
    gateway_index: int
    offset: int
    declared_sha256: str | None


class NodeRequests(Protocol):
    """The methods of `RequestServer` that a frontend calls."""

    async def handle_request(self, head: RequestHead) -> Answer | ExcludedTokens: ...

    async def read_file_block(self, key: str, block_index: int) -> bytes: ...

    async def record_queue_delay(self, delay_seconds: float) -> None: ...


class ResumeRoutes(Protocol):
    """The method of `ResumeRouter` that reaches an attempt's writer in another process."""

    async def resume_upload(
        self, gateway_index: int, request: ResumeRequest, chunk: bytes
    ) -> UploadOutcome: ...


def hash_bearer_token(headers: Mapping[str, str]) -> str | None:
    scheme, _, token = headers.get("Authorization", "").partition(" ")
    return hash_token(token.strip()) if scheme.lower() == "bearer" else None
