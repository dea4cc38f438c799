"""A node's findings and shards. Each is a function of the round's recorded inputs, computed once.

A node starts its own as soon as its mirror shows their inputs, so a dead coordinator stops none of
them. The coordinator's requests collect the results, and assign the tasks of absent owners.
"""

import asyncio
import time
from functools import partial
from itertools import accumulate, filterfalse, pairwise

import structlog

from petrel import aggregation
from petrel.aggregation.collusion_scan.first_releases import add_limits, list_candidate_findings
from petrel.aggregation.state import State
from petrel.aggregation.statistics import SiteStatistics
from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.publication import get_latest_version
from petrel.metadata.rounds import list_backlog
from petrel.protocol.errors import ConflictError, NotDurableError
from petrel.rpc.connection import Payload
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut
from petrel.server import methods
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.epoch import StorageEpoch
from petrel.server.methods import AnalysisRequest, BuildKey, ShardRequest, SliceHeader, SyncOutcome
from petrel.server.processes.shared_memory import SharedValue
from petrel.server.publishing import computations
from petrel.server.publishing.closed_round import get_statistics_purpose, read_statistics_blob
from petrel.server.publishing.computations import ShardInputs
from petrel.server.publishing.parent_state import ParentStateCache
from petrel.server.publishing.teacher_assembly import TeacherAssembly
from petrel.server.publishing.teacher_slices import TeacherSlice
from petrel.server.publishing.workspace import RoundWorkspace, Workspaces
from petrel.storage.encryption import Keyring

logger = structlog.get_logger()


