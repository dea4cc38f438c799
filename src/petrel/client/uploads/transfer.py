"""The resumable transfer of one body into one round."""

import base64
import random
import time
from collections.abc import Callable
from functools import partial

import msgspec

from petrel.client.errors import ProblemError, TransportError
from petrel.client.network.download import ProgressCallback
from petrel.client.network.endpoint import Endpoint, Response
from petrel.client.network.transport import (
    QUEUED_RESPONSE_TIMEOUT_SECONDS,
    REGION_FAILURE_COUNT,
    UPLOAD_PROBE_FACTOR,
    Transport,
)
from petrel.client.uploads.body import UploadBody
from petrel.client.uploads.chunk_sender import ChunkSender, ChunkStalledError
from petrel.protocol import messages
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import Receipt, UploadProgress

MIN_CHUNK_BYTES = 2**16
INITIAL_CHUNK_BYTES = 2**20
"""The default request size limit of nginx."""
MAX_CHUNK_BYTES = 2**24
TARGET_CHUNK_SECONDS = 2.0
"""The link idles between chunks, but a buffering proxy loses the whole chunk at a cut."""
MAX_CHUNK_GROWTH = 4
COMMIT_POLL_SECONDS = 0.2
MIN_BUSY_SECONDS = 1.0
MAX_MOVE_COUNT = 3
"""From one node's queue to the end of another's."""
FAILED_ATTEMPT_CODES = {
    ErrorCode.BODY_TOO_LARGE,
    ErrorCode.DIGEST_MISMATCH,
    ErrorCode.INSUFFICIENT_STORAGE,
    ErrorCode.INVALID_DTYPE,
    ErrorCode.INVALID_FORMAT,
    ErrorCode.INVALID_SHAPE,
    ErrorCode.INVALID_VALUE,
    ErrorCode.NOT_DURABLE,
}
"""Only these refusals also hold for an earlier copy of the request, which a proxy may have sent."""


class UploadRecord(msgspec.Struct, frozen=True):
    """The durable state of one upload.

    Invariant: before a request that can save the upload is sent, `unresolved_round` names its
    round. It is reset only when no such request can take effect any more.
    """

    idempotency_key: str
    proxy_set: str
    sha256: str
    round: int | None = None
    upload_id: str | None = None
    unresolved_round: int | None = None
    receipt: Receipt | None = None
    scored_set: str | None = None
    """The set on which the predictions were read. Releases before 0.4.0 did not record it."""
    salt: str | None = None
    """The body's salt. Release 0.4.0 stored it only in the site's enrolment."""
    source_sha256: str | None = None
    """PreparedUpload.source_sha256, which release 0.5.0 did not record."""


def grow_chunk_size(chunk_size: int, link_seconds: float) -> int:
    """Return the next size, after the link has carried `chunk_size` bytes in `link_seconds`."""
    factor = TARGET_CHUNK_SECONDS / max(link_seconds, TARGET_CHUNK_SECONDS / MAX_CHUNK_GROWTH)
    return max(INITIAL_CHUNK_BYTES, int(chunk_size * max(1, factor)))


