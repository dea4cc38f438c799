"""Giving votes to the compute workers: from the cache or the disk, and else from the peers."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import suppress
from dataclasses import replace
from functools import cached_property, partial
from itertools import count, groupby
from math import ceil
from typing import TypeVar

from msgspec.structs import replace as replace_fields

from petrel.placement.geometry import Geometry
from petrel.placement.placement import Placement
from petrel.protocol.errors import ApiError
from petrel.protocol.votes import Rows
from petrel.rpc.peers import Peers
from petrel.server.concurrency import gather_results
from petrel.server.fragments import slice_jobs
from petrel.server.fragments.reader import READ_BATCH_BYTES
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.fragments.slice_jobs import MissingRows, SliceFetch, SliceKey, TileSource
from petrel.server.processes.compute_pool import ComputePool
from petrel.server.processes.shared_memory import SharedMemory, SharedValue
from petrel.server.round_plans import StoredUpload
from petrel.storage.fragment_store import FragmentStore
from petrel.storage.layout import Layout

Result = TypeVar("Result")

BATCH_SLICE_COUNT = 256
MAX_FETCH_COUNT = 20
"""Of concurrent batches in all byte workers. Each waits for the slowest of up to k nodes."""
MAX_PART_BYTES = 2**27
"""A larger tile is split by finding, so that its jobs fill the cores evenly."""
MAX_MISSING_ROW_FRACTION = 0.05


def select_complete_holders(upload_counts: Mapping[tuple[int, ...], int]) -> set[int]:
    """Return the holders of nearly all uploads. `upload_counts` is by the uploads' holders."""
    counts = Counter[int]()
    for holders, upload_count in upload_counts.items():
        counts.update(dict.fromkeys(holders, upload_count))
    min_count = (1 - MAX_MISSING_ROW_FRACTION) * sum(upload_counts.values())
    return {node for node, held_count in counts.items() if held_count >= min_count}


class UploadSet:
    """Saved uploads of one round, in the order of a tile's rows. Raises ApiError."""

    def __init__(self, uploads: list[StoredUpload], placement: Placement) -> None:
        """`placement` is the plan's. That of a cached layout may have outdated regions."""
        self.placement = placement
        self.uploads = uploads
        self.round_number = uploads[0].name.round_number
        self.shard_count = uploads[0].layout.geometry.shard_count
        self.shared = SharedValue(slice_jobs.UploadList(uploads))
        self.row_counts = Counter[str]()
        """For the log: how many rows the tiles have taken from each source."""
        self.rows_by_layout: dict[Layout, dict[str, int]] = defaultdict(dict)
        """Nearly all uploads have one layout. Rows are by attempt ID."""
        for row, upload in enumerate(uploads):
            self.rows_by_layout[upload.layout][upload.name.attempt_id] = row

    @cached_property
    def complete_holders(self) -> set[int]:
        return select_complete_holders(Counter(upload.layout.holders for upload in self.uploads))


