"""Addresses and nodes that never answer cost a call one timeout, however many they are."""

import socket
from contextlib import ExitStack, suppress

import pytest
from msgspec.structs import replace

from petrel.client.errors import TransportError
from petrel.client.network import transport
from petrel.client.network.endpoint import create_pool, create_tls_context
from petrel.client.network.transport import Transport


@pytest.fixture
def cleanup():
    with ExitStack() as stack:
        yield stack


@pytest.mark.timeout(100)
def test_silent_first_address_does_not_delay_the_next(cleanup, monkeypatch):
    """The kernel drops the handshakes of a socket with a full backlog, for over 100 s."""
    silent = cleanup.enter_context(socket.create_server(("127.0.0.2", 0), backlog=0))
    port = silent.getsockname()[1]
    with suppress(TimeoutError):
        while True:
            cleanup.enter_context(socket.create_connection(("127.0.0.2", port), 0.2))
    cleanup.enter_context(socket.create_server(("127.0.0.3", port)))
    getaddrinfo = socket.getaddrinfo

    def resolve_name(host, *arguments):
        addresses = ["127.0.0.2", "127.0.0.3"] if host == "node.invalid" else [host]
        return [each for address in addresses for each in getaddrinfo(address, *arguments)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    pool = create_pool(None, create_tls_context("", None)).connection_from_host(
        "node.invalid", port
    )
    connection = pool.ConnectionCls("node.invalid", port, timeout=3600)
    cleanup.callback(connection.close)
    connection.connect()
    assert connection.sock.getpeername()[0] == "127.0.0.3"


@pytest.mark.parametrize("has_live_node", [False, True])
def test_remaining_endpoints_are_probed_at_once_after_the_deadline(
    credentials, cleanup, monkeypatch, has_live_node
):
    servers = [cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(8)]
    urls = [f"https://127.0.0.1:{server.getsockname()[1]}" for server in servers]
    live_url, tried_urls = credentials.endpoints[0], []
    # The live node gets 30 s for its probe.
    stall_seconds = 0.1
    monkeypatch.setattr(transport, "MIN_STALL_SECONDS", stall_seconds)
    monkeypatch.setattr(transport, "STALL_GROWTH_FACTOR", 150 if has_live_node else 1.5, False)
    endpoints = [*urls, live_url] if has_live_node else urls
    sender = Transport(replace(credentials, endpoints=endpoints), retry_seconds=0)
    sender.endpoints.sort(key=lambda endpoint: endpoint.url == live_url)

    def send_request(endpoint):
        tried_urls.append(endpoint.url)
        return sender.send_once(endpoint, "GET", "/v1/site")

    with sender:
        if has_live_node:
            sender.call_with_retries(send_request)
            assert tried_urls[1:] == [live_url]
        else:
            with pytest.raises(TransportError) as raised:
                sender.call_with_retries(send_request)
            assert all(url in str(raised.value) for url in urls)
            assert (len(tried_urls), sender.stall_seconds) == (1, stall_seconds)
