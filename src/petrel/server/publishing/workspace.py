"""All that a node keeps in memory for a closed round, and the one place that evicts it."""

from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from petrel.aggregation import SiteStatistics
from petrel.aggregation.collusion_scan import ImageSelector
from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.placement.placement import Placement
from petrel.protocol.errors import ConflictError
from petrel.protocol.messages import RoundState
from petrel.server.concurrency import TaskCache
from petrel.server.fragments.reader import FragmentReader
from petrel.server.methods import AnalysisRequest, BuildKey
from petrel.server.publishing.closed_round import ClosedRound, load_closed_round
from petrel.server.publishing.parent_state import ParentState
from petrel.server.publishing.round_job import RoundJob
from petrel.server.publishing.teacher_build import TeacherBuild
from petrel.server.round_plans import RoundPlan, RoundPlanner
from petrel.storage.encryption import Keyring


@dataclass(frozen=True)
class ShardInputs:
    """What all shards of a build share."""

    statistics: SiteStatistics
    noise_key: bytes
    parent: ParentState
    _reordered: dict[tuple[int, ...], SiteStatistics] = field(default_factory=dict)

    def get_reordered_statistics(self, row_indices: list[int]) -> SiteStatistics:
        """Move site i to row `row_indices[i]`. The sums are integers, so no result changes."""
        if (key := tuple(row_indices)) not in self._reordered:
            sites = self.statistics.sites[np.argsort(row_indices)]
            self._reordered[key] = SiteStatistics(sites, self.statistics.findings)
        return self._reordered[key]


@dataclass
class ScanProgress:
    selector: ImageSelector
    remaining_shards: list[int]


@dataclass
class RoundWorkspace:
    """A round has one workspace for its publication, and then another for its collusion scan."""

    closed: ClosedRound
    plan: RoundPlan
    job: RoundJob
    analyses: TaskCache[AnalysisRequest, bytes] = field(default_factory=TaskCache)
    shard_inputs: TaskCache[BuildKey, ShardInputs] = field(default_factory=TaskCache)
    own_shard_runs: TaskCache[BuildKey, None] = field(default_factory=TaskCache)
    builds: dict[BuildKey, TeacherBuild] = field(default_factory=dict)
    scans: dict[int, ScanProgress] = field(default_factory=dict)
    """By the owner of the scanned shards."""
    is_evicted: bool = False

    @property
    def finding_placement(self) -> Placement:
        """The last nodes get the surplus findings, because the first one coordinates."""
        membership = self.closed.round.membership
        return Placement(replace(membership, node_ids=membership.node_ids[::-1]))

    @property
    def concurrent_shard_count(self) -> int:
        """A node's number of tiles, plus one for a shard whose slice is being sent."""
        return self.job.tile_count + 1


class Workspaces:
    def __init__(
        self, store: MetadataStore, planner: RoundPlanner, reader: FragmentReader, keyring: Keyring
    ) -> None:
        self._store = store
        self._planner = planner
        self._reader = reader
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
            job = RoundJob(closed, self._planner, self._reader)
            self._workspaces[key] = RoundWorkspace(
                closed, self._planner.get_plan(closed.round), job
            )
        return self._workspaces[key]

    async def evict_finished_rounds(self) -> None:
        """A commit may overtake the last slices; without them, this node would fetch every file."""
        for key in [key for key in self._workspaces if not self._is_needed(*key)]:
            for build in list(self._workspaces[key].builds.values()):
                await build.wait_for_slices()
            workspace = self._workspaces.pop(key)
            workspace.is_evicted = True
            for build in workspace.builds.values():
                build.close()

    def _is_needed(self, number: int, state: RoundState) -> bool:
        round_ = self._store.snapshot.get(records.ROUNDS, number)
        return round_ is not None and round_.state == state and round_.needs_fragments
