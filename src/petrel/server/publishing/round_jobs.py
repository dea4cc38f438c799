"""A node's findings and shards. Each is a function of the round's recorded inputs, computed once.

A node starts its own as soon as its mirror shows their inputs, so a dead coordinator stops none of
them. The coordinator's requests collect the results, and assign the jobs of absent owners.
"""

import asyncio
import time
from functools import partial
from itertools import accumulate, filterfalse, pairwise

import numpy as np
import structlog

from petrel import aggregation
from petrel.aggregation.collusion_scan.first_releases import add_limits
from petrel.aggregation.inputs import ALGORITHM_VERSION
from petrel.aggregation.partial_rounds import select_withdrawn_findings
from petrel.aggregation.state import State
from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.teachers.collusion_scans import (
    find_active_round,
)
from petrel.metadata.teachers.publication import get_latest_version
from petrel.protocol.errors import ConflictError
from petrel.protocol.messages import RoundState
from petrel.rpc.connection import Payload
from petrel.rpc.methods import Empty
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import spawn_task
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.epoch import StorageEpoch
from petrel.server.methods.publishing import (
    AnalysisRequest,
    AnalysisSource,
    BuildKey,
    FirstReleaseRequest,
    ShardRequest,
    SliceHeader,
    SyncOutcome,
)
from petrel.server.processes.shared_memory import SharedValue
from petrel.server.publishing import computations
from petrel.server.publishing.closed_round import (
    get_statistics_purpose,
    read_statistics_blob,
    require_algorithm_version,
)
from petrel.server.publishing.computations import ShardInputs
from petrel.server.publishing.parent_state import ParentStateCache
from petrel.server.publishing.slice_delivery import forward_slice, send_slice
from petrel.server.publishing.teacher_assembly import TeacherAssembly
from petrel.server.publishing.teacher_slices import TeacherSlice
from petrel.server.publishing.workspace import RoundWorkspace, Workspaces
from petrel.storage.encryption import Keyring

logger = structlog.get_logger()


def list_expected_sources(
    workspace: RoundWorkspace, parent_version: int, fit_nodes: list[int]
) -> tuple[AnalysisSource, ...]:
    """Return which of `fit_nodes` analyzes each finding, unless another takes it over."""
    number, placement = workspace.closed.round.number, workspace.finding_placement
    nodes = workspace.select_finding_nodes(fit_nodes)
    return tuple(
        AnalysisSource(
            placement.get_assignee(index, nodes) if nodes else placement.get_owner(index),
            AnalysisRequest(number, parent_version, ALGORITHM_VERSION, index),
        )
        for index in range(workspace.plan.geometry.finding_count)
    )


