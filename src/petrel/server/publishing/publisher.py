"""A coordinator's pass over one closed round: statistics, shards, sync, publish."""

import asyncio
from collections.abc import Awaitable, Callable
from datetime import datetime
from typing import TypeVar

import msgspec
import numpy as np
import structlog

from petrel.aggregation import SiteStatistics
from petrel.aggregation.collusion_scan.first_releases import select_candidate_cells
from petrel.aggregation.collusion_scan.scan import get_max_limited_counts
from petrel.aggregation.inputs import ALGORITHM_VERSION
from petrel.aggregation.levels import Mask
from petrel.aggregation.state import State, select_least_released_cells
from petrel.etcd.store import MAX_OPTIMISTIC_AGE_SECONDS, MetadataStore
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.metadata.records import Version
from petrel.metadata.recovery import high_water_marks
from petrel.metadata.teachers import publication
from petrel.metadata.teachers.collusion_scans import (
    is_scan_pending,
    list_unscanned_rounds,
)
from petrel.placement.membership import Membership
from petrel.protocol.accounting import describe_privacy
from petrel.protocol.errors import NotDurableError
from petrel.protocol.messages import Manifest
from petrel.protocol.part_rows import select_part_rows
from petrel.protocol.privacy_settings import get_privacy_settings
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut, spawn_task
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.concurrency import run_on_cpu
from petrel.server.config import NodeConfig
from petrel.server.methods.publishing import (
    ANALYZE_FINDING,
    COMBINE_SHARD,
    DISCARD_TEACHER,
    LIST_FIRST_RELEASE_FINDINGS,
    SYNC_TEACHER,
    AnalysisRequest,
    AnalysisSource,
    BuildKey,
    FirstReleaseRequest,
    ShardRequest,
    SyncOutcome,
    TeacherDigests,
)
from petrel.server.publishing.dispatch import dispatch_findings, dispatch_shards
from petrel.server.publishing.parent_state import ParentStateCache, has_lost_state
from petrel.server.publishing.round_jobs import list_expected_sources
from petrel.server.publishing.scan_coordinator import ScanCoordinator
from petrel.server.publishing.statistics_exchange import Sources, StatisticsExchange
from petrel.server.publishing.teacher_assembly import describe_files
from petrel.server.publishing.workspace import RoundWorkspace, Workspaces
from petrel.server.stage_timer import StageTimer

Result = TypeVar("Result")

MAX_SYNC_ATTEMPTS = 3

logger = structlog.get_logger()


