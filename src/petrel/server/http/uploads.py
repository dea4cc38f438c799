"""The routes that receive uploads, in one request or in several."""

import asyncio
import hashlib
import secrets
from collections.abc import Coroutine
from dataclasses import dataclass
from typing import Annotated, Any, TypeVar

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from msgspec import Meta

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata.attempts import UploadRequest
from petrel.metadata.rounds import get_limits
from petrel.protocol import messages
from petrel.protocol.errors import ApiError, ErrorCode, InvalidInputError
from petrel.protocol.messages import Receipt, UploadProgress
from petrel.protocol.upload_body import MAGIC_BY_MEDIA_TYPE
from petrel.rpc.tasks import spawn_task
from petrel.server.blobs.receipts import Receipts, compute_key_digests
from petrel.server.http import digests
from petrel.server.http.access import SITES, Caller
from petrel.server.http.admission import accept_body, get_connection
from petrel.server.http.openapi import BINARY_MEDIA_TYPE, Content, Parameter
from petrel.server.http.responses import create_json_response
from petrel.server.http.routes import Header, route
from petrel.server.methods import ResumeRequest, UploadOutcome
from petrel.server.upload.gateway import Gateway
from petrel.server.upload.resumption import ResumeRouter
from petrel.server.upload.session import BodyDescription, UploadSession
from petrel.server.upload.states import VerifyingRetry
from petrel.storage.encryption import Keyring

Result = TypeVar("Result")

RoundNumber = Annotated[int, Meta(ge=1), "The round number, from 1."]
UploadId = Annotated[str, "`upload_id` of the resumable upload."]
IdempotencyKey = Annotated[
    str, Meta(min_length=1, max_length=messages.MAX_IDEMPOTENCY_KEY_BYTES), "Equal in each retry."
]
KeyHeader = Annotated[IdempotencyKey, Header(messages.IDEMPOTENCY_KEY_HEADER)]
ProxySetHeader = Annotated[
    str, Header(messages.PROXY_SET_HEADER), "The `id` of the body's proxy set."
]
LengthHeader = Annotated[
    int, Meta(ge=1), Header(messages.UPLOAD_LENGTH_HEADER), "Bytes in the whole body."
]
PreviousUploadHeader = Annotated[
    str | None,
    Header(messages.PREVIOUS_UPLOAD_HEADER),
    "An ended upload of this body. A PATCH may then answer with an `offset` past its own bytes.",
]
OffsetHeader = Annotated[
    int, Meta(ge=0), Header(messages.UPLOAD_OFFSET_HEADER), "The first byte's offset."
]

UPLOAD_PATH = "/v1/rounds/{round}/uploads/{upload_id}"
CONTENT_DIGEST_HEADER = Parameter(
    digests.CONTENT_DIGEST, "header", str, "`sha-256=:BASE64:` of this request's content.", False
)
REPR_DIGEST_HEADER = Parameter(
    digests.REPR_DIGEST, "header", str, "`sha-256=:BASE64:` of the whole upload.", False
)
RECEIPTS = {
    200: Content("A retry; the original receipt.", Receipt),
    201: Content("The upload is saved.", Receipt),
}
PREDICTIONS = Content(
    "A .npy array [image_count, finding_count] of float16 or float32 probabilities, with NaN for "
    "an abstention; or the SDK's 4-bit votes, or 8-bit codes.",
    media_types=[BINARY_MEDIA_TYPE, *MAGIC_BY_MEDIA_TYPE],
)


