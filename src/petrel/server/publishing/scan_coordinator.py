"""The collusion scan of a round: before its uploads are deleted, and before any first release."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Any

import structlog
from prometheus_client import Counter, disable_created_metrics

from petrel.aggregation.collusion_scan import FoundGroup
from petrel.aggregation.collusion_scan.selection import get_max_image_count
from petrel.etcd.store import MetadataStore
from petrel.metadata import publication, records
from petrel.metadata.records import Round
from petrel.metadata.round_ordinals import get_round_ordinal
from petrel.metadata.rounds import get_finding_keys, list_rounds
from petrel.protocol.errors import ApiError, PostponedError
from petrel.rpc.peers import Peers
from petrel.server import methods
from petrel.server.methods import ScanKey, ScanTask, SearchTask, SelectionTask
from petrel.server.node_load import NodeLoad
from petrel.server.publishing.limited_groups import LimitedGroup, add_groups, build_site_mask
from petrel.server.publishing.scan_worker import ScanWorker
from petrel.server.publishing.task_scheduler import dispatch_tasks
from petrel.server.publishing.workspace import RoundWorkspace
from petrel.storage.encryption import Keyring

TIMEOUT_SECONDS = 300
RETRY_DELAY_SECONDS = 1
MAX_FAILURE_COUNT = 3
MAX_LAG_ROUND_COUNT = 8
SELECTION_BYTES_PER_VOTE, SEARCH_BYTES_PER_VOTE = 2, 40
"""A node's peak memory for each selected vote of a finding, while it selects and searches."""
MAX_POSTPONEMENT = timedelta(minutes=5)
"""From the publication. A scan that has to yield after it is skipped, which frees the uploads."""

disable_created_metrics()  # type: ignore[no-untyped-call]
SCANS = Counter("petrel_collusion_scans", "Collusion scans that this node led.", ["outcome"])
for _outcome in ("completed", "postponed", "timed_out", "failed", "skipped"):
    SCANS.labels(_outcome)

logger = structlog.get_logger()


def list_skipped_rounds(pending_numbers: list[int]) -> list[int]:
    """Return those of the ascending `pending_numbers` whose uploads are not worth keeping.

    When rounds outpace scans, the oldest scan may finish, and the newest round is next.
    """
    return [
        number
        for index, number in enumerate(pending_numbers[:-1])
        if index > 0 or pending_numbers[-1] - number > MAX_LAG_ROUND_COUNT
    ]


def is_overdue(round_: Round, now: datetime) -> bool:
    return round_.published_at is not None and now - round_.published_at > MAX_POSTPONEMENT


