"""A node's connections to its peers and to etcd."""

import ssl
from collections.abc import Callable
from pathlib import Path

from petrel.etcd.client import EtcdClient
from petrel.etcd.supervisor import MemberSupervisor
from petrel.rpc.node_list import NodeRegistry
from petrel.rpc.peers import Peers
from petrel.server.config import BOOTSTRAP_TOKEN_FILE, NodeDirectory

Connections = tuple[Peers, MemberSupervisor, EtcdClient]
Connector = Callable[[NodeDirectory, Path, Path, NodeRegistry], Connections]


def create_connections(
    directory: NodeDirectory, data_path: Path, reference_path: Path, registry: NodeRegistry
) -> Connections:
    """Return all that reaches another process. A simulation replaces this function."""
    config, certificates = directory.config, directory.peer_certificates
    peers = Peers(config.node_index, registry, certificates)
    supervisor = MemberSupervisor(
        config.cluster_id,
        config.node_index,
        registry,
        config.bind_host,
        certificates,
        data_path,
        directory.path / BOOTSTRAP_TOKEN_FILE,
        config.etcd_binary,
        peers.call,
        reference_path,
        peers.list_operational_nodes,
        peers.get_round_trip_seconds,
    )
    etcd = EtcdClient(
        config.nodes[config.node_index].etcd_client_url,
        certificates.create_context(ssl.Purpose.SERVER_AUTH),
        is_single_voter=lambda: registry.node_list.may_have_single_voter,
    )
    return peers, supervisor, etcd
