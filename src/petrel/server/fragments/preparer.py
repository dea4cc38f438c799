"""Caching, as uploads are saved, the samples and the slices that this node may have to combine.

The cache only moves work out of teacher wait. A slice that it lacks is read from the disk or from
the peers after the close.
"""

import time
from collections.abc import Iterator
from itertools import groupby
from typing import NamedTuple

import structlog

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.rounds.queries import get_newest_round, list_backlog
from petrel.rpc.peers import Peers
from petrel.server.concurrency import gather_results
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.fragments.tiles import TileReader
from petrel.server.node_load import NodeLoad
from petrel.server.round_plans import RoundPlan, RoundPlanner, StoredUpload

BATCH_SLICE_COUNT = 1024
"""Enough for several workers, and to fill a link between regions for several round trips."""
CONCURRENT_BATCH_COUNTS = (1, 2)
"""By sequence. A second batch keeps the link busy during the first one's last round trip."""
BURST_TAKEOVER_SECONDS = 3.0
"""In a burst, a busy node is often unreachable for less, and its shards are then not decoded."""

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

    The shards of absent or unfit owners are on other nodes, and the node's own are on its disk. Its
    *standby* shards let it replace a slow or dead owner without decoding. They must never displace
    the others, so they are included only if all of them fit into `bytes_per_upload`.
    """
    placement, geometry = plan.placement, plan.geometry
    assigned = placement.list_assigned_shards(node_index, live_nodes, geometry.shard_count)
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


class _Batch(NamedTuple):
    uploads: list[StoredUpload]
    slice_indices: list[int]
    is_standby: bool


class _Conditions(NamedTuple):
    """A pass ends once they change."""

    round_number: int
    is_closed: bool
    live_nodes: list[int]
    includes_standby_shards: bool
    """They add a third to the bytes of a burst, so they wait until no upload does."""


class SlicePreparer:
    """Caches one sequence of `split_sequences`, so that neither waits for the other."""

    def __init__(
        self,
        sequence_index: int,
        peers: Peers,
        store: MetadataStore,
        planner: RoundPlanner,
        tiles: TileReader,
        cache: SliceCache,
        load: NodeLoad,
    ) -> None:
        self._is_paused = False
        self._sequence_index = sequence_index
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
        self._fit_times: dict[int, float] = {}
        """By node index: when this preparer last saw the node fit."""

    def has_postponed_slices(self) -> bool:
        """Return whether the last pass left slices for conditions that no event announces."""
        return self._is_paused

    async def prepare_slices(self) -> None:
        """Cache what the next round to be combined lacks, as far as it fits. Raises ApiError."""
        await self._cache.evict_rounds(self._needs_round)
        self._is_paused = self._load.has_upload_backlog
        if (conditions := self._get_conditions()) is None:
            return
        snapshot, node_index = self._store.snapshot, self._peers.node_index
        round_, live_nodes = self._select_round(), conditions.live_nodes
        plan, table = self._planner.get_plan(round_), records.UPLOADS.select_round(round_.number)
        site_count = max(1, snapshot.count_records(table), snapshot.count_records(records.SITES))
        bytes_per_upload = self._cache.get_capacity(round_.number) // site_count
        standby_bytes = bytes_per_upload if conditions.includes_standby_shards else 0
        indices = rank_slices(plan, node_index, live_nodes, standby_bytes)
        sequences = split_sequences(plan, node_index, indices, bytes_per_upload)
        if not (indices := [*sequences, []][self._sequence_index]):
            return
        choice = round_.number, plan.placement, indices
        if self._prepared[0] != choice:
            self._prepared, self._pending = (choice, Snapshot()), []
        added = filter(None, snapshot.get_changes(table, self._prepared[1]).values())
        self._pending += [self._planner.describe_upload(round_, upload) for upload in added]
        self._prepared = choice, snapshot
        batches = self._iterate_batches(plan, indices, live_nodes)
        call_count = CONCURRENT_BATCH_COUNTS[self._sequence_index]
        calls = (self._cache_batches(plan, batches, conditions) for _ in range(call_count))
        if all(await gather_results(calls)):
            self._pending = []

    def _select_round(self) -> Round:
        snapshot = self._store.snapshot
        return next(iter(list_backlog(snapshot)), get_newest_round(snapshot))

    def _get_conditions(self) -> _Conditions | None:
        """Return None if nothing is to be cached. Once the shards run, they read what they lack."""
        snapshot, round_, now = self._store.snapshot, self._select_round(), time.monotonic()
        live_nodes, is_busy = self._peers.list_fit_nodes(), self._load.is_busy
        self._fit_times |= dict.fromkeys(live_nodes, now)
        if (
            not snapshot.count_records(records.UPLOADS.select_round(round_.number))
            or snapshot.get(records.STATISTICS, round_.number) is not None
            or self._peers.node_index not in live_nodes
            or len(self._peers.list_operational_nodes()) < round_.membership.copy_count
        ):
            return None
        if is_busy and not round_.awaits_publication:
            times = self._fit_times.items()
            live_nodes = sorted(i for i, fit_at in times if now < fit_at + BURST_TAKEOVER_SECONDS)
        return _Conditions(round_.number, round_.awaits_publication, live_nodes, not is_busy)

    async def _cache_batches(
        self, plan: RoundPlan, batches: Iterator[_Batch], conditions: _Conditions
    ) -> bool:
        """Cache the next of `batches` until none is left, and return whether all are cached."""
        tiles, live_nodes = self._tiles, conditions.live_nodes
        for uploads, indices, is_standby in batches:
            # With full copies, a standby's disk already has what a takeover needs.
            if not (keys := tiles.list_uncached_slices(uploads, indices, is_standby)):
                continue
            if self._get_conditions() != conditions:
                self._is_paused = True
                return False
            if indices == [plan.geometry.sample_slice_index]:
                has_fit = await tiles.cache_samples([key.upload for key in keys], plan.placement)
            elif conditions.is_closed:
                has_fit = await tiles.cache_assigned_slices(uploads, indices)
            else:
                has_fit = await tiles.cache_slices(keys)
            if not has_fit:
                return False
            shards = (index for _, index, _ in keys if index < plan.geometry.shard_count)
            if count := sum(plan.placement.get_owner(index) not in live_nodes for index in shards):
                logger.info("slices prefetched", round=conditions.round_number, count=count)
        return True

    def _needs_round(self, number: int) -> bool:
        round_ = self._store.snapshot.get(records.ROUNDS, number)
        return round_ is not None and round_.needs_fragments

    def _iterate_batches(
        self, plan: RoundPlan, slice_indices: list[int], live_nodes: list[int]
    ) -> Iterator[_Batch]:
        """A batch has only samples, only this node's own shards, or only others."""
        node_index = self._peers.node_index

        def classify_slice(index: int) -> tuple[bool, bool, bool]:
            if index == plan.geometry.sample_slice_index:
                return True, False, False
            is_standby = plan.placement.get_assignee(index, live_nodes) != node_index
            return False, plan.placement.get_owner(index) == node_index, is_standby

        for (_, _, is_standby), group in groupby(slice_indices, classify_slice):
            indices = list(group)
            step = max(1, BATCH_SLICE_COUNT // len(indices))
            for start in range(0, len(self._pending), step):
                yield _Batch(self._pending[start : start + step], indices, is_standby)
