"""The end of an upload's session in the worker that writes it."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from petrel.protocol.errors import ApiError, ErrorCode, ErrorRecord, NotDurableError
from petrel.server.upload.messages import AttemptPlan, BodyDescription
from petrel.server.upload.session import UploadSession

PLAN = AttemptPlan("attempt", "site", BodyDescription("", None, None), 100, 0, None)
CLOSED = ErrorRecord(ErrorCode.ROUND_CLOSED, "first")


class CountingPipeline:
    close_count = 0

    def close(self):
        self.close_count += 1


async def test_aborted_upload_releases_its_pipeline_once_and_never_stores_again():
    pipeline, causes = CountingPipeline(), []
    session = UploadSession(PLAN, pipeline, causes.append)
    await session.stop_storing()
    async with session.continue_at(0):
        await session.add_chunk(b"only hashed")
    session.end()
    session.end()
    assert (pipeline.close_count, session.offset, causes) == (1, 11, [None])


async def test_ended_upload_keeps_its_first_error():
    session = UploadSession(PLAN, None, lambda cause: None)
    session.end(CLOSED)
    session.end()
    with pytest.raises(ApiError, match="first"):
        async with session.continue_at(0):
            pass


async def test_gateway_ends_an_upload_only_after_the_chunk_in_progress():
    pipeline = CountingPipeline()
    session = UploadSession(PLAN, pipeline, lambda cause: None)
    async with session.continue_at(0):
        ending = asyncio.create_task(session.end_after_chunk(CLOSED))
        await asyncio.sleep(0)
        assert pipeline.close_count == 0
    await ending
    assert pipeline.close_count == 1


async def test_failed_chunk_ends_the_upload_and_reports_its_cause():
    causes = []
    session = UploadSession(PLAN, None, causes.append)
    with pytest.raises(NotDurableError):
        async with session.continue_at(0):
            raise NotDurableError("too few holders")
    assert causes == [ErrorCode.NOT_DURABLE]


@pytest.mark.parametrize(("step_seconds", "expected_seconds"), [(0.0001, 0), (0.01, 1)])
async def test_only_slow_chunks_count_as_a_delay(monkeypatch, step_seconds, expected_seconds):
    clock = SimpleNamespace(monotonic=itertools.count(step=step_seconds).__next__)
    monkeypatch.setattr("petrel.server.upload.session.time", clock)
    session = UploadSession(PLAN, None, lambda cause: None)
    for offset in range(100):
        async with session.continue_at(offset):
            await session.add_chunk(b"x")
    assert session.get_progress().wait_seconds == expected_seconds
