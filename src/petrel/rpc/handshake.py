"""The peer protocol version, which TLS negotiates, and the wait of a node that is too new.

Invariant: nodes of different versions exchange no request. A client offers every version, and a
server selects its own, so the client learns it. Version 1 has no negotiation.
"""

import ssl
from collections.abc import Mapping

from petrel.rpc.addresses import PeerCertificates

PROTOCOL_VERSION = 6
MAX_PROTOCOL_VERSION = 99
ALPN_PREFIX = "petrel/"


def create_client_context(certificates: PeerCertificates) -> ssl.SSLContext:
    names = [f"{ALPN_PREFIX}{version}" for version in range(2, MAX_PROTOCOL_VERSION + 1)]
    return certificates.create_context(ssl.Purpose.SERVER_AUTH, names)


def create_server_context(certificates: PeerCertificates) -> ssl.SSLContext:
    names = [f"{ALPN_PREFIX}{PROTOCOL_VERSION}"]
    return certificates.create_context(ssl.Purpose.CLIENT_AUTH, names)


def parse_protocol_name(selected_name: str | None) -> int:
    return 1 if selected_name is None else int(selected_name.removeprefix(ALPN_PREFIX))


def describe_pending_upgrade(peer_versions: Mapping[int, int | None]) -> str | None:
    """Return why this node must not start its etcd member, if a peer runs an older version."""
    older = sorted(i for i, v in peer_versions.items() if v is not None and v < PROTOCOL_VERSION)
    if not older:
        return None
    return (
        f"This node has peer protocol version {PROTOCOL_VERSION}, and waits without changing its "
        f"data. Upgrade the nodes with an older version: {', '.join(map(str, older))}."
    )
