"""Caching, as uploads are saved, the samples and the slices that this node may have to combine.

The cache only moves work out of teacher wait. A slice that it lacks is read from the disk or from
the peers after the close.
"""

from collections.abc import Iterator
from itertools import groupby

import structlog

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.rounds.queries import get_newest_round
from petrel.rpc.peers import Peers
from petrel.server.concurrency import gather_results
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.fragments.slice_jobs import SliceKey
from petrel.server.fragments.tiles import BATCH_SLICE_COUNT, TileReader
from petrel.server.node_load import NodeLoad
from petrel.server.round_plans import RoundPlan, RoundPlanner, StoredUpload

REMOTE_BATCH_SLICE_COUNT = 1024
"""Enough to fill a link between regions for several round trips."""

logger = structlog.get_logger()


def list_standby_shards(plan: RoundPlan, node_index: int) -> list[int]:
    """Return the shards that the node is assigned if their owner is absent."""
    placement = plan.placement
    return [
        shard_index
        for shard_index in range(plan.geometry.shard_count)
        if placement.get_standby(shard_index) == node_index != placement.get_owner(shard_index)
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


def split_sequences(
    plan: RoundPlan, node_index: int, slice_indices: list[int], bytes_per_upload: int
) -> list[list[int]]:
    """Return the parts of the result of `rank_slices` that are cached concurrently.

    If all slices fit, those from the network need not wait for those from the disk.
    """
    geometry = plan.geometry
    if sum(map(geometry.get_slice_size, slice_indices)) > bytes_per_upload:
        return [slice_indices]
    own_shards = plan.placement.list_shards(node_index, geometry.shard_count)
    local = [geometry.sample_slice_index, *own_shards]
    return [local, [index for index in slice_indices if index not in local]]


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
        self._prepared: tuple[object, Snapshot] = (None, Snapshot())
        """The last pass's choice of slices, and its snapshot."""
        self._pending: list[StoredUpload] = []
        """The uploads of that snapshot of which the cache may lack a slice."""

    async def prepare_slices(self) -> None:
        """Cache what the open round lacks, as far as it fits. Raises ApiError."""
        await self._cache.evict_rounds(self._needs_round)
        round_ = get_newest_round(self._store.snapshot)
        live_nodes = self._peers.list_operational_nodes()
        self.is_paused = False
        if not self._store.snapshot.count_records(
            table := records.UPLOADS.select_round(round_.number)
        ):
            return
        if self._peers.node_index not in live_nodes:
            return
        if len(live_nodes) < round_.membership.copy_count:
            return
        snapshot, plan = self._store.snapshot, self._planner.get_plan(round_)
        site_count = max(1, snapshot.count_records(table), snapshot.count_records(records.SITES))
        bytes_per_upload = self._cache.get_capacity(round_.number) // site_count
        indices = rank_slices(plan, self._peers.node_index, live_nodes, bytes_per_upload)
        choice = round_.number, plan.placement, live_nodes, indices
        previous = self._prepared[1] if self._prepared[0] == choice else Snapshot()
        added = filter(None, snapshot.get_changes(table, previous).values())
        if self._prepared[0] != choice:
            self._pending = []
        self._pending += [self._planner.describe_upload(round_, upload) for upload in added]
        self._prepared = choice, snapshot
        sequences = split_sequences(plan, self._peers.node_index, indices, bytes_per_upload)
        calls = (self._cache_sequence(round_, each, live_nodes) for each in sequences)
        if all(await gather_results(calls)):
            self._pending = []

    async def _cache_sequence(
        self, round_: Round, slice_indices: list[int], live_nodes: list[int]
    ) -> bool:
        """Cache these slices of the pending uploads in order, and return whether all are cached."""
        plan = self._planner.get_plan(round_)
        for batch in self._iterate_batches(round_, slice_indices, live_nodes):
            # Screening needs the samples during a burst, and they are a small part of the bytes.
            is_sample = batch[0].slice_index == plan.geometry.sample_slice_index
            if self._load.is_publishing if is_sample else self._load.is_busy:
                self.is_paused = True
                return False
            if self._peers.list_operational_nodes() != live_nodes:
                return False
            if is_sample:
                has_fit = await self._tiles.cache_samples(
                    [key.upload for key in batch], plan.placement
                )
            else:
                has_fit = await self._tiles.cache_slices(batch)
            if not has_fit:
                return False
            geometry, placement = batch[0].upload.layout.geometry, batch[0].upload.layout.placement
            shards = [index for _, index, _ in batch if index < geometry.shard_count]
            if count := sum(placement.get_owner(index) not in live_nodes for index in shards):
                logger.info("slices prefetched", round=round_.number, count=count)
        return True

    def _needs_round(self, number: int) -> bool:
        round_ = self._store.snapshot.get(records.ROUNDS, number)
        return round_ is not None and round_.needs_fragments

    def _iterate_batches(
        self, round_: Round, slice_indices: list[int], live_nodes: list[int]
    ) -> Iterator[list[SliceKey]]:
        """A batch has only samples, only this node's own shards, or only others."""
        plan, node_index = self._planner.get_plan(round_), self._peers.node_index

        def classify_slice(index: int) -> tuple[bool, bool, bool]:
            if index == plan.geometry.sample_slice_index:
                return True, False, False
            is_standby = plan.placement.get_assignee(index, live_nodes) != node_index
            return False, plan.placement.get_owner(index) == node_index, is_standby

        for (is_sample, is_own, is_standby), group in groupby(slice_indices, classify_slice):
            indices = list(group)
            slice_count = BATCH_SLICE_COUNT if is_sample or is_own else REMOTE_BATCH_SLICE_COUNT
            step = max(1, slice_count // len(indices))
            for start in range(0, len(self._pending), step):
                uploads = self._pending[start : start + step]
                # With full copies, a standby's disk already has what a takeover needs.
                if batch := self._tiles.list_uncached_slices(uploads, indices, is_standby):
                    yield batch
