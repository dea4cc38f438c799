"""A coordinator's audit of a published round, which precedes the deletion of its uploads."""

import asyncio
from itertools import accumulate, pairwise

import structlog

from petrel import aggregation
from petrel.etcd.store import MetadataStore
from petrel.metadata import publication, records
from petrel.metadata.rounds import list_backlog
from petrel.placement.geometry import Geometry
from petrel.protocol.errors import ApiError
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.peer import methods
from petrel.server.peer.peers import Peers
from petrel.server.publishing.closed_round import (
    ClosedRound,
    get_sealing_purpose,
    load_closed_round,
    read_statistics,
)
from petrel.server.publishing.exclusions import Exclusion, seal_exclusions, unseal_exclusions
from petrel.server.publishing.task_board import distribute_tasks
from petrel.server.round_plans import RoundPlanner
from petrel.storage.encryption import Keyring

TIMEOUT_SECONDS = 300
# The audit starts once the downloads of the new teacher have had time to finish.
DOWNLOADED_CELLS_PER_SECOND = 1e9

logger = structlog.get_logger()


class Auditor:
    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        planner: RoundPlanner,
        blobs: ReplicatedBlobs,
        keyring: Keyring,
    ) -> None:
        self._peers = peers
        self._store = store
        self._planner = planner
        self._blobs = blobs
        self._keyring = keyring

    async def audit_round(self, number: int) -> None:
        """Record the round's exclusions. An audit that fails or times out excludes no site."""
        found = []
        try:
            closed = load_closed_round(self._store.snapshot, number, self._keyring)
            if closed.inputs.settings.enable_audit:
                geometry = self._planner.get_plan(closed.round).geometry
                await self._wait_for_downloads(closed, geometry)
                async with asyncio.timeout(TIMEOUT_SECONDS):
                    found = await self._find_exclusions(closed, geometry)
        except (ApiError, TimeoutError) as error:
            logger.warning("audit skipped", round=number, reason=str(error) or "timeout")
        previous = (await self._store.read_snapshot()).get(records.EXCLUSIONS)
        current = unseal_exclusions(self._keyring, previous, number + 1) + found
        newest = {(entry.site_index, entry.finding_index): entry for entry in current}
        sealed = seal_exclusions(self._keyring, list(newest.values())) if found else None
        await self._store.run_transaction(publication.finish_audit, number, previous, sealed)

    async def _wait_for_downloads(self, closed: ClosedRound, geometry: Geometry) -> None:
        cell_count = len(closed.uploads) * geometry.image_count * geometry.finding_count
        await self._store.wait_until(
            lambda: bool(list_backlog(self._store.snapshot)),
            cell_count / DOWNLOADED_CELLS_PER_SECOND,
        )

    async def _find_exclusions(self, closed: ClosedRound, geometry: Geometry) -> list[Exclusion]:
        number, secret = closed.round.number, self._keyring.cluster_secret
        statistics = await read_statistics(self._store.snapshot, number, self._blobs, self._keyring)
        owner_count = min(self._peers.node_count, geometry.shard_count)
        summaries = await collect_summaries(self._peers, self._keyring, number, owner_count)
        findings = aggregation.select_audit_findings(secret, number, geometry.finding_count)
        last_round = number + closed.inputs.settings.exclusion_round_count
        exclusions = []
        for finding, summary in zip(findings, summaries, strict=True):
            sites = await run_on_cpu(
                aggregation.select_exclusions, secret, closed.inputs, statistics, finding, summary
            )
            exclusions += [Exclusion(site_index, finding, last_round) for site_index in sites]
        return exclusions


async def collect_summaries(
    peers: Peers, keyring: Keyring, round_number: int, owner_count: int
) -> list[bytes]:
    """Return the merged summary of each audited finding. Raises ApiError.

    All nodes compute at once, but only one owner's summaries are in transfer at a time.
    """
    merged: dict[int, bytes] = {}
    merged_owners: set[int] = set()
    merge_lock = asyncio.Lock()

    def merge_payload(sizes: list[int], payload: memoryview) -> None:
        for index, (start, stop) in enumerate(pairwise([0, *accumulate(sizes)])):
            part = keyring.unseal(get_sealing_purpose(round_number), payload[start:stop])
            merged[index] = (
                aggregation.merge_summaries([merged[index], part]) if index in merged else part
            )

    async def summarize_and_merge(node_index: int, owner_index: int) -> None:
        task = methods.RoundTask(round_number, owner_index)
        await peers.call(node_index, methods.SUMMARIZE_SHARDS, task)
        async with merge_lock:
            if owner_index not in merged_owners:  # A takeover runs a task twice.
                reply = await peers.exchange(node_index, methods.READ_SUMMARIES, task)
                await run_on_cpu(merge_payload, *reply)
                merged_owners.add(owner_index)

    nodes = peers.list_operational_nodes()
    await distribute_tasks(range(owner_count), nodes, peers.node_count, 1, summarize_and_merge)
    return list(merged.values())
