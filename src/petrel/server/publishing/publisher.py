"""A coordinator's pass over one closed round: statistics, shards, sync, publish."""

import time
from collections.abc import Callable, Coroutine
from datetime import datetime
from typing import Any

import msgspec
import structlog

from petrel import aggregation
from petrel.aggregation import SiteStatistics
from petrel.aggregation.collusion_scan.scan import get_max_limited_counts
from petrel.aggregation.inputs import ALGORITHM_VERSION
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import high_water_marks, publication, records
from petrel.metadata.epochs import Acknowledgements
from petrel.metadata.records import Version
from petrel.placement.membership import Membership
from petrel.protocol.accounting import describe_privacy
from petrel.protocol.errors import NotDurableError
from petrel.protocol.messages import Manifest
from petrel.protocol.privacy_settings import get_privacy_settings
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut
from petrel.server import methods
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.config import NodeConfig
from petrel.server.methods import BuildKey, SyncOutcome, TeacherDigests
from petrel.server.publishing.closed_round import get_statistics_purpose
from petrel.server.publishing.scan_coordinator import ScanCoordinator
from petrel.server.publishing.task_scheduler import dispatch_tasks
from petrel.server.publishing.teacher_assembly import describe_files
from petrel.server.publishing.workspace import RoundWorkspace, Workspaces
from petrel.storage.encryption import Keyring

MAX_SYNC_ATTEMPTS = 3

logger = structlog.get_logger()


class StageTimer:
    def __init__(self) -> None:
        self._started_at = self._stage_started_at = time.monotonic()
        self._seconds: dict[str, float] = {}

    def end_stage(self, name: str) -> None:
        now = time.monotonic()
        self._seconds[name] = self._seconds.get(name, 0) + now - self._stage_started_at
        self._stage_started_at = now

    def get_log_fields(self) -> dict[str, float]:
        seconds = self._seconds | {"total": time.monotonic() - self._started_at}
        return {f"{name}_seconds": round(value, 3) for name, value in seconds.items()}


