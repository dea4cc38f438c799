"""Responses that the tested etcd releases do not produce, from a local HTTP server."""

import asyncio
import ssl
import time

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from petrel.etcd.client import EtcdClient, EtcdError


@pytest.mark.parametrize(
    "body",
    [b" " * (2**24 + 1), b'{"result": {"events', b'{"error": {"message": "no leader"}}\n'],
    ids=["above_line_limit", "truncated", "error"],
)
async def test_unreadable_watch_response_raises_the_error_that_reloads_the_mirror(body):
    async def send_body(request):
        return web.Response(body=body)

    async with RawTestServer(send_body) as server:
        client = EtcdClient(str(server.make_url("")), ssl.create_default_context())
        try:
            with pytest.raises(EtcdError):
                await anext(client.watch_prefix("/", 1))
        finally:
            await client.close()


async def test_cancellation_that_coincides_with_the_timeout_is_not_lost():
    """After a pause both are due at once. A loop that retries on EtcdError would never end."""
    has_request = asyncio.Event()

    async def withhold_response(request):
        has_request.set()
        await asyncio.Future()

    async with RawTestServer(withhold_response) as server:
        client = EtcdClient(str(server.make_url("")), ssl.create_default_context())
        call = asyncio.create_task(client.call("kv/range", {}, timeout_seconds=1))
        await has_request.wait()
        asyncio.get_running_loop().call_later(1, call.cancel)
        time.sleep(1.1)
        await asyncio.wait([call])
        await client.close()
    assert call.cancelled()
