"""A node's part of a collusion scan: selecting images from one owner's shards, and serving them."""

import asyncio
from collections.abc import Callable
from functools import partial

import numpy as np

from petrel.aggregation import SiteStatistics
from petrel.aggregation.collusion_scan import ImageSelector, RoundScan
from petrel.etcd.store import MetadataStore
from petrel.metadata.rounds import list_backlog
from petrel.protocol.errors import NotFoundError, PostponedError
from petrel.protocol.messages import RoundState
from petrel.rpc.connection import Payload
from petrel.server import methods
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import SingleFlight, run_on_cpu
from petrel.server.methods import ScanRequest
from petrel.server.publishing.closed_round import (
    get_statistics_purpose,
    read_statistics,
    read_statistics_blob,
)
from petrel.server.publishing.workspace import RoundWorkspace, ScanProgress, Workspaces
from petrel.storage.encryption import Keyring


class ScanWorker:
    """Keeps its progress in memory, so a scan that yields to a publication resumes afterwards.

    Selections wait here, so that a coordinator never holds those of all owners at once.
    """

    def __init__(
        self,
        store: MetadataStore,
        workspaces: Workspaces,
        blobs: ReplicatedBlobs,
        keyring: Keyring,
        has_upload_backlog: Callable[[], bool],
    ) -> None:
        self._has_upload_backlog = has_upload_backlog
        self._store = store
        self._workspaces = workspaces
        self._blobs = blobs
        self._keyring = keyring
        self._runs = SingleFlight[ScanRequest, methods.Empty]()

    def yield_to_round(self, request: ScanRequest) -> None:
        """Raises PostponedError while a closed round awaits publication, or uploads wait."""
        if request.precedes_publication:
            return
        if list_backlog(self._store.snapshot):
            raise PostponedError("a publication takes precedence over the collusion scan")
        if self._has_upload_backlog():
            raise PostponedError("waiting uploads take precedence over the collusion scan")

    async def load_scan(self, request: ScanRequest) -> tuple[RoundScan, RoundWorkspace]:
        """Raises ApiError."""
        workspace = await self._open_workspace(request)
        statistics = await self._read_statistics(request)
        expand_sample = workspace.plan.geometry.vote_format.expand_sample
        findings = range(workspace.plan.geometry.finding_count)
        parts = [await workspace.run_on_sample(i, lambda sample, _: sample) for i in findings]
        rows = np.stack(parts, axis=1)
        sample = await run_on_cpu(expand_sample, rows, statistics)
        secret = self._keyring.get_secret(workspace.closed.round.number)
        return RoundScan(secret, workspace.closed.inputs, statistics.is_eligible, sample), workspace

    async def select_images(self, request: ScanRequest) -> methods.Empty:
        return await self._runs.run(request, partial(self._scan_shards, request))

    async def _open_workspace(self, request: ScanRequest) -> RoundWorkspace:
        state: RoundState = "closed" if request.precedes_publication else "published"
        return await self._workspaces.open_workspace(request.round_number, state)

    async def _read_statistics(self, request: ScanRequest) -> SiteStatistics:
        number, sha256 = request.round_number, request.statistics_sha256
        if sha256 is None:
            return await read_statistics(self._store.snapshot, number, self._blobs, self._keyring)
        return await read_statistics_blob(number, sha256, self._blobs, self._keyring)

    async def _scan_shards(self, request: ScanRequest) -> methods.Empty:
        """Scan the owner's shards that earlier calls have left; on one core, unless sites wait."""
        self.yield_to_round(request)
        scan, workspace = await self.load_scan(request)
        placement, geometry = workspace.plan.placement, workspace.plan.geometry
        statistics = await self._read_statistics(request)
        if request.owner_index not in workspace.scans:
            owner = placement.get_owner(request.owner_index)
            shards = placement.list_shards(owner, geometry.shard_count)
            selector = await run_on_cpu(ImageSelector, scan)
            workspace.scans[request.owner_index] = ScanProgress(selector, shards)
        progress = workspace.scans[request.owner_index]
        findings = list(progress.selector.selections)
        batches = [[index] for index in findings] if request.precedes_publication else [findings]
        while progress.remaining_shards and not workspace.is_evicted:
            self.yield_to_round(request)
            image_count = len(geometry.get_image_range(progress.remaining_shards[0]))
            tile = await workspace.run_on_tile(
                progress.remaining_shards[0],
                geometry.vote_format.expand_tile,
                image_count,
                statistics,
            )
            await asyncio.gather(
                *[run_on_cpu(progress.selector.add_tile, tile, batch) for batch in batches]
            )
            del tile
            del progress.remaining_shards[0]
        return methods.Empty()

    async def read_selections(
        self, request: ScanRequest, _: memoryview
    ) -> tuple[list[int], Payload]:
        workspace = await self._open_workspace(request)
        progress = workspace.scans.get(request.owner_index)
        if progress is None or progress.remaining_shards:
            raise NotFoundError(f"no finished scan of round {request.round_number}")
        purpose = get_statistics_purpose(request.round_number)
        selections = progress.selector.selections.values()
        parts = await run_on_cpu(
            lambda: [self._keyring.seal(purpose, part.to_bytes()) for part in selections]
        )
        return list(map(len, parts)), parts
