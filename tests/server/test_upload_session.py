"""The state transitions of an upload on its gateway."""

import asyncio
import hashlib
import random

import pytest

from petrel.protocol.errors import ApiError, ErrorCode
from petrel.server.batch_executor import BatchExecutor
from petrel.server.concurrency import run_hashing
from petrel.server.upload.body_hasher import BodyHasher
from petrel.server.upload.session import BodyDescription, UploadSession
from petrel.server.upload.states import Aborted, Storing, VerifyingRetry


class CountingPipeline:
    close_count = 0

    def close(self):
        self.close_count += 1


@pytest.fixture
def session():
    return UploadSession("attempt", None, BodyDescription("", None, None), 100, BodyHasher())


async def test_aborted_upload_releases_its_pipeline_once_and_never_stores_again(session):
    pipeline = CountingPipeline()
    session.change_state(Storing(0, pipeline))
    session.change_state(Aborted())
    with pytest.raises(ValueError, match="from Aborted to Storing"):
        session.change_state(Storing(0, pipeline))
    async with session.continue_at(0):
        await session.add_chunk(b"only hashed")
    session.end()
    assert (pipeline.close_count, session.offset) == (1, 11)


async def test_ended_upload_keeps_its_first_error(session):
    session.change_state(VerifyingRetry(3))
    session.end(ApiError(ErrorCode.ROUND_CLOSED, "first"))
    session.end()
    with pytest.raises(ApiError, match="first"):
        async with session.continue_at(0):
            pass


@pytest.mark.parametrize("has_executor", [False, True])
async def test_concurrent_bodies_are_hashed_in_the_order_of_their_chunks(has_executor):
    executor = BatchExecutor(run_hashing, 1) if has_executor else None

    async def check_body(seed):
        generator, hasher = random.Random(seed), BodyHasher(executor)
        chunks = [generator.randbytes(generator.randrange(10_000)) for _ in range(100)]
        for chunk in chunks:
            await hasher.add_chunk(chunk)
        assert await hasher.compute_digest() == hashlib.sha256(b"".join(chunks)).hexdigest()

    await asyncio.gather(*map(check_body, range(5)))
