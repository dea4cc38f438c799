"""Responses that the tested etcd releases do not produce, from a local HTTP server."""

import ssl

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from petrel.metadata.etcd_client import EtcdClient, EtcdError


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
