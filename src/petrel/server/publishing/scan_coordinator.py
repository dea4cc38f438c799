"""The collusion scan of published rounds, which precedes the deletion of their uploads."""

import asyncio
from dataclasses import dataclass, field
from itertools import accumulate, pairwise

import structlog
from prometheus_client import Counter, disable_created_metrics

from petrel.aggregation.collusion_scan import Selection
from petrel.etcd.store import MetadataStore
from petrel.metadata import publication, records
from petrel.metadata.records import Round
from petrel.metadata.rounds import list_backlog, list_rounds
from petrel.placement.placement import Placement
from petrel.protocol.errors import ApiError, PostponedError
from petrel.rpc.peers import Peers
from petrel.server import methods
from petrel.server.concurrency import run_on_cpu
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
# The scan starts once the downloads of the new teacher have had time to finish.
DOWNLOADED_CELLS_PER_SECOND = 1e9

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
    round_number: int
    failure_count: int = 0
    selections: dict[int, Selection] | None = None
    """By finding index, until the finding has been searched."""
    exclusions: list[Exclusion] = field(default_factory=list)


class ScanCoordinator:
    """A round stays pending until its scan completes, or is counted and logged as skipped."""

    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        planner: RoundPlanner,
        worker: ScanWorker,
        keyring: Keyring,
    ) -> None:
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

    async def _attempt_scan(self, round_: Round) -> bool:
        """Return whether the scan has completed."""
        if self._progress is None or self._progress.round_number != round_.number:
            self._progress = _Progress(round_.number)
            await self._wait_for_downloads(round_)
        progress = self._progress
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                await self._find_exclusions(progress)
        except TimeoutError:
            await self._handle_failure(progress, "timed_out", f"no result in {TIMEOUT_SECONDS} s")
            return False
        except ApiError as error:
            if isinstance(error, PostponedError):
                SCANS.labels("postponed").inc()
            else:
                await self._handle_failure(progress, "failed", error.detail)
            return False
        await self._finish_scan(round_.number, progress.exclusions)
        SCANS.labels("completed").inc()
        return True

    async def _wait_for_downloads(self, round_: Round) -> None:
        geometry = self._planner.get_plan(round_).geometry
        uploads = self._store.snapshot.get_all(records.UPLOADS.select_round(round_.number))
        await self._store.wait_until(
            [records.ROUNDS],
            list_backlog,
            len(uploads)
            * geometry.image_count
            * geometry.finding_count
            / DOWNLOADED_CELLS_PER_SECOND,
        )

    async def _find_exclusions(self, progress: _Progress) -> None:
        self._worker.yield_to_round()
        number = progress.round_number
        scan, workspace = await self._worker.load_scan(number)
        plan = workspace.plan
        if not (findings := scan.list_findings()):
            return
        if progress.selections is None:
            owner_count = min(plan.placement.membership.node_count, plan.geometry.shard_count)
            selections = await collect_selections(
                self._peers, self._keyring, number, plan.placement, owner_count
            )
            progress.selections = dict(zip(findings, selections, strict=True))
        last_round = number + scan.inputs.settings.exclusion_round_count
        for finding in list(progress.selections):
            self._worker.yield_to_round()
            sites = await run_on_cpu(scan.select_exclusions, finding, progress.selections[finding])
            progress.exclusions += [Exclusion(site, finding, last_round) for site in sites]
            del progress.selections[finding]

    async def _handle_failure(self, progress: _Progress, outcome: str, reason: str) -> None:
        SCANS.labels(outcome).inc()
        logger.warning("collusion scan failed", round=progress.round_number, reason=reason)
        progress.failure_count += 1
        if progress.failure_count >= MAX_FAILURE_COUNT:
            await self._skip_round(progress.round_number, reason)
        else:
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _skip_round(self, number: int, reason: str) -> None:
        await self._finish_scan(number, None)
        SCANS.labels("skipped").inc()
        logger.warning("collusion scan skipped", round=number, reason=reason)

    async def _finish_scan(self, number: int, found: list[Exclusion] | None) -> None:
        """Let the nodes delete the round's uploads. `found` is None if no scan has completed."""
        previous = (await self._store.read_snapshot()).get(records.EXCLUSIONS)
        sealed = None if found is None else add_exclusions(self._keyring, previous, number, found)
        await self._store.run_transaction(publication.finish_scan, number, previous, sealed)


async def collect_selections(
    peers: Peers, keyring: Keyring, round_number: int, placement: Placement, owner_count: int
) -> list[Selection]:
    """Return the merged selection of each scanned finding. Raises ApiError.

    All nodes compute at once, but only one owner's selections are in transfer at a time.
    """
    merged: dict[int, Selection] = {}
    merged_owners: set[int] = set()
    merge_lock = asyncio.Lock()

    def merge_payload(sizes: list[int], payload: memoryview) -> None:
        for index, (start, stop) in enumerate(pairwise([0, *accumulate(sizes)])):
            data = keyring.unseal(get_statistics_purpose(round_number), payload[start:stop])
            part = Selection.from_bytes(data)
            merged[index] = merged[index].merge(part) if index in merged else part

    async def select_and_merge(node_index: int, owner_index: int) -> None:
        task = methods.ScanRequest(round_number, owner_index)
        await peers.call(node_index, methods.SELECT_IMAGES, task)
        async with merge_lock:
            if owner_index not in merged_owners:  # A takeover runs a task twice.
                reply = await peers.exchange(node_index, methods.READ_SELECTIONS, task)
                await run_on_cpu(merge_payload, *reply)
                merged_owners.add(owner_index)

    nodes = peers.list_operational_nodes()
    await dispatch_tasks(range(owner_count), nodes, placement, 1, select_and_merge)
    return list(merged.values())
