"""The state of one upload on its gateway, which may span several requests."""

import asyncio
import hashlib
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass

from petrel.metadata.attempts import UploadRequest
from petrel.protocol.errors import ApiError, ErrorCode, ErrorRecord
from petrel.protocol.messages import UploadProgress
from petrel.server.upload.priority import MIN_BACKLOGGED_CHUNK_BYTES, Priority, get_priority
from petrel.server.upload.states import UPLOAD_TRANSITIONS, Ended, Registering, Storing, UploadState

MAX_SENDER_PAUSE_SECONDS = 5.0


@dataclass(frozen=True)
class BodyDescription:
    """What the request's headers declare. `length` is None for a chunked body."""

    media_type: str
    length: int | None
    sha256: str | None
    proxy_set_id: str | None = None
    """The set whose order the body has. None is the open round's."""


class UploadSession:
    def __init__(
        self, attempt_id: str, request: UploadRequest, body: BodyDescription, max_length: int
    ) -> None:
        self.attempt_id = attempt_id
        self.request = request
        self.body = body
        self.offset = 0
        self.active_at = time.monotonic()
        self.received_at: float | None = None
        """When the body was complete."""
        self._max_length = max_length if body.length is None else body.length
        self._state: UploadState = Registering()
        self._wait_seconds = 0.0
        self._is_admitted = False
        self._backlogged_size = 0
        self._unverified_content_id: str | None = None
        self._sha256 = hashlib.sha256()
        self._lock = asyncio.Lock()

    @property
    def state(self) -> UploadState:
        return self._state

    @property
    def is_storing(self) -> bool:
        return isinstance(self._state, Storing)

    @property
    def has_ended(self) -> bool:
        return isinstance(self._state, Ended)

    @property
    def priority(self) -> Priority:
        return get_priority(self.offset, self._backlogged_size, self._max_length - self.offset)

    @property
    def is_busy(self) -> bool:
        return self._lock.locked()

    def is_active(self, now: float) -> bool:
        return self.is_busy or now - self.active_at < MAX_SENDER_PAUSE_SECONDS

    def get_progress(self) -> UploadProgress:
        length = self.body.length or self.offset
        wait_seconds = round(self.get_wait_seconds(time.monotonic()), 3)
        return UploadProgress(self.attempt_id, self.offset, length, wait_seconds=wait_seconds)

    def get_wait_seconds(self, now: float) -> float:
        """Return for how long the cluster, and not the sender, has delayed this upload."""
        return self._wait_seconds + (now - self.active_at if self.is_busy else 0)

    def add_wait_seconds(self, wait_seconds: float) -> None:
        self._wait_seconds += wait_seconds

    async def wait_for_admission(self) -> None:
        """Wait, once, until no upload that has begun needs the node. Raises ApiError."""
        async with self.continue_at(self.offset):
            if isinstance(self._state, Storing) and not self._is_admitted:
                await self._state.pipeline.wait_for_admission()
            self._is_admitted = True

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
            if isinstance(self._state, Ended):
                raise self._state.error.create_error()
            if offset != self.offset:
                raise ApiError(
                    ErrorCode.OFFSET_MISMATCH, f"the offset is {offset}; expected {self.offset}"
                )
            self.active_at = time.monotonic()
            try:
                yield
            except BaseException:
                self.end()
                raise
            finally:
                self._wait_seconds = self.get_wait_seconds(time.monotonic())
                self.active_at = time.monotonic()

    async def add_chunk(self, chunk: bytes) -> None:
        """Requires `continue_at`."""
        limit = self._max_length
        if self.offset + len(chunk) > limit:
            raise ApiError(ErrorCode.BODY_TOO_LARGE, f"the body is longer than {limit} bytes")
        self.offset += len(chunk)
        if len(chunk) >= MIN_BACKLOGGED_CHUNK_BYTES:
            self._backlogged_size += len(chunk)
        if self.offset == self.body.length:
            self.received_at = self.received_at or time.monotonic()
        self._sha256.update(chunk)
        if isinstance(self._state, Storing):
            await self._state.pipeline.add_chunk(chunk, self.priority)

    def verify_digest(self) -> str:
        """Return the SHA-256 of the complete body; raise DIGEST_MISMATCH."""
        self.received_at = self.received_at or time.monotonic()
        sha256 = self._sha256.hexdigest()
        if self.body.sha256 not in (None, sha256):
            raise ApiError(
                ErrorCode.DIGEST_MISMATCH,
                f"the body's SHA-256 is {sha256}; Repr-Digest or Content-Digest gives "
                f"{self.body.sha256}",
            )
        return sha256

    def change_state(self, state: UploadState) -> None:
        """Take a step of UPLOAD_TRANSITIONS; raise ValueError for any other."""
        old_type, new_type = type(self._state), type(state)
        if new_type not in UPLOAD_TRANSITIONS[old_type]:
            raise ValueError(
                f"an upload cannot change from {old_type.__name__} to {new_type.__name__}"
            )
        if isinstance(self._state, Storing) and not isinstance(state, Storing):
            self._state.pipeline.close()
        self._state = state

    def end(self, error: ApiError | None = None) -> None:
        """Make later calls raise `error`, unless the session has ended."""
        if not self.has_ended:
            self.change_state(Ended(ErrorRecord.from_error(error or create_missing_upload_error())))


def create_missing_upload_error() -> ApiError:
    return ApiError(
        ErrorCode.UPLOAD_NOT_FOUND,
        "this upload has ended; ask for the receipt, and start again if there is none",
    )
