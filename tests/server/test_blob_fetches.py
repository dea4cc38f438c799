"""Fetching blobs from peers, with real blob stores and direct calls instead of connections."""

import asyncio
import random
from collections import Counter
from types import SimpleNamespace

import pytest

from petrel.protocol.errors import UnavailableError
from petrel.server.blobs import replicated_blobs
from petrel.server.blobs.replicated_blobs import MAX_CHUNK_COUNT, ReplicatedBlobs
from petrel.storage.blob_store import BlobStore

CHUNK_SIZE = 1000


class Cluster:
    """`byte_counts` is by (reader, source), and `fail_read` sees each source and request."""

    def __init__(self, directory, regions):
        self.byte_counts, self.max_read_count = Counter(), 0
        self.fail_read = lambda source, request: False
        self._directory, self._regions, self._read_count = directory, regions, 0
        self.nodes = list(map(self._create_node, range(len(regions))))

    def _create_node(self, index):
        async def exchange(source, method, request):
            self._read_count += 1
            self.max_read_count = max(self.max_read_count, self._read_count)
            try:
                if self.fail_read(source, request):
                    raise UnavailableError(f"node {source} is unreachable")
                reply, [chunk] = await self.nodes[source].handle_read(request, None)
            finally:
                self._read_count -= 1
            self.byte_counts[index, source] += len(chunk)
            return reply, chunk

        node_list = SimpleNamespace(get_regions=lambda nodes: {i: self._regions[i] for i in nodes})
        peers = SimpleNamespace(
            node_index=index,
            statuses=dict.fromkeys(range(len(self._regions))),
            registry=SimpleNamespace(node_list=node_list),
            is_suspended=lambda _: False,
            exchange=exchange,
            call=lambda node, method, names: self.nodes[node].handle_fetch(names),
        )
        store = BlobStore(self._directory / str(index), self._directory)
        return ReplicatedBlobs(peers, store, SimpleNamespace(get_value=lambda: 1), None)

    def write_blob(self, node_indices, size):
        content = random.Random(size).randbytes(size)
        [name] = {self.nodes[i].store.write_blob("codes", 1, content) for i in node_indices}
        return name, content


@pytest.fixture(autouse=True)
def set_limits(monkeypatch):
    monkeypatch.setattr(replicated_blobs, "TRANSFER_CHUNK_SIZE", CHUNK_SIZE)
    monkeypatch.setattr(replicated_blobs, "REGIONAL_COPY_TIMEOUT_SECONDS", 300)


@pytest.mark.parametrize("size", [0, 1, CHUNK_SIZE, 2 * CHUNK_SIZE + 1, 20 * CHUNK_SIZE])
async def test_fetch_has_a_bounded_number_of_chunks_in_flight(tmp_path, size):
    cluster = Cluster(tmp_path, ["", ""])
    name, content = cluster.write_blob([1], size)
    assert await cluster.nodes[0].read_range(name) == content
    assert cluster.byte_counts[0, 1] == size
    assert cluster.max_read_count <= (MAX_CHUNK_COUNT if size >= CHUNK_SIZE else 1)


async def test_source_that_fails_halfway_is_replaced(tmp_path):
    cluster = Cluster(tmp_path, "aab")
    name, content = cluster.write_blob([1, 2], 20 * CHUNK_SIZE)
    cluster.fail_read = lambda source, request: source == 1 and request.start == 9 * CHUNK_SIZE
    assert await cluster.nodes[0].read_range(name) == content
    assert cluster.byte_counts[0, 1] > 0 and cluster.byte_counts[0, 2] == len(content)


async def test_each_blob_crosses_once_to_a_region_that_returns(tmp_path):
    cluster = Cluster(tmp_path, "aaabbbccc")
    blobs = dict(cluster.write_blob(range(3, 9), 3 * CHUNK_SIZE + index) for index in range(12))
    await asyncio.gather(*(node.ensure_blob(name) for node in cluster.nodes[:3] for name in blobs))
    remote_counts = Counter({pair: n for pair, n in cluster.byte_counts.items() if pair[1] >= 3})
    assert remote_counts.total() == sum(map(len, blobs.values()))
    assert {reader for reader, _ in remote_counts} == {0, 1, 2}
