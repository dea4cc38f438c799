"""All that a node keeps in memory for a closed round, and the one place that evicts it."""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import nullcontext
from dataclasses import InitVar, dataclass, field
from math import ceil
from typing import TypeVar, TypeVarTuple

from petrel.aggregation.collusion_scan import FindingScan, ScanModel, Selection
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.rounds.transitions import build_closure
from petrel.metadata.teachers.collusion_scans import (
    find_active_round,
)
from petrel.placement.placement import Placement
from petrel.protocol.errors import ConflictError
from petrel.protocol.messages import RoundState
from petrel.protocol.votes import Rows
from petrel.server.concurrency import TaskCache
from petrel.server.fragments.tiles import MAX_MISSING_ROW_FRACTION, TileReader, UploadSet
from petrel.server.methods.collusion_scan import ScanJob, ScanKey
from petrel.server.methods.publishing import AnalysisRequest, AnalysisSource, BuildKey
from petrel.server.processes.shared_memory import SharedValue
from petrel.server.publishing.closed_round import ClosedRound, apply_closure, load_closed_round
from petrel.server.publishing.computations import ShardInputs
from petrel.server.publishing.teacher_assembly import TeacherAssembly
from petrel.server.resources import ResourceBudget
from petrel.server.round_plans import RoundPlanner
from petrel.storage.blob_store import BlobName
from petrel.storage.encryption import Keyring

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")

DESCRIPTION_BATCH_SIZE = 2000


@dataclass
class ScanProgress:
    """A node's selection from the shards that it has scanned for one batch of findings."""

    key: ScanKey
    finding_indices: frozenset[int]
    steps: SharedValue[dict[int, tuple[FindingScan, ScanModel]]]
    shard_runs: TaskCache[int, None] = field(default_factory=TaskCache)
    shard_indices: frozenset[int] = frozenset()
    selections: dict[int, list[Selection]] = field(default_factory=dict)
    """The unmerged parts from `shard_indices`, by finding index. It is replaced, never changed."""
    served: tuple[frozenset[int], dict[int, list[Selection]]] = (frozenset(), {})
    """Both fields as a search first read them. A repeated shard may finish between its reads."""
    merge_lock: asyncio.Lock = field(default_factory=asyncio.Lock)

    def has_findings(self, key: ScanKey, finding_indices: Iterable[int]) -> bool:
        return self.key == key and self.finding_indices.issuperset(finding_indices)


