"""The bytes of one attempt in the worker that writes it. They may span several requests."""

import asyncio
import hashlib
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from petrel.protocol.errors import ApiError, ErrorCode, ErrorRecord
from petrel.protocol.messages import UploadProgress
from petrel.server.upload.messages import AttemptPlan
from petrel.server.upload.pipeline import Pipeline
from petrel.server.upload.priority import MIN_BACKLOGGED_CHUNK_BYTES, Priority, get_priority

MAX_SENDER_PAUSE_SECONDS = 5.0
MIN_WAIT_SECONDS = 0.001
"""A shorter step is the normal cost of a chunk, which a site could multiply with tiny ones."""


class UploadSession:
    """A session stores its body while it has a `pipeline`, then only hashes it, and then ends.

    `report_end` is called once, with the code of the error that ended the session, if one did.
    """

    def __init__(
        self,
        plan: AttemptPlan,
        pipeline: Pipeline | None,
        report_end: Callable[[ErrorCode | None], None],
    ) -> None:
        self.plan = plan
        self.pipeline = pipeline
        self.offset = 0
        self.active_at = time.monotonic()
        self.received_at: float | None = None
        """When the body was complete."""
        self.may_recover_prefix = plan.storage is not None and bool(
            plan.storage.recoverable_stripe_size
        )
        self._report_end = report_end
        self._final_error: ErrorRecord | None = None
        self._wait_seconds = plan.wait_seconds
        self._backlogged_size = 0
        self._unverified_content_id: str | None = None
        self._sha256 = hashlib.sha256()
        self._lock = asyncio.Lock()

    @property
    def priority(self) -> Priority:
        return get_priority(self.offset, self._backlogged_size, self.plan.max_length - self.offset)

    @property
    def is_busy(self) -> bool:
        return self._lock.locked()

    def is_active(self, now: float) -> bool:
        return self.is_busy or now - self.active_at < MAX_SENDER_PAUSE_SECONDS

    def get_progress(self) -> UploadProgress:
        length = self.plan.body.length or self.offset
        wait_seconds = round(self.get_wait_seconds(time.monotonic()), 3)
        return UploadProgress(self.plan.attempt_id, self.offset, length, wait_seconds=wait_seconds)

    def get_wait_seconds(self, now: float) -> float:
        """Return for how long the cluster, and not the sender, has delayed this upload."""
        step_seconds = now - self.active_at if self.is_busy else 0
        return self._wait_seconds + (step_seconds if step_seconds >= MIN_WAIT_SECONDS else 0)

    def add_wait(self, wait_seconds: float) -> None:
        self._wait_seconds += wait_seconds

    def track_content(self, content_id: str | None, is_complete: bool) -> None:
        """Call it before each chunk of a resumable upload. Raises UPLOAD_NOT_FOUND.

        Stored bytes cannot be taken back, so no request may continue after bytes whose
        Content-Digest was wrong or could not be checked.
        """
        if self._unverified_content_id not in (None, content_id):
            raise create_missing_upload_error()
        self._unverified_content_id = None if is_complete else content_id

    @asynccontextmanager
    async def continue_at(self, offset: int) -> AsyncIterator[None]:
        """Give exclusive access at `offset`. Any failure inside ends the session."""
        async with self._lock:
            if self._final_error is not None:
                raise self._final_error.create_error()
            if offset != self.offset:
                raise ApiError(
                    ErrorCode.OFFSET_MISMATCH, f"the offset is {offset}; expected {self.offset}"
                )
            self.active_at = time.monotonic()
            try:
                yield
            except BaseException as error:
                self.end(cause=error.code if isinstance(error, ApiError) else None)
                raise
            finally:
                self._wait_seconds = self.get_wait_seconds(time.monotonic())
                self.active_at = time.monotonic()

    async def add_chunk(self, chunk: bytes) -> None:
        """Requires `continue_at`."""
        limit = self.plan.max_length
        if self.offset + len(chunk) > limit:
            raise ApiError(ErrorCode.BODY_TOO_LARGE, f"the body is longer than {limit} bytes")
        self.offset += len(chunk)
        if len(chunk) >= MIN_BACKLOGGED_CHUNK_BYTES:
            self._backlogged_size += len(chunk)
        if self.offset == self.plan.body.length:
            self.received_at = self.received_at or time.monotonic()
        self._sha256.update(chunk)
        if self.pipeline is not None:
            await self.pipeline.add_chunk(chunk, self.priority)

    def verify_digest(self) -> str:
        """Return the SHA-256 of the complete body; raise DIGEST_MISMATCH."""
        self.received_at = self.received_at or time.monotonic()
        sha256, declared_sha256 = self._sha256.hexdigest(), self.plan.body.sha256
        if declared_sha256 not in (None, sha256):
            raise ApiError(
                ErrorCode.DIGEST_MISMATCH,
                f"the body's SHA-256 is {sha256}; Repr-Digest or Content-Digest gives "
                f"{declared_sha256}",
            )
        return sha256

    async def stop_storing(self) -> None:
        """Wait for the chunk in progress, and only hash the later ones."""
        async with self._lock:
            self._close_pipeline()

    async def end_after_chunk(self, error: ErrorRecord | None) -> None:
        async with self._lock:
            self.end(error)

    def end(self, error: ErrorRecord | None = None, cause: ErrorCode | None = None) -> None:
        """Make later calls raise `error`, unless the session has ended. No chunk may be in use."""
        if self._final_error is None:
            self._final_error = error or ErrorRecord.from_error(create_missing_upload_error())
            self._close_pipeline()
            self._report_end(cause)

    def _close_pipeline(self) -> None:
        if self.pipeline is not None:
            self.pipeline.close()
            self.pipeline = None


def create_missing_upload_error() -> ApiError:
    return ApiError(
        ErrorCode.UPLOAD_NOT_FOUND,
        "this upload has ended; ask for the receipt, and start again if there is none",
    )
