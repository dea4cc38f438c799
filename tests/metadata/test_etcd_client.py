"""Responses that the tested etcd releases do not produce, from a local HTTP server."""

import asyncio
import ssl
import time
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from petrel.etcd.client import READ_INDEX_STALL_SECONDS, EtcdClient, EtcdError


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


async def test_reads_use_the_log_while_the_read_index_may_be_blocked(monkeypatch):
    methods = []

    class ClientAfterElection(EtcdClient):
        async def _send_request(self, method, *_):
            if method == "maintenance/status":
                return {"version": "3.4.16"}
            methods.append(method)
            if len(methods) == 1:
                raise EtcdError("etcdserver: leader changed")
            return {"header": {"revision": "7"}}

    client = ClientAfterElection("https://localhost", ssl.create_default_context())
    with pytest.raises(EtcdError):
        await client.get_revision()
    assert [await client.get_revision() for _ in range(2)] == [7, 7]
    later = SimpleNamespace(monotonic=lambda: time.monotonic() + READ_INDEX_STALL_SECONDS)
    monkeypatch.setattr("petrel.etcd.client.time", later)
    await client.get_revision()
    await client.close()
    assert methods == ["kv/range", "kv/deleterange", "kv/deleterange", "kv/range"]
