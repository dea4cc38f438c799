"""The body of one PATCH, and the probe that tells a slow link or node from a dead connection."""

import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, wait
from functools import partial

from petrel.client.errors import ProblemError, TransportError
from petrel.client.network.background import run_in_background
from petrel.client.network.distances import measure_round_trip
from petrel.client.network.endpoint import Endpoint
from petrel.client.network.readiness import find_ready_endpoint
from petrel.client.network.transport import MAX_STALL_SECONDS, SILENT_PROBE_COUNT
from petrel.client.uploads.body import UploadBody
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import UploadProgress

BLOCK_BYTES = 2**16
FALLBACK_PROBE_SECONDS = 1.0
MIN_IDLE_SECONDS = 1.0
"""No probe is sent while the socket has accepted bytes more recently."""
BUSY_PAUSE_SECONDS = 5.0
"""After a busy node's answer. A failover still fits in the time for which a close waits for one."""


class ChunkStalledError(TransportError):
    """The node answers on other connections, and the chunk makes no progress."""


class ChunkSender:
    """A chunk makes progress while the socket accepts it, or the node receives or stores it."""

    def __init__(
        self,
        endpoint: Endpoint,
        fallbacks: Sequence[Endpoint],
        upload_path: str,
        body: UploadBody,
        chunk: range,
    ) -> None:
        self._endpoint = endpoint
        self._fallbacks = fallbacks
        self._upload_path = upload_path
        self._body = body
        self._chunk = chunk
        self._sent_byte_count = 0
        self._is_stopped = False
        self._last_position: tuple[int, int | None] | None = None
        self._silent_probe_count = 0
        self._next_probe_at = 0.0
        self.is_probe_unanswered = False
        """Whether the node's latest probe has failed, or is still pending."""

    def iterate_blocks(self) -> Iterator[memoryview]:
        for piece in self._body.iterate_range(self._chunk.start, self._chunk.stop):
            for start in range(0, len(piece), BLOCK_BYTES):
                if self._is_stopped:
                    raise ConnectionAbortedError("a newer request has replaced this one")
                yield (block := piece[start : start + BLOCK_BYTES])
                self._sent_byte_count += len(block)
                self._next_probe_at = max(self._next_probe_at, time.monotonic() + MIN_IDLE_SECONDS)

    def delay_probe(self) -> None:
        """Call it if the node has just been busy."""
        self._next_probe_at = time.monotonic() + BUSY_PAUSE_SECONDS

    def stop_sending(self) -> None:
        """Keep a request that was given up from sharing the link with its replacement."""
        self._is_stopped = True

    def check_progress(self, timeout_seconds: float) -> None:
        """Ask the node if due. Raises ChunkStalledError, or TransportError if it is silent too.

        The other nodes detect a dead or paused node within seconds, and the fallback then lacks
        the upload. Until it does, a node that accepts connections is only busy, and leaving it
        would repeat its work. It therefore has MAX_STALL_SECONDS instead of `timeout_seconds`.
        """
        if time.monotonic() < self._next_probe_at:
            return
        self.is_probe_unanswered = True
        endpoint, interval = self._endpoint, FALLBACK_PROBE_SECONDS
        fallback = next(iter(self._fallbacks), None)
        search: Future[tuple[Endpoint | None, object]] | None = None
        max_seconds = max(timeout_seconds, MAX_STALL_SECONDS) if fallback else timeout_seconds
        probe = run_in_background(partial(self._fetch_progress, endpoint, max_seconds))
        timeout_at = time.monotonic() + timeout_seconds
        while not wait([probe], interval).done:
            if search and search.done():
                fallback, search = search.result()[0] or fallback, None
            if fallback and self._is_upload_missing(fallback, interval) and not probe.done():
                raise TransportError(
                    f"{endpoint.url} is silent; {fallback.url} cannot find its upload"
                )
            if len(self._fallbacks) > 1 and not search and not probe.done():
                # The fallback may be silent too.
                search = run_in_background(
                    partial(find_ready_endpoint, self._fallbacks, timeout_seconds)
                )
            if fallback and time.monotonic() > timeout_at and not probe.done():
                if measure_round_trip(endpoint) is None:
                    raise TransportError(f"{endpoint.url} timed out, and accepts no connection")
                interval *= 2
        offset, is_busy = None, False
        try:
            progress = probe.result()
            offset, is_busy = progress.offset, progress.is_busy
        except ProblemError as error:
            is_busy = error.code is not ErrorCode.UPLOAD_NOT_FOUND
        self.is_probe_unanswered = False
        if is_busy:
            self.delay_probe()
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

    def _is_upload_missing(self, endpoint: Endpoint, timeout_seconds: float) -> bool:
        try:
            self._fetch_progress(endpoint, timeout_seconds)
        except (ProblemError, TransportError) as error:
            return isinstance(error, ProblemError) and error.code is ErrorCode.UPLOAD_NOT_FOUND
        return False
