"""Downloads of immutable files that continue after a cut, on any node."""

from collections.abc import Callable

from petrel.client.endpoint import Endpoint
from petrel.client.transport import Transport
from petrel.protocol.errors import VerificationError

ProgressCallback = Callable[[int, int], None]
"""Receives the transferred and the total byte count."""

READ_BYTES = 2**20


def ignore_progress(byte_count: int, total_byte_count: int) -> None:
    """The default ProgressCallback."""


def download_file(
    transport: Transport, path: str, max_size: int, on_progress: ProgressCallback = ignore_progress
) -> bytes:
    """Return the unverified content of `path`; raise VerificationError above `max_size` bytes."""
    content = bytearray()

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
            total_size = len(content) + (response.length_remaining or 0)
            while chunk := response.read1(READ_BYTES):
                content.extend(chunk)
                if len(content) > max_size:
                    raise VerificationError(f"{path} is larger than {max_size} bytes")
                on_progress(len(content), max(total_size, len(content)))

    transport.call_with_retries(read_remainder, get_progress=lambda: len(content))
    return bytes(content)
