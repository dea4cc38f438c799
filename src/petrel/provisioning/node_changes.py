"""Keeping a cluster directory in step with the nodes that are added and removed."""

import socket
import tempfile
from collections.abc import Collection, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from petrel.files.atomic_writes import replace_private_file
from petrel.files.directories import sync_directory
from petrel.provisioning import cluster_directory, node_addresses
from petrel.provisioning.cluster_directory import REMOVED_FILE, get_node_path, list_node_paths
from petrel.rpc.addresses import EVERY_ADDRESS, NodeAddress
from petrel.server import config
from petrel.server.config import ConfigError, NodeConfig, NodeDirectory

SHARED_FILES = (config.SECRETS_FILE, config.SETTINGS_FILE)
ADDRESSES_FILE = "node-addresses.json"
REMOVING_FILE = "removing"
"""Marks a node whose removal has begun. It may still vote, so only a restore omits it."""


def plan_node_address(
    addresses: Sequence[NodeAddress],
    host: str | None,
    endpoint: str | None,
    region: str | None = None,
) -> NodeAddress:
    """Return the next node's address, with ports in the others' pattern. Raises ConfigError."""
    first = addresses[0]
    if host is None:
        host = first.host if node_addresses.is_loopback(first.host) else socket.gethostname()
    base_port = first.peer_port - 1
    is_new_host = all(address.host != host for address in addresses)
    has_equal_ports = all(each.peer_port == first.peer_port for each in addresses)
    if not (is_new_host and has_equal_ports) or node_addresses.is_loopback(host):
        base_port += node_addresses.PORTS_PER_NODE * len(addresses)
    has_public_port = is_new_host and first.public_port != first.peer_port - 1
    public_port = first.public_port if has_public_port else None
    endpoints = [endpoint] if endpoint else []
    regions = [] if region is None else [region]
    return node_addresses.plan_addresses([host], base_port, public_port, endpoints, regions)[0]


def create_node_directory(
    cluster_path: Path, addresses: Sequence[NodeAddress], removed_nodes: Collection[int]
) -> Path:
    """Atomically create the directory of the last node of `addresses`. Raises ConfigError."""
    node_index, address = len(addresses) - 1, addresses[-1]
    template = NodeDirectory(list_node_paths(cluster_path)[-1])
    node_config = replace(
        template.config,
        node_index=node_index,
        nodes=list(addresses),
        removed_nodes=sorted(removed_nodes),
        node_list_version=0,
        bind_host=_select_bind_host(template.config, address.host),
    )
    files = cluster_directory.read_authorities(cluster_path).issue_node_files(node_index, address)
    files[config.CONFIG_FILE] = msgspec.toml.encode(node_config)
    path = get_node_path(cluster_path, node_index)
    try:
        files |= {name: (template.path / name).read_bytes() for name in SHARED_FILES}
        replace_private_file(cluster_path / ADDRESSES_FILE, msgspec.json.encode(addresses))
        with tempfile.TemporaryDirectory(prefix=".add-", dir=cluster_path) as staging_directory:
            staged_path = Path(staging_directory) / path.name
            cluster_directory.write_directory(staged_path, files)
            staged_path.rename(path)
        sync_directory(cluster_path)
    except OSError as error:
        raise ConfigError(f"cannot create the node directory {path}: {error}") from error
    return path


def mark_removed_nodes(cluster_path: Path, removed_nodes: Collection[int]) -> None:
    """Exclude their directories from the commands on a cluster directory. Raises ConfigError."""
    for path in (get_node_path(cluster_path, index) for index in removed_nodes):
        if path.is_dir():
            _replace_file(path / REMOVED_FILE, b"")


def mark_pending_removal(cluster_path: Path, node_index: int) -> None:
    """Raises ConfigError."""
    if (path := get_node_path(cluster_path, node_index)).is_dir():
        _replace_file(path / REMOVING_FILE, b"")


def unmark_removed_nodes(cluster_path: Path, node_indices: Collection[int]) -> None:
    """Include again the nodes whose removal a rollback has undone. Raises OSError."""
    for index in node_indices:
        for name in (REMOVED_FILE, REMOVING_FILE):
            (get_node_path(cluster_path, index) / name).unlink(missing_ok=True)


def move_lost_nodes(cluster_path: Path, node_count: int, suffix: str) -> None:
    """Rename the directories of the nodes whose addition a rollback has undone. Raises OSError."""
    for path in list(cluster_path.glob(f"node-*/{config.CONFIG_FILE}")):
        if NodeDirectory(path.parent).config.node_index >= node_count:
            path.parent.rename(cluster_path / f"lost-{path.parent.name}-{suffix}")
    sync_directory(cluster_path)


def read_node_addresses(cluster_path: Path) -> list[NodeAddress]:
    """Return, by ID, the addresses at the last `petrel node add`. Raises ConfigError."""
    path = cluster_path / ADDRESSES_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=list[NodeAddress])
    except FileNotFoundError:
        return []
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read {path}: {error}") from error


def reset_node_list(cluster_path: Path, known_addresses: Sequence[NodeAddress]) -> None:
    """Make the current node directories the founders of a new history. Raises ConfigError.

    The other IDs of `known_addresses` become removed nodes, even if their directories are erased.
    Its regions replace those of the directories.
    """
    nodes = [NodeDirectory(path) for path in list_node_paths(cluster_path)]
    paths = cluster_path.glob(f"node-*/{config.CONFIG_FILE}")
    configs: list[NodeConfig] = [NodeDirectory(path.parent).config for path in paths]
    addresses = max((each.nodes for each in configs), key=len)
    addresses = [*addresses, *known_addresses[len(addresses) :]]
    for index, known in enumerate(known_addresses):
        addresses[index] = replace(addresses[index], region=known.region)
    removed_nodes = set(range(len(addresses))) - {node.config.node_index for node in nodes}
    has_changed = bool(removed_nodes) or any(each.node_list_version != 1 for each in configs)
    for node in nodes:
        node_config = replace(
            node.config,
            nodes=addresses,
            removed_nodes=sorted(removed_nodes),
            node_list_version=2 if has_changed else 1,
        )
        _replace_file(node.path / config.CONFIG_FILE, msgspec.toml.encode(node_config))


def _select_bind_host(template: NodeConfig, host: str) -> str:
    """Return the equivalent of `template.bind_host` for a new node on `host`."""
    template_host = template.nodes[template.node_index].host
    default_bind_hosts = [node_addresses.get_default_bind_host(template_host)]
    default_bind_hosts += [] if node_addresses.is_loopback(template_host) else ["0.0.0.0"]
    if (bind_host := template.bind_host) in default_bind_hosts:
        return node_addresses.get_default_bind_host(host)
    is_on_every_host = bind_host in (EVERY_ADDRESS, "0.0.0.0") or node_addresses.is_loopback(
        bind_host
    )
    return bind_host if is_on_every_host or host == template_host else host


def _replace_file(path: Path, content: bytes) -> None:
    try:
        replace_private_file(path, content)
    except OSError as error:
        raise ConfigError(f"cannot write {path}: {error}") from error
