"""Storing a round's site statistics on every node.

Each node reads the findings' analyses from the nodes that computed them, and builds the same blob.
So no node sends more than its own findings to each other one. The coordinator asks for that before
the analyses end, so the nodes read them at the same time as it does.
"""

import asyncio
import hashlib
from collections.abc import Awaitable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from petrel.aggregation import SiteStatistics, merge_analyses
from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.protocol.errors import ApiError
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import spawn_task
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.methods.publishing import (
    ANALYZE_FINDING,
    STORE_STATISTICS,
    AnalysisSource,
    BuildKey,
    StatisticsRequest,
    StoredStatistics,
)
from petrel.server.publishing.closed_round import get_statistics_purpose
from petrel.server.publishing.round_jobs import RoundJobs
from petrel.server.publishing.workspace import RoundWorkspace, Workspaces
from petrel.storage.blob_store import BlobName
from petrel.storage.encryption import Keyring

Sources = tuple[AnalysisSource, ...]
EarlyCopies = Mapping[int, asyncio.Task[StoredStatistics]]
"""By node index."""


@dataclass(frozen=True)
class StatisticsExchange:
    """Its methods raise ApiError."""

    peers: Peers
    workspaces: Workspaces
    blobs: ReplicatedBlobs
    keyring: Keyring
    jobs: RoundJobs

    def request_early_copies(self, sources: Sources) -> EarlyCopies:
        """Have the other nodes store the blob as soon as `sources` have their analyses."""
        nodes = set(self.peers.list_operational_nodes()) - {self.peers.node_index}
        request = StatisticsRequest(sources)
        return {i: spawn_task(self.peers.call(i, STORE_STATISTICS, request)) for i in nodes}

    async def distribute_statistics(
        self,
        workspace: RoundWorkspace,
        sources: Sources,
        analyses: list[bytes],
        early_copies: EarlyCopies,
    ) -> tuple[SiteStatistics, str, Acknowledgements]:
        """Return the merged `analyses` and their blob's SHA-256, once f + 1 members have it.

        One of `early_copies` counts only if it has that digest.
        """
        statistics, name, content = await run_on_cpu(self._build_blob, workspace, analyses)

        async def store_copy(node_index: int) -> int:
            if node_index == self.peers.node_index:
                return await self._write_blob(workspace, sources, name, content)
            request = StatisticsRequest(sources, name)
            call = spawn_task(self.peers.call(node_index, STORE_STATISTICS, request))
            if early := early_copies.get(node_index):
                await asyncio.wait([call, early], return_when=asyncio.FIRST_COMPLETED)
                is_stored = early.done() and not early.cancelled() and not early.exception()
                if is_stored and early.result().sha256 == name.sha256:
                    return early.result().epoch
            return (await call).epoch

        membership = workspace.closed.round.membership
        return statistics, name.sha256, await self.blobs.collect_copies(store_copy, membership)

    async def store_statistics(self, request: StatisticsRequest) -> StoredStatistics:
        """If a source fails or differs, fetch the blob `request.name` from any node."""
        name = request.name or await self._store_analyses(request.sources)
        if self.blobs.store.get_verified_size(name) is None:
            with suppress(ApiError):
                await self._store_analyses(request.sources)
        return StoredStatistics(name.sha256, await self.blobs.handle_fetch([name]))

    async def _store_analyses(self, sources: Sources) -> BlobName:
        """Each analysis is read once, also if another request has other sources for the rest."""
        workspace = await self.workspaces.open_workspace(sources[0].request.round_number)

        def read_analysis(source: AnalysisSource) -> Awaitable[bytes]:
            call = partial(self.peers.call, source.node_index, ANALYZE_FINDING, source.request)
            return workspace.received_analyses.run(source, call)

        async def build_and_write_blob() -> BlobName:
            analyses = await asyncio.gather(*map(read_analysis, sources))
            _, name, content = await run_on_cpu(self._build_blob, workspace, analyses)
            if self.blobs.store.get_verified_size(name) is None:
                await self._write_blob(workspace, sources, name, content)
            return name

        return await workspace.statistics_writes.run(sources, build_and_write_blob)

    async def _write_blob(
        self, workspace: RoundWorkspace, sources: Sources, name: BlobName, content: bytes
    ) -> int:
        """Return the storage epoch. The shards' inputs are decoded during the record's commit."""
        epoch, _ = await self.blobs.handle_write(name, memoryview(content))
        request = sources[0].request
        key = BuildKey(
            request.round_number, request.parent_version, name.sha256, request.algorithm_version
        )
        self.jobs.preload_shard_inputs(workspace, key)
        return epoch

    def _build_blob(
        self, workspace: RoundWorkspace, analyses: list[bytes]
    ) -> tuple[SiteStatistics, BlobName, bytes]:
        """Equal analyses give an equal blob, so a retry also keeps the progress of its scan."""
        number = workspace.closed.round.number
        purpose = get_statistics_purpose(number)
        plaintexts = [self.keyring.unseal(purpose, analysis) for analysis in analyses]
        statistics = merge_analyses(workspace.closed.inputs, plaintexts)
        content = self.keyring.seal_deterministically(purpose, statistics.to_bytes())
        name = BlobName("statistics", number, hashlib.sha256(content).hexdigest())
        return statistics, name, content
