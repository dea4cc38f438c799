"""The routes that receive uploads, in one request or in several."""

import asyncio
import hashlib
import secrets
from collections.abc import Coroutine, Mapping
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError

from petrel.metadata.attempts import UploadRequest
from petrel.metadata.rounds import get_limits, get_newest_round
from petrel.protocol import messages
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.upload_body import CODES_MEDIA_TYPE
from petrel.server.blobs.receipts import compute_key_digest
from petrel.server.concurrency import spawn_task
from petrel.server.http import digests
from petrel.server.http.access import LIMITS, Caller
from petrel.server.http.admission import accept_body
from petrel.server.http.messages import CONTEXT, create_json_response, get_integer, get_required
from petrel.server.peer.methods import ResumeRequest, UploadOutcome
from petrel.server.upload.attempt_budget import AttemptBudget
from petrel.server.upload.session import BodyDescription, UploadSession

ATTEMPT_BUDGET = web.AppKey("attempt_budget", AttemptBudget)


async def put_upload(request: web.Request, caller: Caller) -> web.Response:
    gateway = request.app[CONTEXT].gateway
    session = await _start_upload(request, caller, request.content_length)
    try:
        accept_body(request, is_stored=session.pipeline is not None)
        while chunk := await _read_chunk(request):
            await gateway.append_chunk(session, session.offset, chunk, is_last=False)
        commit = gateway.append_chunk(session, session.offset, b"", is_last=True)
        return _create_outcome_response(await _shield_from_disconnect(commit))
    finally:
        if not session.is_busy:
            session.end()


async def create_upload(request: web.Request, caller: Caller) -> web.Response:
    length = get_integer(request.headers, messages.UPLOAD_LENGTH_HEADER, 1)
    session = await _start_upload(request, caller, length)
    if session.saved_round is None:
        return create_json_response(session.get_progress(), 201)
    session.end()
    receipt = await request.app[CONTEXT].receipts.get_receipt(caller.name, session.saved_round)
    return create_json_response(msgspec.Raw(receipt.encode_for_retry()))


async def get_progress(request: web.Request, caller: Caller) -> web.Response:
    query = ResumeRequest(caller.name, request.match_info["upload_id"], None)
    outcome = await request.app[CONTEXT].resumption.resume_upload(
        _find_gateway(request, caller), query
    )
    return create_json_response(outcome.progress)


async def continue_upload(request: web.Request, caller: Caller) -> web.Response:
    resumption, upload_id = request.app[CONTEXT].resumption, request.match_info["upload_id"]
    offset = get_integer(request.headers, messages.UPLOAD_OFFSET_HEADER)
    declared_sha256 = digests.parse_digest(request.headers, digests.CONTENT_DIGEST)
    if digests.REPR_DIGEST in request.headers:
        raise ApiError(
            ErrorCode.INVALID_REQUEST,
            f"{digests.REPR_DIGEST} belongs on the POST; a PATCH takes {digests.CONTENT_DIGEST}",
        )
    gateway_index = _find_gateway(request, caller)
    outcome = await resumption.resume_upload(
        gateway_index, ResumeRequest(caller.name, upload_id, None)
    )
    length = outcome.progress.length
    if offset != outcome.progress.offset:
        raise ApiError(
            ErrorCode.OFFSET_MISMATCH, f"the offset is {offset}; expected {outcome.progress.offset}"
        )
    if offset + (request.content_length or 0) > length:
        raise ApiError(ErrorCode.BODY_TOO_LARGE, f"the body goes past Upload-Length = {length}")
    accept_body(request, is_stored=True)
    content_id = None if declared_sha256 is None else secrets.token_hex(8)
    content_hash, is_complete = hashlib.sha256(), False
    while not is_complete:
        chunk = await _read_chunk(request)
        if offset + len(chunk) == length:
            chunk += await _read_chunk(request)  # Surplus bytes must prevent the commit.
        is_complete = not chunk or request.content.at_eof() or offset + len(chunk) == length
        if declared_sha256 is not None:
            content_hash.update(chunk)
            if is_complete:
                digests.check_content_digest(declared_sha256, content_hash.hexdigest())
        elif not chunk:
            break
        step = ResumeRequest(caller.name, upload_id, offset, content_id, is_complete)
        outcome = await _shield_from_disconnect(
            resumption.resume_upload(gateway_index, step, chunk)
        )
        offset += len(chunk)
    return _create_outcome_response(outcome)


