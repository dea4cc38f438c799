"""Nodes store the statistics while the coordinator collects them, and only equal ones count."""

import asyncio
from collections import Counter
from functools import partial
from unittest.mock import Mock

import numpy as np

from petrel.placement.membership import create_first_membership
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import TaskCache
from petrel.server.methods.publishing import STORE_STATISTICS, AnalysisRequest, AnalysisSource
from petrel.server.publishing.statistics_exchange import StatisticsExchange
from petrel.storage.blob_store import BlobName
from tests.aggregation.synthetic_votes import create_inputs, create_statistics

NODES, SITE_COUNT = [0, 1, 2], 8


def list_sources(*nodes):
    return tuple(AnalysisSource(n, AnalysisRequest(1, 0, 7, i)) for i, n in enumerate(nodes))


def build_analysis(node_index):
    """Each node has another result."""
    return create_statistics(np.full((SITE_COUNT, 1), 1 + node_index)).to_bytes()


class Network:
    """Requests that name the blob wait for `may_deliver_names`."""

    def __init__(self):
        self.may_deliver_names, self.read_counts = asyncio.Event(), Counter()
        self.stored_names = {node: set() for node in NODES}
        self.exchanges = [self.create_exchange(node) for node in NODES]
        self.workspace = self.create_workspace()

    def create_workspace(self):
        workspace = Mock(received_analyses=TaskCache(), statistics_writes=TaskCache())
        workspace.closed.inputs = create_inputs(SITE_COUNT, 2)
        workspace.closed.round = Mock(number=1, membership=create_first_membership(len(NODES)))
        return workspace

    def create_exchange(self, node):
        names, workspace = self.stored_names[node], self.create_workspace()
        peers = Mock(node_index=node, call=partial(self.call, node))
        peers.list_operational_nodes.return_value = NODES
        store = Mock(get_verified_size=lambda name: 1 if name in names else None)
        blobs = ReplicatedBlobs(peers, store, Mock(get_value=lambda: 10 + node), Mock())

        async def write_blob(name, content):
            names.add(name)
            return 10 + node, ()

        async def open_workspace(number):
            return workspace

        blobs.handle_write = write_blob
        keyring = Mock(unseal=lambda _, data: data, seal_deterministically=lambda _, data: data)
        return StatisticsExchange(
            peers, Mock(open_workspace=open_workspace), blobs, keyring, Mock()
        )

    async def call(self, sender, node, method, request):
        if method is not STORE_STATISTICS:
            self.read_counts[sender, node, request.finding_index] += 1
            return build_analysis(node)
        if request.name:
            await self.may_deliver_names.wait()
        return await self.exchanges[node].store_statistics(request)

    async def distribute_statistics(self, expected_sources, sources):
        early_copies = self.exchanges[0].request_early_copies(expected_sources)
        await asyncio.gather(*early_copies.values())
        analyses = [build_analysis(source.node_index) for source in sources]
        _, sha256, epochs = await self.exchanges[0].distribute_statistics(
            self.workspace, sources, analyses, early_copies
        )
        assert len(epochs) >= 2
        for node, epoch in epochs.items():
            assert BlobName("statistics", 1, sha256) in self.stored_names[node]
            assert epoch == 10 + node


async def test_equal_early_copies_need_no_further_round_trip():
    async with asyncio.timeout(60):
        await Network().distribute_statistics(list_sources(1, 2), list_sources(1, 2))


async def test_early_copies_of_other_analyses_do_not_count_and_no_analysis_is_read_twice():
    network = Network()
    network.may_deliver_names.set()
    await network.distribute_statistics(list_sources(1, 2), list_sources(1, 0))
    assert set(network.read_counts.values()) == {1}
