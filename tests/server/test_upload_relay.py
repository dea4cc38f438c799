"""A relayed request is read while its previous bytes are in transit."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

import pytest

from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.messages import UploadProgress
from petrel.server.http.frontend import upload_relay
from petrel.server.http.frontend.messages import ResumedContent
from petrel.server.http.frontend.upload_bodies import UploadReceiver
from petrel.server.http.frontend.upload_relay import ReadAheadBudget, UploadRelay
from petrel.server.methods.uploads import ResumeRequest, UploadOutcome

READ_BYTES = 2**17
ROUND_TRIP_SECONDS = 0.125


class DistantWriter:
    """Each call takes ROUND_TRIP_SECONDS and `step_seconds` on the clock `now`."""

    def __init__(self, length, step_seconds=0):
        self.length, self.step_seconds = length, step_seconds
        self.chunks, self.relay_seconds, self.now = [], 0, 0

    async def resume_upload(self, gateway_index, request, chunk):
        self.relay_seconds += request.relay_seconds
        await asyncio.sleep(0)
        self.now += ROUND_TRIP_SECONDS
        if request.offset is not None:
            assert request.offset == sum(map(len, self.chunks))
            self.chunks.append(chunk)
            self.now += self.step_seconds
        wait_seconds = self.relay_seconds + self.step_seconds * len(self.chunks)
        offset = sum(map(len, self.chunks))
        return UploadOutcome(UploadProgress("id", offset, self.length, wait_seconds=wait_seconds))


async def relay_chunks(monkeypatch, chunks, step_seconds=0):
    writer, unread = DistantWriter(sum(map(len, chunks)), step_seconds), list(chunks)
    monkeypatch.setattr(upload_relay, "time", SimpleNamespace(monotonic=lambda: writer.now))
    content = SimpleNamespace(at_eof=lambda: not unread)

    async def read_chunk(idle_timeout_seconds):
        return unread.pop(0) if unread else b""

    source = SimpleNamespace(
        request=SimpleNamespace(content=content, content_length=writer.length),
        accept_body=lambda is_stored: None,
        read_chunk=read_chunk,
    )
    receiver = UploadReceiver(SimpleNamespace(has_attempt=lambda _: False), writer)
    await receiver.receive_content(source, ResumedContent("site", "id", 1, 0, None), 60)
    await asyncio.sleep(0)
    assert b"".join(writer.chunks) == b"".join(chunks)
    return writer


@pytest.mark.parametrize("step_seconds", [0, 2])
async def test_each_call_carries_what_arrived_during_the_previous_one(monkeypatch, step_seconds):
    chunks = [bytes([index]) * READ_BYTES for index in range(81)]
    writer = await relay_chunks(monkeypatch, chunks, step_seconds)
    assert list(map(len, writer.chunks)) == [READ_BYTES, 2**22, 2**22, 2**21]
    assert writer.relay_seconds == 5 * ROUND_TRIP_SECONDS


async def test_tiny_request_adds_no_wait(monkeypatch):
    assert (await relay_chunks(monkeypatch, [b"a", b"b"])).relay_seconds == 0


async def test_relay_keeps_to_the_budget_and_returns_it_after_a_failure():
    budget, free_sizes = ReadAheadBudget(2 * READ_BYTES), []

    async def call_writer(request, chunk):
        await asyncio.sleep(0)
        free_sizes.append(budget.free_bytes)
        raise ApiError(ErrorCode.OFFSET_MISMATCH, "injected")

    async def read_source():
        return bytes(READ_BYTES)

    with closing(UploadRelay(read_source, call_writer, budget)) as relay, pytest.raises(ApiError):
        await relay.resume_upload(ResumeRequest("site", "id", 0), await relay.read_chunk())
    assert (free_sizes, budget.free_bytes) == ([0], 2 * READ_BYTES)
