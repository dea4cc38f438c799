"""The addresses of a new cluster's nodes."""

import ipaddress
import re
from collections.abc import Sequence
from urllib.parse import urlsplit

from petrel.protocol.node_messages import MAX_NODE_COUNT
from petrel.rpc.addresses import NodeAddress
from petrel.server.config import ConfigError

LOOPBACK_HOST = "127.0.0.1"
DEFAULT_BASE_PORT = 8400
PORTS_PER_NODE = 10
MAX_PORT = 65535

_HOST = r"[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?"


def plan_addresses(
    hosts: Sequence[str],
    base_port: int,
    public_port: int | None = None,
    endpoints: Sequence[str] = (),
) -> list[NodeAddress]:
    """Give node i the ports from `base_port` + 10i. Raises ConfigError.

    `public_port` replaces the site-facing port of every node, and `endpoints` the URLs that sites
    are given.
    """
    if not 1 <= len(hosts) <= MAX_NODE_COUNT:
        raise ConfigError(f"the node count is {len(hosts)}; expected 1 to {MAX_NODE_COUNT}")
    if base_port + PORTS_PER_NODE * len(hosts) > MAX_PORT + 1:
        raise ConfigError(f"base port {base_port} puts the ports of some nodes above {MAX_PORT}")
    if endpoints and len(endpoints) != len(hosts):
        raise ConfigError(f"got {len(endpoints)} endpoints; expected {len(hosts)}, one per node")
    addresses = []
    for index, host in enumerate(hosts):
        if not re.fullmatch(_HOST, host):
            raise ConfigError(f"host {host!r} is invalid; expected a DNS name or an IPv4 address")
        port = base_port + PORTS_PER_NODE * index
        site_port = public_port or port
        endpoint = endpoints[index].rstrip("/") if endpoints else f"https://{host}:{site_port}"
        match = re.fullmatch(rf"https://{_HOST}(:(?P<port>\d{{1,5}}))?", endpoint)
        if not match or int(match["port"] or 0) > MAX_PORT:
            raise ConfigError(f"endpoint {endpoint!r} is invalid; expected https://HOST[:PORT]")
        addresses.append(NodeAddress(endpoint, host, site_port, port + 1, port + 2, port + 3))
    sockets = {socket for node in addresses for socket in node.sockets}
    if len(sockets) < 4 * len(addresses):
        raise ConfigError(f"public port {public_port} would be bound twice on one host")
    return addresses


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def get_default_bind_host(host: str) -> str:
    """A node with a loopback address listens only there; any other on every interface."""
    if not is_loopback(host):
        return "0.0.0.0"
    return LOOPBACK_HOST if host == "localhost" else host


def get_endpoint_host(address: NodeAddress) -> str:
    return urlsplit(address.endpoint).hostname or address.host
