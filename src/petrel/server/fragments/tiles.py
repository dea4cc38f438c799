"""Giving votes to the compute workers: from the cache or the disk, and else from the peers."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from itertools import count
from typing import TypeVar

from petrel.server.concurrency import run_on_cpu
from petrel.server.fragments import slice_tasks
from petrel.server.fragments.reader import (
    CONCURRENT_BATCH_COUNT,
    READ_BATCH_FRAGMENT_COUNT,
    FragmentReader,
    SliceRead,
)
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.fragments.slice_tasks import MissingRows, SliceKey, TileSource
from petrel.server.processes.compute_pool import ComputePool
from petrel.server.processes.shared_memory import SharedMemory, SharedValue
from petrel.server.round_plans import StoredUpload
from petrel.storage.fragment_store import FragmentStore
from petrel.storage.layout import Layout

Result = TypeVar("Result")


class UploadSet:
    """Saved uploads of one round, in the order of a tile's rows. Raises ApiError."""

    def __init__(self, uploads: list[StoredUpload]) -> None:
        self.uploads = uploads
        self.round_number = uploads[0].name.round_number
        self.shared = SharedValue(uploads)
        self.rows_by_layout: dict[Layout, dict[str, int]] = defaultdict(dict)
        """Nearly all uploads have one layout. Rows are by attempt ID."""
        for row, upload in enumerate(uploads):
            self.rows_by_layout[upload.layout][upload.name.attempt_id] = row


class TileReader:
    """Its asynchronous methods raise ApiError."""

    def __init__(
        self, reader: FragmentReader, store: FragmentStore, cache: SliceCache, pool: ComputePool
    ) -> None:
        self.node_index = reader.node_index
        self._reader = reader
        self._store = store
        self._cache = cache
        self._pool = pool
        self._batch_slots = asyncio.Semaphore(CONCURRENT_BATCH_COUNT)

    def count_remote_rows(self, uploads: UploadSet, slice_index: int) -> int:
        """Return the number of uploads whose slice this node would have to get from its peers."""
        cached = self._cache.get_offsets(uploads.round_number, slice_index)
        return sum(
            len(rows.keys() - cached.keys())
            for layout, rows in uploads.rows_by_layout.items()
            if not layout.has_slice(self.node_index, slice_index)
        )

    async def cache_slices(self, keys: list[SliceKey]) -> bool:
        """Cache as many slices of one round as fit, and return whether all did."""
        number = keys[0].upload.name.round_number
        cached, offsets = self._cache.reserve_slices(number, [key.size for key in keys])
        pending = dict(zip(offsets, keys, strict=False))

        def confirm_slices(confirmed_offsets: list[int]) -> None:
            for offset in confirmed_offsets:
                upload, slice_index = pending.pop(offset)
                cached.offsets[slice_index][upload.name.attempt_id] = offset

        try:
            if local := {
                offset: key
                for offset, key in pending.items()
                if key.upload.layout.has_slice(self.node_index, key.slice_index)
            }:
                task = slice_tasks.cache_slices
                missing = await self._pool.run_task(task, self._store, cached.memory, local)
                confirm_slices(list(local.keys() - missing))
            await self._fetch_slices(cached.memory, dict(pending), confirm_slices)
        finally:
            cached.size -= sum(key.size for key in pending.values())
        return len(offsets) == len(keys)

    async def run_on_tile(
        self,
        uploads: UploadSet,
        slice_index: int,
        function: Callable[..., Result],
        args: tuple[object, ...],
        *,
        finding_index: int | None = None,
        is_urgent: bool = True,
    ) -> Result:
        """Return `function(tile, *args)` from a worker; see TileSource.

        An urgent read avoids the shard's owner, which would otherwise have combined it.
        """
        cached = self._cache.find_round(uploads.round_number)
        offsets = cached.offsets[slice_index] if cached else {}
        cached_rows: dict[int, int] = {}
        disk_rows: list[int] = []
        remote_rows: list[int] = []
        for layout, rows in uploads.rows_by_layout.items():
            cached_rows |= {row: offsets[name] for name, row in rows.items() if name in offsets}
            uncached = disk_rows if layout.has_slice(self.node_index, slice_index) else remote_rows
            uncached += [row for name, row in rows.items() if name not in offsets]
        shared_rows = [(cached.memory, cached_rows)] if cached else []
        while True:
            if remote_rows:
                keys = [SliceKey(uploads.uploads[row], slice_index) for row in remote_rows]
                slices, memory = dict(zip(count(0, keys[0].size), keys)), SharedMemory()
                await self._fetch_slices(memory, slices, is_urgent=is_urgent)
                shared_rows.append((memory, dict(zip(remote_rows, slices, strict=True))))
            source = TileSource(
                self._store, uploads.shared, slice_index, finding_index, shared_rows, disk_rows
            )
            result = await self._pool.run_task(slice_tasks.apply_to_tile, source, function, args)
            if not isinstance(result, MissingRows):
                return result
            remote_rows, disk_rows = result, sorted(set(disk_rows).difference(result))

    async def _fetch_slices(
        self,
        memory: SharedMemory,
        slices: dict[int, SliceKey],
        on_written: Callable[[list[int]], None] = lambda offsets: None,
        is_urgent: bool = False,
    ) -> None:
        """Write `slices` from the peers to their offsets. Every batch ends before an error does."""

        def create_read(key: SliceKey) -> SliceRead:
            owner = key.upload.layout.placement.get_owner(key.slice_index)
            return SliceRead(*key, memoryview(bytearray(key.size)), owner if is_urgent else None)

        def write_slices(reads: dict[int, SliceRead]) -> None:
            for offset, read in reads.items():
                memory.write_bytes(offset, read.plaintext)

        async def fetch_batch(offsets: list[int]) -> None:
            async with self._batch_slots:
                reads = {offset: create_read(slices[offset]) for offset in offsets}
                await self._reader.read_remote_slices(list(reads.values()), is_urgent)
                await run_on_cpu(write_slices, reads)
            on_written(offsets)

        offsets, step = list(slices), READ_BATCH_FRAGMENT_COUNT
        batches = (fetch_batch(offsets[i : i + step]) for i in range(0, len(offsets), step))
        for error in await asyncio.gather(*batches, return_exceptions=True):
            if error is not None:
                raise error
