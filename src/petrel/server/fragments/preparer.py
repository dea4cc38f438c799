"""Caching, as uploads are saved, the samples and the slices that this node may have to combine.

The cache only moves work out of teacher wait. A slice that it lacks is read from the disk or from
the peers after the close.
"""

from collections.abc import Iterator

import structlog

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.rounds import get_newest_round
from petrel.rpc.peers import Peers
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.fragments.slice_tasks import SliceKey
from petrel.server.fragments.tiles import TileReader
from petrel.server.node_load import NodeLoad
from petrel.server.round_plans import RoundPlan, RoundPlanner

BATCH_SLICE_COUNT = 256

logger = structlog.get_logger()


def list_standby_shards(plan: RoundPlan, node_index: int) -> list[int]:
    """Return the shards that the node is assigned if their owner alone is absent."""
    placement, members = plan.placement, set(plan.placement.membership.node_ids)
    return [
        shard_index
        for shard_index in range(plan.geometry.shard_count)
        if (others := members - {placement.get_owner(shard_index)})
        and placement.get_assignee(shard_index, others) == node_index
    ]


def rank_slices(
    plan: RoundPlan, node_index: int, live_nodes: list[int], bytes_per_upload: int
) -> list[int]:
    """Return the indices of the slices to cache, those that cost most after the close first.

    The shards of absent owners must be decoded, and the node's own are on its disk. Its *standby*
    shards let it replace a slow or dead owner without decoding. They must never displace the
    others, so they are included only if all of them fit into `bytes_per_upload`.
    """
    placement, geometry = plan.placement, plan.geometry
    shards = range(geometry.shard_count)
    assigned = [i for i in shards if placement.get_assignee(i, live_nodes) == node_index]
    assigned.sort(key=lambda index: placement.get_owner(index) == node_index)
    standby = list_standby_shards(plan, node_index)
    # In the order of the owners, one request to a peer carries many slices.
    standby = sorted(
        (i for i in standby if placement.get_owner(i) in live_nodes), key=placement.get_owner
    )
    required = [geometry.sample_slice_index, *assigned]
    has_memory = sum(map(geometry.get_slice_size, required + standby)) <= bytes_per_upload
    return required + standby if has_memory else required


class SlicePreparer:
    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        planner: RoundPlanner,
        tiles: TileReader,
        cache: SliceCache,
        load: NodeLoad,
    ) -> None:
        self.is_paused = False
        """Whether the last pass stopped for other work."""
        self._peers = peers
        self._store = store
        self._planner = planner
        self._tiles = tiles
        self._cache = cache
        self._load = load

    async def prepare_slices(self) -> None:
        """Cache what the open round lacks, as far as it fits. Raises ApiError."""
        await self._cache.evict_rounds(self._needs_round)
        round_ = get_newest_round(self._store.snapshot)
        live_nodes = self._peers.list_operational_nodes()
        self.is_paused = False
        if self._peers.node_index not in live_nodes:
            return
        if len(live_nodes) < round_.membership.copy_count:
            return
        for batch in self._iterate_batches(round_, live_nodes):
            self.is_paused = self._load.is_busy
            if self.is_paused or self._peers.list_operational_nodes() != live_nodes:
                return
            if not await self._tiles.cache_slices(batch):
                return
            geometry, placement = batch[0].upload.layout.geometry, batch[0].upload.layout.placement
            shards = [index for _, index in batch if index < geometry.shard_count]
            if count := sum(placement.get_owner(index) not in live_nodes for index in shards):
                logger.info("slices prefetched", round=round_.number, count=count)

    def _needs_round(self, number: int) -> bool:
        round_ = self._store.snapshot.get(records.ROUNDS, number)
        return round_ is not None and round_.needs_fragments

    def _iterate_batches(self, round_: Round, live_nodes: list[int]) -> Iterator[list[SliceKey]]:
        snapshot = self._store.snapshot
        saved = snapshot.get_all(records.UPLOADS.select_round(round_.number)).values()
        if not (uploads := {upload.attempt_id: upload for upload in saved}):
            return
        site_count = max(len(uploads), snapshot.count_records(records.SITES))
        bytes_per_upload = self._cache.get_capacity(round_.number) // site_count
        plan = self._planner.get_plan(round_)
        batch: list[SliceKey] = []
        node_index = self._peers.node_index
        for index in rank_slices(plan, node_index, live_nodes, bytes_per_upload):
            is_shard = index < plan.geometry.shard_count
            is_standby = is_shard and plan.placement.get_assignee(index, live_nodes) != node_index
            cached = self._cache.get_offsets(round_.number, index)
            for attempt_id in sorted(uploads.keys() - cached.keys()):
                upload = self._planner.describe_upload(round_, uploads[attempt_id])
                # With full copies, a standby's disk already has what a takeover needs.
                if not (is_standby and upload.layout.has_slice(node_index, index)):
                    batch.append(SliceKey(upload, index))
                if len(batch) == BATCH_SLICE_COUNT:
                    yield batch
                    batch = []
        if batch:
            yield batch
