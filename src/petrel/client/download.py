"""Downloads of immutable files that continue after a cut, on any node."""

from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass

import urllib3

from petrel.client.endpoint import Endpoint
from petrel.client.errors import TransportError
from petrel.client.transport import Transport
from petrel.protocol.errors import VerificationError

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
    started: StartedDownload | None = None,
    retry_seconds: float | None = None,
) -> bytes:
    """Return the unverified content of `path`; raise VerificationError above `max_size` bytes."""
    content = bytearray()

    def read_body(response: urllib3.BaseHTTPResponse) -> None:
        total_size = len(content) + (response.length_remaining or 0)
        while chunk := response.read1(READ_BYTES):
            content.extend(chunk)
            if len(content) > max_size:
                raise VerificationError(f"{path} is larger than {max_size} bytes")
            on_progress(len(content), max(total_size, len(content)))

    def read_remainder(endpoint: Endpoint) -> None:
        with endpoint.open_response(
            "GET",
            path,
            headers={"Range": f"bytes={len(content)}-"} if content else {},
            connect_timeout_seconds=transport.stall_seconds,
            read_timeout_seconds=transport.stall_seconds,
        ) as response:
            if response.status != 206:
                content.clear()
            read_body(response)

    if started is not None:
        try:
            with started.cleanup:
                read_body(started.response)
            return bytes(content)
        except TransportError as error:
            transport.record_failure(started.endpoint, error)
    transport.call_with_retries(
        read_remainder, retry_seconds=retry_seconds, get_progress=lambda: len(content)
    )
    return bytes(content)
