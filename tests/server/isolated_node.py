"""The real peer client and metadata store of a node that reaches an in-memory etcd and no peer."""

import asyncio
from contextlib import asynccontextmanager

from petrel.etcd.store import MetadataStore
from petrel.provisioning.node_addresses import plan_addresses
from petrel.rpc.peers import Peers
from tests.metadata.member_cluster import create_peer_certificates, create_registry
from tests.metadata.simulated_etcd import IntactMember, ReliableClient, SimulatedEtcd


def create_isolated_peers(directory, node_count):
    """Return the view of node 0. It is never run, so it opens no socket."""
    addresses = plan_addresses(["localhost"] * node_count, 7000)
    return Peers(0, create_registry(addresses, directory), create_peer_certificates(directory))


@asynccontextmanager
async def run_metadata_store():
    etcd = SimulatedEtcd(check_commit=lambda changes: None)
    store = MetadataStore(ReliableClient(etcd), IntactMember())
    task = asyncio.create_task(store.run())
    try:
        yield store
    finally:
        task.cancel()
        await asyncio.wait([task])