@dataclass(frozen=True)
class UploadHandlers:
    store: MetadataStore
    gateway: Gateway
    resume_router: ResumeRouter
    receipts: Receipts
    keyring: Keyring

    @route(
        "PUT",
        "/v1/rounds/{round}/upload",
        SITES,
        responses=RECEIPTS,
        raw_headers=[REPR_DIGEST_HEADER, CONTENT_DIGEST_HEADER],
        raw_body=PREDICTIONS,
        accepts_body=False,
    )
    async def put_upload(
        self,
        request: web.Request,
        caller: Caller,
        round: RoundNumber,
        key: KeyHeader,
        proxy_set_id: ProxySetHeader,
    ) -> web.Response:
        """Save predictions in one request. Every refusal but `outcome_unknown` saved nothing."""
        session = await self._start_upload(
            request, caller, round, key, proxy_set_id, request.content_length
        )
        try:
            await self.gateway.admit_body(session.attempt_id)
            accept_body(request, is_stored=session.is_storing)
            while chunk := await read_chunk(request, self.store.snapshot):
                await self.gateway.append_chunk(session, session.offset, chunk, is_last=False)
            commit = self.gateway.append_chunk(session, session.offset, b"", is_last=True)
            return _create_outcome_response(await _shield_from_disconnect(commit))
        finally:
            if not session.is_busy:
                session.end()

    @route(
        "POST",
        "/v1/rounds/{round}/uploads",
        SITES,
        responses={200: RECEIPTS[200], 201: Content("The upload has started.", UploadProgress)},
        raw_headers=[REPR_DIGEST_HEADER, CONTENT_DIGEST_HEADER],
    )
    async def create_upload(
        self,
        request: web.Request,
        caller: Caller,
        round: RoundNumber,
        key: KeyHeader,
        proxy_set_id: ProxySetHeader,
        length: LengthHeader,
        previous_id: PreviousUploadHeader = None,
    ) -> web.Response:
        """Start a resumable upload. `Content-Type` names the format of the whole body."""
        session = await self._start_upload(
            request, caller, round, key, proxy_set_id, length, previous_id
        )
        if not isinstance(state := session.state, VerifyingRetry):
            return create_json_response(session.get_progress(), 201)
        session.end()
        receipt = await self.receipts.get_receipt(caller.name, state.saved_round)
        return create_json_response(msgspec.Raw(receipt.encode_for_retry()))

    # Every waiting upload repeats this probe, and a linearizable read involves all voters.
    @route("GET", UPLOAD_PATH, SITES, max_read_age_seconds=1)
    async def get_upload_progress(
        self, caller: Caller, round: RoundNumber, upload_id: UploadId
    ) -> UploadProgress:
        """The offset at which an interrupted upload continues."""
        gateway_index = await self._find_gateway(caller, round, upload_id)
        query = ResumeRequest(caller.name, upload_id, None)
        return (await self.resume_router.resume_upload(gateway_index, query)).progress

    @route(
        "PATCH",
        UPLOAD_PATH,
        SITES,
        responses={**RECEIPTS, 202: Content("More bytes are expected.", UploadProgress)},
        raw_headers=[CONTENT_DIGEST_HEADER],
        raw_body=Content("The next bytes of the body.", media_types=[BINARY_MEDIA_TYPE]),
        # A chunk saves nothing, and the commit is conditional on the token.
        max_read_age_seconds=1,
        accepts_body=False,
    )
    async def continue_upload(
        self,
        request: web.Request,
        caller: Caller,
        round: RoundNumber,
        upload_id: UploadId,
        offset: OffsetHeader,
    ) -> web.Response:
        """Append bytes to a resumable upload, at any node."""
        declared_sha256 = digests.parse_digest(request.headers, digests.CONTENT_DIGEST)
        if digests.REPR_DIGEST in request.headers:
            raise InvalidInputError(
                f"{digests.REPR_DIGEST} belongs on the POST; a PATCH takes {digests.CONTENT_DIGEST}"
            )
        gateway_index = await self._find_gateway(caller, round, upload_id)
        outcome = await self.resume_router.resume_upload(
            gateway_index, ResumeRequest(caller.name, upload_id, None)
        )
        length = outcome.progress.length
        if offset != outcome.progress.offset:
            raise ApiError(
                ErrorCode.OFFSET_MISMATCH,
                f"the offset is {offset}; expected {outcome.progress.offset}",
            )
        if offset + (request.content_length or 0) > length:
            raise ApiError(ErrorCode.BODY_TOO_LARGE, f"the body goes past Upload-Length = {length}")
        await _shield_from_disconnect(self.gateway.admit_body(upload_id))
        accept_body(request, is_stored=True)
        content_id = None if declared_sha256 is None else secrets.token_hex(8)
        content_hash, is_complete = hashlib.sha256(), False
        while not is_complete:
            chunk = await read_chunk(request, self.store.snapshot)
            if offset + len(chunk) == length:
                # Surplus bytes must prevent the commit.
                chunk += await read_chunk(request, self.store.snapshot)
            is_complete = not chunk or request.content.at_eof() or offset + len(chunk) == length
            if declared_sha256 is not None:
                content_hash.update(chunk)
                if is_complete:
                    digests.check_content_digest(declared_sha256, content_hash.hexdigest())
            elif not chunk:
                break
            step = ResumeRequest(caller.name, upload_id, offset, content_id, is_complete)
            outcome = await _shield_from_disconnect(
                self.resume_router.resume_upload(gateway_index, step, chunk)
            )
            offset += len(chunk)
        return _create_outcome_response(outcome)

    async def _start_upload(
        self,
        request: web.Request,
        caller: Caller,
        round_number: int,
        key: str,
        proxy_set_id: str,
        length: int | None,
        previous_id: str | None = None,
    ) -> UploadSession:
        check_idempotency_key(messages.IDEMPOTENCY_KEY_HEADER, key)
        sha256 = digests.get_upload_digest(request.headers, has_content=request.method == "PUT")
        body = BodyDescription(request.content_type, length, sha256, proxy_set_id)
        key_digests = compute_key_digests(self.keyring, caller.name, key)
        upload = UploadRequest(caller.name, caller.token_sha256, round_number, key, key_digests)
        queue_seconds = get_connection(request).queue_seconds
        session = await self.gateway.start_upload(upload, body, previous_id)
        session.add_wait_seconds(queue_seconds)
        return session

    async def _find_gateway(self, caller: Caller, round_number: int, upload_id: str) -> int:
        find_gateway = self.resume_router.find_gateway
        try:
            return find_gateway(self.store.snapshot, round_number, caller.name, upload_id)
        except ApiError:  # The mirror may lack the registration.
            snapshot = await self.store.read_snapshot()
            return find_gateway(snapshot, round_number, caller.name, upload_id)