class UploadTransfer:
    """Sends `body` in chunks. `save_record` persists each change of `record`."""

    def __init__(
        self,
        transport: Transport,
        body: UploadBody,
        record: UploadRecord,
        save_record: Callable[[UploadRecord], None],
        on_progress: ProgressCallback,
    ) -> None:
        self.record = record
        self._transport = transport
        self._send_once = partial(transport.send_once, probe_factor=UPLOAD_PROBE_FACTOR)
        self._body = body
        self._save_record = save_record
        self._on_progress = on_progress
        self._offset = 0
        self._deferral_count = 0
        self._move_count = 0
        self._last_wait_seconds = 0.0
        """For how long the cluster delayed the previous request of this upload."""
        self._may_have_recovered_prefix = False
        self._max_chunk_size = MAX_CHUNK_BYTES
        self._failed_chunk: tuple[str | None, range] | None = None
        """The upload ID and the bytes of the last PATCH that got no answer from a node."""
        self._lost_chunk_count = 0
        self._gateway: Endpoint | None = None
        """The endpoint that created the upload, until it is silent or fails after a return."""

    def update_record(self, **changes: object) -> None:
        record = msgspec.structs.replace(self.record, **changes)
        if record != self.record:
            self._save_record(record)
            self.record = record

    def send_body(self, round_number: int) -> bytes:
        """Return the unverified receipt document."""
        if self.record.round != round_number:
            self.update_record(round=round_number, upload_id=None)
        self._offset = 0
        while True:
            document = self._transport.call_with_retries(
                self._send_remainder, get_progress=lambda: self._offset + self._deferral_count
            )
            if document is not None:
                if self._move_count >= REGION_FAILURE_COUNT:
                    self._transport.end_failover()
                return document
            self._move_count += 1
            if self._move_count == REGION_FAILURE_COUNT:  # The whole region may be overloaded.
                self._transport.prefer_distant_endpoint()

    def _send_remainder(self, endpoint: Endpoint) -> bytes | None:
        """Return None to leave the queue of a slow node. The transport then prefers another."""
        response = self._query_progress(endpoint)
        if (
            response
            and self._gateway is not endpoint
            and self._gateway in self._transport.endpoints
        ):
            if document := self._return_to_gateway(self._gateway, response):
                return document
            response = self._query_progress(endpoint)
        chunk_size = INITIAL_CHUNK_BYTES
        if response is None:
            self._may_have_recovered_prefix = self.record.upload_id is not None
            if self._may_have_recovered_prefix:
                # After the body's header, the node skips what the previous upload has stored.
                chunk_size = MIN_CHUNK_BYTES
            if (response := self._create_upload(endpoint)) is None:
                return None
            if response.status == 200:
                return response.body
            self._gateway = endpoint
        return self._send_chunks(endpoint, response.decode(UploadProgress), chunk_size)

    def _return_to_gateway(self, gateway: Endpoint, response: Response) -> bytes | None:
        """Another node has reached the gateway, and would relay every chunk to it.

        Return None after a failure that the other node may avoid.
        """
        progress = response.decode(UploadProgress)
        try:
            return self._send_chunks(gateway, progress, INITIAL_CHUNK_BYTES)
        except (ProblemError, TransportError) as error:
            if isinstance(error, ProblemError) and not error.is_retryable:
                raise
        self._gateway = self._failed_chunk = None
        return None

    def _send_chunks(self, endpoint: Endpoint, progress: UploadProgress, chunk_size: int) -> bytes:
        if self._failed_chunk:
            (upload_id, chunk), self._failed_chunk = self._failed_chunk, None
            # The node answers, but got no byte. A proxy may limit or buffer the request's body.
            if (upload_id, chunk.start) == (progress.upload_id, progress.offset):
                self._lost_chunk_count += 1
                if self._lost_chunk_count > 1:  # One reset must not slow the rest of the upload.
                    self._reduce_chunk_size(chunk)
        self._last_wait_seconds = progress.wait_seconds if progress.offset == 0 else 0
        while True:
            self.update_record(upload_id=progress.upload_id)
            self._offset = progress.offset
            self._on_progress(progress.offset, self._body.size)
            chunk_size = min(chunk_size, self._max_chunk_size)
            if progress.offset == self._body.size:
                time.sleep(COMMIT_POLL_SECONDS)
            started_at = time.monotonic()
            if (response := self._send_chunk(endpoint, chunk_size)) is None:
                continue
            if response.status != 202:
                self._on_progress(self._body.size, self._body.size)
                return response.body
            previous, progress = progress, response.decode(UploadProgress)
            self._last_wait_seconds = wait_seconds = progress.wait_seconds - previous.wait_seconds
            chunk_size = grow_chunk_size(chunk_size, time.monotonic() - started_at - wait_seconds)

    def _reduce_chunk_size(self, chunk: range) -> None:
        min_size = INITIAL_CHUNK_BYTES if len(chunk) > INITIAL_CHUNK_BYTES else 0
        self._max_chunk_size = max(MIN_CHUNK_BYTES, min_size, len(chunk) // MAX_CHUNK_GROWTH)

    def _get_upload_path(self) -> str:
        return f"/v1/rounds/{self.record.round}/uploads/{self.record.upload_id}"

    def _query_progress(self, endpoint: Endpoint) -> Response | None:
        """Return None if there is no attempt to continue."""
        if self.record.upload_id is None:
            return None
        try:
            return self._send_once(endpoint, "GET", self._get_upload_path())
        except ProblemError as error:
            if error.code is ErrorCode.UPLOAD_NOT_FOUND:
                return None
            raise

    def _create_upload(self, endpoint: Endpoint) -> Response | None:
        digest = base64.b64encode(bytes.fromhex(self.record.sha256)).decode()
        headers = {
            messages.IDEMPOTENCY_KEY_HEADER: self.record.idempotency_key,
            messages.PROXY_SET_HEADER: self.record.proxy_set,
            messages.SCORED_SET_HEADER: self.record.scored_set or self.record.proxy_set,
            messages.UPLOAD_LENGTH_HEADER: str(self._body.size),
            messages.QUEUE_HEADER: "retry",
            "Content-Type": self._body.media_type,
            "Repr-Digest": f"sha-256=:{digest}:",
        }
        if self.record.upload_id is not None:
            headers[messages.PREVIOUS_UPLOAD_HEADER] = self.record.upload_id
        path = f"/v1/rounds/{self.record.round}/uploads"
        timeout_at = time.monotonic() + QUEUED_RESPONSE_TIMEOUT_SECONDS
        while True:
            try:
                return self._send_once(endpoint, "POST", path, headers=headers, may_duplicate=True)
            except ProblemError as error:
                # The site has a position in this node's queue, so this is no failure of the node.
                if error.code is not ErrorCode.UPLOAD_QUEUED or time.monotonic() > timeout_at:
                    raise
                if self._move_count < MAX_MOVE_COUNT and self._transport.find_substitute(endpoint):
                    return None
                self._deferral_count += 1
                time.sleep(error.retry_after_seconds * random.uniform(1, 1.25))

    def _send_chunk(self, endpoint: Endpoint, chunk_size: int) -> Response | None:
        """Return None if a proxy refused the chunk, and a smaller one may pass."""
        chunk = range(self._body.size)[self._offset : self._offset + chunk_size]
        fallbacks = [other for other in self._transport.endpoints if other is not endpoint]
        sender = ChunkSender(endpoint, fallbacks, self._get_upload_path(), self._body, chunk)
        if self._last_wait_seconds > MIN_BUSY_SECONDS:
            sender.delay_probe()
        headers = {
            messages.UPLOAD_OFFSET_HEADER: str(self._offset),
            "Content-Type": "application/octet-stream",
            "Content-Length": str(len(chunk)),
        }
        unresolved_round = self.record.unresolved_round
        if self._offset + len(chunk) == self._body.size:
            self.update_record(unresolved_round=self.record.round)
        try:
            return self._send_once(
                endpoint,
                "PATCH",
                self._get_upload_path(),
                headers=headers,
                body=sender.iterate_blocks(),
                check_progress=sender.check_progress,
            )
        except ProblemError as error:
            if error.code in FAILED_ATTEMPT_CODES:
                self.update_record(unresolved_round=unresolved_round)
            if error.code is ErrorCode.DIGEST_MISMATCH and self._may_have_recovered_prefix:
                # The previous upload may have stored damaged bytes.
                self.update_record(upload_id=None)
                raise TransportError(f"{endpoint.url}: {error}") from error
            if error.code in (
                ErrorCode.OFFSET_MISMATCH,
                ErrorCode.UPLOAD_NOT_FOUND,
                ErrorCode.TRUNCATED_BODY,
            ):
                raise TransportError(f"{endpoint.url}: {error}") from error
            raise
        except TransportError as error:
            if sender.is_probe_unanswered:
                self._gateway = None
            is_refused = error.status is not None and error.is_permanent
            # A buffering proxy on a slow link shows no progress until it has the whole chunk.
            if is_refused or isinstance(error, ChunkStalledError):
                self._reduce_chunk_size(chunk)
            if error.status == 413:
                self.update_record(unresolved_round=unresolved_round)
                if len(chunk) <= MIN_CHUNK_BYTES:
                    raise TransportError(
                        f"{error}; the proxy must accept request bodies of at least "
                        f"{MIN_CHUNK_BYTES // 1024} KiB, and refused {len(chunk)} bytes",
                        is_permanent=True,
                    ) from error
            if is_refused and len(chunk) > MIN_CHUNK_BYTES:
                endpoint.close_connections()
                return None
            self._failed_chunk = self.record.upload_id, chunk
            raise
        finally:
            sender.stop_sending()
