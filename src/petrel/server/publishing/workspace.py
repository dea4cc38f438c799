"""All that a node keeps in memory for a closed round, and the one place that evicts it."""

import asyncio
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import dataclass, field
from typing import TypeVar, TypeVarTuple

from msgspec.structs import replace

from petrel.aggregation.collusion_scan import FindingScan, Selection
from petrel.aggregation.statistics import SiteStatistics
from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.placement.geometry import Geometry
from petrel.placement.placement import Placement
from petrel.protocol.errors import ConflictError
from petrel.protocol.messages import RoundState
from petrel.protocol.votes import Rows
from petrel.server.concurrency import TaskCache
from petrel.server.fragments.tiles import TileReader, UploadSet
from petrel.server.methods import AnalysisRequest, BuildKey, ScanKey, SelectionTask
from petrel.server.processes.shared_memory import SharedValue
from petrel.server.publishing.closed_round import ClosedRound, load_closed_round
from petrel.server.publishing.computations import ShardInputs
from petrel.server.publishing.teacher_assembly import TeacherAssembly
from petrel.server.resources import ResourceBudget
from petrel.server.round_plans import RoundPlanner
from petrel.storage.encryption import Keyring

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")

MAX_STANDBY_REMOTE_FRACTION = 0.05


@dataclass
class ScanProgress:
    task: SelectionTask
    selections: dict[int, list[Selection]]
    """The unmerged parts, by finding index."""
    remaining_shards: set[int]


@dataclass
class RoundWorkspace:
    """A round has one workspace for its publication, and then another for its collusion scan."""

    closed: ClosedRound
    planner: RoundPlanner
    tiles: TileReader
    budget: ResourceBudget
    analyses: TaskCache[AnalysisRequest, bytes] = field(default_factory=TaskCache)
    shard_inputs: TaskCache[BuildKey, tuple[SiteStatistics, SharedValue[ShardInputs]]] = field(
        default_factory=TaskCache
    )
    own_shard_runs: TaskCache[BuildKey, None] = field(default_factory=TaskCache)
    assemblies: dict[BuildKey, TeacherAssembly] = field(default_factory=dict)
    scans: TaskCache[ScanKey, dict[int, FindingScan]] = field(default_factory=TaskCache)
    selections: dict[int, ScanProgress] = field(default_factory=dict)
    """By the owner of the scanned shards."""
    is_evicted: bool = False

    def __post_init__(self) -> None:
        round_, budget = self.closed.round, self.budget
        self.plan = self.planner.get_plan(round_)
        self._uploads = UploadSet(
            [self.planner.describe_upload(round_, u) for u in self.closed.uploads]
        )
        # Sites wait only for a closed round, so no later reader may suspend a slow node.
        self._is_urgent = round_.state == "closed"
        tile_size = len(self.closed.uploads) * self.plan.geometry.max_slice_size
        self._tile_count = max(1, min(budget.core_count + 1, budget.tile_bytes // tile_size))
        self._tile_slots = asyncio.Semaphore(self._tile_count)
        # The shards of other owners wait for the network, and must leave a slot for local ones.
        self._takeover_slots = asyncio.Semaphore(max(1, self._tile_count - 1))

    @property
    def finding_placement(self) -> Placement:
        """The last nodes get the surplus findings, because the first one coordinates."""
        membership = self.closed.round.membership
        return Placement(replace(membership, node_ids=membership.node_ids[::-1]))

    @property
    def concurrent_shard_count(self) -> int:
        """A node's number of tiles, plus one for a shard whose slice is being sent."""
        return self._tile_count + 1

    def has_inputs(self, shard_index: int) -> bool:
        """Return whether the shard costs this node about as little as it costs its owner."""
        remote_count = self.tiles.count_remote_rows(self._uploads, shard_index)
        return remote_count <= MAX_STANDBY_REMOTE_FRACTION * len(self.closed.uploads)

    async def run_on_tile(
        self, shard_index: int, function: Callable[[Rows, *Arguments], Result], *args: *Arguments
    ) -> Result:
        """Return `function` of the shard's *tile*, its votes [site, finding, byte].

        It runs in a worker, by the rules of `ComputePool.run_task`. Calls wait while the tiles of
        others fill the memory budget. Raises ApiError.
        """
        is_own = self.plan.placement.get_owner(shard_index) == self.tiles.node_index
        async with nullcontext() if is_own else self._takeover_slots, self._tile_slots:
            return await self.tiles.run_on_tile(
                self._uploads, shard_index, function, args, is_urgent=self._is_urgent
            )

    async def run_on_sample(
        self,
        finding_index: int,
        function: Callable[[Rows, Rows, *Arguments], Result],
        *args: *Arguments,
    ) -> Result:
        """Return `function` of a finding's sample and reference votes, both [site, byte]."""
        geometry = self.plan.geometry
        return await self.tiles.run_on_tile(
            self._uploads,
            geometry.sample_slice_index,
            _apply_to_sample,
            (geometry, function, args),
            finding_index=finding_index,
            is_urgent=self._is_urgent,
        )


def _apply_to_sample(
    rows: Rows, geometry: Geometry, function: Callable[..., Result], args: tuple[object, ...]
) -> Result:
    return function(*geometry.split_sample(rows), *args)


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

    async def open_workspace(self, number: int, state: RoundState = "closed") -> RoundWorkspace:
        """Raises ApiError unless the round is in `state`, or was until just now.

        A closure never changes, so the mirror suffices once it has one.
        """
        key = (number, state)
        if key not in self._workspaces and not self._is_needed(*key):
            await self._store.read_snapshot()
        if key not in self._workspaces:
            if not self._is_needed(*key):
                raise ConflictError(f"round {number} is not {state}, or its uploads are deleted")
            closed = load_closed_round(self._store.snapshot, number, self._keyring)
            self._workspaces[key] = RoundWorkspace(closed, self._planner, self._tiles, self._budget)
        workspace, snapshot = self._workspaces[key], self._store.snapshot
        round_ = snapshot.get(records.ROUNDS, number) if self._is_needed(*key) else None
        # A round of two nodes gains a third one, even after its close.
        if round_ and round_.membership != workspace.closed.round.membership:
            workspace.closed = load_closed_round(snapshot, number, self._keyring)
            workspace.plan = self._planner.get_plan(round_)
        return workspace

    async def evict_finished_rounds(self) -> None:
        """A commit may overtake the last slices; without them, this node would fetch every file."""
        for key in [key for key in self._workspaces if not self._is_needed(*key)]:
            for assembly in list(self._workspaces[key].assemblies.values()):
                await assembly.wait_for_slices()
            workspace = self._workspaces.pop(key)
            workspace.is_evicted = True
            for assembly in workspace.assemblies.values():
                assembly.close()

    def _is_needed(self, number: int, state: RoundState) -> bool:
        round_ = self._store.snapshot.get(records.ROUNDS, number)
        return round_ is not None and round_.state == state and round_.needs_fragments
