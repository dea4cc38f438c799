"""A fragment connection that silently loses all packets is replaced before its calls time out."""

import asyncio
import dataclasses

import pytest

from petrel.protocol.errors import UnavailableError
from petrel.rpc import client
from petrel.rpc.connection import start_connection
from petrel.rpc.methods import ConnectionKind, Empty, Method
from tests.metadata.member_cluster import create_peer_certificates
from tests.server.test_peers import (
    TIMEOUT_SECONDS,
    drop_incoming_packets,
    run_two_nodes,
    wait_until,
)

FAST_METHOD = Method(98, Empty, Empty, 2 * TIMEOUT_SECONDS, ConnectionKind.FRAGMENTS)
SLOW_METHOD = dataclasses.replace(FAST_METHOD, id=99)
ACK_TIMEOUT_SECONDS = 3


@pytest.mark.parametrize("fault", ["before-request", "after-request", None])
async def test_only_a_dropped_connection_fails_its_calls(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(client, "FRAGMENT_ACK_TIMEOUT_SECONDS", ACK_TIMEOUT_SECONDS, raising=False)
    accepted = []

    async def serve_socket(peer_socket, channel):
        dispatch = nodes[1].handlers.dispatch_request
        accepted.append(await start_connection(peer_socket, channel, dispatch))

    async def reply_late(request):
        if fault is None:
            return await asyncio.sleep(2 * ACK_TIMEOUT_SECONDS, request)
        opened = await nodes[0]._get_connection(1, ConnectionKind.FRAGMENTS)
        await wait_until(
            lambda: opened.read_tcp_info().acknowledged_byte_count >= opened.sent_byte_count
        )
        drop_incoming_packets(accepted[0])
        return await asyncio.Future()

    async with run_two_nodes(create_peer_certificates(tmp_path)) as nodes:
        nodes[1].serve_fragment_socket = serve_socket
        nodes[1].register_call(FAST_METHOD, lambda request: asyncio.sleep(0, request))
        nodes[1].register_call(SLOW_METHOD, reply_late)
        await nodes[0].call(1, FAST_METHOD, Empty())
        if fault == "before-request":
            drop_incoming_packets(accepted[0])
        if fault:
            with pytest.raises(UnavailableError, match="is disconnected"):
                await nodes[0].call(1, SLOW_METHOD, Empty())
        else:
            await nodes[0].call(1, SLOW_METHOD, Empty())
        assert await nodes[0].call(1, FAST_METHOD, Empty()) == Empty()
        for connection in accepted:
            connection.close()