class TileReader:
    """Its asynchronous methods raise ApiError."""

    def __init__(
        self,
        peers: Peers,
        run_fetch: Callable[[SliceFetch], Awaitable[None]],
        store: FragmentStore,
        cache: SliceCache,
        pool: ComputePool,
    ) -> None:
        """`run_fetch` runs a fetch in a byte worker."""
        self.node_index = peers.node_index
        self._peers = peers
        self._run_fetch = run_fetch
        self._store = store
        self._cache = cache
        self.pool = pool
        # The pool's queue stays empty, so the job that finishes a shard waits for no other tile.
        self._job_slots = asyncio.Semaphore(pool.worker_count)
        self._fetch_locks = defaultdict[int | None, asyncio.Lock](asyncio.Lock)
        """By shard index, or None for this node's assigned shards. No slice is fetched twice."""
        self._batch_slots = asyncio.Semaphore(min(5 * pool.worker_count // 2, MAX_FETCH_COUNT))
        self._sample_lock = asyncio.Lock()

    def count_remote_rows(self, uploads: UploadSet, slice_index: int) -> int:
        """Return the number of uploads whose slice this node would have to get from its peers."""
        cached = self._cache.get_offsets(uploads.round_number, slice_index)
        return sum(
            len(rows) - len(rows.keys() & cached.keys())
            for layout, rows in uploads.rows_by_layout.items()
            if not layout.has_slice(self.node_index, slice_index)
        )

    def count_uncached_rows(self, uploads: UploadSet, slice_index: int) -> int:
        cached = self._cache.get_offsets(uploads.round_number, slice_index)
        cached_counts = (
            len(rows.keys() & cached.keys()) for rows in uploads.rows_by_layout.values()
        )
        return len(uploads.uploads) - sum(cached_counts)

    def list_uncached_slices(
        self, uploads: list[StoredUpload], slice_indices: list[int], is_remote_only: bool
    ) -> list[SliceKey]:
        """Return them by upload. `is_remote_only` omits those that this node's disk has."""
        number = uploads[0].name.round_number
        cached = {index: self._cache.get_offsets(number, index) for index in slice_indices}
        return [
            SliceKey(upload, index)
            for upload in uploads
            for index, offsets in cached.items()
            if upload.name.attempt_id not in offsets
            and not (is_remote_only and upload.layout.has_slice(self.node_index, index))
        ]

    async def cache_slices(self, keys: list[SliceKey], is_urgent: bool = False) -> bool:
        """Cache as many slices of one round as fit, and return whether all did."""
        return await self._cache_slices(keys, is_urgent, may_fetch=True)

    async def cache_local_slices(self, keys: list[SliceKey]) -> bool:
        """Like `cache_slices`, but it omits those that the disk lacks."""
        return await self._cache_slices(keys, is_urgent=False, may_fetch=False)

    async def _cache_slices(self, keys: list[SliceKey], is_urgent: bool, may_fetch: bool) -> bool:
        number = keys[0].upload.name.round_number
        cached, offsets = self._cache.reserve_slices(number, [key.size for key in keys])
        pending = dict(zip(offsets, keys, strict=False))

        def confirm_slices(confirmed_offsets: list[int]) -> None:
            for offset in confirmed_offsets:
                upload, slice_index, _ = pending.pop(offset)
                cached.offsets[slice_index][upload.name.attempt_id] = offset

        async def read_from_disk(batch: dict[int, SliceKey]) -> None:
            job = slice_jobs.cache_slices
            missing = await self.pool.run_job(job, self._store, cached.memory, batch)
            confirm_slices(list(batch.keys() - missing))

        local = [
            (offset, key)
            for offset, key in pending.items()
            if key.upload.layout.has_slice(self.node_index, key.slice_index)
        ]
        try:
            starts = range(0, len(local), BATCH_SLICE_COUNT)
            await gather_results(
                read_from_disk(dict(local[start : start + BATCH_SLICE_COUNT])) for start in starts
            )
            if may_fetch:
                await self._fetch_slices(cached.memory, dict(pending), confirm_slices, is_urgent)
        finally:
            cached.size -= sum(key.size for key in pending.values())
        return len(offsets) == len(keys)

    async def cache_assigned_slices(self, keys: list[SliceKey]) -> bool:
        """Like `cache_slices`, while sites wait. It repeats no fetch of `run_on_tile`."""
        get_offsets = partial(self._cache.get_offsets, keys[0].upload.name.round_number)
        async with self._fetch_locks[None]:
            keys = [k for k in keys if k.upload.name.attempt_id not in get_offsets(k.slice_index)]
            return not keys or await self.cache_slices(keys, True)

    async def cache_samples(self, uploads: list[StoredUpload], placement: Placement) -> bool:
        """Cache the rows of this node's own and standby findings, and return whether all fit."""
        async with self._sample_lock:
            cached, layout = self._cache.open_round(uploads[0].name.round_number), uploads[0].layout
            if cached.sample_findings is None:
                is_cached = partial(placement.findings.is_owner_or_standby, self.node_index)
                cached.sample_findings = (*filter(is_cached, range(layout.geometry.finding_count)),)
            index = layout.geometry.sample_slice_index
            keys = [
                SliceKey(upload, index, cached.sample_findings)
                for upload in uploads
                if cached.sample_findings and upload.name.attempt_id not in cached.offsets[index]
            ]
            starts = range(0, len(keys), BATCH_SLICE_COUNT)
            batches = (keys[start : start + BATCH_SLICE_COUNT] for start in starts)
            return all(await asyncio.gather(*map(self.cache_slices, batches)))

    async def run_on_sample(
        self,
        uploads: UploadSet,
        finding_index: int,
        function: Callable[..., Result],
        args: tuple[object, ...],
        is_urgent: bool = True,
    ) -> Result:
        """Return `function(sample, reference votes, *args)` of one finding, both [site, byte].

        A sample is encrypted whole, so the cache saves reading it again for each finding.
        """
        if held := [each for each in uploads.uploads if self.node_index in each.layout.holders]:
            with suppress(ApiError):
                await self.cache_samples(held, uploads.placement)
        geometry = uploads.uploads[0].layout.geometry
        findings, index = range(finding_index, finding_index + 1), geometry.sample_slice_index
        source = await self._locate_rows(uploads, index, findings, is_urgent)
        arguments = (geometry, function, args)
        return await self._run_job(uploads, source, _apply_to_sample, arguments, is_urgent)

    async def run_on_tile(
        self,
        uploads: UploadSet,
        shard_index: int,
        function: Callable[..., Result],
        args: tuple[object, ...],
        *,
        is_urgent: bool = True,
    ) -> list[Result]:
        """Return `function(part, findings, *args)` for consecutive ranges of the findings."""
        await self._cache_remote_rows(uploads, shard_index, is_urgent)
        geometry, row_count = uploads.uploads[0].layout.geometry, len(uploads.uploads)
        findings = range(geometry.finding_count)
        source = await self._locate_rows(uploads, shard_index, findings, is_urgent)
        part_count = ceil(row_count * geometry.get_slice_size(shard_index) / MAX_PART_BYTES)
        # Every part decrypts the whole slices that are only on the disk.
        part_count = min(part_count, row_count // max(len(source.disk_rows), 1))
        step = ceil(len(findings) / part_count)
        parts = (replace(source, findings=findings[i : i + step]) for i in findings[::step])
        return await gather_results(
            self._run_job(uploads, part, function, args, is_urgent) for part in parts
        )

    async def _cache_remote_rows(
        self, uploads: UploadSet, shard_index: int, is_urgent: bool
    ) -> None:
        """Cache the rows that the disk should not have, because the scan reads them again.

        The shards that this node is assigned share stripes and round trips, so they are fetched
        together. Those of a node that missed many uploads may have gone to other nodes.
        """
        if not self.count_remote_rows(uploads, shard_index):
            return
        nodes, shard_count = self._peers.list_fit_nodes(), uploads.shard_count
        assigned = uploads.placement.list_assigned_shards(self.node_index, nodes, shard_count)
        is_assigned = shard_index in assigned
        is_holder = self.node_index in uploads.complete_holders
        indices = assigned if is_assigned and is_holder else [shard_index]
        async with self._fetch_locks[None if is_assigned else shard_index]:
            if keys := self.list_uncached_slices(uploads.uploads, indices, is_remote_only=True):
                uploads.row_counts["taken_over_rows"] += len(keys)
                await self.cache_slices(keys, is_urgent)

    async def _locate_rows(
        self, uploads: UploadSet, slice_index: int, findings: range, is_urgent: bool
    ) -> TileSource:
        """Fetch the rows that neither the cache nor the disk has."""
        cached = self._cache.find_round(uploads.round_number)
        offsets = cached.offsets[slice_index] if cached else {}
        geometry, shift = uploads.uploads[0].layout.geometry, 0
        if cached and slice_index == geometry.sample_slice_index:
            if findings[0] in (cached_findings := cached.sample_findings or ()):
                row_size = geometry.sample_size // geometry.finding_count
                shift = (cached_findings.index(findings[0]) - findings[0]) * row_size
            else:
                offsets = {}
        cached_rows: dict[int, int] = {}
        disk_rows: list[int] = []
        remote_rows: list[int] = []
        for layout, rows in uploads.rows_by_layout.items():
            cached_rows |= {
                row: offsets[name] + shift for name, row in rows.items() if name in offsets
            }
            uncached = disk_rows if layout.has_slice(self.node_index, slice_index) else remote_rows
            uncached += [row for name, row in rows.items() if name not in offsets]
        uploads.row_counts.update(
            cached_rows=len(cached_rows), disk_rows=len(disk_rows), remote_rows=len(remote_rows)
        )
        shared_rows = [(cached.memory, cached_rows)] if cached else []
        source = TileSource(
            self._store, uploads.shared, slice_index, findings, shared_rows, disk_rows
        )
        return await self._add_remote_rows(uploads, source, remote_rows, is_urgent)

    async def _add_remote_rows(
        self, uploads: UploadSet, source: TileSource, rows: list[int], is_urgent: bool
    ) -> TileSource:
        if not rows:
            return source
        findings = tuple(source.findings)
        keys = [SliceKey(uploads.uploads[row], source.slice_index, findings) for row in rows]
        slices, memory = dict(zip(count(0, keys[0].size), keys)), SharedMemory()
        await self._fetch_slices(memory, slices, is_urgent=is_urgent)
        shift = findings[0] * keys[0].size // len(findings)
        offsets = {row: offset - shift for row, offset in zip(rows, slices, strict=True)}
        return source.add_shared_rows(memory, offsets)

    async def _run_job(
        self,
        uploads: UploadSet,
        source: TileSource,
        function: Callable[..., Result],
        args: tuple[object, ...],
        is_urgent: bool,
    ) -> Result:
        while True:
            async with self._job_slots:
                result = await self.pool.run_job(slice_jobs.apply_to_tile, source, function, args)
            if not isinstance(result, MissingRows):
                return result
            uploads.row_counts["missing_rows"] += len(result)
            source = await self._add_missing_rows(uploads, source, result, is_urgent)

    async def _add_missing_rows(
        self, uploads: UploadSet, source: TileSource, rows: list[int], is_urgent: bool
    ) -> TileSource:
        """Cache the lost slices of a shard as far as they fit, so that they are decoded once."""
        missing, index = [uploads.uploads[row] for row in rows], source.slice_index
        if index < missing[0].layout.geometry.shard_count:
            async with self._fetch_locks[index]:  # Every part of a tile finds the same rows.
                if keys := self.list_uncached_slices(missing, [index], is_remote_only=False):
                    await self.cache_slices(keys, is_urgent)
            cached = self._cache.open_round(uploads.round_number)
            offsets = {
                row: offset
                for row, upload in zip(rows, missing, strict=True)
                if (offset := cached.offsets[index].get(upload.name.attempt_id)) is not None
            }
            source = source.add_shared_rows(cached.memory, offsets)
            rows = [row for row in rows if row not in offsets]
        return await self._add_remote_rows(uploads, source, rows, is_urgent)

    async def _fetch_slices(
        self,
        memory: SharedMemory,
        slices: dict[int, SliceKey],
        on_written: Callable[[list[int]], None] = lambda offsets: None,
        is_urgent: bool = False,
    ) -> None:
        """Write `slices` from the peers to their offsets. Every batch ends before an error does."""

        def iterate_batches() -> Iterator[dict[int, SliceKey]]:
            """The adjacent slices of one upload stay together, because they may share a stripe."""
            batch: dict[int, SliceKey] = {}
            size = 0
            for _, items in groupby(slices.items(), lambda item: item[1].upload.name):
                batch |= (keys := dict(items))
                size += sum(key.stored_size for key in keys.values())
                if size >= READ_BATCH_BYTES or len(batch) >= BATCH_SLICE_COUNT:
                    yield batch
                    batch, size = {}, 0
            if batch:
                yield batch

        async def fetch_next_batch() -> bool:
            async with self._batch_slots:
                if batch := next(batches, None):
                    preferred_nodes = [] if is_urgent else self._list_slow_cpu_nodes()
                    await self._run_fetch(SliceFetch(memory, batch, is_urgent, preferred_nodes))
                    on_written(list(batch))
                return bool(batch)

        async def fetch_batches() -> None:
            while await fetch_next_batch():
                pass

        batches = iterate_batches()
        await gather_results(fetch_batches() for _ in range(MAX_FETCH_COUNT * bool(slices)))

    def _list_slow_cpu_nodes(self) -> list[int]:
        """Return the nodes that are unfit only by their CPU, whose disk and link can send slices.

        One copy costs the cluster 1/k of decoding, but takes longer, so only before the close.
        """
        statuses = self._peers.statuses.items()
        return [
            i
            for i, s in statuses
            if s.has_slow_cpu and replace_fields(s, has_slow_cpu=False).is_fit
        ]


def _apply_to_sample(
    rows: Rows,
    _: range,
    geometry: Geometry,
    function: Callable[..., Result],
    args: tuple[object, ...],
) -> Result:
    return function(*geometry.split_sample(rows[:, 0]), *args)