class Publisher:
    def __init__(
        self,
        config: NodeConfig,
        peers: Peers,
        store: MetadataStore,
        workspaces: Workspaces,
        blobs: ReplicatedBlobs,
        keyring: Keyring,
        keys: ClusterKeys,
        scanner: ScanCoordinator,
        get_time: Callable[[], datetime],
    ) -> None:
        self._config = config
        self._peers = peers
        self._store = store
        self._workspaces = workspaces
        self._blobs = blobs
        self._keyring = keyring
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
        if statistics_sha256 is None:
            statistics_sha256 = await self._record_statistics(workspace, parent_version, timer)
            timer.end_stage("statistics_commit")
        key = BuildKey(number, parent_version, statistics_sha256)
        digests, acknowledgements = await self._build_teacher(workspace, key, timer)
        manifest = self._create_manifest(workspace, parent, digests)
        version = Version(
            msgspec.Raw(msgspec.json.encode(self._keys.sign_document(manifest))),
            digests.files["residuals"],
            manifest.parent_version,
        )
        await self._store.run_transaction(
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
        statistics = await self._collect_statistics(workspace, parent_version, {})
        timer.end_stage("statistics")
        sha256, acknowledgements = await self._replicate_statistics(number, statistics)
        timer.end_stage("statistics_commit")
        key = BuildKey(number, parent_version, sha256)
        findings = await self._list_first_release_findings(workspace, key, statistics)
        timer.end_stage("first_releases")
        if findings:
            limited_sites = await self._scanner.scan_closed_round(number, sha256, findings)
            if any(limited_sites.values()):
                statistics = await self._collect_statistics(
                    workspace, parent_version, limited_sites
                )
            # A node may have changed its epoch during the scan.
            sha256, acknowledgements = await self._replicate_statistics(number, statistics)
            timer.end_stage("scan")
        return await self._store.run_transaction(
            publication.record_statistics, number, parent_version, sha256, acknowledgements
        )

    async def _collect_statistics(
        self,
        workspace: RoundWorkspace,
        parent_version: int,
        limited_sites: dict[int, tuple[int, ...]],
    ) -> SiteStatistics:
        """`limited_sites` has site indices by finding index. Nodes cache each analysis."""
        number, peers = workspace.closed.round.number, self._peers
        findings = range(workspace.plan.geometry.finding_count)
        encrypted = await dispatch_tasks(
            findings,
            peers.list_operational_nodes(),
            workspace.finding_placement,
            len(findings),
            lambda node, i: peers.call(
                node,
                methods.ANALYZE_FINDING,
                methods.AnalysisRequest(number, parent_version, i, limited_sites.get(i, ())),
            ),
            has_inputs=lambda node, index: True,  # Every holder has the sample.
        )
        purpose = get_statistics_purpose(number)
        analyses = [self._keyring.unseal(purpose, encrypted[index]) for index in findings]
        return aggregation.merge_analyses(workspace.closed.inputs, analyses)

    async def _list_first_release_findings(
        self, workspace: RoundWorkspace, key: BuildKey, statistics: SiteStatistics
    ) -> frozenset[int]:
        """Return the findings that can be scanned, and that have a first release in any shard."""
        findings = frozenset(get_max_limited_counts(workspace.closed.inputs, statistics))
        remaining = set(findings)

        async def check_shard(node_index: int, shard_index: int) -> None:
            if remaining:
                request = methods.FirstReleaseRequest(key, shard_index, frozenset(remaining))
                remaining.difference_update(
                    await self._peers.call(node_index, methods.LIST_FIRST_RELEASE_FINDINGS, request)
                )

        if findings:
            shards = set(range(workspace.plan.geometry.shard_count))
            await self._dispatch_shards(workspace, shards, check_shard)
        return findings - remaining

    async def _replicate_statistics(
        self, number: int, statistics: SiteStatistics
    ) -> tuple[str, Acknowledgements]:
        content = self._keyring.seal(get_statistics_purpose(number), statistics.to_bytes())
        membership = (await self._workspaces.open_workspace(number)).closed.round.membership
        name, acknowledgements = await self._blobs.replicate_blob(
            "statistics", number, content, membership
        )
        return name.sha256, acknowledgements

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
            outcomes = await self._sync_teacher(key, membership)
            timer.end_stage("sync")
            if digests := find_agreement(outcomes, copy_count):
                return digests, {i: o.epoch for i, o in outcomes.items() if o.digests == digests}
            if sum(outcome.digests is not None for outcome in outcomes.values()) >= copy_count:
                # Two nodes that compute one shard may have different Zstandard releases.
                discards = FanOut(
                    {i: peers.call(i, methods.DISCARD_TEACHER, key) for i in outcomes}
                )
                await discards.wait_for_all(methods.DISCARD_TEACHER.timeout_seconds)
                break
            shards = {shard for outcome in outcomes.values() for shard in outcome.missing_shards}
        raise NotDurableError(
            f"fewer than {copy_count} nodes synced equal teachers of round {key.round_number}",
        )

    async def _combine_shards(
        self, workspace: RoundWorkspace, key: BuildKey, shards: set[int], should_resend: bool
    ) -> None:
        await self._dispatch_shards(
            workspace,
            shards,
            lambda node, index: self._peers.call(
                node, methods.COMBINE_SHARD, methods.ShardRequest(key, index, should_resend)
            ),
        )

    async def _dispatch_shards(
        self,
        workspace: RoundWorkspace,
        shards: set[int],
        run_task: Callable[[int, int], Coroutine[Any, Any, object]],
    ) -> None:
        number, nodes = workspace.closed.round.number, self._peers.list_operational_nodes()
        cached = FanOut({i: self._peers.call(i, methods.LIST_CACHED_SHARDS, number) for i in nodes})
        await dispatch_tasks(
            shards,
            nodes,
            workspace.plan.placement,
            workspace.concurrent_shard_count,
            run_task,
            has_inputs=lambda node, index: index in cached.results.get(node, ()),
        )

    async def _sync_teacher(self, key: BuildKey, membership: Membership) -> dict[int, SyncOutcome]:
        nodes = sorted(membership.select_members(self._peers.list_operational_nodes()))
        syncs = FanOut({i: self._peers.call(i, methods.SYNC_TEACHER, key) for i in nodes})
        await syncs.wait_until(
            lambda: find_agreement(syncs.results, membership.copy_count) is not None
        )
        return syncs.results

    def _create_manifest(
        self, workspace: RoundWorkspace, parent: Manifest | None, digests: TeacherDigests
    ) -> Manifest:
        closed, inputs = workspace.closed, workspace.closed.inputs
        snapshot = self._store.snapshot
        privacy = describe_privacy(
            inputs.settings, parent.version + 1 if parent else 1, parent.privacy if parent else None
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
            algorithm_version=ALGORITHM_VERSION,
            retractions=parent.retractions if parent else [],
            **describe_files(digests, workspace.plan.proxy_set),
        )


def find_agreement(outcomes: dict[int, SyncOutcome], copy_count: int) -> TeacherDigests | None:
    reported = [outcome.digests for outcome in outcomes.values() if outcome.digests]
    return next((digests for digests in reported if reported.count(digests) >= copy_count), None)