def get_idempotency_key(values: Mapping[str, str], name: str) -> str:
    key = get_required(values, name)
    if not key.isprintable() or len(key.encode()) > messages.MAX_IDEMPOTENCY_KEY_BYTES:
        raise ApiError(
            ErrorCode.INVALID_REQUEST,
            f"{name} must be printable and have at most {messages.MAX_IDEMPOTENCY_KEY_BYTES} bytes",
        )
    return key


async def _start_upload(request: web.Request, caller: Caller, length: int | None) -> UploadSession:
    context = request.app[CONTEXT]
    round_number = get_integer(request.match_info, "round", 1)
    key = get_idempotency_key(request.headers, messages.IDEMPOTENCY_KEY_HEADER)
    proxy_set_id = context.directory.config.proxy_set.id
    if get_required(request.headers, messages.PROXY_SET_HEADER) != proxy_set_id:
        raise ApiError(
            ErrorCode.PROXY_SET_MISMATCH,
            f"{messages.PROXY_SET_HEADER} differs; expected {proxy_set_id}",
        )
    sha256 = digests.get_upload_digest(request.headers, has_content=request.method == "PUT")
    body = BodyDescription(request.content_type, length, sha256)
    newest = get_newest_round(context.store.snapshot)
    limit = get_limits(context.store.snapshot).attempts_per_minute
    request.app[LIMITS].attempts.consume(caller.token_sha256, limit, newest.number)
    key_digest = compute_key_digest(context.keyring, caller.name, key)
    upload = UploadRequest(caller.name, caller.token_sha256, round_number, key, key_digest)
    budget = request.app[ATTEMPT_BUDGET]
    # A .npy body cannot be smaller than its cells, even if its length is unknown.
    is_codes = body.media_type == CODES_MEDIA_TYPE
    body_length = length or (0 if is_codes else context.gateway.max_body_size)
    budget.check_attempt(caller.name, body_length, None)
    session = await context.gateway.start_upload(upload, body)
    try:
        if session.pipeline is not None:
            budget.check_attempt(caller.name, body_length, session.attempt_id)
    except ApiError:
        session.end()
        raise
    return session


def _find_gateway(request: web.Request, caller: Caller) -> int:
    context, round_number = request.app[CONTEXT], get_integer(request.match_info, "round", 1)
    upload_id = request.match_info["upload_id"]
    return context.resumption.find_gateway(
        context.store.snapshot, round_number, caller.name, upload_id
    )


async def _read_chunk(request: web.Request) -> bytes:
    """Return the next bytes of the body, or none at its end."""
    try:
        if chunk := request.content.read_nowait():
            return chunk
        limits = get_limits(request.app[CONTEXT].store.snapshot)
        async with asyncio.timeout(limits.idle_timeout_seconds):
            return await request.content.readany()
    except TimeoutError:
        raise ApiError(
            ErrorCode.BODY_TIMEOUT, "no bytes arrived for limits.idle_timeout_seconds"
        ) from None
    except (ConnectionError, HttpProcessingError, web.RequestPayloadError):
        raise ApiError(ErrorCode.TRUNCATED_BODY, "the body ended early") from None


async def _shield_from_disconnect(step: Coroutine[Any, Any, UploadOutcome]) -> UploadOutcome:
    """Cancellation would end the session, which a client that reconnects wants to continue."""
    return await asyncio.shield(spawn_task(step))


def _create_outcome_response(outcome: UploadOutcome) -> web.Response:
    if outcome.receipt is None:
        return create_json_response(outcome.progress, 202)
    return create_json_response(msgspec.Raw(outcome.receipt), 200 if outcome.is_retry else 201)
