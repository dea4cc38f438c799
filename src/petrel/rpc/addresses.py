"""How nodes reach and authenticate each other."""

import socket
import ssl
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from ipaddress import IPv4Address
from pathlib import Path

import msgspec

from petrel.rpc.reloading_context import ReloadingContext

EVERY_ADDRESS = "::"
"""As a bind host: every IPv4 address, and every IPv6 address if the machine has IPv6."""


def format_url(host: str, port: int) -> str:
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


def has_valid_labels(host: str) -> bool:
    """Whether each DNS label has 1 to 63 characters. Every IP address passes."""
    return all(1 <= len(label) <= 63 for label in host.removesuffix(".").split("."))


def resolve_bind_host(bind_host: str) -> str:
    """Return the IP address to listen on. Raises OSError."""
    if bind_host == EVERY_ADDRESS and not socket.has_dualstack_ipv6():
        return "0.0.0.0"
    family = socket.AF_INET6 if ":" in bind_host else socket.AF_INET
    try:
        return _resolve_once(bind_host, family)
    except (socket.gaierror, UnicodeError) as error:
        raise OSError(f"bind_host {bind_host!r} has no IP address: {error}") from error


@cache
def _resolve_once(host: str, family: socket.AddressFamily) -> str:
    """A restarted etcd binds to the address of the node's other ports, also during a DNS outage."""
    return str(socket.getaddrinfo(host, None, family)[0][4][0])


def create_listening_socket(bind_host: str, port: int, backlog: int) -> socket.socket:
    """Raises OSError."""
    host = resolve_bind_host(bind_host)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server(
        (host, port), family=family, backlog=backlog, dualstack_ipv6=host == EVERY_ADDRESS
    )


class NodeAddress(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Sites use the URL `endpoint`, and peers use `host`. `region` is empty if none is set."""

    endpoint: str
    host: str
    public_port: int
    peer_port: int
    etcd_client_port: int
    etcd_peer_port: int
    region: str = ""

    @property
    def sockets(self) -> set[tuple[str, int]]:
        ports = (self.public_port, self.peer_port, self.etcd_client_port, self.etcd_peer_port)
        return {(self.host, port) for port in ports}

    @property
    def etcd_client_url(self) -> str:
        """Only its own node reaches it. Each host has its own address, as it has its own ports."""
        offset = 1 + zlib.crc32(self.host.encode()) % (2**24 - 2)
        return format_url(str(IPv4Address("127.0.0.0") + offset), self.etcd_client_port)

    @property
    def etcd_peer_url(self) -> str:
        return format_url(self.host, self.etcd_peer_port)


@dataclass(frozen=True)
class PeerCertificates:
    """The mutual TLS identity of a node, towards both peers and etcd."""

    authority_path: Path
    certificate_path: Path
    key_path: Path

    def create_context(
        self, purpose: ssl.Purpose, alpn_protocols: Sequence[str] = ()
    ) -> ReloadingContext:
        """Raises OSError."""

        def load_context() -> ssl.SSLContext:
            context = ssl.create_default_context(purpose, cafile=self.authority_path)
            context.load_cert_chain(self.certificate_path, self.key_path, password="")
            context.verify_mode = ssl.CERT_REQUIRED
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            if alpn_protocols:
                context.set_alpn_protocols(alpn_protocols)
            return context

        return ReloadingContext(load_context, self.certificate_path, self.key_path)
