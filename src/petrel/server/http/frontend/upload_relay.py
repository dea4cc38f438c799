"""Passing a request's body to a writer in another process, at the sender's rate.

One call is in flight at a time, which keeps the bytes in order. The body is read meanwhile, and the
next call carries all that has arrived.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from petrel.protocol.errors import ApiError
from petrel.rpc.tasks import spawn_task
from petrel.server.methods.uploads import ResumeRequest, UploadOutcome
from petrel.server.upload.priority import MIN_BACKLOGGED_CHUNK_BYTES

# At a round trip of 70 ms, this carries 480 Mbit/s.
MAX_READ_AHEAD_BYTES = 2**22


@dataclass
class ReadAheadBudget:
    """Of one worker. A request beyond it passes on one read per call."""

    free_bytes: int = 4 * MAX_READ_AHEAD_BYTES


class UploadRelay:
    """Of one request. Its calls must not overlap, and `close` must follow them."""

    def __init__(
        self,
        read_source: Callable[[], Awaitable[bytes]],
        call_writer: Callable[[ResumeRequest, bytes], Coroutine[Any, Any, UploadOutcome]],
        budget: ReadAheadBudget,
    ) -> None:
        self._read_source = read_source
        self._call_writer = call_writer
        self._budget = budget
        self._buffer = bytearray()
        self._charged_bytes = 0
        self._blocked_seconds = 0.0
        """The unreported time in which neither the sender nor the writer could continue."""
        self._writer_wait_seconds: float | None = None
        self._final_report: ResumeRequest | None = None

    async def read_chunk(self) -> bytes:
        chunk, self._buffer = bytes(self._buffer), bytearray()
        return chunk or await self._read_source()

    async def resume_upload(self, request: ResumeRequest, chunk: bytes) -> UploadOutcome:
        reported_seconds, self._final_report = 0.0, None
        # A site could otherwise extend the round's deadline with tiny requests.
        if len(chunk) >= MIN_BACKLOGGED_CHUNK_BYTES:
            reported_seconds, self._blocked_seconds = self._blocked_seconds, 0
        # The body may be read only after the query of the offset.
        reading = spawn_task(
            self._read_ahead(0 if request.offset is None else MAX_READ_AHEAD_BYTES)
        )
        try:
            request = replace(request, relay_seconds=reported_seconds)
            outcome = await self._call_writer(request, chunk)
        finally:
            reading.cancel()
            await asyncio.wait([reading])
        self._set_charge(len(self._buffer))
        previous_seconds, wait_seconds = self._writer_wait_seconds, outcome.progress.wait_seconds
        self._writer_wait_seconds = wait_seconds
        if not reading.cancelled():
            self._blocked_seconds += time.monotonic() - reading.result()
        if previous_seconds is not None:
            self._blocked_seconds -= wait_seconds - previous_seconds - reported_seconds
        self._blocked_seconds = max(0, self._blocked_seconds)
        is_reportable = len(chunk) >= MIN_BACKLOGGED_CHUNK_BYTES and outcome.receipt is None
        if is_reportable and self._blocked_seconds:
            self._final_report = replace(request, offset=None, relay_seconds=self._blocked_seconds)
        return outcome

    def close(self) -> None:
        """Report the time of the last call, without delaying the response."""
        if self._final_report is not None:
            spawn_task(self._call_writer(self._final_report, b""))
        self._set_charge(0)

    async def _read_ahead(self, max_bytes: int) -> float:
        """Return the time at which it stopped. The next read repeats any error."""
        with suppress(ApiError):
            while len(self._buffer) < max_bytes and self._budget.free_bytes > 0:
                if not (chunk := await self._read_source()):
                    break
                self._buffer += chunk
                self._set_charge(self._charged_bytes + len(chunk))
        return time.monotonic()

    def _set_charge(self, size: int) -> None:
        self._budget.free_bytes += self._charged_bytes - size
        self._charged_bytes = size
