"""A poll's manifest is sent ahead of a large patch."""

import random
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp.test_utils import make_mocked_request

from petrel.protocol.errors import UnavailableError
from petrel.server.http.frontend import open_request
from petrel.server.http.frontend.messages import FileRange, Response
from petrel.server.listener.connection import BULK_WRITE_BYTES
from petrel.server.listener.tls import TLS_RECORD_BYTES


def create_source(write_size, blocks):
    writer = AsyncMock(write=AsyncMock(side_effect=blocks.append), send_headers=Mock())
    connection = Mock(get_write_size=lambda: write_size, get_account=AsyncMock)
    return open_request.OpenRequest(make_mocked_request("GET", "/", writer=writer), connection)


@pytest.mark.parametrize(
    ("write_size", "prefix_size", "patch_size", "expected_pause_offsets"),
    [
        (BULK_WRITE_BYTES, 900, 3 * BULK_WRITE_BYTES, [900]),
        (TLS_RECORD_BYTES, 40_000, BULK_WRITE_BYTES + 1, [40_000]),
        (BULK_WRITE_BYTES, 900, BULK_WRITE_BYTES, []),
        (BULK_WRITE_BYTES, 0, 3 * BULK_WRITE_BYTES, []),
    ],
)
async def test_only_a_large_patch_pauses_after_the_prefix(
    monkeypatch, write_size, prefix_size, patch_size, expected_pause_offsets
):
    content = memoryview(random.Random(0).randbytes(prefix_size + patch_size))
    blocks, pause_offsets = [], []
    sleep = AsyncMock(side_effect=lambda _: pause_offsets.append(sum(map(len, blocks))))
    monkeypatch.setattr(open_request, "asyncio", Mock(wraps=open_request.asyncio, sleep=sleep))
    file = FileRange("key", 0, len(content), prefix_size)
    read_block = AsyncMock(side_effect=lambda offset: content[offset:])
    await create_source(write_size, blocks).stream_range(Response(200, []), file, read_block, 3600)
    assert b"".join(blocks) == content
    assert pause_offsets == expected_pause_offsets


async def test_unreadable_patch_raises_before_the_prefix_is_sent():
    blocks, file = [], FileRange("key", 0, 3 * BULK_WRITE_BYTES, 900)
    source = create_source(BULK_WRITE_BYTES, blocks)
    read_block = AsyncMock(side_effect=UnavailableError("no node has the patch"))
    with pytest.raises(UnavailableError):
        await source.stream_range(Response(200, []), file, read_block, 3600)
    assert (blocks, source.streamed_response) == ([], None)
