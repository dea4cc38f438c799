"""The state transitions of an upload on its gateway."""

import pytest

from petrel.protocol.errors import ApiError, ErrorCode
from petrel.server.upload.session import BodyDescription, UploadSession
from petrel.server.upload.states import Aborted, Storing, VerifyingRetry


class CountingPipeline:
    close_count = 0

    def close(self):
        self.close_count += 1


@pytest.fixture
def session():
    return UploadSession("attempt", None, BodyDescription("", None, None), 100)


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
