"""The collusion scan of a round: before its uploads are deleted, and also before version 1."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from itertools import accumulate, pairwise

import structlog
from msgspec.structs import replace
from prometheus_client import Counter, disable_created_metrics

from petrel.aggregation.collusion_scan import Selection
from petrel.etcd.store import MetadataStore
from petrel.metadata import publication, records
from petrel.metadata.records import Round
from petrel.metadata.rounds import get_finding_keys, list_backlog, list_rounds
from petrel.placement.placement import Placement
from petrel.protocol.errors import ApiError, PostponedError
from petrel.rpc.peers import Peers
from petrel.server import methods
from petrel.server.concurrency import run_on_cpu
from petrel.server.methods import ScanRequest
from petrel.server.node_load import NodeLoad
from petrel.server.publishing.closed_round import get_statistics_purpose
from petrel.server.publishing.exclusions import Exclusion, add_exclusions
from petrel.server.publishing.scan_worker import ScanWorker
from petrel.server.publishing.task_scheduler import dispatch_tasks
from petrel.server.round_plans import RoundPlanner
from petrel.storage.encryption import Keyring

TIMEOUT_SECONDS = 300
RETRY_DELAY_SECONDS = 1
MAX_FAILURE_COUNT = 3
MAX_LAG_ROUND_COUNT = 8
FIRST_SCAN_SEARCH_COUNT = 4
"""Findings that are searched at once while sites wait for version 1. Each needs about 100 MB."""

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


@dataclass
class _Progress:
    request: ScanRequest
    """Its `owner_index` is replaced for each owner."""
    failure_count: int = 0
    selections: dict[int, Selection] | None = None
    """By finding index, until the finding has been searched."""
    pairs: list[tuple[int, int]] = field(default_factory=list)
    """The (site index, finding index) pairs to exclude."""


class ScanCoordinator:
    """A round stays pending until its scan completes, or is counted and logged as skipped."""

    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        planner: RoundPlanner,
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
        self._planner = planner
        self._worker = worker
        self._keyring = keyring
        self._progress: _Progress | None = None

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
        for number in list_skipped_rounds(list(pending)):
            await self._skip_round(pending.pop(number).number, "rounds outpace scans")
        for round_ in pending.values():
            if list_backlog(self._store.snapshot) or not await self._attempt_scan(round_):
                return

    async def scan_first_round(self, number: int, statistics_sha256: str) -> list[tuple[int, int]]:
        """Return the (site index, finding index) pairs to exclude from version 1.

        A first release has no step that limits an attack. If the scan keeps failing, the version
        is published without it. The scan after the publication records the exclusions.
        """
        progress = _Progress(ScanRequest(number, 0, statistics_sha256))
        while progress.failure_count < MAX_FAILURE_COUNT:
            if await self._run_scan(progress):
                break
        return progress.pairs

    async def _attempt_scan(self, round_: Round) -> bool:
        """Return whether the scan has completed."""
        request = ScanRequest(round_.number, 0)
        if self._progress is None or self._progress.request != request:
            self._progress = _Progress(request)
            await self._load.wait_for_downloads()
        if has_completed := await self._run_scan(self._progress):
            keys = get_finding_keys(self._store.snapshot, round_)
            last_round = round_.number + round_.settings.aggregation.exclusion_round_count
            found = [Exclusion(site, keys[i], last_round) for site, i in self._progress.pairs]
            await self._finish_scan(round_.number, found)
            SCANS.labels("completed").inc()
        elif self._progress.failure_count >= MAX_FAILURE_COUNT:
            await self._skip_round(round_.number, f"{MAX_FAILURE_COUNT} attempts failed")
        return has_completed

    async def _run_scan(self, progress: _Progress) -> bool:
        """Return whether the scan has completed. Count and log the outcome if it has not."""
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                await self._find_exclusions(progress)
            return True
        except PostponedError:
            SCANS.labels("postponed").inc()
            return False
        except TimeoutError:
            outcome, reason = "timed_out", f"no result in {TIMEOUT_SECONDS} s"
        except ApiError as error:
            outcome, reason = "failed", error.detail
        SCANS.labels(outcome).inc()
        logger.warning("collusion scan failed", round=progress.request.round_number, reason=reason)
        progress.failure_count += 1
        if progress.failure_count < MAX_FAILURE_COUNT:
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        return False

    async def _find_exclusions(self, progress: _Progress) -> None:
        request = progress.request
        self._worker.yield_to_round(request)
        scan, workspace = await self._worker.load_scan(request)
        plan = workspace.plan
        if not (findings := scan.list_findings()):
            return
        if progress.selections is None:
            owner_count = min(plan.placement.membership.node_count, plan.geometry.shard_count)
            merged = await collect_selections(
                self._peers, self._keyring, request, plan.placement, owner_count
            )
            progress.selections = dict(zip(findings, merged, strict=True))
        selections = progress.selections
        batch_size = FIRST_SCAN_SEARCH_COUNT if request.precedes_publication else 1
        while batch := list(selections)[:batch_size]:
            self._worker.yield_to_round(request)
            searches = (run_on_cpu(scan.select_exclusions, i, selections[i]) for i in batch)
            for finding, sites in zip(batch, await asyncio.gather(*searches), strict=True):
                progress.pairs += [(site, finding) for site in sites]
                del selections[finding]

    async def _skip_round(self, number: int, reason: str) -> None:
        await self._finish_scan(number, None)
        SCANS.labels("skipped").inc()
        logger.warning("collusion scan skipped", round=number, reason=reason)

    async def _finish_scan(self, number: int, found: list[Exclusion] | None) -> None:
        """Let the nodes delete the round's uploads. `found` is None if no scan has completed."""
        if found is not None:
            await self._check_uploads(number)
        previous = (await self._store.read_snapshot()).get(records.EXCLUSIONS)
        sealed = None if found is None else add_exclusions(self._keyring, previous, number, found)
        await self._store.run_transaction(publication.finish_scan, number, previous, sealed)


async def collect_selections(
    peers: Peers, keyring: Keyring, request: ScanRequest, placement: Placement, owner_count: int
) -> list[Selection]:
    """Return the merged selection of each scanned finding. Raises ApiError.

    All nodes compute at once, but only one owner's selections are in transfer at a time.
    """
    merged: dict[int, Selection] = {}
    merged_owners: set[int] = set()
    merge_lock = asyncio.Lock()

    def merge_payload(sizes: list[int], payload: memoryview) -> None:
        for index, (start, stop) in enumerate(pairwise([0, *accumulate(sizes)])):
            data = keyring.unseal(get_statistics_purpose(request.round_number), payload[start:stop])
            part = Selection.from_bytes(data)
            merged[index] = merged[index].merge(part) if index in merged else part

    async def select_and_merge(node_index: int, owner_index: int) -> None:
        task = replace(request, owner_index=owner_index)
        await peers.call(node_index, methods.SELECT_IMAGES, task)
        async with merge_lock:
            if owner_index not in merged_owners:  # A takeover runs a task twice.
                reply = await peers.exchange(node_index, methods.READ_SELECTIONS, task)
                await run_on_cpu(merge_payload, *reply)
                merged_owners.add(owner_index)

    nodes = peers.list_operational_nodes()
    await dispatch_tasks(range(owner_count), nodes, placement, 1, select_and_merge)
    return list(merged.values())
