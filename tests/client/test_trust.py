"""Which proxy and which certificates the client accepts, and what it says about the others."""

import select
import socket
import ssl
import threading
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from urllib3.util import parse_url

from petrel.client.endpoint import Endpoint, create_tls_context
from petrel.client.errors import TransportError
from petrel.client.proxies import get_proxy_url
from petrel.provisioning.certificates import Authority

CLUSTER_CA, SYSTEM_CA = Authority.create("cluster"), Authority.create("system")
TIMEOUT_SECONDS = 60


class Handler(BaseHTTPRequestHandler):
    """Answers as a node does, or tunnels to a local port as a forward proxy does."""

    def do_GET(self):
        self.send_response(204)
        self.end_headers()

    def do_CONNECT(self):
        port = int(self.path.rpartition(":")[2])
        with socket.create_connection(("127.0.0.1", port)) as upstream, suppress(OSError):
            self.send_response(200)
            self.end_headers()
            peers = {self.connection: upstream, upstream: self.connection}
            while ready := select.select(list(peers), [], [], TIMEOUT_SECONDS)[0]:
                if not (data := ready[0].recv(2**16)):
                    return
                peers[ready[0]].sendall(data)

    def log_message(self, *arguments):
        pass


@pytest.fixture
def start_server(tmp_path, monkeypatch):
    (tmp_path / "system.pem").write_bytes(SYSTEM_CA.certified_key.certificate)
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "system.pem"))

    def start(authority, host="127.0.0.1", validity_days=1):
        issued = authority.issue_certificate("server", [host], validity_days, is_client=False)
        (tmp_path / "server.pem").write_bytes(issued.certificate + issued.private_key)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(tmp_path / "server.pem")
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        stack.callback(server.shutdown)
        return f"https://127.0.0.1:{server.server_port}"

    with ExitStack() as stack:
        yield start


def request_status(url):
    context = create_tls_context(CLUSTER_CA.certified_key.certificate.decode(), None)
    timeouts = dict.fromkeys(["connect_timeout_seconds", "read_timeout_seconds"], TIMEOUT_SECONDS)
    return Endpoint(url, "token", context).fetch_response("GET", "/healthz", **timeouts).status


def test_system_roots_apply_to_an_https_proxy_but_not_to_a_node(start_server, monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", start_server(SYSTEM_CA))
    assert request_status(start_server(CLUSTER_CA)) == 204
    with pytest.raises(TransportError, match=r"the TLS certificate is not trusted.*--ca-file"):
        request_status(start_server(SYSTEM_CA))


@pytest.mark.parametrize("route", ["direct", "through a proxy", "at the proxy"])
@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"host": "node.test"}, "is for 'node.test', not for the host name '127.0.0.1'"),
        ({"validity_days": -0.5}, r"has expired.*valid from 2\d{3}-.* to 2\d{3}-.*clock shows"),
    ],
)
def test_refused_certificate_is_explained(start_server, monkeypatch, route, options, message):
    faulty_url, valid_url = start_server(CLUSTER_CA, **options), start_server(CLUSTER_CA)
    is_proxy_faulty = route == "at the proxy"
    if route != "direct":
        monkeypatch.setenv("HTTPS_PROXY", faulty_url if is_proxy_faulty else valid_url)
    with pytest.raises(TransportError, match=message) as refusal:
        request_status(valid_url if is_proxy_faulty else faulty_url)
    assert "--ca-file" not in str(refusal.value)
    assert ("the proxy's TLS" in str(refusal.value)) == is_proxy_faulty


@pytest.mark.parametrize(
    ("exceptions", "host", "is_direct"),
    [
        ("localhost, 192.0.2.0/24", "192.0.2.7", True),
        ("192.0.2.0/29", "192.0.2.8", False),
        ("2001:db8::/32", "[2001:db8::1]", True),
        ("192.0.2.0/24", "node.test", False),
        ("*.Hospital.test", "node.hospital.test", True),
        ("*.hospital.test", "otherhospital.test", False),
        (".hospital.test", "node.hospital.test", True),
        ("localhost,*", "node.test", True),
    ],
)
def test_no_proxy_has_ranges_and_wildcards(monkeypatch, exceptions, host, is_direct):
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy.test:3128")
    monkeypatch.setenv("NO_PROXY", exceptions)
    assert (get_proxy_url(parse_url(f"https://{host}:8400")) is None) == is_direct
