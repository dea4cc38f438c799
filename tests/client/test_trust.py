"""Which proxy and which certificates the client accepts, and what it says about the others."""

import select
import socket
import ssl
import threading
from contextlib import ExitStack, suppress
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from ipaddress import ip_address

import numpy as np
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from urllib3.util import parse_url

from petrel.client.errors import TransportError
from petrel.client.network.endpoint import Endpoint, create_tls_context
from petrel.client.network.proxies import get_proxy_url
from petrel.provisioning.certificates import Authority
from tests.client.network import SiteShell, create_predictions, wait_for_process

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

    def start(authority, host="127.0.0.1", validity_days=1, pem=None):
        if pem is None:
            issued = authority.issue_certificate("server", [host], validity_days, is_client=False)
            pem = issued.certificate + issued.private_key
        (tmp_path / "server.pem").write_bytes(pem)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(tmp_path / "server.pem")
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        stack.callback(server.shutdown)
        return f"https://127.0.0.1:{server.server_port}"

    with ExitStack() as stack:
        yield start


def request_status(url, ca_file=None):
    context = create_tls_context(CLUSTER_CA.certified_key.certificate.decode(), ca_file)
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
        ("a.test b.test", "b.test", True),
        ("b.test", "ab.test", False),
    ],
)
def test_no_proxy_has_ranges_and_wildcards(monkeypatch, exceptions, host, is_direct):
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy.test:3128")
    monkeypatch.setenv("NO_PROXY", exceptions)
    assert (get_proxy_url(parse_url(f"https://{host}:8400")) is None) == is_direct


@pytest.mark.parametrize(("url", "is_direct"), [("b.test", True), ("b.test:8400", False)])
def test_no_proxy_matches_the_default_port(monkeypatch, url, is_direct):
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy.test:3128")
    monkeypatch.setenv("NO_PROXY", "b.test:443")
    assert (get_proxy_url(parse_url(f"https://{url}")) is None) == is_direct


def issue_plain_certificate(name, issuer=None, is_authority=True):
    """Omit the key identifiers and the key usage, as many appliances do."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    subject = x509.Name.from_rfc4514_string(f"CN={name}")
    issuer_name, issuer_key = issuer[:2] if issuer else (subject, key)
    day, address = timedelta(1), x509.IPAddress(ip_address("127.0.0.1"))
    builder = x509.CertificateBuilder(
        issuer_name, subject, key.public_key(), 1, now - day, now + day
    )
    builder = builder.add_extension(x509.BasicConstraints(is_authority, None), True)
    builder = builder.add_extension(x509.SubjectAlternativeName([address]), False)
    return subject, key, builder.sign(issuer_key, SHA256()).public_bytes(Encoding.PEM)


@pytest.mark.parametrize("is_forward_proxy", [False, True])
def test_ca_file_may_be_a_subordinate_authority_with_plain_certificates(
    start_server, monkeypatch, tmp_path, is_forward_proxy
):
    subordinate = issue_plain_certificate("subordinate", issue_plain_certificate("root"))
    _, key, certificate = issue_plain_certificate("proxy", subordinate, is_authority=False)
    private_key = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    (tmp_path / "ca.pem").write_bytes(subordinate[2])
    url = start_server(None, pem=certificate + private_key)
    if is_forward_proxy:
        monkeypatch.setenv("HTTPS_PROXY", url)
        url = start_server(CLUSTER_CA)
    assert request_status(url, tmp_path / "ca.pem") == 204


def test_waiting_upload_continues_after_the_renewal_of_an_expired_certificate(
    interceptor, credentials, tmp_path
):
    def install_certificate(validity_days):
        issued = SYSTEM_CA.issue_certificate("node", ["127.0.0.1"], validity_days, is_client=False)
        (tmp_path / "server.pem").write_bytes(issued.certificate + issued.private_key)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(tmp_path / "server.pem")
        interceptor.set_tls_context(context)

    (tmp_path / "ca.pem").write_bytes(SYSTEM_CA.certified_key.certificate)
    np.save(tmp_path / "scores.npy", create_predictions(0))
    install_certificate(-0.5)
    shell = SiteShell(tmp_path, interceptor.route(credentials))
    process = shell.start_petrel("upload", "scores.npy", "--wait", "--ca-file=ca.pem")
    assert any("has expired" in line for line in process.stderr)
    install_certificate(1)
    assert wait_for_process(process).returncode == 0