class RoundTasks:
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

    async def start_own_tasks(self) -> None:
        """Start this node's findings or shards of the oldest closed round, without waiting."""
        snapshot = self._store.snapshot
        if not (backlog := list_backlog(snapshot)) or snapshot.get(records.FORK) is not None:
            return
        number, parent_version = backlog[0].number, get_latest_version(snapshot)
        statistics_sha256 = snapshot.get(records.STATISTICS, number)
        workspace = await self._workspaces.open_workspace(number)
        if statistics_sha256 is not None:
            key = BuildKey(number, parent_version, statistics_sha256)
            workspace.own_shard_runs.start(key, partial(self._combine_own_shards, workspace, key))
            return
        finding_count = workspace.plan.geometry.finding_count
        for index in workspace.finding_placement.list_shards(self._peers.node_index, finding_count):
            request = AnalysisRequest(number, parent_version, index)
            workspace.analyses.start(request, partial(self._compute_analysis, workspace, request))

    async def analyze_finding(self, request: AnalysisRequest) -> bytes:
        """Return the finding's encrypted analysis."""
        workspace = await self._workspaces.open_workspace(request.round_number)
        analyze = partial(self._compute_analysis, workspace, request)
        return await workspace.analyses.run(request, analyze)

    async def list_cached_shards(self, round_number: int) -> frozenset[int]:
        workspace = await self._workspaces.open_workspace(round_number)
        shards = range(workspace.plan.geometry.shard_count)
        return frozenset(filter(workspace.has_inputs, shards))

    async def list_first_release_findings(self, request: methods.FirstReleaseRequest) -> set[int]:
        """Read the shard's votes only if its parent state allows a first release."""
        workspace = await self._workspaces.open_workspace(request.key.round_number)
        statistics, shared, cells = await self._load_shard_inputs(
            workspace, request.key, request.shard_index
        )
        candidates = await run_on_cpu(
            list_candidate_findings, workspace.closed.inputs, statistics, cells
        )
        if candidates.isdisjoint(request.finding_indices):
            return set()
        return await workspace.run_on_tile(
            request.shard_index, computations.list_first_release_findings, shared, cells
        )

    async def combine_shard(self, request: ShardRequest) -> methods.Empty:
        """Send the shard's slice to every node; return once f + 1 have it, or a peer sent it."""
        workspace = await self._workspaces.open_workspace(request.key.round_number)
        deliveries = self._open_assembly(workspace, request.key).deliveries
        if request.should_resend:
            deliveries.forget_result(request.shard_index)
        deliver = partial(self._deliver_slice, workspace, request.key, request.shard_index)
        await deliveries.run(request.shard_index, deliver)
        return methods.Empty()

    async def store_slice(
        self, header: SliceHeader, payload: memoryview
    ) -> tuple[methods.Empty, Payload]:
        workspace = await self._workspaces.open_workspace(header.key.round_number)
        ranges = pairwise([0, *accumulate(header.part_sizes.values())])
        parts = zip(header.part_sizes, (payload[start:stop] for start, stop in ranges), strict=True)
        self._open_assembly(workspace, header.key).add_slice(
            header.shard_index,
            TeacherSlice(dict(parts), header.trusted_counts, header.provisional_counts),
        )
        return methods.Empty(), ()

    async def sync_teacher(self, key: BuildKey) -> SyncOutcome:
        workspace = await self._workspaces.open_workspace(key.round_number)
        return await self._open_assembly(workspace, key).wait_until_synced()

    async def discard_teacher(self, key: BuildKey) -> methods.Empty:
        workspace = await self._workspaces.open_workspace(key.round_number)
        if (assembly := workspace.assemblies.pop(key, None)) is not None:
            assembly.close()
        return methods.Empty()

    def _open_assembly(self, workspace: RoundWorkspace, key: BuildKey) -> TeacherAssembly:
        if workspace.is_evicted:
            raise ConflictError(f"round {key.round_number} is finished")
        if key not in workspace.assemblies:
            workspace.assemblies[key] = TeacherAssembly(
                key, workspace.plan, self._parents, self._blobs, self._epoch
            )
        return workspace.assemblies[key]

    async def _compute_analysis(self, workspace: RoundWorkspace, request: AnalysisRequest) -> bytes:
        index, started_at = request.finding_index, time.monotonic()
        plan, closed = workspace.plan, workspace.closed
        sample_indices, parent = await asyncio.gather(
            workspace.planner.load_sample_indices(closed.round),
            self._parents.load_state(request.parent_version, plan.proxy_set.number),
        )
        task = computations.FindingTask(
            self._keyring.get_secret(request.round_number),
            add_limits(closed.inputs, [(site, index) for site in request.limited_site_indices]),
            plan.geometry.vote_format,
            request.parent_version + 1,
            index,
            parent.cells[sample_indices, index],
            plan.reference_labels,
        )
        analysis = await workspace.run_on_sample(index, computations.analyze_finding, task)
        seconds = round(time.monotonic() - started_at, 3)
        logger.info("finding analyzed", round=request.round_number, finding=index, seconds=seconds)
        return self._keyring.seal(get_statistics_purpose(request.round_number), analysis)

    async def _combine_own_shards(self, workspace: RoundWorkspace, key: BuildKey) -> None:
        started_at, plan = time.monotonic(), workspace.plan
        shards = iter(plan.placement.list_shards(self._peers.node_index, plan.geometry.shard_count))
        slices = self._open_assembly(workspace, key).slices

        async def combine_remaining_shards() -> None:
            for shard_index in filterfalse(slices.__contains__, shards):
                await self.combine_shard(ShardRequest(key, shard_index))

        count = workspace.concurrent_shard_count
        await asyncio.gather(*(combine_remaining_shards() for _ in range(count)))
        seconds = round(time.monotonic() - started_at, 3)
        logger.info("own shards combined", round=key.round_number, seconds=seconds)

    async def _deliver_slice(self, workspace: RoundWorkspace, key: BuildKey, index: int) -> None:
        """A slice that its previous owner has sent here is not computed again."""
        assembly = self._open_assembly(workspace, key)
        compute = partial(self._compute_slice, workspace, key, index)
        item = assembly.slices.get(index) or await assembly.compute_slice(index, compute)
        if item is None:
            return  # A faster node is sending it. If that node dies, the sync reports the gap.
        sizes, payload = {kind: len(p) for kind, p in item.parts.items()}, [*item.parts.values()]
        header = SliceHeader(key, index, sizes, item.trusted_counts, item.provisional_counts)
        peers, copy_count = self._peers, workspace.closed.round.membership.copy_count
        sends = FanOut(
            {
                node: peers.call(node, methods.STORE_TEACHER_SLICE, header, payload)
                for node in peers.list_operational_nodes()
            }
        )
        if not await sends.wait_until(lambda: len(sends.results) >= copy_count):
            raise NotDurableError(
                f"{len(sends.results)} nodes accepted shard {index} of round {key.round_number}; "
                f"expected at least {copy_count}",
            )

    async def _compute_slice(
        self, workspace: RoundWorkspace, key: BuildKey, shard_index: int
    ) -> TeacherSlice:
        _, shared, cells = await self._load_shard_inputs(workspace, key, shard_index)
        images = workspace.plan.geometry.get_image_range(shard_index)
        return await workspace.run_on_tile(
            shard_index, computations.compute_slice, shared, images.start, cells
        )

    async def _load_shard_inputs(
        self, workspace: RoundWorkspace, key: BuildKey, shard_index: int
    ) -> tuple[SiteStatistics, SharedValue[ShardInputs], State]:
        statistics, shared = await workspace.shard_inputs.run(
            key, partial(self._load_inputs, workspace, key)
        )
        parent = await self._parents.load_state(key.parent_version, workspace.plan.proxy_set.number)
        images = workspace.plan.geometry.get_image_range(shard_index)
        return statistics, shared, parent.cells[images.start : images.stop]

    async def _load_inputs(
        self, workspace: RoundWorkspace, key: BuildKey
    ) -> tuple[SiteStatistics, SharedValue[ShardInputs]]:
        parent = await self._parents.load_state(key.parent_version, workspace.plan.proxy_set.number)
        statistics = await read_statistics_blob(
            key.round_number, key.statistics_sha256, self._blobs, self._keyring
        )
        noise_key = aggregation.derive_noise_key(
            self._keyring.get_secret(key.round_number),
            workspace.closed.inputs,
            statistics,
            [upload.vote_digest for upload in workspace.closed.uploads],
            parent.sha256,
        )
        inputs, vote_format = workspace.closed.inputs, workspace.plan.geometry.vote_format
        return statistics, SharedValue(ShardInputs(inputs, vote_format, statistics, noise_key))
