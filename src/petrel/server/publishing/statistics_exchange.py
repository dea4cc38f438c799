"""Storing a round's site statistics on every node.

Each node reads the findings' analyses from the nodes that computed them, and builds the same blob.
So no node sends more than its own findings to each other one.
"""

import asyncio
import hashlib
from contextlib import suppress
from dataclasses import dataclass

from petrel.aggregation import SiteStatistics, merge_analyses
from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.protocol.errors import ApiError
from petrel.rpc.peers import Peers
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.methods.publishing import (
    ANALYZE_FINDING,
    STORE_STATISTICS,
    AnalysisSource,
    StatisticsRequest,
)
from petrel.server.publishing.closed_round import get_statistics_purpose
from petrel.server.publishing.workspace import RoundWorkspace, Workspaces
from petrel.storage.blob_store import BlobName
from petrel.storage.encryption import Keyring


@dataclass(frozen=True)
class StatisticsExchange:
    """Its methods raise ApiError."""

    peers: Peers
    workspaces: Workspaces
    blobs: ReplicatedBlobs
    keyring: Keyring

    async def distribute_statistics(
        self, workspace: RoundWorkspace, sources: list[AnalysisSource], analyses: list[bytes]
    ) -> tuple[SiteStatistics, str, Acknowledgements]:
        """Return the merged `analyses` and their blob's SHA-256, once f + 1 members have it."""
        statistics, name, content = await run_on_cpu(self._build_blob, workspace, analyses)

        async def store_copy(node_index: int) -> int:
            if node_index == self.peers.node_index:
                return (await self.blobs.handle_write(name, memoryview(content)))[0]
            request = StatisticsRequest(name, sources)
            return await self.peers.call(node_index, STORE_STATISTICS, request)

        membership = workspace.closed.round.membership
        return statistics, name.sha256, await self.blobs.collect_copies(store_copy, membership)

    async def store_statistics(self, request: StatisticsRequest) -> int:
        """Return the storage epoch. If a source fails or differs, fetch the blob from any node."""
        name = request.name
        if self.blobs.store.get_verified_size(name) is None:
            with suppress(ApiError):
                workspace = await self.workspaces.open_workspace(name.round_number)
                analyses = await asyncio.gather(
                    *(self.peers.call(i, ANALYZE_FINDING, each) for i, each in request.sources)
                )
                _, built_name, content = await run_on_cpu(self._build_blob, workspace, analyses)
                if built_name == name:
                    return (await self.blobs.handle_write(name, memoryview(content)))[0]
        return await self.blobs.handle_fetch([name])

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