class Publisher:
    def __init__(
        self,
        config: NodeConfig,
        peers: Peers,
        store: MetadataStore,
        workspaces: Workspaces,
        blobs: ReplicatedBlobs,
        parents: ParentStateCache,
        statistics: StatisticsExchange,
        keys: ClusterKeys,
        scanner: ScanCoordinator,
        get_time: Callable[[], datetime],
    ) -> None:
        self._config = config
        self._peers = peers
        self._store = store
        self._workspaces = workspaces
        self._blobs = blobs
        self._parents = parents
        self._statistics = statistics
        self._keys = keys
        self._scanner = scanner
        self._get_time = get_time

    async def publish_round(self, snapshot: Snapshot, number: int) -> None:
        """Publish the oldest closed round of `snapshot`. After an ApiError it can be repeated."""
        publication.require_single_history(Transaction(snapshot))
        timer = StageTimer()
        latest = publication.get_latest_teacher(snapshot)
        parent = latest.manifest if latest else None
        parent_version = parent.version if parent else 0
        statistics_sha256 = snapshot.get(records.STATISTICS, number)
        workspace = await self._workspaces.open_workspace(number)
        timer.end_stage("inputs")
        if statistics_sha256 is None:
            statistics_sha256 = await self._record_statistics(workspace, parent_version, timer)
            timer.end_stage("statistics_commit")
        key = BuildKey(number, parent_version, statistics_sha256, ALGORITHM_VERSION)
        digests, acknowledgements = await self._build_teacher(workspace, key, timer)
        is_state_lost = latest is not None and has_lost_state(latest, self._blobs)
        manifest = self._create_manifest(workspace, parent, digests, is_state_lost)
        version = Version(
            msgspec.Raw(msgspec.json.encode(self._keys.sign_document(manifest))),
            digests.files["residuals"],
            manifest.parent_version,
        )
        await self._store.run_optimistic_transaction(
            publication.publish_teacher, version, digests.parent_state_sha256, acknowledgements
        )
        timer.end_stage("commit")
        logger.info(
            "teacher published", round=number, version=manifest.version, **timer.get_log_fields()
        )

    async def _record_statistics(
        self, workspace: RoundWorkspace, parent_version: int, timer: StageTimer
    ) -> str:
        """Fix the only floating-point results of the round before any shard uses them."""
        number = workspace.closed.round.number
        early_copies = self._statistics.request_early_copies(
            list_expected_sources(workspace, parent_version, self._peers.list_fit_nodes())
        )
        least_released = spawn_task(self._select_least_released_cells(workspace, parent_version))
        sources, analyses = await self._collect_analyses(workspace, parent_version, {})
        timer.end_stage("statistics")
        statistics, sha256, acknowledgements = await self._overlap_with_read(
            self._statistics.distribute_statistics(workspace, sources, analyses, early_copies)
        )
        timer.end_stage("statistics_distribution")
        key = BuildKey(number, parent_version, sha256, ALGORITHM_VERSION)
        limited_sites, scan = await self._scan_first_releases(
            workspace, key, statistics, await least_released, timer
        )
        if scan is not None:
            timer.end_stage("scan")
            if any(limited_sites.values()):
                sources, analyses = await self._collect_analyses(
                    workspace, parent_version, limited_sites
                )
                timer.end_stage("statistics")
            # A node may have changed its epoch during the scan.
            _, sha256, acknowledgements = await self._overlap_with_read(
                self._statistics.distribute_statistics(workspace, sources, analyses, {})
            )
            timer.end_stage("statistics_distribution")
        return await self._store.run_optimistic_transaction(
            publication.record_statistics, number, parent_version, sha256, acknowledgements, scan
        )

    async def _overlap_with_read(self, stage: Awaitable[Result]) -> Result:
        """Confirm the quorum during `stage`, so that the commit after it needs no read."""
        if self._store.read_age_seconds < MAX_OPTIMISTIC_AGE_SECONDS / 2:
            return await stage
        read = spawn_task(self._store.read_snapshot())
        result = await stage
        if self._store.read_age_seconds >= MAX_OPTIMISTIC_AGE_SECONDS:
            await asyncio.wait([read])  # After an error, the commit reads again.
        return result

    async def _collect_analyses(
        self,
        workspace: RoundWorkspace,
        parent_version: int,
        limited_sites: dict[int, tuple[int, ...]],
    ) -> tuple[Sources, list[bytes]]:
        """`limited_sites` has site indices by finding index. Nodes cache each analysis."""
        number, peers = workspace.closed.round.number, self._peers
        findings = range(workspace.plan.geometry.finding_count)

        async def analyze_finding(node_index: int, index: int) -> tuple[AnalysisSource, bytes]:
            limited = limited_sites.get(index, ())
            request = AnalysisRequest(number, parent_version, ALGORITHM_VERSION, index, limited)
            analysis = await peers.call(node_index, ANALYZE_FINDING, request)
            return AnalysisSource(node_index, request), analysis

        nodes, core_count = peers.list_fit_nodes(), workspace.budget.core_count
        results = await dispatch_findings(nodes, workspace, findings, core_count, analyze_finding)
        return tuple(results[i][0] for i in findings), [results[i][1] for i in findings]

    async def _select_least_released_cells(
        self, workspace: RoundWorkspace, parent_version: int
    ) -> State:
        """Return [shard, finding] of the parent's state."""
        geometry, proxy_set = workspace.plan.geometry, workspace.plan.proxy_set
        parent = await self._parents.load_state(parent_version, proxy_set.number)
        cells = await run_on_cpu(select_part_rows, workspace.plan.part, parent.cells)
        return await run_on_cpu(select_least_released_cells, cells, geometry.shard_image_count)

    async def _scan_first_releases(
        self,
        workspace: RoundWorkspace,
        key: BuildKey,
        statistics: SiteStatistics,
        least_released: State,
        timer: StageTimer,
    ) -> tuple[dict[int, tuple[int, ...]], records.FirstReleaseScan | None]:
        """Scan the findings that have a first release; see `ScanCoordinator.scan_closed_round`.

        Without a parent, that is normally every candidate, so their scan starts during the check.
        """
        inputs, round_ = workspace.closed.inputs, workspace.closed.round
        is_candidate = await run_on_cpu(select_candidate_cells, inputs, statistics, least_released)
        candidates = frozenset(np.flatnonzero(is_candidate.any(axis=0)).tolist())
        if candidates:
            candidates &= (await run_on_cpu(get_max_limited_counts, inputs, statistics)).keys()

        async def scan_findings(
            findings: frozenset[int],
        ) -> tuple[dict[int, tuple[int, ...]], records.FirstReleaseScan | None]:
            if not (findings and is_scan_pending(self._store.snapshot, round_.number)):
                return {}, None
            return await self._scanner.scan_closed_round(round_, key.statistics_sha256, findings)

        expected = frozenset() if key.parent_version else candidates
        early_scan = spawn_task(scan_findings(expected))
        try:
            findings = await self._list_first_release_findings(
                workspace, key, is_candidate, candidates
            )
            timer.end_stage("first_releases")
            if findings == expected:
                return await early_scan
        finally:
            early_scan.cancel()
        return await scan_findings(findings)

    async def _list_first_release_findings(
        self, workspace: RoundWorkspace, key: BuildKey, is_candidate: Mask, findings: frozenset[int]
    ) -> frozenset[int]:
        """Return those of `findings` with a first release. `is_candidate` is [shard, finding]."""
        remaining = set(findings)

        def list_candidate_shards() -> list[int]:
            return np.flatnonzero(is_candidate[:, list(remaining)].any(axis=1)).tolist()

        async def check_shard(node_index: int, shard_index: int) -> None:
            if is_candidate[shard_index, list(remaining)].any():
                request = FirstReleaseRequest(key, shard_index)
                remaining.difference_update(
                    await self._peers.call(node_index, LIST_FIRST_RELEASE_FINDINGS, request)
                )

        # One shard normally decides every finding of a first version.
        for shard_count in (1, None):
            if shards := list_candidate_shards()[:shard_count]:
                nodes = self._peers.list_operational_nodes()
                await dispatch_shards(self._peers, nodes, workspace, shards, check_shard)
        return frozenset(findings - remaining)

    async def _build_teacher(
        self, workspace: RoundWorkspace, key: BuildKey, timer: StageTimer
    ) -> tuple[TeacherDigests, Acknowledgements]:
        """Return the digests of files that f + 1 nodes have assembled identically and synced."""
        membership = workspace.closed.round.membership
        peers, copy_count = self._peers, membership.copy_count
        shards = set(range(workspace.plan.geometry.shard_count))
        for attempt_index in range(MAX_SYNC_ATTEMPTS):
            await self._combine_shards(workspace, key, shards, should_resend=attempt_index > 0)
            timer.end_stage("shards")
            outcomes = await self._overlap_with_read(self._sync_teacher(key, membership))
            timer.end_stage("sync")
            if digests := find_agreement(outcomes, copy_count):
                return digests, {i: o.epoch for i, o in outcomes.items() if o.digests == digests}
            if sum(outcome.digests is not None for outcome in outcomes.values()) >= copy_count:
                # Two nodes that compute one shard may have different Zstandard releases.
                discards = FanOut({i: peers.call(i, DISCARD_TEACHER, key) for i in outcomes})
                await discards.wait_for_all(DISCARD_TEACHER.timeout_seconds)
                break
            shards = {shard for outcome in outcomes.values() for shard in outcome.missing_shards}
        raise NotDurableError(
            f"fewer than {copy_count} nodes synced equal teachers of round {key.round_number}",
        )

    async def _combine_shards(
        self, workspace: RoundWorkspace, key: BuildKey, shards: set[int], should_resend: bool
    ) -> None:
        await dispatch_shards(
            self._peers,
            self._peers.list_operational_nodes(),
            workspace,
            shards,
            lambda node, index: self._peers.call(
                node, COMBINE_SHARD, ShardRequest(key, index, should_resend)
            ),
        )

    async def _sync_teacher(self, key: BuildKey, membership: Membership) -> dict[int, SyncOutcome]:
        nodes = sorted(membership.select_members(self._peers.list_operational_nodes()))
        syncs = FanOut({i: self._peers.call(i, SYNC_TEACHER, key) for i in nodes})
        await syncs.wait_until(
            lambda: find_agreement(syncs.results, membership.copy_count) is not None
        )
        return syncs.results

    def _create_manifest(
        self,
        workspace: RoundWorkspace,
        parent: Manifest | None,
        digests: TeacherDigests,
        is_state_lost: bool,
    ) -> Manifest:
        closed, inputs = workspace.closed, workspace.closed.inputs
        snapshot = self._store.snapshot
        privacy = describe_privacy(
            inputs.settings,
            parent.version + 1 if parent else 1,
            parent.privacy if parent else None,
            is_state_lost,
            inputs.part,
            closed.round.proxy_set_number,
        )
        return Manifest(
            cluster_id=self._config.cluster_id,
            version=high_water_marks.get_next_version(snapshot),
            round=closed.round.number,
            parent_version=parent.version if parent else None,
            privacy=high_water_marks.add_lost_privacy(snapshot, privacy, parent),
            parent_signature=parent.signature if parent else None,
            published_at=self._get_time(),
            privacy_settings=get_privacy_settings(closed.round.settings),
            history_id=high_water_marks.get_history_id(snapshot),
            algorithm_version=ALGORITHM_VERSION,
            retractions=parent.retractions if parent else [],
            unscanned_rounds=list_unscanned_rounds(snapshot, closed.round.number),
            **describe_files(digests, workspace.plan.proxy_set),
        )


def find_agreement(outcomes: dict[int, SyncOutcome], copy_count: int) -> TeacherDigests | None:
    reported = [outcome.digests for outcome in outcomes.values() if outcome.digests]
    return next((digests for digests in reported if reported.count(digests) >= copy_count), None)