async def read_chunk(request: web.Request, snapshot: Snapshot) -> bytes:
    """Return the next bytes of the body, or none at its end."""
    try:
        if chunk := request.content.read_nowait():
            return chunk
        limits = get_limits(snapshot)
        async with asyncio.timeout(limits.idle_timeout_seconds):
            return await request.content.readany()
    except TimeoutError:
        raise ApiError(
            ErrorCode.BODY_TIMEOUT, "no bytes arrived for limits.idle_timeout_seconds"
        ) from None
    except (ConnectionError, HttpProcessingError, web.RequestPayloadError):
        raise ApiError(ErrorCode.TRUNCATED_BODY, "the body ended early") from None


def check_idempotency_key(name: str, key: str) -> None:
    if not key.isprintable() or len(key.encode()) > messages.MAX_IDEMPOTENCY_KEY_BYTES:
        raise InvalidInputError(
            f"{name} must be printable and have at most {messages.MAX_IDEMPOTENCY_KEY_BYTES} bytes"
        )


async def _shield_from_disconnect(step: Coroutine[Any, Any, Result]) -> Result:
    """Cancellation would end the session, which a client that reconnects wants to continue."""
    return await asyncio.shield(spawn_task(step))


def _create_outcome_response(outcome: UploadOutcome) -> web.Response:
    if outcome.receipt is None:
        return create_json_response(outcome.progress, 202)
    return create_json_response(msgspec.Raw(outcome.receipt), 200 if outcome.is_retry else 201)
