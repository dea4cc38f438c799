"""Assembling a teacher: from the slices of its shards to its synced files and their digests."""

import asyncio
import hashlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import suppress
from itertools import takewhile
from typing import Any, NamedTuple

import numpy as np
import structlog

from petrel.aggregation import get_teacher_codes
from petrel.metadata.records import ProxySet
from petrel.placement.geometry import Geometry
from petrel.protocol.codes import Codes, decode_codes
from petrel.protocol.teacher_files import apply_patch, build_labels_header
from petrel.rpc.tasks import spawn_task
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import TaskCache, run_on_disk, run_with_fsync
from petrel.server.epoch import StorageEpoch
from petrel.server.methods.publishing import BuildKey, SyncOutcome, TeacherDigests
from petrel.server.publishing.parent_state import ParentState, ParentStateCache
from petrel.server.publishing.teacher_slices import TeacherSlice
from petrel.server.round_plans import RoundPlan
from petrel.storage.blob_store import VERSION_KINDS, BlobKind, BlobStore

# Owners wait for only f + 1 nodes, so the last slices may reach this node after the sync request.
LATE_SLICE_TIMEOUT_SECONDS = 1.0
MAX_BATCH_SLICE_COUNT = 8

logger = structlog.get_logger()


class SyncedFile(NamedTuple):
    """`epoch` is from before the sync. The times are monotonic."""

    epoch: int
    size: int
    written_at: float
    synced_at: float


class TeacherAssembly:
    """One node's copy of an unpublished version. Its slices take about 1 byte per cell.

    The files are written as the slices arrive, and synced after the last one without a request. An
    assembly belongs to no coordinator, so the next one continues it.
    """

    def __init__(
        self,
        key: BuildKey,
        plan: RoundPlan,
        parents: ParentStateCache,
        blobs: ReplicatedBlobs,
        epoch: StorageEpoch,
    ) -> None:
        self.slices: dict[int, TeacherSlice] = {}
        self.deliveries = TaskCache[int, None]()
        """By shard index: this node's computing and sending of the slice."""
        self._key = key
        self._geometry = plan.geometry
        self._teacher_geometry = plan.teacher_geometry
        self._proxy_set_number = plan.proxy_set.number
        self._parents = parents
        self._blobs = blobs
        self._epoch = epoch
        self._slice_added = asyncio.Event()
        self._first_slice_at = self._last_slice_at = time.monotonic()
        self._file_writes: list[asyncio.Task[SyncedFile | None]] = []
        self._writing = self._start_writing()

    def add_slice(self, shard_index: int, teacher_slice: TeacherSlice) -> None:
        """A repeated slice is ignored; it decodes to the same state."""
        if shard_index not in self.slices:
            self._last_slice_at = time.monotonic()
            if not self.slices:
                self._first_slice_at = self._last_slice_at
            self.slices[shard_index] = teacher_slice
            self._slice_added.set()
            self._slice_added = asyncio.Event()

    async def compute_slice(
        self, shard_index: int, compute: Callable[[], Coroutine[Any, Any, TeacherSlice]]
    ) -> TeacherSlice | None:
        """Add and return the result, or None as soon as another node sends it. Raises ApiError."""
        computation = spawn_task(compute())
        try:
            await self.wait_for_slice(shard_index, computation)
        finally:
            computation.cancel()
        if shard_index in self.slices:
            return None
        self.add_slice(shard_index, computation.result())
        return self.slices[shard_index]

    async def wait_for_slice(self, shard_index: int, source: asyncio.Task[Any]) -> None:
        """Return once the slice is here or `source` has ended, whose error is then raised."""
        arrival = spawn_task(self._wait_for_arrival(shard_index))
        try:
            await asyncio.wait([source, arrival], return_when=asyncio.FIRST_COMPLETED)
        finally:
            arrival.cancel()
        if shard_index not in self.slices:
            source.result()

    async def wait_for_slices(self) -> None:
        """Return once all slices are here, or none has arrived for LATE_SLICE_TIMEOUT_SECONDS."""
        with suppress(TimeoutError):
            while not self._is_complete:
                async with asyncio.timeout(LATE_SLICE_TIMEOUT_SECONDS):
                    await self._slice_added.wait()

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
        """Stop waiting for slices. An assembly that has them all still syncs its files."""
        if not self._is_complete:
            for write in self._file_writes:
                write.cancel()

    @property
    def _is_complete(self) -> bool:
        return len(self.slices) == self._geometry.shard_count

    async def _wait_for_arrival(self, shard_index: int) -> None:
        while shard_index not in self.slices:
            await self._slice_added.wait()

    async def _iterate_batches(self) -> AsyncIterator[list[TeacherSlice]]:
        """Yield all slices in shard order, as they arrive."""
        start = 0
        while start < self._geometry.shard_count:
            await self._wait_for_arrival(start)
            indices = range(start, start + MAX_BATCH_SLICE_COUNT)
            batch = [self.slices[i] for i in takewhile(self.slices.__contains__, indices)]
            start += len(batch)
            yield batch

    def _start_writing(self) -> asyncio.Task[SyncOutcome]:
        """Each file has its own task, so the patch can be served before the others are synced."""
        creation = spawn_task(self._create_builder())
        writes = {kind: spawn_task(self._write_file(creation, kind)) for kind in VERSION_KINDS}
        for kind, write in writes.items():
            self._blobs.track_local_write(write, kind, self._key.round_number)
        self._file_writes = list(writes.values())
        return spawn_task(self._collect_files(creation, writes))

    async def _create_builder(self) -> "TeacherBuilder":
        parent = await self._parents.load_state(self._key.parent_version, self._proxy_set_number)
        return await run_on_disk(TeacherBuilder, self._teacher_geometry, parent, self._blobs.store)

    async def _write_file(
        self, creation: Awaitable["TeacherBuilder"], kind: BlobKind
    ) -> SyncedFile | None:
        builder = await creation
        if kind not in builder.writers:
            return None
        if kind == "codes":
            await self._append_codes(builder)
        else:
            async for batch in self._iterate_batches():
                await run_on_disk(builder.append_parts, kind, batch)
        written_at, epoch = time.monotonic(), self._epoch.get_value()
        writer = builder.writers[kind]
        await run_with_fsync(self._blobs.store.commit, writer, kind, self._key.round_number)
        return SyncedFile(epoch, writer.digests.size, written_at, time.monotonic())

    async def _append_codes(self, builder: "TeacherBuilder") -> None:
        """One thread decodes a batch, while two others hash the batch before it."""
        appends: list[Awaitable[None]] = []
        async for batch in self._iterate_batches():
            codes = await run_on_disk(builder.decode_slices, batch)
            await asyncio.gather(*appends)
            appends = [
                run_on_disk(builder.writers["codes"].append, codes.data),
                run_on_disk(builder.hash_labels, codes),
            ]
        await asyncio.gather(*appends)

    async def _collect_files(
        self,
        creation: Awaitable["TeacherBuilder"],
        writes: dict[BlobKind, asyncio.Task[SyncedFile | None]],
    ) -> SyncOutcome:
        await asyncio.wait(writes.values())
        files = {kind: file for kind, write in writes.items() if (file := write.result())}

        def get_lag(finished_at: float) -> float:
            return round(finished_at - self._last_slice_at, 3)

        logger.info(
            "teacher synced",
            round=self._key.round_number,
            arrival_seconds=-get_lag(self._first_slice_at),
            sizes={kind: file.size for kind, file in files.items()},
            write_lag_seconds={kind: get_lag(file.written_at) for kind, file in files.items()},
            sync_lag_seconds={kind: get_lag(file.synced_at) for kind, file in files.items()},
        )
        epoch = min(file.epoch for file in files.values())
        return SyncOutcome(epoch, (await creation).get_digests(), [])


