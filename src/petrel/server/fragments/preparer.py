"""Caching, as uploads are saved, the samples and the slices that this node will aggregate.

Its own slices would leave the page cache long before the close. The others belong to shards that
it takes over from absent owners, and to uploads that were saved without it. This only moves work
out of teacher wait: a worker reads whatever is not cached from its disk or its peers.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable

import structlog

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.rounds import get_newest_round, list_backlog
from petrel.rpc.peers import Peers
from petrel.server.concurrency import run_on_disk
from petrel.server.fragments.reader import READ_BATCH_FRAGMENT_COUNT, FragmentReader, SliceRead
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.round_plans import RoundPlanner, StoredUpload
from petrel.server.upload.balancing import has_upload_backlog

LOCAL_BATCH_UPLOAD_COUNT = 16
# While this node receives uploads, it pauses for a multiple of each remote batch's duration.
PAUSE_FACTOR = 9
MAX_PAUSE_SECONDS = 2.0

logger = structlog.get_logger()


class ShardPreparer:
    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        planner: RoundPlanner,
        reader: FragmentReader,
        cache: SliceCache,
        is_receiving_uploads: Callable[[], bool],
    ) -> None:
        self._peers = peers
        self._store = store
        self._planner = planner
        self._reader = reader
        self._cache = cache
        self._is_receiving_uploads = is_receiving_uploads
        self._assignment: tuple[int, list[int]] | None = None
        """The round and the live nodes to which the next two fields apply."""
        self._scanned_attempts: set[str] = set()
        self._remote_slices: deque[tuple[StoredUpload, int]] = deque()

    @property
    def is_paused(self) -> bool:
        """Filling the cache would take a seventh of an overloaded node's time."""
        return has_upload_backlog(self._peers)

    async def prepare_slices(self) -> None:
        """Cache what the open round lacks, local slices first. Raises ApiError."""
        has_evicted = self._cache.evict_rounds(self._needs_round, self._get_usable_bytes() == 0)
        round_ = get_newest_round(self._store.snapshot)
        assignment = (round_.number, self._peers.list_operational_nodes())
        if has_evicted or assignment != self._assignment:
            self._assignment = assignment
            self._scanned_attempts.clear()
            self._remote_slices.clear()
        fetched_count = 0
        while self._may_prepare(round_):
            if uploads := self._list_new_uploads(round_):
                await self._load_local_slices(round_, uploads)
            elif self._remote_slices:
                fetched_count += await self._fetch_remote_slices()
            else:
                break
        if fetched_count:
            logger.info("slices prefetched", round=round_.number, count=fetched_count)

    def _needs_round(self, number: int) -> bool:
        round_ = self._store.snapshot.get(records.ROUNDS, number)
        return round_ is not None and round_.needs_fragments

    def _may_prepare(self, round_: Round) -> bool:
        """A publication and waiting uploads take precedence."""
        snapshot, live_nodes = self._store.snapshot, self._peers.list_operational_nodes()
        return (
            not list_backlog(snapshot)
            and not self.is_paused
            and (get_newest_round(snapshot).number, live_nodes) == self._assignment
            and self._peers.node_index in live_nodes
            and len(live_nodes) >= round_.membership.copy_count
        )

    def _get_usable_bytes(self) -> int:
        status = self._peers.statuses.get(self._peers.node_index)
        return status.usable_bytes if status else 0

    def _list_new_uploads(self, round_: Round) -> list[StoredUpload]:
        snapshot, table = self._store.snapshot, records.UPLOADS.select_round(round_.number)
        if snapshot.count_records(table) == len(self._scanned_attempts):
            return []
        uploads = snapshot.get_all(table).values()
        new = [upload for upload in uploads if upload.attempt_id not in self._scanned_attempts]
        return [self._planner.describe_upload(round_, u) for u in new[:LOCAL_BATCH_UPLOAD_COUNT]]

    def _list_slice_indices(self, round_: Round) -> list[int]:
        plan, live_nodes = self._planner.get_plan(round_), self._peers.list_operational_nodes()
        shard_indices = [
            shard_index
            for shard_index in range(plan.geometry.shard_count)
            if plan.placement.get_assignee(shard_index, live_nodes) == self._peers.node_index
        ]
        return [plan.geometry.sample_slice_index, *shard_indices]

    def _reserve_slice(self, upload: StoredUpload, slice_index: int) -> SliceRead | None:
        # Sites may be enrolled while the round is open. Unused rows occupy no memory.
        max_upload_count = 2 * self._store.snapshot.count_records(records.SITES)
        row = self._cache.reserve_slice(upload, slice_index, max_upload_count)
        return None if row is None else SliceRead(upload, slice_index, row)

    async def _load_local_slices(self, round_: Round, uploads: list[StoredUpload]) -> None:
        slice_indices, reads, remote_slices = self._list_slice_indices(round_), [], []
        for upload in uploads:
            for slice_index in slice_indices:
                if self._cache.has_slice(upload, slice_index):
                    continue
                stripe, position = upload.layout.locate_slice(slice_index)
                if not stripe.has_fragment(self._peers.node_index, position):
                    remote_slices.append((upload, slice_index))
                elif read := self._reserve_slice(upload, slice_index):
                    reads.append(read)
        missing = set(await run_on_disk(self._reader.read_local_slices, reads))
        for read in reads:
            # The reconciler rebuilds a missing one.
            if read not in missing:
                self._cache.confirm_slice(read.upload, read.slice_index)
        self._remote_slices.extend(remote_slices)
        self._scanned_attempts.update(upload.name.attempt_id for upload in uploads)

    async def _fetch_remote_slices(self) -> int:
        """Return the number of slices that one batch has cached."""
        started_at, queue = time.monotonic(), self._remote_slices
        batch = [queue.popleft() for _ in range(min(len(queue), READ_BATCH_FRAGMENT_COUNT))]
        # A spill file leaves uploads as much space as it uses.
        may_spill = self._get_usable_bytes() > self._cache.spilled_bytes
        targets = [(entry, self._reserve_slice(*entry)) for entry in batch]
        targets = [(entry, read) for entry, read in targets if read or may_spill]

        def store_slices() -> None:
            for (entry, read), fetch in zip(targets, fetches, strict=True):
                if read is None:
                    self._cache.spill_slice(*entry, fetch.get_ciphertext())
                else:
                    read.decrypt_slice(fetch.get_ciphertext())

        try:
            fetches = await self._reader.fetch_slices([e for e, _ in targets], is_urgent=False)
            await run_on_disk(store_slices)
        except BaseException:
            queue.extend(batch)
            raise
        for entry, read in targets:
            if read is not None:
                self._cache.confirm_slice(*entry)
        if self._is_receiving_uploads():
            pause_seconds = PAUSE_FACTOR * (time.monotonic() - started_at)
            await asyncio.sleep(min(pause_seconds, MAX_PAUSE_SECONDS))
        return len(targets)
