"""Downloads of immutable files that continue after a cut, on any node."""

import io
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from http.client import IncompleteRead

import urllib3

from petrel.client.errors import TransportError
from petrel.client.network.endpoint import Endpoint, find_root_cause
from petrel.client.network.transport import Transport
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import MOVABLE_HEADER

ProgressCallback = Callable[[int, int], None]
"""Receives the transferred and the total byte count."""

READ_BYTES = 2**20


def ignore_progress(byte_count: int, total_byte_count: int) -> None:
    """The default ProgressCallback."""


@dataclass(frozen=True)
class StartedDownload:
    """A response whose unread bytes are a file. `cleanup` has its `Endpoint.open_response`."""

    endpoint: Endpoint
    response: urllib3.BaseHTTPResponse
    cleanup: ExitStack


def download_file(
    transport: Transport,
    path: str,
    max_size: int,
    on_progress: ProgressCallback = ignore_progress,
) -> bytes:
    """Return the unverified content of `path`; raise VerificationError above `max_size` bytes."""
    content = io.BytesIO()

    def store_chunk(offset: int, chunk: bytes) -> None:
        content.seek(offset)
        content.write(chunk)

    content.truncate(stream_bounded_file(transport, path, max_size, store_chunk, on_progress))
    return content.getvalue()


def stream_bounded_file(
    transport: Transport,
    path: str,
    max_size: int,
    consume_chunk: Callable[[int, bytes], None],
    on_progress: ProgressCallback,
    started: StartedDownload | None = None,
    retry_seconds: float | None = None,
) -> int:
    """Like `stream_file`, but raise VerificationError above `max_size` bytes."""

    def check_chunk(offset: int, chunk: bytes, total_size: int) -> None:
        if (size := offset + len(chunk)) > max_size:
            raise VerificationError(f"{path} is larger than {max_size} bytes")
        consume_chunk(offset, chunk)
        on_progress(size, max(total_size, size))

    return stream_file(transport, path, check_chunk, started, retry_seconds)


def stream_file(
    transport: Transport,
    path: str,
    consume_chunk: Callable[[int, bytes, int], None],
    started: StartedDownload | None = None,
    retry_seconds: float | None = None,
) -> int:
    """Pass each offset, chunk and announced total size to `consume_chunk`; return the size.

    The offset returns to 0 if a node or a proxy ignores the range of a resumed request.
    """
    offset = 0

    def read_body(response: urllib3.BaseHTTPResponse) -> None:
        nonlocal offset
        offset = offset if response.status == 206 else 0
        total_size = offset + (response.length_remaining or 0)
        while chunk := response.read1(READ_BYTES):
            consume_chunk(offset, chunk, total_size)
            offset += len(chunk)

    def read_remainder(endpoint: Endpoint, may_move: bool) -> Endpoint | None:
        """Return `endpoint` if it has moved the download."""
        headers = build_move_headers(transport, endpoint) if may_move and offset == 0 else {}
        try:
            with endpoint.open_response(
                "GET",
                path,
                headers={"Range": f"bytes={offset}-"} if offset else headers,
                connect_timeout_seconds=transport.stall_seconds,
                read_timeout_seconds=transport.stall_seconds,
            ) as response:
                read_body(response)
        except TransportError as error:
            if headers and offset and _is_incomplete_response(error):
                return endpoint
            raise
        return None

    if started is not None:
        try:
            with started.cleanup:
                read_body(started.response)
            return offset
        except TransportError as error:
            if build_move_headers(transport, started.endpoint) and _is_incomplete_response(error):
                transport.demote_endpoint(started.endpoint)
            else:
                transport.record_failure(started.endpoint, error)
    call = partial(
        transport.call_with_retries, retry_seconds=retry_seconds, get_progress=lambda: offset
    )
    if previous_endpoint := call(partial(read_remainder, may_move=True)):
        transport.demote_endpoint(previous_endpoint)
        call(partial(read_remainder, may_move=False))
    return offset


def build_move_headers(transport: Transport, endpoint: Endpoint) -> dict[str, str]:
    """Let a busy node end its response early, if another node that is as near can continue it."""
    others = (each for each in transport.endpoints if each is not endpoint)
    is_movable = any(each.rank <= endpoint.rank and not each.failure_count for each in others)
    return {MOVABLE_HEADER: "1"} if is_movable else {}


def _is_incomplete_response(error: TransportError) -> bool:
    """A move is no failure, after which the transport would first measure all distances."""
    return isinstance(find_root_cause(error), IncompleteRead)
