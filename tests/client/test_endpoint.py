"""What the client sends to a proxy, as a local socket receives it."""

import base64
import socket
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

import pytest
from urllib3.util import parse_url

from petrel.client.errors import TransportError
from petrel.client.network.endpoint import Endpoint, create_tls_context
from petrel.client.network.proxies import get_proxy_url
from petrel.protocol.credentials import CredentialsError


def refuse_tunnel(listener, status=b"407 Proxy Authentication Required"):
    connection, _ = listener.accept()
    with connection, connection.makefile("rb") as stream:
        lines = list(iter(lambda: stream.readline().strip(), b""))
        connection.sendall(b"HTTP/1.1 %b\r\n\r\n" % status)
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


@pytest.mark.parametrize(("status", "is_permanent"), [(403, True), (407, True), (408, False)])
def test_only_a_timeout_of_the_tunnel_is_retried(monkeypatch, status, is_permanent):
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        listener.settimeout(60)
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        monkeypatch.setenv("https_proxy", f"http://{address}")
        monkeypatch.setenv("no_proxy", "")
        endpoint = Endpoint(f"https://{address}", "token", create_tls_context("", None))
        pool.submit(refuse_tunnel, listener, b"%d Refused" % status)
        with pytest.raises(TransportError, match=f"{status} Refused") as error:
            endpoint.fetch_response(
                "GET", "/healthz", connect_timeout_seconds=60, read_timeout_seconds=60
            )
    assert error.value.is_permanent == is_permanent


def test_proxy_url_with_a_backslash_is_refused(monkeypatch):
    monkeypatch.setenv("https_proxy", r"http://DOMAIN\engineer:secret@127.0.0.1:3128")
    monkeypatch.setenv("no_proxy", "")
    with pytest.raises(CredentialsError, match="%5C") as error:
        get_proxy_url(parse_url("https://127.0.0.1"))
    assert "secret" not in str(error.value)


@pytest.mark.parametrize("delimiter", "#/?")
@pytest.mark.parametrize("password", ["2024{}secret", "secret{}2024"])
def test_proxy_password_with_a_delimiter_is_refused(monkeypatch, password, delimiter):
    monkeypatch.setenv("https_proxy", f"http://engineer:{password.format(delimiter)}@127.0.0.1")
    monkeypatch.setenv("no_proxy", "")
    with pytest.raises(CredentialsError, match="%23") as error:
        get_proxy_url(parse_url("https://127.0.0.1"))
    assert "secret" not in str(error.value)
