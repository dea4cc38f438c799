"""Caching a second copy of each shard before the close, on the node that would take it over.

That node, the shard's *standby*, can then relieve a slow owner, and replace a dead one without
decoding. Before the close a slice crosses the network once; decoding it moves k - 1 fragments.
The copies count towards no promise.
"""

import asyncio
from collections.abc import Iterator

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.rounds import get_newest_round, list_backlog
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import spawn_task
from petrel.server.fragments.reader import READ_BATCH_FRAGMENT_COUNT, FragmentReader
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.round_plans import RoundPlan, RoundPlanner, StoredUpload
from petrel.server.upload.balancing import has_upload_backlog

# Batches queue behind the fragments of uploads, so one at a time falls behind the arrivals.
CONCURRENT_BATCH_COUNT = 4


def list_standby_shards(plan: RoundPlan, node_index: int) -> list[int]:
    """Return the shards that the node is assigned if their owner alone is absent."""
    placement, members = plan.placement, set(plan.placement.membership.node_ids)
    return [
        shard_index
        for shard_index in range(plan.geometry.shard_count)
        if (others := members - {placement.get_owner(shard_index)})
        and placement.get_assignee(shard_index, others) == node_index
    ]


class StandbyPreparer:
    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        planner: RoundPlanner,
        reader: FragmentReader,
        cache: SliceCache,
    ) -> None:
        self.is_pending = False
        """Whether the last pass left slices of the open round uncached."""
        self._peers = peers
        self._store = store
        self._planner = planner
        self._reader = reader
        self._cache = cache

    async def prepare_standby_slices(self) -> None:
        """Cache what the open round lacks, once ShardPreparer has begun it. Raises ApiError."""
        round_ = get_newest_round(self._store.snapshot)
        saved = self._store.snapshot.get_all(records.UPLOADS.select_round(round_.number)).values()
        self.is_pending = bool(saved) and self._has_memory(round_)
        if not self.is_pending or not self._cache.has_round(round_.number):
            return
        uploads = [self._planner.describe_upload(round_, record) for record in saved]
        batches = self._iterate_batches(self._planner.get_plan(round_), uploads)

        async def cache_remaining_batches() -> None:
            while not self._is_preempted(round_) and (batch := next(batches, None)):
                await self._reader.cache_slices(*batch, is_urgent=False)

        workers = [spawn_task(cache_remaining_batches()) for _ in range(CONCURRENT_BATCH_COUNT)]
        try:
            await asyncio.gather(*workers)
        finally:
            for worker in workers:
                worker.cancel()
        self.is_pending = next(batches, None) is not None

    def _iterate_batches(
        self, plan: RoundPlan, uploads: list[StoredUpload]
    ) -> Iterator[tuple[list[StoredUpload], int]]:
        """Yield uncached uploads and their shard. An absent owner's are left to ShardPreparer."""
        for shard_index in list_standby_shards(plan, self._peers.node_index):
            if plan.placement.get_owner(shard_index) in self._peers.statuses:
                missing = self._cache.list_missing(uploads, shard_index)
                for start in range(0, len(missing), READ_BATCH_FRAGMENT_COUNT):
                    yield missing[start : start + READ_BATCH_FRAGMENT_COUNT], shard_index

    def _has_memory(self, round_: Round) -> bool:
        """The copies must not displace the node's own slices, even if every site uploads."""
        plan, node_index = self._planner.get_plan(round_), self._peers.node_index
        slice_indices = [
            plan.geometry.sample_slice_index,
            *plan.placement.list_shards(node_index, plan.geometry.shard_count),
            *list_standby_shards(plan, node_index),
        ]
        upload_bytes = sum(map(plan.geometry.get_slice_size, slice_indices))
        site_count = self._store.snapshot.count_records(records.SITES)
        return site_count * upload_bytes <= self._cache.get_capacity(round_.number)

    def _is_preempted(self, round_: Round) -> bool:
        """A publication and waiting uploads take precedence."""
        snapshot = self._store.snapshot
        return (
            get_newest_round(snapshot).number != round_.number
            or bool(list_backlog(snapshot))
            or has_upload_backlog(self._peers)
        )
