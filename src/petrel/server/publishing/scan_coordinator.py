"""The collusion scan of a round: before its uploads are deleted, and before any first release."""

import asyncio
from collections.abc import Awaitable, Callable, Set
from dataclasses import dataclass, field
from math import ceil

import structlog
from prometheus_client import Counter, disable_created_metrics

from petrel.aggregation.collusion_scan import FindingScan, FoundGroup
from petrel.aggregation.collusion_scan.selection import MAX_SEARCHED_VOTE_COUNT, get_max_image_count
from petrel.aggregation.inputs import ALGORITHM_VERSION
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.rounds.ordinals import get_round_ordinal
from petrel.metadata.rounds.queries import get_finding_keys
from petrel.metadata.teachers import collusion_scans
from petrel.protocol.errors import ApiError, ConflictError, UnavailableError
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut, spawn_task, translate_defects
from petrel.server.methods.collusion_scan import (
    FIT_SCAN_MODEL,
    LIST_FOUND_GROUPS,
    SEARCH_GROUPS,
    SELECT_IMAGES,
    ScanJob,
    ScanKey,
    SearchJob,
    SelectionJob,
)
from petrel.server.node_load import NodeLoad
from petrel.server.publishing.dispatch import dispatch_findings, dispatch_shards
from petrel.server.publishing.limited_groups import (
    LimitedGroup,
    add_groups,
    build_site_mask,
    seal_groups,
    unseal_groups,
)
from petrel.server.publishing.scan_worker import ScanWorker
from petrel.server.publishing.workspace import RoundWorkspace
from petrel.server.stage_timer import StageTimer
from petrel.storage.encryption import Keyring

TIMEOUT_SECONDS = 300
"""An attempt fails after a period of this length in which no job finishes."""
RETRY_DELAY_SECONDS = 1
ALERT_FAILURE_COUNT = 3
SEARCH_BYTES_PER_VOTE = 45
"""The peak memory of a finding's search, for each searched vote."""

disable_created_metrics()  # type: ignore[no-untyped-call]
SCANS = Counter("petrel_collusion_scans", "Collusion scans that this node led.", ["outcome"])
for _outcome in ("completed", "timed_out", "failed"):
    SCANS.labels(_outcome)

logger = structlog.get_logger()


