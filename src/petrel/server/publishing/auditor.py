"""A coordinator's audit of a published round, which precedes the deletion of its uploads."""

import asyncio

import structlog

from petrel import aggregation
from petrel.metadata import publication, records
from petrel.metadata.rounds import list_backlog
from petrel.metadata.store import MetadataStore
from petrel.protocol.errors import ApiError
from petrel.server.concurrency import run_on_cpu
from petrel.server.data.replicated_blobs import ReplicatedBlobs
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
from petrel.storage.geometry import Geometry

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
                found = await asyncio.wait_for(
                    self._find_exclusions(closed, geometry), TIMEOUT_SECONDS
                )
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
        number, peers, secret = closed.round.number, self._peers, self._keyring.cluster_secret
        statistics = await read_statistics(self._store.snapshot, number, self._blobs, self._keyring)
        summaries_by_owner = await distribute_tasks(
            range(min(peers.node_count, geometry.shard_count)),
            peers.list_operational_nodes(),
            peers.node_count,
            1,
            lambda node, i: peers.call(node, methods.AUDIT_SHARDS, methods.RoundTask(number, i)),
        )
        findings = aggregation.select_audit_findings(secret, number, geometry.finding_count)
        last_round = number + closed.inputs.settings.exclusion_round_count

        def select_exclusions(finding: int, *sealed: bytes) -> list[Exclusion]:
            parts = [self._keyring.unseal(get_sealing_purpose(number), part) for part in sealed]
            summary = aggregation.merge_summaries(parts)
            sites = aggregation.select_exclusions(
                secret, closed.inputs, statistics, finding, summary
            )
            return [Exclusion(site_index, finding, last_round) for site_index in sites]

        exclusions = []
        for finding, *sealed in zip(findings, *summaries_by_owner.values(), strict=True):
            exclusions += await run_on_cpu(select_exclusions, finding, *sealed)
        return exclusions
