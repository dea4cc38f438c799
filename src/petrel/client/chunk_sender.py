"""The body of one PATCH, and the probe that tells a slow link or node from a dead connection."""

from collections.abc import Iterator
from concurrent.futures import wait
from functools import partial

from petrel.client.endpoint import Endpoint, run_in_background
from petrel.client.errors import ProblemError, TransportError
from petrel.client.transport import SILENT_PROBE_COUNT
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import UploadProgress

BLOCK_BYTES = 2**16
FALLBACK_PROBE_INTERVAL_SECONDS = 1.0


class ChunkStalledError(TransportError):
    """The node answers on other connections, and the chunk makes no progress."""


class ChunkSender:
    """A chunk makes progress while the socket accepts it, or the node receives or stores it."""

    def __init__(
        self, endpoint: Endpoint, fallback: Endpoint | None, upload_path: str, chunk: memoryview
    ) -> None:
        self._endpoint = endpoint
        self._fallback = fallback
        self._upload_path = upload_path
        self._chunk = chunk
        self._sent_byte_count = 0
        self._is_stopped = False
        self._last_position: tuple[int, int | None] | None = None
        self._silent_probe_count = 0

    def iterate_blocks(self) -> Iterator[memoryview]:
        for start in range(0, len(self._chunk), BLOCK_BYTES):
            if self._is_stopped:
                raise ConnectionAbortedError("a newer request has replaced this one")
            self._sent_byte_count = start
            yield self._chunk[start : start + BLOCK_BYTES]

    def stop_sending(self) -> None:
        """Keep a request that was given up from sharing the link with its replacement."""
        self._is_stopped = True

    def check_progress(self, timeout_seconds: float) -> None:
        """Ask the node. Raises ChunkStalledError, or TransportError if the node is silent too.

        The other nodes detect a dead one long before `timeout_seconds`, which allows for overload.
        """
        probe = run_in_background(partial(self._fetch_progress, self._endpoint, timeout_seconds))
        while not wait([probe], FALLBACK_PROBE_INTERVAL_SECONDS).done:
            if self._fallback and self._is_upload_missing(self._fallback) and not probe.done():
                raise TransportError(
                    f"{self._endpoint.url} is silent; {self._fallback.url} cannot find its upload"
                )
        offset, is_busy = None, False
        try:
            progress = probe.result()
            offset, is_busy = progress.offset, progress.is_busy
        except ProblemError as error:
            is_busy = error.code is not ErrorCode.UPLOAD_NOT_FOUND
        position = (self._sent_byte_count, offset)
        is_silent = position == self._last_position and not is_busy
        self._last_position = position
        self._silent_probe_count = self._silent_probe_count + 1 if is_silent else 0
        if self._silent_probe_count >= SILENT_PROBE_COUNT:
            raise ChunkStalledError(f"{self._endpoint.url}: the connection stopped carrying data")

    def _fetch_progress(self, endpoint: Endpoint, timeout_seconds: float) -> UploadProgress:
        return endpoint.fetch_response(
            "GET",
            self._upload_path,
            connect_timeout_seconds=timeout_seconds,
            read_timeout_seconds=timeout_seconds,
        ).decode(UploadProgress)

    def _is_upload_missing(self, endpoint: Endpoint) -> bool:
        try:
            self._fetch_progress(endpoint, FALLBACK_PROBE_INTERVAL_SECONDS)
        except (ProblemError, TransportError) as error:
            return isinstance(error, ProblemError) and error.code is ErrorCode.UPLOAD_NOT_FOUND
        return False
