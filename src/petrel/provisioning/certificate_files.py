"""Replacing the certificates in a cluster directory without invalidating any credentials."""

import ssl
from contextlib import suppress
from datetime import datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from petrel.files.atomic_writes import replace_private_file
from petrel.protocol.credentials import read_credentials
from petrel.provisioning import cluster_directory
from petrel.provisioning.node_addresses import get_endpoint_host
from petrel.rpc.reloading_context import get_expiry
from petrel.server import config
from petrel.server.config import ConfigError, NodeDirectory


def read_certificates(path: Path) -> str:
    """Return the certificates of a PEM file, without any key or comment. Raises ConfigError."""
    try:
        certificates = x509.load_pem_x509_certificates(path.read_bytes())
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read PEM certificates from {path}: {error}") from error
    return "".join(certificate.public_bytes(Encoding.PEM).decode() for certificate in certificates)


def renew_certificates(cluster_path: Path, validity_days: int) -> dict[Path, datetime | None]:
    """Return the new expiry of each certificate file; None for one from another authority."""
    authorities = cluster_directory.read_authorities(cluster_path)
    expiries = {}
    for node_path in cluster_directory.list_node_paths(cluster_path):
        for path, authority in (
            (node_path / config.PUBLIC_CERTIFICATE_FILE, authorities.public),
            (node_path / config.PEER_CERTIFICATE_FILE, authorities.peer),
        ):
            renewed = authority.renew_certificate(read_certificates(path).encode(), validity_days)
            if renewed:
                _replace_file(path, renewed)
            expiries[path] = get_expiry(renewed) if renewed else None
    return expiries


def install_certificate(
    cluster_path: Path, node_index: int, certificate_path: Path, key_path: Path
) -> list[Path]:
    """Replace a node's site-facing chain and key, and return the paths of the written files.

    Raises ConfigError, having changed nothing, if a site's TLS handshake would fail.
    """
    node = NodeDirectory(cluster_directory.get_node_path(cluster_path, node_index))
    credentials = read_credentials(cluster_path / cluster_directory.ADMIN_CREDENTIALS_FILE)
    host = get_endpoint_host(node.config.nodes[node_index])
    chain = read_certificates(certificate_path)
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    try:
        server_context.load_cert_chain(certificate_path, key_path, password="")
    except OSError as error:
        raise ConfigError(
            f"{key_path} is not the unencrypted PEM key of {certificate_path}: {error}"
        ) from error
    try:
        _perform_handshake(server_context, credentials.ca_certificate, host)
    except ssl.SSLError as error:
        raise ConfigError(
            f"sites would reject {certificate_path} for the host {host}: {error}. They trust only "
            f"ca_certificate of their credentials; see `cluster init --ca-certificate`"
        ) from error
    authority = read_certificates(cluster_path / config.CLUSTER_AUTHORITY_PATH)
    files = {
        # Node directories of releases before 0.4.0 lack this file.
        node.path / config.PUBLIC_AUTHORITY_FILE: authority.encode(),
        node.path / config.PUBLIC_CERTIFICATE_FILE: chain.encode(),
        node.path / config.PUBLIC_KEY_FILE: key_path.read_bytes(),
    }
    for path, content in files.items():
        _replace_file(path, content)
    return list(files)


def _perform_handshake(server_context: ssl.SSLContext, ca_certificate: str, host: str) -> None:
    """Run a site's handshake in memory; raise ssl.SSLError if it fails."""
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.load_verify_locations(cadata=ca_certificate)
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    while client.version() is None:
        for side in (server, client):
            with suppress(ssl.SSLWantReadError):
                side.do_handshake()


def _replace_file(path: Path, content: bytes) -> None:
    try:
        replace_private_file(path, content)
    except OSError as error:
        raise ConfigError(f"cannot replace {path}: {error}") from error
