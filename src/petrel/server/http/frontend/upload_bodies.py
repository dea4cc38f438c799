"""Passing a request's body to the writer of its attempt, which is usually in the same worker."""

import asyncio
import hashlib
import secrets
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import closing
from functools import partial
from typing import Any, TypeVar

from petrel.protocol.errors import ApiError, ErrorCode
from petrel.rpc.tasks import spawn_task
from petrel.server.http import digests
from petrel.server.http.frontend.messages import ResumedContent, ResumeRoutes
from petrel.server.http.frontend.open_request import OpenRequest
from petrel.server.http.frontend.upload_relay import ReadAheadBudget, UploadRelay
from petrel.server.methods.uploads import ResumeRequest, UploadOutcome
from petrel.server.upload.writer import AttemptWriter

Result = TypeVar("Result")


class UploadReceiver:
    """Its methods raise ApiError."""

    def __init__(self, writer: AttemptWriter, router: ResumeRoutes) -> None:
        self._writer = writer
        self._router = router
        self._read_ahead_budget = ReadAheadBudget()

    async def receive_body(
        self, source: OpenRequest, attempt_id: str, idle_timeout_seconds: float
    ) -> UploadOutcome:
        """Receive the whole body of an attempt of this worker."""
        writer, session = self._writer, self._writer.get_session(attempt_id)
        source.accept_body(is_stored=session.pipeline is not None)
        while chunk := await source.read_chunk(idle_timeout_seconds):
            await writer.append_chunk(session, session.offset, chunk, is_last=False)
        commit = writer.append_chunk(session, session.offset, b"", is_last=True)
        return await _shield_from_disconnect(commit)

    async def receive_content(
        self, source: OpenRequest, content: ResumedContent, idle_timeout_seconds: float
    ) -> UploadOutcome:
        """Append the request's content to a resumable upload of any worker or node."""
        # A lost connection still ends the call, because its next read fails.
        return await _shield_from_disconnect(
            self._route_content(source, content, idle_timeout_seconds)
        )

    async def _route_content(
        self, source: OpenRequest, content: ResumedContent, idle_timeout_seconds: float
    ) -> UploadOutcome:
        read_chunk = partial(source.read_chunk, idle_timeout_seconds)
        if self._writer.has_attempt(content.upload_id):
            return await self._append_content(
                source, content, read_chunk, self._writer.resume_upload
            )
        call_writer = partial(self._router.resume_upload, content.gateway_index)
        with closing(UploadRelay(read_chunk, call_writer, self._read_ahead_budget)) as relay:
            return await self._append_content(
                source, content, relay.read_chunk, relay.resume_upload
            )

    async def _append_content(
        self,
        source: OpenRequest,
        content: ResumedContent,
        read_chunk: Callable[[], Awaitable[bytes]],
        resume_upload: Callable[[ResumeRequest, bytes], Awaitable[UploadOutcome]],
    ) -> UploadOutcome:
        site_name, upload_id, _, offset, declared_sha256 = content
        outcome = await resume_upload(ResumeRequest(site_name, upload_id, None), b"")
        length = outcome.progress.length
        if offset != outcome.progress.offset:
            raise ApiError(
                ErrorCode.OFFSET_MISMATCH,
                f"the offset is {offset}; expected {outcome.progress.offset}",
            )
        if offset + (source.request.content_length or 0) > length:
            raise ApiError(ErrorCode.BODY_TOO_LARGE, f"the body goes past Upload-Length = {length}")
        source.accept_body(is_stored=True)
        content_id = None if declared_sha256 is None else secrets.token_hex(8)
        content_hash, is_complete = hashlib.sha256(), False
        while not is_complete:
            chunk = await read_chunk()
            if offset + len(chunk) == length:
                # Surplus bytes must prevent the commit.
                chunk += await read_chunk()
            is_at_end = source.request.content.at_eof() or offset + len(chunk) == length
            is_complete = not chunk or is_at_end
            if declared_sha256 is not None:
                content_hash.update(chunk)
                if is_complete:
                    digests.check_content_digest(declared_sha256, content_hash.hexdigest())
            elif not chunk:
                break
            step = ResumeRequest(site_name, upload_id, offset, content_id, is_complete)
            outcome = await resume_upload(step, chunk)
            offset += len(chunk)
        return outcome


async def _shield_from_disconnect(step: Coroutine[Any, Any, Result]) -> Result:
    """Cancellation would end the session, which a client that reconnects wants to continue."""
    return await asyncio.shield(spawn_task(step))