def _count_fitting_findings(workspace: RoundWorkspace, bytes_per_vote: int) -> int:
    site_count = len(workspace.closed.uploads)
    finding_bytes = bytes_per_vote * site_count * get_max_image_count(site_count)
    return max(1, workspace.budget.tile_bytes // finding_bytes)


@dataclass
class _Progress:
    """The dictionaries are by finding index."""

    round_number: int
    failure_count: int = 0
    models: dict[int, bytes] = field(default_factory=dict)
    groups: dict[int, list[FoundGroup]] = field(default_factory=dict)


class ScanCoordinator:
    """A round stays pending until its scan completes, or is counted and logged as skipped."""

    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        worker: ScanWorker,
        keyring: Keyring,
        check_uploads: Callable[[int], Awaitable[None]],
        load: NodeLoad,
        get_time: Callable[[], datetime],
    ) -> None:
        """`check_uploads` is the last reader of a round whose scan was not skipped."""
        self._check_uploads = check_uploads
        self._load = load
        self._get_time = get_time
        self._peers = peers
        self._store = store
        self._worker = worker
        self._keyring = keyring
        self._progress = _Progress(0)

    async def scan_pending_rounds(self) -> None:
        """Raises ApiError if a result cannot be recorded."""
        pending = {
            round_.number: round_
            for round_ in list_rounds(self._store.snapshot)
            if round_.awaits_scan
        }
        for number, round_ in list(pending.items()):
            if not round_.settings.aggregation.enable_audit:
                await self._finish_scan(pending.pop(number).number, [])
        numbers = {get_round_ordinal(self._store.snapshot, number): number for number in pending}
        for ordinal in list_skipped_rounds(list(numbers)):
            await self._skip_round(pending.pop(numbers[ordinal]).number, "rounds outpace scans")
        for round_ in pending.values():
            if self._load.is_busy and is_overdue(round_, self._get_time()):
                await self._skip_round(round_.number, "postponed for too long")
            elif self._load.is_publishing or not await self._attempt_scan(round_):
                return

    async def scan_closed_round(
        self, number: int, statistics_sha256: str, findings: frozenset[int]
    ) -> dict[int, tuple[int, ...]]:
        """Return, by finding index, the indices of the sites to limit in the round's own version.

        A first release has no step that limits an attack. If the scan keeps failing, the version
        is published without it. The groups are recorded after the publication, as in other rounds.
        """
        progress = _Progress(number)
        while progress.failure_count < MAX_FAILURE_COUNT:
            if await self._run_scan(ScanKey(number, statistics_sha256), progress, findings):
                break
        self._progress = _Progress(number, groups=progress.groups)
        return {
            finding_index: tuple(index for group in groups for index in group.site_indices)
            for finding_index, groups in progress.groups.items()
        }

    async def _attempt_scan(self, round_: Round) -> bool:
        """Return whether the scan has completed."""
        if self._progress.round_number != round_.number:
            self._progress = _Progress(round_.number)
        progress = self._progress
        await self._load.wait_for_downloads()
        if has_completed := await self._run_scan(ScanKey(round_.number), progress):
            keys = get_finding_keys(self._store.snapshot, round_)
            ordinal = get_round_ordinal(self._store.snapshot, round_.number)
            last_round = ordinal + round_.settings.aggregation.exclusion_round_count
            found = [
                LimitedGroup(last_round, keys[index], build_site_mask(site_indices), image_count)
                for index, groups in progress.groups.items()
                for site_indices, image_count in groups
            ]
            await self._finish_scan(round_.number, found)
            SCANS.labels("completed").inc()
        elif progress.failure_count >= MAX_FAILURE_COUNT:
            await self._skip_round(round_.number, f"{MAX_FAILURE_COUNT} attempts failed")
        return has_completed

    async def _run_scan(
        self, key: ScanKey, progress: _Progress, selected_findings: frozenset[int] | None = None
    ) -> bool:
        """Return whether the scan has completed. Count and log the outcome if it has not."""
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                workspace, scans = await self._worker.load_scans(key)
                batch_size = _count_fitting_findings(workspace, SELECTION_BYTES_PER_VOTE)
                findings = sorted(selected_findings or scans)
                for start in range(0, len(findings), batch_size):
                    await self._scan_batch(
                        key, workspace, findings[start : start + batch_size], progress
                    )
            return True
        except PostponedError:
            SCANS.labels("postponed").inc()
            return False
        except TimeoutError:
            outcome, reason = "timed_out", f"no result in {TIMEOUT_SECONDS} s"
        except ApiError as error:
            outcome, reason = "failed", error.detail
        SCANS.labels(outcome).inc()
        logger.warning("collusion scan failed", round=key.round_number, reason=reason)
        progress.failure_count += 1
        if progress.failure_count < MAX_FAILURE_COUNT:
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        return False

    async def _scan_batch(
        self, key: ScanKey, workspace: RoundWorkspace, findings: list[int], progress: _Progress
    ) -> None:
        """Take the steps that `progress` lacks for `findings`, in one pass over the shards."""
        if progress.groups.keys() >= set(findings):
            return
        peers, placement = self._peers, workspace.plan.placement
        core_count = workspace.budget.core_count if key.precedes_publication else 1
        task_count = min(core_count, _count_fitting_findings(workspace, SEARCH_BYTES_PER_VOTE))

        async def dispatch_findings(
            finished: dict[int, Any], run_task: Callable[[int, int], Coroutine[Any, Any, None]]
        ) -> None:
            tasks, nodes = set(findings).difference(finished), peers.list_operational_nodes()
            await dispatch_tasks(tasks, nodes, workspace.finding_placement, task_count, run_task)

        async def fit_model(node_index: int, index: int) -> None:
            model = await peers.call(node_index, methods.FIT_SCAN_MODEL, ScanTask(key, index))
            progress.models.setdefault(index, model)

        async def select_images(node_index: int, owner_index: int) -> int:
            models = tuple((index, progress.models[index]) for index in findings)
            await peers.call(
                node_index, methods.SELECT_IMAGES, SelectionTask(key, owner_index, models)
            )
            return node_index

        async def search_groups(node_index: int, index: int) -> None:
            task = SearchTask(key, index, nodes_by_owner)
            sealed = await peers.call(node_index, methods.SEARCH_GROUPS, task)
            progress.groups[index] = self._worker.unseal_value(key, sealed, list[FoundGroup])

        await dispatch_findings(progress.models, fit_model)
        owners = range(min(placement.membership.node_count, workspace.plan.geometry.shard_count))
        nodes = peers.list_operational_nodes()
        nodes_by_owner = await dispatch_tasks(owners, nodes, placement, 1, select_images)
        await dispatch_findings(progress.groups, search_groups)

    async def _skip_round(self, number: int, reason: str) -> None:
        await self._finish_scan(number, None)
        SCANS.labels("skipped").inc()
        logger.warning("collusion scan skipped", round=number, reason=reason)

    async def _finish_scan(self, number: int, found: list[LimitedGroup] | None) -> None:
        """Let the nodes delete the round's uploads. `found` is None if no scan has completed."""
        if found is not None:
            await self._check_uploads(number)
        previous = (await self._store.read_snapshot()).get(records.EXCLUSIONS)
        ordinal = get_round_ordinal(self._store.snapshot, number)
        sealed = None if found is None else add_groups(self._keyring, previous, ordinal, found)
        await self._store.run_transaction(publication.finish_scan, number, previous, sealed)