def _count_fitting_searches(workspace: RoundWorkspace) -> int:
    site_count = len(workspace.closed.uploads)
    vote_count = min(site_count * get_max_image_count(site_count), MAX_SEARCHED_VOTE_COUNT)
    return max(1, workspace.budget.tile_bytes // (SEARCH_BYTES_PER_VOTE * vote_count))


def _split_findings(workspace: RoundWorkspace, scans: dict[int, FindingScan]) -> list[list[int]]:
    """Return batches of finding indices whose unmerged selections fit in an owner's memory."""
    shard_count = workspace.plan.geometry.shard_count
    own_shard_count = ceil(shard_count / workspace.plan.placement.membership.node_count)
    batches: list[list[int]] = []
    free_bytes = 0
    for index, scan in sorted(scans.items()):
        site_count = len(scan.rows)
        image_count = own_shard_count * get_max_image_count(site_count, 1 / shard_count)
        size = site_count * min(image_count, 2 * get_max_image_count(site_count))
        if size > free_bytes:
            batches.append([])
            free_bytes = workspace.budget.tile_bytes
        batches[-1].append(index)
        free_bytes -= size
    return batches


@dataclass
class _Progress:
    key: ScanKey
    failure_count: int = 0
    finished_job_count: int = 0
    failed_nodes: set[int] = field(default_factory=set)
    """Their selections could not be read, so the next attempts use other nodes."""
    groups: dict[int, list[FoundGroup]] = field(default_factory=dict)
    """By finding index."""


class ScanCoordinator:
    """A round stays pending until its scan completes, or an operator skips it."""

    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        worker: ScanWorker,
        keyring: Keyring,
        check_uploads: Callable[[int], Awaitable[None]],
        load: NodeLoad,
    ) -> None:
        """`check_uploads` is the last reader of a round whose scan was not skipped."""
        self._check_uploads = check_uploads
        self._load = load
        self._peers = peers
        self._store = store
        self._worker = worker
        self._keyring = keyring
        self._progress: _Progress | None = None

    async def scan_published_round(self) -> None:
        """Make one attempt at the pending scan, if it is due. Raises ApiError.

        It does not yield to uploads: until it ends, its round occupies the cache that the next
        round's standbys need, and a lost node's shards must be decoded for both rounds.
        """
        snapshot, load = self._store.snapshot, self._load
        round_ = collusion_scans.find_active_round(snapshot)
        if round_ is None or not round_.awaits_scan:
            return
        number, found = round_.number, []
        ordinal = get_round_ordinal(snapshot, number)
        if is_enabled := round_.settings.aggregation.enable_audit:
            if load.estimate_download_seconds() and not load.is_scan_urgent:
                return
            findings = set(range(len(get_finding_keys(snapshot, round_))))
            earlier = snapshot.get(records.FIRST_RELEASE_SCAN)
            if earlier and earlier.round_number == number:
                findings.difference_update(earlier.finding_indices)
                found = unseal_groups(self._keyring, earlier.sealed_groups, ordinal)
            groups = await self._attempt_scan(ScanKey(number, ALGORITHM_VERSION), findings)
            found += _describe_limits(snapshot, round_, groups)
        await self._check_uploads(number)
        previous = snapshot.get(records.GROUP_LIMITS)
        sealed = add_groups(self._keyring, previous, ordinal, found)
        await self._store.run_transaction(collusion_scans.finish_scan, number, previous, sealed)
        SCANS.labels("completed").inc(is_enabled)
        await self._store.read_snapshot()

    async def scan_closed_round(
        self, round_: Round, statistics_sha256: str, findings: Set[int]
    ) -> tuple[dict[int, tuple[int, ...]], records.FirstReleaseScan]:
        """Return the site indices to limit by finding index, and their record. Raises ApiError.

        A first release has no step that limits an attack, so its own version has these limits.
        """
        key = ScanKey(round_.number, ALGORITHM_VERSION, statistics_sha256)
        groups = await self._attempt_scan(key, findings)
        sealed = seal_groups(self._keyring, _describe_limits(self._store.snapshot, round_, groups))
        limited_sites = {
            finding_index: tuple(index for group in found for index in group.site_indices)
            for finding_index, found in groups.items()
        }
        return limited_sites, records.FirstReleaseScan(round_.number, sorted(findings), sealed)

    async def _attempt_scan(self, key: ScanKey, findings: Set[int]) -> dict[int, list[FoundGroup]]:
        """Continue from the last attempt; return the groups by finding index. Raises ApiError."""
        if self._progress is None or self._progress.key != key:
            self._progress = _Progress(key)
        progress, store, number = self._progress, self._store, key.round_number

        def has_ended(snapshot: Snapshot) -> bool:
            return not collusion_scans.is_scan_pending(snapshot, number)

        async def wait_for_end_or_stall() -> None:
            job_count = None
            while job_count != progress.finished_job_count and not has_ended(store.snapshot):
                job_count = progress.finished_job_count
                await store.wait_until([records.ROUNDS], has_ended, TIMEOUT_SECONDS)

        scan = spawn_task(self._scan_findings(progress, findings))
        end = spawn_task(wait_for_end_or_stall())
        error_type: type[UnavailableError | ConflictError] = UnavailableError
        try:
            await asyncio.wait([scan, end], return_when=asyncio.FIRST_COMPLETED)
            if scan.done():
                scan.result()
                return {
                    index: progress.groups[index] for index in progress.groups.keys() & findings
                }
            outcome, reason = "timed_out", f"no result in {TIMEOUT_SECONDS} s"
        except ApiError as error:
            outcome, reason = "failed", error.detail
            if isinstance(error, ConflictError):
                # It demotes no coordinator, which would start another concurrent attempt.
                error_type = ConflictError
        finally:
            scan.cancel()
            end.cancel()
        if has_ended(await store.read_snapshot()):
            raise ConflictError(f"the collusion scan of round {number} has ended meanwhile")
        SCANS.labels(outcome).inc()
        logger.warning("collusion scan failed", round=number, reason=reason)
        progress.failure_count += 1
        failure = records.ScanFailure(number, reason)
        is_recorded = collusion_scans.find_scan_failure(store.snapshot) == failure
        if progress.failure_count >= ALERT_FAILURE_COUNT and not is_recorded:
            await store.run_transaction(collusion_scans.record_scan_failure, failure)
        await asyncio.sleep(RETRY_DELAY_SECONDS)
        raise error_type(f"the collusion scan of round {number} failed: {reason}")

    async def _scan_findings(self, progress: _Progress, selected_findings: Set[int]) -> None:
        with translate_defects("the scan"):
            workspace, scans = await self._worker.load_scans(progress.key)
            scans = {index: scans[index] for index in scans.keys() & selected_findings}
            await self._collect_found_groups(progress, scans.keys())
            for findings in _split_findings(workspace, scans):
                if unfinished := [index for index in findings if index not in progress.groups]:
                    await self._scan_batch(workspace, unfinished, progress)

    async def _collect_found_groups(self, progress: _Progress, findings: Set[int]) -> None:
        """Add the searches that the nodes have finished, for this coordinator or another."""
        key, nodes = progress.key, self._peers.list_operational_nodes()
        calls = FanOut({i: self._peers.call(i, LIST_FOUND_GROUPS, key) for i in nodes})
        await calls.wait_for_all(LIST_FOUND_GROUPS.timeout_seconds)
        for found_groups in calls.results.values():
            for index in found_groups.keys() & findings:
                sealed = found_groups[index]
                progress.groups[index] = self._worker.unseal_value(key, sealed, list[FoundGroup])

    async def _scan_batch(
        self, workspace: RoundWorkspace, findings: list[int], progress: _Progress
    ) -> None:
        """Add the groups of `findings` to `progress`, in one pass over the shards."""
        key, peers, placement = progress.key, self._peers, workspace.plan.placement
        operational_nodes = set(peers.list_operational_nodes())
        if len(operational_nodes - progress.failed_nodes) < placement.membership.copy_count:
            progress.failed_nodes.clear()
        nodes = sorted(operational_nodes - progress.failed_nodes)
        fit_nodes = sorted(set(peers.list_fit_nodes()).intersection(nodes)) or nodes
        core_count = workspace.budget.core_count if self._load.is_scan_urgent else 1
        job_count = min(core_count, _count_fitting_searches(workspace))
        thread_count = core_count // min(job_count, ceil(len(findings) / max(len(fit_nodes), 1)))

        async def fit_model(node_index: int, index: int) -> int:
            await peers.call(node_index, FIT_SCAN_MODEL, ScanJob(key, index))
            progress.finished_job_count += 1
            return node_index

        async def search_groups(node_index: int, index: int) -> None:
            job = SearchJob(key, index, shards_by_node, thread_count)
            outcome = await peers.call(node_index, SEARCH_GROUPS, job)
            if outcome.failed_node is not None:
                progress.failed_nodes.add(outcome.failed_node)
                raise UnavailableError(f"node {outcome.failed_node} did not send its selection")
            sealed = outcome.sealed_groups
            progress.groups[index] = self._worker.unseal_value(key, sealed, list[FoundGroup])
            progress.finished_job_count += 1

        timer = StageTimer()
        model_nodes = await dispatch_findings(fit_nodes, workspace, findings, core_count, fit_model)
        timer.end_stage("models")
        selection_job = SelectionJob(key, peers.node_index, model_nodes)
        shards_by_node = await self._select_images(workspace, selection_job, nodes, progress)
        timer.end_stage("selection")
        await dispatch_findings(fit_nodes, workspace, findings, job_count, search_groups)
        timer.end_stage("search")
        durations = timer.get_log_fields()
        logger.info("findings scanned", round=key.round_number, count=len(findings), **durations)

    async def _select_images(
        self, workspace: RoundWorkspace, job: SelectionJob, nodes: list[int], progress: _Progress
    ) -> dict[int, frozenset[int]]:
        """Return the shards whose selection each node holds. Raises ApiError once one is lost."""
        peers, holders = self._peers, set[int]()

        async def select_shard(node_index: int, shard_index: int) -> int:
            await peers.call(node_index, SELECT_IMAGES, (job, shard_index))
            holders.add(node_index)
            progress.finished_job_count += 1
            return node_index

        shards, has_changed = range(workspace.plan.geometry.shard_count), asyncio.Event()
        dispatch = spawn_task(dispatch_shards(peers, nodes, workspace, shards, select_shard))
        dispatch.add_done_callback(lambda _: has_changed.set())
        try:
            with peers.subscribe(has_changed):
                while not dispatch.done():
                    await has_changed.wait()
                    has_changed.clear()
                    if lost_nodes := sorted(holders - peers.list_reachable_nodes()):
                        progress.failed_nodes.update(lost_nodes)
                        raise UnavailableError(
                            f"nodes {lost_nodes} have selections and are unreachable"
                        )
        finally:
            dispatch.cancel()
        nodes_by_shard = dispatch.result()
        return {
            node: frozenset(index for index in shards if nodes_by_shard[index] == node)
            for node in sorted(set(nodes_by_shard.values()))
        }


def _describe_limits(
    snapshot: Snapshot, round_: Round, groups: dict[int, list[FoundGroup]]
) -> list[LimitedGroup]:
    """The order is fixed, because it decides which groups `seal_groups` leaves out."""
    keys, ordinal = get_finding_keys(snapshot, round_), get_round_ordinal(snapshot, round_.number)
    last_round = ordinal + round_.settings.aggregation.exclusion_round_count * round_.part.count
    return [
        LimitedGroup(last_round, keys[index], build_site_mask(site_indices), image_count)
        for index in sorted(groups)
        for site_indices, image_count in groups[index]
    ]
