"""One node's copy of an unpublished version: the slices that it has, and the files from them."""

import asyncio
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from itertools import takewhile
from typing import Any

import structlog

from petrel.placement.geometry import Geometry
from petrel.rpc.tasks import spawn_task
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import TaskCache, run_on_disk, run_with_fsync
from petrel.server.epoch import StorageEpoch
from petrel.server.methods import BuildKey, SyncOutcome
from petrel.server.publishing.parent_state import ParentStateCache
from petrel.server.publishing.teacher_builder import TeacherBuilder
from petrel.server.publishing.teacher_slices import TeacherSlice
from petrel.storage.blob_store import VERSION_KINDS

# Owners wait for only f + 1 nodes, so the last slices may reach this node after the sync request.
LATE_SLICE_TIMEOUT_SECONDS = 1.0
MAX_BATCH_SLICE_COUNT = 8

logger = structlog.get_logger()


class TeacherBuild:
    """It belongs to no coordinator, so the next one continues it. Slices take 1 byte per cell.

    The files are written as the slices arrive, and synced after the last one without a request.
    """

    def __init__(
        self,
        key: BuildKey,
        geometry: Geometry,
        proxy_set_number: int,
        parents: ParentStateCache,
        blobs: ReplicatedBlobs,
        epoch: StorageEpoch,
    ) -> None:
        self.slices: dict[int, TeacherSlice] = {}
        self.deliveries = TaskCache[int, None]()
        """By shard index: this node's computing and sending of the slice."""
        self._key = key
        self._geometry = geometry
        self._proxy_set_number = proxy_set_number
        self._parents = parents
        self._blobs = blobs
        self._epoch = epoch
        self._slice_added = asyncio.Event()
        self._last_slice_at = time.monotonic()
        self._writing = self._start_writing()

    def add_slice(self, shard_index: int, teacher_slice: TeacherSlice) -> None:
        """A repeated slice is ignored; it decodes to the same state."""
        if shard_index not in self.slices:
            self.slices[shard_index] = teacher_slice
            self._last_slice_at = time.monotonic()
            self._slice_added.set()
            self._slice_added = asyncio.Event()

    async def compute_slice(
        self, shard_index: int, compute: Callable[[], Coroutine[Any, Any, TeacherSlice]]
    ) -> TeacherSlice | None:
        """Add and return the result, or None as soon as another node sends it. Raises ApiError."""

        async def wait_for_slice() -> None:
            while shard_index not in self.slices:
                await self._slice_added.wait()

        computation, arrival = spawn_task(compute()), spawn_task(wait_for_slice())
        try:
            await asyncio.wait([computation, arrival], return_when=asyncio.FIRST_COMPLETED)
        finally:
            computation.cancel()
            arrival.cancel()
        if shard_index in self.slices:
            return None
        self.add_slice(shard_index, computation.result())
        return self.slices[shard_index]

    async def wait_for_slices(self) -> None:
        """Return once all slices are here, or none has arrived for LATE_SLICE_TIMEOUT_SECONDS."""
        with suppress(TimeoutError):
            while not self._is_complete:
                await asyncio.wait_for(self._slice_added.wait(), LATE_SLICE_TIMEOUT_SECONDS)

    async def wait_until_synced(self) -> SyncOutcome:
        """Raises ApiError. The next call then writes the files again, as after a new epoch."""
        await self.wait_for_slices()
        if not self._is_complete:
            shards = range(self._geometry.shard_count)
            return SyncOutcome(0, None, [index for index in shards if index not in self.slices])
        if self._writing.done() and (
            self._writing.exception() or self._writing.result().epoch != self._epoch.value
        ):
            self._writing = self._start_writing()
        return await asyncio.shield(self._writing)

    def close(self) -> None:
        """Stop waiting for slices. A build that has them all still syncs its files."""
        if not self._is_complete:
            self._writing.cancel()

    @property
    def _is_complete(self) -> bool:
        return len(self.slices) == self._geometry.shard_count

    def _start_writing(self) -> asyncio.Task[SyncOutcome]:
        writing = spawn_task(self._write_files())
        self._blobs.track_local_write(writing, VERSION_KINDS, self._key.round_number)
        return writing

    async def _write_files(self) -> SyncOutcome:
        store, number = self._blobs.store, self._key.round_number
        parent = await self._parents.load_state(self._key.parent_version, self._proxy_set_number)
        builder = await run_on_disk(TeacherBuilder, self._geometry, parent, store)
        while builder.shard_count < self._geometry.shard_count:
            indices = range(builder.shard_count, builder.shard_count + MAX_BATCH_SLICE_COUNT)
            if batch := [self.slices[i] for i in takewhile(self.slices.__contains__, indices)]:
                await run_on_disk(builder.append_slices, batch)
            else:
                await self._slice_added.wait()
        written_at, epoch = time.monotonic(), self._epoch.get_value()
        await asyncio.gather(
            *(
                run_with_fsync(store.commit, writer, kind, number)
                for kind, writer in builder.writers.items()
            )
        )
        logger.info(
            "teacher synced",
            round=number,
            hashing_lag_seconds=round(written_at - self._last_slice_at, 3),
            sync_seconds=round(time.monotonic() - written_at, 3),
        )
        return SyncOutcome(epoch, builder.get_digests(), [])