class RoundJobs:
    """Its public methods are loop steps and peer methods, and raise ApiError."""

    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        workspaces: Workspaces,
        parents: ParentStateCache,
        epoch: StorageEpoch,
        blobs: ReplicatedBlobs,
        keyring: Keyring,
    ) -> None:
        self._peers = peers
        self._store = store
        self._workspaces = workspaces
        self._parents = parents
        self._epoch = epoch
        self._blobs = blobs
        self._keyring = keyring

    async def start_own_jobs(self) -> None:
        """Start this node's findings or shards of the oldest closed round, without waiting."""
        snapshot = self._store.snapshot
        round_ = find_active_round(snapshot)
        if round_ is None or round_.is_published or snapshot.get(records.FORK) is not None:
            return
        number, parent_version = round_.number, get_latest_version(snapshot)
        statistics_sha256 = snapshot.get(records.STATISTICS, number)
        workspace = await self._workspaces.open_workspace(number)
        if statistics_sha256 is not None:
            key = BuildKey(number, parent_version, statistics_sha256, ALGORITHM_VERSION)
            workspace.own_shard_runs.start(key, partial(self._combine_own_shards, workspace, key))
            return
        # A later change of the fit nodes, as during a scan, must not repeat collected analyses.
        if not workspace.has_started_analyses:
            workspace.has_started_analyses = True
            for request in self.list_own_analyses(workspace, parent_version):
                self.start_analysis(workspace, request)

    def list_own_analyses(
        self, workspace: RoundWorkspace, parent_version: int
    ) -> list[AnalysisRequest]:
        sources = list_expected_sources(workspace, parent_version, self._peers.list_fit_nodes())
        return [request for node_index, request in sources if node_index == self._peers.node_index]

    def preload_shard_inputs(self, workspace: RoundWorkspace, key: BuildKey) -> None:
        workspace.shard_inputs.start(key, partial(self._load_inputs, workspace, key))

    def start_analysis(
        self, workspace: RoundWorkspace, request: AnalysisRequest
    ) -> asyncio.Task[bytes]:
        return workspace.analyses.start(
            request, partial(self._compute_analysis, workspace, request)
        )

    async def analyze_finding(self, request: AnalysisRequest) -> bytes:
        """Return the finding's encrypted analysis."""
        workspace = await self._workspaces.open_workspace(request.round_number)
        return await asyncio.shield(self.start_analysis(workspace, request))

    async def count_missing_rows(self, request: tuple[int, RoundState]) -> list[int]:
        """Return by shard index how many rows this node would have to fetch.

        An unfit node reports every row of a shard, unless it needs neither its disk nor its link.
        """
        workspace = await self._workspaces.open_workspace(*request)
        shards = range(workspace.plan.geometry.shard_count)
        if self._peers.node_index in self._peers.list_fit_nodes():
            return list(map(workspace.count_remote_rows, shards))
        row_count = len(workspace.closed.uploads)
        return [0 if workspace.has_cached_inputs(index) else row_count for index in shards]

    async def list_first_release_findings(self, request: FirstReleaseRequest) -> set[int]:
        workspace = await self._workspaces.open_workspace(request.key.round_number)
        shared, cells = await self._load_shard_inputs(workspace, request.key, request.shard_index)
        parts = await workspace.run_on_tile(
            request.shard_index, computations.list_first_release_findings, shared, cells
        )
        return set().union(*parts)

    async def combine_shard(self, request: ShardRequest) -> Empty:
        """Send the shard's slice to every node; return once f + 1 have it, or a peer sent it."""
        workspace = await self._workspaces.open_workspace(request.key.round_number)
        deliveries = self._open_assembly(workspace, request.key).deliveries
        if request.should_resend:
            deliveries.forget_result(request.shard_index)
        deliver = partial(self._deliver_slice, workspace, request.key, request.shard_index)
        await deliveries.run(request.shard_index, deliver)
        return Empty()

    async def store_slice(
        self, header: SliceHeader, payload: memoryview
    ) -> tuple[list[int], Payload]:
        workspace = await self._workspaces.open_workspace(header.key.round_number)
        ranges = pairwise([0, *accumulate(header.part_sizes.values())])
        parts = zip(header.part_sizes, (payload[start:stop] for start, stop in ranges), strict=True)
        self._open_assembly(workspace, header.key).add_slice(
            header.shard_index,
            TeacherSlice(dict(parts), header.trusted_counts, header.provisional_counts),
        )
        return await forward_slice(self._peers, header, [payload]), ()

    async def sync_teacher(self, key: BuildKey) -> SyncOutcome:
        workspace = await self._workspaces.open_workspace(key.round_number)
        return await self._open_assembly(workspace, key).wait_until_synced()

    async def discard_teacher(self, key: BuildKey) -> Empty:
        workspace = await self._workspaces.open_workspace(key.round_number)
        if (assembly := workspace.assemblies.pop(key, None)) is not None:
            assembly.close()
        return Empty()

    def _open_assembly(self, workspace: RoundWorkspace, key: BuildKey) -> TeacherAssembly:
        require_algorithm_version(key.algorithm_version)
        if workspace.is_evicted:
            raise ConflictError(f"round {key.round_number} is finished")
        if key not in workspace.assemblies:
            workspace.assemblies[key] = TeacherAssembly(
                key, workspace.plan, self._parents, self._blobs, self._epoch
            )
        return workspace.assemblies[key]

    async def _compute_analysis(self, workspace: RoundWorkspace, request: AnalysisRequest) -> bytes:
        require_algorithm_version(request.algorithm_version)
        index, started_at = request.finding_index, time.monotonic()
        plan, closed = workspace.plan, workspace.closed
        sample_indices, parent = await asyncio.gather(
            workspace.planner.load_sample_indices(closed.round),
            self._parents.load_state(request.parent_version, plan.proxy_set.number),
        )
        job = computations.FindingJob(
            self._keyring.get_secret(request.round_number),
            add_limits(closed.inputs, [(site, index) for site in request.limited_site_indices]),
            plan.geometry.vote_format,
            request.parent_version + 1,
            index,
            parent.cells[plan.get_set_rows(sample_indices), index],
            plan.reference_labels,
            workspace.cores_per_finding,
        )
        async with workspace.analysis_slots:
            # Other nodes have taken the finding over, and this node's cores are needed for shards.
            if self._store.snapshot.get(records.STATISTICS, request.round_number) is not None:
                raise ConflictError(f"round {request.round_number} already has its statistics")
            analysis = await workspace.run_on_sample(index, computations.analyze_finding, job)
        seconds = round(time.monotonic() - started_at, 3)
        logger.info("finding analyzed", round=request.round_number, finding=index, seconds=seconds)
        return self._keyring.seal(get_statistics_purpose(request.round_number), analysis)

    def _list_own_shards(self, workspace: RoundWorkspace) -> list[int]:
        """Return the shards that need no request.

        After a late verdict, an unfit owner can finish before its standbys have decoded its shards.
        """
        placement, count = workspace.plan.placement, workspace.plan.geometry.shard_count
        node_index, fit_nodes = self._peers.node_index, self._peers.list_fit_nodes()
        if node_index not in fit_nodes:
            return list(filter(workspace.has_most_inputs, placement.list_shards(node_index, count)))
        assigned = placement.list_assigned_shards(node_index, fit_nodes, count)
        return list(filter(workspace.has_inputs, assigned))

    async def _combine_own_shards(self, workspace: RoundWorkspace, key: BuildKey) -> None:
        started_at, shards = time.monotonic(), iter(self._list_own_shards(workspace))
        assembly = self._open_assembly(workspace, key)

        async def combine_remaining_shards() -> None:
            for index in filterfalse(assembly.slices.__contains__, shards):
                delivery = spawn_task(self.combine_shard(ShardRequest(key, index)))
                await assembly.wait_for_slice(index, delivery)

        count = workspace.concurrent_shard_count
        await asyncio.gather(*(combine_remaining_shards() for _ in range(count)))
        seconds = round(time.monotonic() - started_at, 3)
        logger.info(
            "own shards combined", round=key.round_number, seconds=seconds, **workspace.row_counts
        )

    async def _deliver_slice(self, workspace: RoundWorkspace, key: BuildKey, index: int) -> None:
        """A slice that its previous owner has sent here is not computed again."""
        assembly = self._open_assembly(workspace, key)
        compute = partial(self._compute_slice, workspace, key, index)
        item = assembly.slices.get(index) or await assembly.compute_slice(index, compute)
        if item is None:
            return  # A faster node is sending it. If that node dies, the sync reports the gap.
        sizes, payload = {kind: len(p) for kind, p in item.parts.items()}, [*item.parts.values()]
        header = SliceHeader(key, index, sizes, item.trusted_counts, item.provisional_counts)
        await send_slice(self._peers, workspace.closed.round.membership, header, payload)

    async def _compute_slice(
        self, workspace: RoundWorkspace, key: BuildKey, shard_index: int
    ) -> TeacherSlice:
        shared, cells = await self._load_shard_inputs(workspace, key, shard_index)
        images = workspace.plan.geometry.get_image_range(shard_index)
        parts = await workspace.run_on_tile(
            shard_index, computations.combine_findings, shared, images.start, cells
        )
        plan, pool, state = workspace.plan, workspace.tiles.pool, np.hstack(parts)
        settings = workspace.closed.inputs.settings
        if (rosters := workspace.closed.rosters) is None:
            return await pool.run_job(computations.encode_shard, state, cells, shared)
        parent = await self._parents.load_state(key.parent_version, plan.proxy_set.number)
        parent_minimum = self._get_min_contributors(key.parent_version)
        is_withdrawn = select_withdrawn_findings(rosters, settings, parent_minimum)
        strata = plan.teacher_geometry.get_image_range(shard_index)
        rows = plan.get_set_rows(np.arange(images.start, images.stop)) - strata.start
        cells = parent.cells[strata.start : strata.stop]
        return await pool.run_job(
            computations.encode_strata, state, cells, shared, rows, is_withdrawn
        )

    def _get_min_contributors(self, version_number: int) -> int:
        """Return 0 if there is no version, or if its manifest does not state the setting."""
        version = self._store.snapshot.get(records.VERSIONS, version_number)
        if version is None and version_number:
            raise ConflictError(f"version {version_number} is no longer the latest one")
        settings = version.manifest.privacy_settings if version else {}
        return int(settings.get("aggregation.min_contributors", 0))

    async def _load_shard_inputs(
        self, workspace: RoundWorkspace, key: BuildKey, shard_index: int
    ) -> tuple[SharedValue[ShardInputs], State]:
        require_algorithm_version(key.algorithm_version)
        shared = await workspace.shard_inputs.run(key, partial(self._load_inputs, workspace, key))
        parent = await self._parents.load_state(key.parent_version, workspace.plan.proxy_set.number)
        return shared, parent.cells[workspace.plan.get_shard_rows(shard_index)]

    async def _load_inputs(
        self, workspace: RoundWorkspace, key: BuildKey
    ) -> SharedValue[ShardInputs]:
        parent = await self._parents.load_state(key.parent_version, workspace.plan.proxy_set.number)
        statistics = await read_statistics_blob(
            key.round_number, key.statistics_sha256, self._blobs, self._keyring
        )
        inputs, vote_format = workspace.closed.inputs, workspace.plan.geometry.vote_format
        secret = self._keyring.get_secret(key.round_number)
        digests = [upload.vote_digest for upload in workspace.closed.uploads]
        noise_key = await run_on_cpu(
            aggregation.derive_noise_key, secret, inputs, statistics, digests, parent.sha256
        )
        return await run_on_cpu(
            SharedValue, ShardInputs(inputs, vote_format, statistics, noise_key)
        )
