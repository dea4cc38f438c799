"""The addresses of a new cluster's nodes."""

import ipaddress
import re
from collections import Counter
from collections.abc import Sequence
from urllib.parse import urlsplit

from petrel.protocol.operator.nodes import MAX_NODE_COUNT, REGION_PATTERN
from petrel.rpc.addresses import EVERY_ADDRESS, NodeAddress, format_url, has_valid_labels
from petrel.server.config import ConfigError

LOOPBACK_HOST = "127.0.0.1"
DEFAULT_BASE_PORT = 8400
PORTS_PER_NODE = 10
MAX_PORT = 65535

_HOST = r"[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?"
_ENDPOINT = rf"https://(?P<host>{_HOST}|\[[0-9A-Fa-f.]*:[0-9A-Fa-f:.]+\])(:(?P<port>\d{{1,5}}))?"


def plan_addresses(
    hosts: Sequence[str],
    base_port: int,
    public_port: int | None = None,
    endpoints: Sequence[str] = (),
    regions: Sequence[str] = (),
) -> list[NodeAddress]:
    """Give the i-th node of each host the ports from `base_port` + 10i. Raises ConfigError.

    `public_port` replaces the site-facing port of every node, and `endpoints` the URLs that sites
    are given.
    """
    if not 1 <= len(hosts) <= MAX_NODE_COUNT:
        raise ConfigError(f"the node count is {len(hosts)}; expected 1 to {MAX_NODE_COUNT}")
    hosts = list(map(_normalize_host, hosts))
    machines = [LOOPBACK_HOST if host == "localhost" else host.lower() for host in hosts]
    if base_port + PORTS_PER_NODE * max(Counter(machines).values()) > MAX_PORT + 1:
        raise ConfigError(f"base port {base_port} puts the ports of some nodes above {MAX_PORT}")
    if endpoints and len(endpoints) != len(hosts):
        raise ConfigError(f"got {len(endpoints)} endpoints; expected {len(hosts)}, one per node")
    if regions and len(regions) != len(hosts):
        raise ConfigError(f"got {len(regions)} regions; expected {len(hosts)}, one per node")
    for region in regions:
        check_region(region)
    addresses = []
    for index, host in enumerate(hosts):
        port = base_port + PORTS_PER_NODE * machines[:index].count(machines[index])
        site_port = public_port or port
        endpoint = endpoints[index].rstrip("/") if endpoints else format_url(host, site_port)
        match = re.fullmatch(_ENDPOINT, endpoint)
        if (
            not match
            or int(match["port"] or 0) > MAX_PORT
            or not _is_host(match["host"].strip("[]"))
        ):
            raise ConfigError(f"endpoint {endpoint!r} is invalid; expected https://HOST[:PORT]")
        region = regions[index] if regions else ""
        addresses.append(
            NodeAddress(endpoint, host, site_port, port + 1, port + 2, port + 3, region)
        )
    sockets = {socket for node in addresses for socket in node.sockets}
    if len(sockets) < 4 * len(addresses):
        raise ConfigError(f"public port {public_port} would be bound twice on one host")
    return addresses


def check_region(region: str) -> None:
    """Raises ConfigError."""
    if not re.fullmatch(REGION_PATTERN, region):
        raise ConfigError(
            f"region {region!r} is invalid; expected 1 to 63 ASCII letters, digits, '.', '_' or "
            "'-', starting with a letter or a digit"
        )


def _is_host(host: str) -> bool:
    if re.fullmatch(_HOST, host):
        return has_valid_labels(host)
    try:
        return ipaddress.IPv6Address(host).scope_id is None
    except ValueError:
        return False


def _normalize_host(text: str) -> str:
    """An IPv6 address may have brackets. etcd compares URLs as text, so it gets its short form."""
    host = text[1:-1] if re.fullmatch(r"\[.*:.*\]", text) else text
    if not _is_host(host):
        raise ConfigError(f"host {text!r} is invalid; expected a DNS name or an IP address")
    return str(ipaddress.IPv6Address(host)) if ":" in host else host


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def get_default_bind_host(host: str) -> str:
    """A node with a loopback address listens only there; any other on every interface."""
    if not is_loopback(host):
        return EVERY_ADDRESS
    return LOOPBACK_HOST if host == "localhost" else host


def get_endpoint_host(address: NodeAddress) -> str:
    return urlsplit(address.endpoint).hostname or address.host
