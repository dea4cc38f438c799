"""What a frontend and its node tell each other about a request."""

from typing import NamedTuple, Protocol

from petrel.server.methods import ResumeRequest, UploadOutcome

FILE_BLOCK_BYTES = 2**20

Headers = list[tuple[str, str]]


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


class Response(NamedTuple):
    status: int
    headers: Headers
    body: bytes = b""
    is_last: bool = False
    """Whether the connection closes after it."""


class FileRange(NamedTuple):
    """`key` identifies the file's content, for the worker's cache."""

    key: str
    offset: int
    stop: int


class ResumedContent(NamedTuple):
    """The body of a request that continues an upload at `offset`."""

    site_name: str
    upload_id: str
    gateway_index: int
    offset: int
    declared_sha256: str | None


class NodeRequests(Protocol):
    """The methods of `RequestServer` that a frontend calls."""

    async def handle_request(self, head: RequestHead) -> Response | None: ...

    async def read_file_block(self, key: str, block_index: int) -> bytes: ...

    async def record_queue_delay(self, delay_seconds: float) -> None: ...


class ResumeRoutes(Protocol):
    """The method of `ResumeRouter` that reaches an attempt's writer in another process."""

    async def resume_upload(
        self, gateway_index: int, request: ResumeRequest, chunk: bytes
    ) -> UploadOutcome: ...