@dataclass
class RoundWorkspace:
    """A round has one workspace for its publication, and then another for its collusion scan."""

    closed: ClosedRound
    planner: RoundPlanner
    tiles: TileReader
    budget: ResourceBudget
    prediction: InitVar["RoundWorkspace | None"] = None
    """An earlier workspace of the round. If it has the same inputs, its work is reused."""
    analyses: TaskCache[AnalysisRequest, bytes] = field(default_factory=TaskCache)
    received_analyses: TaskCache[AnalysisSource, bytes] = field(default_factory=TaskCache)
    statistics_writes: TaskCache[tuple[AnalysisSource, ...], BlobName] = field(
        default_factory=TaskCache
    )
    shard_inputs: TaskCache[BuildKey, SharedValue[ShardInputs]] = field(default_factory=TaskCache)
    own_shard_runs: TaskCache[BuildKey, None] = field(default_factory=TaskCache)
    assemblies: dict[BuildKey, TeacherAssembly] = field(default_factory=dict)
    scans: TaskCache[ScanKey, dict[int, FindingScan]] = field(default_factory=TaskCache)
    scan_models: TaskCache[ScanJob, bytes] = field(default_factory=TaskCache)
    """Encrypted, like `found_groups`."""
    found_groups: dict[ScanJob, bytes] = field(default_factory=dict)
    scan_progress: ScanProgress | None = None
    has_started_analyses: bool = False
    is_evicted: bool = False

    def __post_init__(self, prediction: "RoundWorkspace | None") -> None:
        round_, budget = self.closed.round, self.budget
        self.plan = self.planner.get_plan(round_)
        uploads: UploadSet | None = None
        if prediction and self.closed.has_inputs_of(prediction.closed):
            self.analyses = prediction.analyses
            uploads = prediction._uploads if prediction.plan is self.plan else None
        self._uploads: UploadSet = uploads or UploadSet(
            [self.planner.describe_upload(round_, u) for u in self.closed.uploads],
            self.plan.placement,
        )
        self.row_counts = self._uploads.row_counts
        # Sites wait only for a closed round, so no later reader may suspend a slow node.
        self.is_urgent = round_.state == "closed"
        self.analysis_slots = asyncio.Semaphore(budget.core_count)
        tile_size = len(self.closed.uploads) * self.plan.geometry.max_slice_size
        self._tile_count = budget.count_tiles(tile_size)
        self._tile_slots = asyncio.Semaphore(self._tile_count)
        # The shards of other owners wait for the network, and must leave a slot for local ones.
        self._takeover_slots = asyncio.Semaphore(max(1, self._tile_count - 1))

    @property
    def finding_placement(self) -> Placement:
        return self.plan.placement.findings

    def select_finding_nodes(self, fit_nodes: list[int]) -> list[int]:
        """Leave out the nodes that are no holders of many uploads, if others can replace them.

        Such a node would fetch the samples of all findings in each job of one finding.
        """
        placement = self.finding_placement
        nodes = self.complete_holders.intersection(fit_nodes)
        nodes |= {
            placement.get_assignee(index, fit_nodes)
            for index in range(self.plan.geometry.finding_count if fit_nodes else 0)
            if nodes.isdisjoint((placement.get_owner(index), placement.get_standby(index)))
        }
        return sorted(nodes)

    @property
    def complete_holders(self) -> set[int]:
        return self._uploads.complete_holders

    @property
    def max_missing_row_count(self) -> float:
        """A node that fetches this many rows of a shard is about as fast as one that has all."""
        return MAX_MISSING_ROW_FRACTION * len(self.closed.uploads)

    @property
    def cores_per_finding(self) -> int:
        """The threads of one finding's job, with which a node's own findings fill its cores."""
        node_count = self.closed.round.membership.node_count
        return max(1, self.budget.core_count // ceil(self.plan.geometry.finding_count / node_count))

    @property
    def concurrent_shard_count(self) -> int:
        """A node's number of tiles, plus one for a shard whose slice is being sent."""
        return self._tile_count + 1

    def count_remote_rows(self, shard_index: int) -> int:
        return self.tiles.count_remote_rows(self._uploads, shard_index)

    def has_inputs(self, shard_index: int) -> bool:
        return self.count_remote_rows(shard_index) <= self.max_missing_row_count

    def has_most_inputs(self, shard_index: int) -> bool:
        return 2 * self.count_remote_rows(shard_index) < len(self.closed.uploads)

    def has_cached_inputs(self, shard_index: int) -> bool:
        """Like `has_inputs`, for a node whose disk may hang or lack the fragments."""
        uncached_count = self.tiles.count_uncached_rows(self._uploads, shard_index)
        return uncached_count <= self.max_missing_row_count

    async def run_on_tile(
        self,
        shard_index: int,
        function: Callable[[Rows, range, *Arguments], Result],
        *args: *Arguments,
    ) -> list[Result]:
        """Return `function` of each part of the shard's *tile*, its votes [site, finding, byte].

        A part is a range of findings, which is the second argument. It runs in a worker, by the
        rules of `ComputePool.run_job`. Calls wait while the tiles of others fill the memory budget.
        Raises ApiError.
        """
        is_own = self.plan.placement.get_owner(shard_index) == self.tiles.node_index
        async with nullcontext() if is_own else self._takeover_slots, self._tile_slots:
            return await self.tiles.run_on_tile(
                self._uploads, shard_index, function, args, is_urgent=self.is_urgent
            )

    async def run_on_sample(
        self,
        finding_index: int,
        function: Callable[[Rows, Rows, *Arguments], Result],
        *args: *Arguments,
    ) -> Result:
        """Return `function` of a finding's sample and reference votes, both [site, byte]."""
        return await self.tiles.run_on_sample(
            self._uploads, finding_index, function, args, self.is_urgent
        )


class Workspaces:
    def __init__(
        self,
        store: MetadataStore,
        planner: RoundPlanner,
        tiles: TileReader,
        keyring: Keyring,
        budget: ResourceBudget,
    ) -> None:
        self._store = store
        self._planner = planner
        self._tiles = tiles
        self._budget = budget
        self._keyring = keyring
        self._workspaces: dict[tuple[int, RoundState], RoundWorkspace] = {}
        self._prediction: RoundWorkspace | None = None
        self._description_lock = asyncio.Lock()

    def predict_workspace(self, snapshot: Snapshot, round_: records.Round) -> RoundWorkspace:
        """Return the workspace that the open round would have if it closed at `snapshot`."""
        closure = build_closure(snapshot, round_, self._planner.rule)
        closed = apply_closure(snapshot, round_, closure, self._keyring)
        self._prediction = self._create_workspace(closed)
        return self._prediction

    async def open_workspace(self, number: int, state: RoundState = "closed") -> RoundWorkspace:
        """Raises ApiError unless the round is active and in `state`, or was until just now.

        A closure never changes, so the mirror suffices once it has one.
        """
        key = (number, state)
        if key not in self._workspaces and not self._is_needed(*key):
            await self._store.read_snapshot()
        if key not in self._workspaces:
            await self._describe_uploads(key)
        if key not in self._workspaces:
            if not self._is_needed(*key):
                raise ConflictError(f"round {number} is not the {state} round that is in progress")
            closed = load_closed_round(self._store.snapshot, number, self._keyring)
            self._workspaces[key] = self._create_workspace(closed)
        workspace, snapshot = self._workspaces[key], self._store.snapshot
        round_ = snapshot.get(records.ROUNDS, number) if self._is_needed(*key) else None
        # A round of two nodes gains a third one, even after its close.
        if round_ and round_.membership != workspace.closed.round.membership:
            workspace.closed = load_closed_round(snapshot, number, self._keyring)
            workspace.plan = self._planner.get_plan(round_)
        return workspace

    async def evict_finished_rounds(self) -> None:
        """A commit may overtake the last slices; without them, this node would fetch every file."""
        if self._prediction:
            round_ = self._store.snapshot.get(records.ROUNDS, self._prediction.closed.round.number)
            if round_ is None or round_.is_finished:
                self._prediction = None
        for key in [key for key in self._workspaces if not self._is_needed(*key)]:
            for assembly in list(self._workspaces[key].assemblies.values()):
                await assembly.wait_for_slices()
            workspace = self._workspaces.pop(key)
            workspace.is_evicted = True
            for assembly in workspace.assemblies.values():
                assembly.close()

    async def _describe_uploads(self, key: tuple[int, RoundState]) -> None:
        """Fill the planner's cache in batches. After a restart, that derives each upload's key."""
        async with self._description_lock:
            if key in self._workspaces or not self._is_needed(*key):
                return
            snapshot, number = self._store.snapshot, key[0]
            round_ = snapshot.get_all(records.ROUNDS)[str(number)]
            uploads = snapshot.get_all(records.UPLOADS.select_round(number))
            if len(uploads) > DESCRIPTION_BATCH_SIZE:
                for count, name in enumerate(uploads, 1):
                    self._planner.describe_upload(round_, uploads[name])
                    if count % DESCRIPTION_BATCH_SIZE == 0:
                        await asyncio.sleep(0)

    def _create_workspace(self, closed: ClosedRound) -> RoundWorkspace:
        return RoundWorkspace(closed, self._planner, self._tiles, self._budget, self._prediction)

    def _is_needed(self, number: int, state: RoundState) -> bool:
        round_ = find_active_round(self._store.snapshot)
        return round_ is not None and (round_.number, round_.state) == (number, state)
