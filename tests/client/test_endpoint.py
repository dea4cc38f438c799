"""What the client sends to a proxy, as a local socket receives it."""

import base64
import socket
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

import pytest

from petrel.client.endpoint import Endpoint, create_tls_context
from petrel.client.errors import TransportError


def refuse_tunnel(listener):
    connection, _ = listener.accept()
    with connection, connection.makefile("rb") as stream:
        lines = list(iter(lambda: stream.readline().strip(), b""))
        connection.sendall(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
    return lines


@pytest.mark.parametrize("password", ["p@ss:word", "Straße", "10€"])
@pytest.mark.parametrize("is_quoted", [False, True])
def test_proxy_password_is_sent_as_the_bytes_of_the_url(monkeypatch, password, is_quoted):
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        listener.settimeout(60)
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        text = quote(password) if is_quoted else password
        monkeypatch.setenv("https_proxy", f"http://engineer:{text}@{address}")
        monkeypatch.setenv("no_proxy", "")
        endpoint = Endpoint(f"https://{address}", "token", create_tls_context("", None))
        request_lines = pool.submit(refuse_tunnel, listener)
        with pytest.raises(TransportError, match="407"):
            endpoint.fetch_response(
                "GET", "/healthz", connect_timeout_seconds=60, read_timeout_seconds=60
            )
    encoded = base64.b64encode(f"engineer:{password}".encode())
    assert b"proxy-authorization: Basic " + encoded in request_lines.result()
