"""Caching, as uploads are saved, the samples and the slices that this node may have to combine.

The cache only moves work out of teacher wait. A slice that it lacks is read from the disk or from
the peers after the close.
"""

import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from itertools import groupby, islice
from typing import NamedTuple

import structlog

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.rounds.queries import get_newest_round, list_backlog
from petrel.rpc.peers import Peers
from petrel.server.concurrency import gather_results
from petrel.server.fragments.reconciler import LATE_WRITE_SECONDS
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.fragments.slice_jobs import SliceKey
from petrel.server.fragments.tiles import TileReader, select_complete_holders
from petrel.server.node_load import NodeLoad
from petrel.server.round_plans import RoundPlan, RoundPlanner, StoredUpload

BATCH_SLICE_COUNT = 1024
"""Enough for several workers, and to fill a link between regions for several round trips."""
CONCURRENT_REMOTE_BATCH_COUNT = 2
"""The second keeps the link busy during the first one's last round trip."""
SEQUENCE_COUNT = 3
BURST_TAKEOVER_SECONDS = 3.0
"""In a burst, a busy node is often unreachable for less, and its shards are then not decoded."""

_BatchFunction = Callable[[list[SliceKey]], Awaitable[bool]]
_Step = tuple[Iterator[SliceKey], _BatchFunction, int]
"""The slices, what caches a batch of them, and the number of concurrent batches."""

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
    plan: RoundPlan,
    node_index: int,
    live_nodes: list[int],
    slice_indices: list[int],
    bytes_per_upload: int,
) -> list[list[int]]:
    """Return the SEQUENCE_COUNT parts of the result of `rank_slices` that are cached concurrently.

    If all slices fit, they are the node's own, those that it takes over, and its standby shards.
    """
    geometry, placement = plan.geometry, plan.placement
    if sum(map(geometry.get_slice_size, slice_indices)) > bytes_per_upload:
        return [slice_indices, [], []]
    own = [geometry.sample_slice_index, *placement.list_shards(node_index, geometry.shard_count)]
    others = [index for index in slice_indices if index not in own]
    taken = [index for index in others if placement.get_assignee(index, live_nodes) == node_index]
    return [own, taken, [index for index in others if index not in taken]]


def _list_complete_holders(snapshot: Snapshot, round_number: int) -> set[int] | None:
    """Return None if the round has no upload."""
    uploads = snapshot.get_all(records.UPLOADS.select_round(round_number)).values()
    upload_counts = Counter(tuple(upload.holders) for upload in uploads)
    return select_complete_holders(upload_counts) if upload_counts else None


class _Conditions(NamedTuple):
    """A pass ends once they change."""

    round_number: int
    is_closed: bool
    live_nodes: list[int]
    includes_standby_shards: bool
    """They add a third to the bytes of a burst, so they wait until no upload does."""