class TeacherBuilder:
    """Writes and hashes a version's files, in shard order.

    The codes are not sent between nodes: each node applies the patch to the parent's.
    Methods block, and two calls for one file must not overlap. An ApiError ends the builder's use.
    """

    def __init__(self, geometry: Geometry, parent: ParentState, store: BlobStore) -> None:
        self._decoded_count = 0
        kinds: list[BlobKind] = ["codes", "provisional", "residuals"]
        if parent.sha256 is not None and not parent.is_converted:
            kinds.append("patch")
        self.writers = {kind: store.create_writer() for kind in kinds}
        self._geometry = geometry
        self._parent = parent
        header = build_labels_header(geometry.image_count, geometry.finding_count)
        self._labels_sha256 = hashlib.sha256(header)
        self._counts = np.zeros((2, geometry.finding_count), np.int64)

    def append_slices(self, slices: list[TeacherSlice]) -> None:
        codes = self.decode_slices(slices)
        self.hash_labels(codes)
        self.writers["codes"].append(codes.data)
        for kind in self.writers.keys() - {"codes"}:
            self.append_parts(kind, slices)

    def append_parts(self, kind: BlobKind, slices: list[TeacherSlice]) -> None:
        self.writers[kind].append(b"".join(item.parts[kind] for item in slices))

    def decode_slices(self, slices: list[TeacherSlice]) -> Codes:
        """Return the flat codes of the next `slices`."""
        start = self._geometry.get_image_range(self._decoded_count).start
        stop = self._geometry.get_image_range(self._decoded_count + len(slices) - 1).stop
        codes = get_teacher_codes(self._parent.cells[start:stop])
        apply_patch(codes, b"".join(item.parts["patch"] for item in slices))
        self._counts += np.sum([(s.trusted_counts, s.provisional_counts) for s in slices], axis=0)
        self._decoded_count += len(slices)
        return codes.reshape(-1)

    def hash_labels(self, codes: Codes) -> None:
        self._labels_sha256.update(decode_codes(codes).data)

    def get_digests(self) -> TeacherDigests:
        return TeacherDigests(
            self._labels_sha256.hexdigest(),
            {kind: writer.digests.sha256.hexdigest() for kind, writer in self.writers.items()},
            self._parent.sha256,
            *self._counts.tolist(),
        )


def describe_files(digests: TeacherDigests, proxy_set: ProxySet) -> dict[str, Any]:
    """Return the fields of a manifest that follow from a version's files."""
    image_count = proxy_set.image_count
    return {
        "proxy_set": proxy_set.id,
        "image_count": image_count,
        "findings": proxy_set.findings,
        "sha256": digests.labels_sha256,
        "codes_sha256": digests.files["codes"],
        "delta_sha256": None,
        "patch_sha256": digests.files.get("patch"),
        "provisional_sha256": digests.files["provisional"],
        "coverage": [count / image_count for count in digests.trusted_counts],
        "provisional_coverage": [count / image_count for count in digests.provisional_counts],
    }
