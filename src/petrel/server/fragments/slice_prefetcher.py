"""Rebuilding, while a round is open, the slices that this node would lack at its close.

They belong to shards that it takes over from absent owners, and to uploads that were saved
without it. This only moves work out of teacher wait: a worker reads any other slice from its peers.
"""

import asyncio
import time
from collections.abc import Callable, Iterator
from itertools import islice
from pathlib import Path

import structlog

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.rounds import get_newest_round, list_backlog
from petrel.server.concurrency import run_on_disk
from petrel.server.fragments.reader import BATCH_SIZE, FragmentRead, FragmentReader
from petrel.server.peer.peers import Peers
from petrel.server.round_plans import RoundPlanner
from petrel.storage.slice_cache import SliceCache, SliceKey

# While this node receives uploads, it pauses for a multiple of each batch's duration.
PAUSE_FACTOR = 9
MAX_PAUSE_SECONDS = 2.0

logger = structlog.get_logger()


class SlicePrefetcher:
    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        planner: RoundPlanner,
        reader: FragmentReader,
        temporary_directory: Path,
        is_receiving_uploads: Callable[[], bool],
    ) -> None:
        self._peers = peers
        self._store = store
        self._planner = planner
        self._reader = reader
        self._temporary_directory = temporary_directory
        self._is_receiving_uploads = is_receiving_uploads
        self._assignment: tuple[int, list[int]] | None = None
        """The round and the live nodes to which `_scanned_attempts` applies."""
        self._scanned_attempts: set[str] = set()

    async def prefetch_slices(self) -> None:
        """Cache the open round's missing slices. Raises ApiError."""
        self._release_caches()
        round_ = get_newest_round(self._store.snapshot)
        assignment = (round_.number, self._peers.list_operational_nodes())
        if assignment != self._assignment:
            self._assignment, self._scanned_attempts = assignment, set()
        if not self._may_prefetch(round_):
            return
        attempt_ids: set[str] = set()
        reads, slice_count = self._list_missing_slices(round_, attempt_ids), 0
        while batch := dict(islice(reads, BATCH_SIZE)):
            started_at = time.monotonic()
            await self._cache_slices(round_.number, batch)
            slice_count += len(batch)
            if self._is_receiving_uploads():
                pause_seconds = PAUSE_FACTOR * (time.monotonic() - started_at)
                await asyncio.sleep(min(pause_seconds, MAX_PAUSE_SECONDS))
            if not self._may_prefetch(round_):
                break
        else:
            self._scanned_attempts |= attempt_ids
        if slice_count:
            logger.info("slices prefetched", round=round_.number, count=slice_count)

    def _release_caches(self) -> None:
        for number in list(self._reader.caches):
            round_ = self._store.snapshot.get(records.ROUNDS, number)
            is_finished = round_ is None or round_.is_finished
            if is_finished or self._get_usable_bytes() == 0:
                del self._reader.caches[number]
                self._assignment = None

    def _may_prefetch(self, round_: Round) -> bool:
        """A publication takes precedence, and a cache leaves uploads as much space as it uses."""
        snapshot, live_nodes = self._store.snapshot, self._peers.list_operational_nodes()
        newest, cache = get_newest_round(snapshot), self._reader.caches.get(round_.number)
        return (
            newest.is_open
            and not list_backlog(snapshot)
            and (newest.number, live_nodes) == self._assignment
            and self._peers.node_index in live_nodes
            and len(live_nodes) >= round_.membership.copy_count
            and self._get_usable_bytes() > (cache.size if cache else 0)
        )

    def _get_usable_bytes(self) -> int:
        status = self._peers.statuses.get(self._peers.node_index)
        return status.usable_bytes if status else 0

    def _list_missing_slices(
        self, round_: Round, attempt_ids: set[str]
    ) -> Iterator[tuple[SliceKey, FragmentRead]]:
        """Add each upload that it scans to `attempt_ids`."""
        peers, live_nodes = self._peers, self._peers.list_operational_nodes()
        plan = self._planner.get_plan(round_)
        shard_count = plan.geometry.shard_count
        slice_indices = [
            shard_index
            for shard_index in range(shard_count)
            if plan.placement.get_assignee(shard_index, live_nodes) == peers.node_index
        ]
        slice_indices.append(shard_count)  # Every worker reads the sample.
        uploads = self._store.snapshot.get_all(records.UPLOADS.select_round(round_.number))
        for saved in uploads.values():
            if saved.attempt_id in self._scanned_attempts:
                continue
            attempt_ids.add(saved.attempt_id)
            upload = self._planner.describe_upload(round_, saved)
            for slice_index in slice_indices:
                stripe, position = upload.layout.locate_slice(slice_index)
                key = (saved.attempt_id, slice_index)
                is_cached = key in self._reader.caches.get(round_.number, ())
                if not is_cached and not stripe.has_fragment(peers.node_index, position):
                    yield key, FragmentRead(upload.name, stripe, position)

    async def _cache_slices(self, round_number: int, reads: dict[SliceKey, FragmentRead]) -> None:
        caches = self._reader.caches
        if round_number not in caches:
            caches[round_number] = await run_on_disk(SliceCache, self._temporary_directory)
        cache = caches[round_number]
        await self._reader.complete_reads(list(reads.values()), is_urgent=False)

        def add_slices() -> None:
            for key, read in reads.items():
                cache.add_slice(key, read.get_ciphertext())

        await run_on_disk(add_slices)
