"""The attempts whose bytes one worker writes. It reads no metadata, and decides nothing.

Invariant: the node starts each attempt in one worker, once, so no slice is encrypted twice.
"""

import time
from functools import partial

import structlog
from msgspec.structs import replace

from petrel.protocol.errors import ErrorCode, ErrorRecord
from petrel.protocol.messages import UploadProgress
from petrel.rpc.tasks import spawn_task
from petrel.server.methods.uploads import ResumeRequest, UploadOutcome
from petrel.server.upload.conversion import ConvertingPipeline
from petrel.server.upload.messages import AttemptDecisions, AttemptPlan, StoredBody, UploadActivity
from petrel.server.upload.pipeline import Pipeline, PipelineResources
from petrel.server.upload.prefix_recovery import restore_body
from petrel.server.upload.session import UploadSession, create_missing_upload_error

logger = structlog.get_logger()


class AttemptWriter:
    """Its methods raise ApiError, and UPLOAD_NOT_FOUND for an attempt that has ended."""

    def __init__(self, gateway: AttemptDecisions, resources: PipelineResources) -> None:
        self._gateway = gateway
        self._resources = resources
        self._sessions: dict[str, UploadSession] = {}

    def has_attempt(self, attempt_id: str) -> bool:
        return attempt_id in self._sessions

    def get_session(self, attempt_id: str) -> UploadSession:
        if (session := self._sessions.get(attempt_id)) is None:
            raise create_missing_upload_error()
        return session

    async def start_attempt(self, plan: AttemptPlan) -> UploadProgress:
        def report_end(cause: ErrorCode | None) -> None:
            del self._sessions[plan.attempt_id]
            spawn_task(self._gateway.record_end(plan.attempt_id, cause))

        pipeline = None
        if plan.storage is not None:
            pipeline_type = Pipeline if plan.storage.mapping is None else ConvertingPipeline
            pipeline = pipeline_type(self._resources, plan.storage, plan.body)
        session = self._sessions[plan.attempt_id] = UploadSession(plan, pipeline, report_end)
        return session.get_progress()

    async def append_chunk(
        self,
        session: UploadSession,
        offset: int,
        chunk: bytes,
        is_last: bool,
        may_advance: bool = False,
    ) -> UploadOutcome:
        """Take the bytes at `offset`; after the last ones, return the receipt.

        With `may_advance`, recovered stripes may move the offset past the chunk.
        """
        async with session.continue_at(offset):
            await session.add_chunk(chunk)
            if not is_last:
                if may_advance and session.may_recover_prefix:
                    await self._recover_prefix(session)
                return UploadOutcome(session.get_progress())
            sha256 = session.verify_digest()
            receipt, is_retry = await self._gateway.save_upload(session.plan.attempt_id, sha256)
            session.end()
            return UploadOutcome(session.get_progress(), receipt, is_retry)

    async def resume_upload(self, request: ResumeRequest, chunk: bytes) -> UploadOutcome:
        session = self.get_session(request.upload_id)
        if session.plan.site_name != request.site_name:
            raise create_missing_upload_error()
        session.add_wait(request.relay_seconds)
        if request.offset is None:
            return UploadOutcome(replace(session.get_progress(), is_busy=session.is_busy))
        session.track_content(request.content_id, request.is_content_complete)
        is_last = request.offset + len(chunk) == session.plan.body.length
        return await self.append_chunk(
            session, request.offset, chunk, is_last, may_advance=request.is_content_complete
        )

    async def finish_body(self, attempt_id: str) -> StoredBody:
        """Write the remaining fragments. The gateway calls it from within `save_upload`."""
        session = self.get_session(attempt_id)
        assert session.pipeline is not None
        return await session.pipeline.finish_body(session.priority)

    async def stop_storing(self, attempt_id: str) -> None:
        await self.get_session(attempt_id).stop_storing()

    async def end_attempt(self, attempt_id: str, error: ErrorRecord | None) -> None:
        await self.get_session(attempt_id).end_after_chunk(error)

    async def poll_sessions(self, id_prefix: str, idle_timeout_seconds: float) -> UploadActivity:
        """End one gateway's sessions that have been idle for the timeout; describe its others."""
        now = time.monotonic()
        for attempt_id, session in list(self._sessions.items()):
            if (
                attempt_id.startswith(id_prefix)
                and not session.is_busy
                and session.active_at < now - idle_timeout_seconds
            ):
                session.end()
        own = (s for attempt_id, s in self._sessions.items() if attempt_id.startswith(id_prefix))
        active = [s for s in own if s.pipeline and s.is_active(now)]
        return UploadActivity(
            self._resources.waiting_count,
            max((session.get_wait_seconds(now) for session in active), default=None),
            min((s.received_at for s in active if s.received_at), default=None),
        )

    async def _recover_prefix(self, session: UploadSession) -> None:
        plan, offset = session.plan, session.offset
        if session.pipeline is None or not session.pipeline.reader.can_restore:
            return
        assert plan.storage is not None and plan.storage.recoverable_stripe_size is not None
        session.may_recover_prefix = False
        row_count = session.pipeline.stored_row_count  # The predecessor had the same body.
        read_slices = partial(self._gateway.read_recoverable_slices, plan.attempt_id, row_count)
        reader, stripe_size = session.pipeline.reader, plan.storage.recoverable_stripe_size
        async for chunk in restore_body(read_slices, stripe_size, reader, offset):
            await session.add_chunk(chunk)
        logger.info("stripes adopted", site=plan.site_name, size=session.offset - offset)
