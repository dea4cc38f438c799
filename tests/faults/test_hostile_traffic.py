"""A hostile client must not damage the event loop that it shares with the recording clients."""

import asyncio
import ssl
from types import SimpleNamespace

from petrel.simulation.local_cluster import LocalCluster
from tests.faults.clients.hostile_traffic import _hold_unread_connection


async def test_cancellation_after_the_handshake_closes_no_socket_of_a_live_transport(
    tmp_path, monkeypatch
):
    complete_handshake, transports = asyncio.sslproto.SSLProtocol._on_handshake_complete, []

    def complete_and_cancel(protocol, error):
        complete_handshake(protocol, error)
        transports.append(protocol._transport)
        task.cancel()

    async def is_transport_consistent():
        try:
            await _hold_unread_connection(sender, "site")
        except asyncio.CancelledError:
            [transport] = transports
            return transport.is_closing() or transport.get_extra_info("socket").fileno() >= 0

    monkeypatch.setattr(asyncio.sslproto.SSLProtocol, "_on_handshake_complete", complete_and_cancel)
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        credentials = cluster.admin_credentials
        context = ssl.create_default_context(cadata=credentials.ca_certificate)
        sender = SimpleNamespace(
            deployment=SimpleNamespace(endpoints=credentials.endpoints, site_tokens={"site": ""}),
            choose_node=lambda: 0,
            progress=SimpleNamespace(latest_version=1),
            recorder=SimpleNamespace(ssl_context=context),
        )
        task = asyncio.create_task(is_transport_consistent())
        assert await task
