"""Running nodes load replaced certificates on the public port, the peer port and in etcd."""

import socket
import ssl
from datetime import UTC, datetime, timedelta

import psutil
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import rsa

from petrel.rpc.handshake import create_client_context
from petrel.server.config import NodeDirectory
from tests.admin.operator_support import run_command, scrape_metrics, wait_until
from tests.admin.small_network import start_small_network

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("certificates"), 3) as network:
        yield network


def fetch_certificate(context, host, port):
    with (
        socket.create_connection((host, port), timeout=60) as connection,
        context.wrap_socket(connection, server_hostname=host) as tls,
    ):
        return x509.load_der_x509_certificate(tls.getpeercert(binary_form=True))


def fetch_public_certificate(network):
    address = network.cluster.addresses[0]
    context = ssl.create_default_context(cadata=network.credentials[0].ca_certificate)
    return fetch_certificate(context, address.host, address.public_port)


def list_process_ids(cluster, node_index):
    node = psutil.Process(cluster.get_process_id(node_index))
    return {node.pid, *(child.pid for child in node.children())}


def test_every_port_presents_the_renewed_certificate(network):
    cluster, address = network.cluster, network.cluster.addresses[0]
    node_path, process_ids = cluster.get_node_directory(0), list_process_ids(cluster, 0)
    certificates = NodeDirectory(node_path).peer_certificates
    etcd_context = certificates.create_context(ssl.Purpose.SERVER_AUTH)

    run_command("", "cluster", "renew-certificates", cluster.directory, "--validity-days=1000")

    public, peer = (
        x509.load_pem_x509_certificate((node_path / name).read_bytes())
        for name in ("public.crt", "peer.crt")
    )
    wait_until(lambda: fetch_public_certificate(network) == public)
    peer_context = create_client_context(certificates)
    wait_until(lambda: fetch_certificate(peer_context, address.host, address.peer_port) == peer)
    assert fetch_certificate(etcd_context, address.host, address.etcd_peer_port) == peer
    for name, certificate in {"public": public, "peer": peer}.items():
        key = ("petrel_certificate_expiry_timestamp_seconds", name)
        expected = certificate.not_valid_after_utc.timestamp()
        wait_until(lambda key=key, expected=expected: scrape_metrics(cluster, 0)[key] == expected)
    assert network.publish_round()
    assert list_process_ids(cluster, 0) == process_ids


def test_certificate_of_another_key_type_applies_once_its_key_has_arrived(network):
    cluster, old = network.cluster, fetch_public_certificate(network)
    node_path, key = cluster.get_node_directory(0), rsa.generate_private_key(65537, 2048)
    authority_pem = (cluster.directory / "authorities" / "public.key").read_bytes()
    start, end = old.not_valid_before_utc, datetime.now(UTC) + timedelta(days=90)
    builder = x509.CertificateBuilder(old.issuer, old.subject, key.public_key(), 1, start, end)
    for extension in old.extensions:
        if not isinstance(extension.value, x509.SubjectKeyIdentifier):
            builder = builder.add_extension(extension.value, extension.critical)
    new = builder.sign(serialization.load_pem_private_key(authority_pem, None), hashes.SHA256())

    (node_path / "public.crt").write_bytes(new.public_bytes(serialization.Encoding.PEM))

    def has_refused_files():
        assert fetch_public_certificate(network) != new
        return "certificate not loaded" in cluster.get_log_path(0).read_text()

    wait_until(has_refused_files)
    encoding = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    (node_path / "public.key").write_bytes(
        key.private_bytes(*encoding, serialization.NoEncryption())
    )
    wait_until(lambda: fetch_public_certificate(network) == new)
    assert network.publish_round()