class SlicePreparer:
    """Caches one sequence of `split_sequences`, so that none waits for another."""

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
        self._started_at = 0.0
        """That of the last pass."""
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
        self._missing_since: dict[str, float] = {}
        """By attempt ID, for the pending uploads of which the disk lacked an expected slice."""
        self._fit_nodes: set[int] = set()
        self._fit_times: dict[int, float] = {}
        """By node index: until when the node was in `_fit_nodes`."""
        self._active_nodes: set[int] = set()
        """Those whose shards no other node has taken over, as far as this process has seen."""

    def has_postponed_slices(self) -> bool:
        """Return whether the last pass left slices for conditions that no event announces."""
        return self._is_paused

    async def prepare_slices(self) -> None:
        """Cache what the next round to be combined lacks, as far as it fits. Raises ApiError."""
        await self._cache.evict_rounds(self._needs_round)
        self._is_paused, self._started_at = self._load.has_upload_backlog, time.monotonic()
        if (conditions := self._get_conditions()) is None:
            return
        snapshot, node_index = self._store.snapshot, self._peers.node_index
        round_, live_nodes = self._select_round(), conditions.live_nodes
        plan, table = self._planner.get_plan(round_), records.UPLOADS.select_round(round_.number)
        site_count = max(1, snapshot.count_records(table), snapshot.count_records(records.SITES))
        bytes_per_upload = self._cache.get_capacity(round_.number) // site_count
        standby_bytes = bytes_per_upload if conditions.includes_standby_shards else 0
        indices = rank_slices(plan, node_index, live_nodes, standby_bytes)
        sequences = split_sequences(plan, node_index, live_nodes, indices, bytes_per_upload)
        if not (indices := sequences[self._sequence_index]):
            return
        choice = round_.number, plan.placement, indices
        if self._prepared[0] != choice:
            self._prepared, self._pending = (choice, Snapshot()), []
        added = filter(None, snapshot.get_changes(table, self._prepared[1]).values())
        self._pending += [self._planner.describe_upload(round_, upload) for upload in added]
        self._prepared = choice, snapshot
        if await self._cache_sequence(plan, indices, conditions):
            self._pending = [
                each for each in self._pending if self._is_write_late(each, conditions)
            ]
            names = (upload.name.attempt_id for upload in self._pending)
            self._missing_since = {name: self._missing_since[name] for name in names}
            self._is_paused |= bool(self._pending)

    def _select_round(self) -> Round:
        snapshot = self._store.snapshot
        return next(iter(list_backlog(snapshot)), get_newest_round(snapshot))

    def _get_conditions(self) -> _Conditions | None:
        """Return None if nothing is to be cached. Once the shards run, they read what they lack."""
        snapshot, round_ = self._store.snapshot, self._select_round()
        live_nodes, is_busy = self._peers.list_fit_nodes(), self._load.is_busy
        recent_nodes = self._update_active_nodes(round_, set(live_nodes))
        if (
            not snapshot.count_records(records.UPLOADS.select_round(round_.number))
            or snapshot.get(records.STATISTICS, round_.number) is not None
            or self._peers.node_index not in live_nodes
            or len(self._peers.list_operational_nodes()) < round_.membership.copy_count
        ):
            return None
        if is_busy and not round_.awaits_publication:
            live_nodes = sorted(recent_nodes)
        if is_busy or round_.awaits_publication:
            active_nodes = sorted(self._active_nodes.intersection(live_nodes))
            if len(active_nodes) >= round_.membership.copy_count:
                live_nodes = active_nodes
        if self._peers.node_index not in live_nodes:
            return None
        return _Conditions(round_.number, round_.awaits_publication, live_nodes, not is_busy)

    def _update_active_nodes(self, round_: Round, fit_nodes: set[int]) -> set[int]:
        """Return the nodes that have been fit within BURST_TAKEOVER_SECONDS.

        One that returns later, and has missed many uploads, leaves its shards to the standbys. It
        would fetch those rows through one link, so it does that only outside a burst.
        """
        now, table = time.monotonic(), records.UPLOADS.select_round(round_.number)
        self._fit_times |= dict.fromkeys(self._fit_nodes, now)
        self._fit_nodes = fit_nodes
        recent_nodes = {i for i, at in self._fit_times.items() if now < at + BURST_TAKEOVER_SECONDS}
        self._active_nodes &= recent_nodes
        if not fit_nodes <= self._active_nodes:
            holders = self._store.snapshot.derive_value(
                table, _list_complete_holders, round_.number
            )
            self._active_nodes |= fit_nodes & holders if holders is not None else fit_nodes
        return recent_nodes | fit_nodes

    async def _cache_sequence(
        self, plan: RoundPlan, slice_indices: list[int], conditions: _Conditions
    ) -> bool:
        """Cache these slices of the pending uploads, and return whether the pass has finished.

        In a burst, a read from the network takes seconds, so no read from the disk waits for one.
        """
        node_index, tiles, placement = self._peers.node_index, self._tiles, plan.placement

        def classify_slice(index: int) -> tuple[bool, bool, bool]:
            if index == plan.geometry.sample_slice_index:
                return True, False, False
            is_standby = placement.get_assignee(index, conditions.live_nodes) != node_index
            return False, placement.get_owner(index) == node_index, is_standby

        def is_on_disk(key: SliceKey) -> bool:
            return key.upload.layout.has_slice(node_index, key.slice_index)

        def is_due(key: SliceKey) -> bool:
            if is_on_disk(key):
                self._missing_since.setdefault(key.upload.name.attempt_id, self._started_at)
            return not self._is_write_late(key.upload, conditions)

        def cache_samples(keys: list[SliceKey]) -> Awaitable[bool]:
            return tiles.cache_samples([key.upload for key in keys], placement)

        async def fetch_slices(keys: list[SliceKey]) -> bool:
            cache = tiles.cache_assigned_slices if conditions.is_closed else tiles.cache_slices
            has_fit, live_nodes = await cache(keys), conditions.live_nodes
            if count := sum(placement.get_owner(key.slice_index) not in live_nodes for key in keys):
                logger.info("slices prefetched", round=conditions.round_number, count=count)
            return has_fit

        for (is_sample, _, is_standby), group in groupby(slice_indices, classify_slice):
            # With full copies, a standby's disk already has what a takeover needs.
            iterate_keys = partial(self._iterate_uncached_slices, list(group), is_standby)
            steps: list[_Step] = [
                (iterate_keys(), cache_samples, 1),
                (filter(is_on_disk, iterate_keys()), tiles.cache_local_slices, 1),
                (filter(is_due, iterate_keys()), fetch_slices, CONCURRENT_REMOTE_BATCH_COUNT),
            ]
            for keys, cache_batch, call_count in steps[:1] if is_sample else steps[1:]:
                calls = (
                    self._run_batches(keys, cache_batch, conditions) for _ in range(call_count)
                )
                if not all(await gather_results(calls)):
                    return False
        return True

    async def _run_batches(
        self, keys: Iterator[SliceKey], cache_batch: _BatchFunction, conditions: _Conditions
    ) -> bool:
        """Return whether all of `keys` have fit, while the conditions held."""
        while batch := list(islice(keys, BATCH_SLICE_COUNT)):
            if self._get_conditions() != conditions:
                self._is_paused = True
                return False
            if not await cache_batch(batch):
                return False
        return True

    def _iterate_uncached_slices(
        self, slice_indices: list[int], is_remote_only: bool
    ) -> Iterator[SliceKey]:
        step = max(1, BATCH_SLICE_COUNT // len(slice_indices))
        for start in range(0, len(self._pending), step):
            uploads = self._pending[start : start + step]
            yield from self._tiles.list_uncached_slices(uploads, slice_indices, is_remote_only)

    def _is_write_late(self, upload: StoredUpload, conditions: _Conditions) -> bool:
        """A receipt does not wait for the spare holder, so its disk may still get the slices."""
        missing_since = self._missing_since.get(upload.name.attempt_id, -math.inf)
        return not conditions.is_closed and self._started_at < missing_since + LATE_WRITE_SECONDS

    def _needs_round(self, number: int) -> bool:
        round_ = self._store.snapshot.get(records.ROUNDS, number)
        return round_ is not None and round_.needs_fragments
