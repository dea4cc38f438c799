"""Assembling a teacher: from the slices of its shards to its synced files and their digests."""

import asyncio
import hashlib
import time
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from itertools import takewhile
from typing import Any

import numpy as np
import structlog

from petrel.aggregation import get_teacher_codes
from petrel.metadata.records import ProxySet
from petrel.placement.geometry import Geometry
from petrel.protocol.codes import decode_codes
from petrel.protocol.teacher_files import apply_patch, build_labels_header
from petrel.rpc.tasks import spawn_task
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import TaskCache, run_on_disk, run_with_fsync
from petrel.server.epoch import StorageEpoch
from petrel.server.methods import BuildKey, SyncOutcome, TeacherDigests
from petrel.server.publishing.parent_state import ParentState, ParentStateCache
from petrel.server.publishing.teacher_slices import TeacherSlice
from petrel.server.round_plans import RoundPlan
from petrel.storage.blob_store import VERSION_KINDS, BlobKind, BlobStore

# Owners wait for only f + 1 nodes, so the last slices may reach this node after the sync request.
LATE_SLICE_TIMEOUT_SECONDS = 1.0
MAX_BATCH_SLICE_COUNT = 8

logger = structlog.get_logger()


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
        self._proxy_set_number = plan.proxy_set.number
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
        # One thread decodes a batch while another hashes and writes the batch before it.
        appending: Awaitable[None] = spawn_task(asyncio.sleep(0))
        while builder.shard_count < self._geometry.shard_count:
            indices = range(builder.shard_count, builder.shard_count + MAX_BATCH_SLICE_COUNT)
            if batch := [self.slices[i] for i in takewhile(self.slices.__contains__, indices)]:
                contents, _ = await asyncio.gather(
                    run_on_disk(builder.decode_slices, batch), appending
                )
                appending = run_on_disk(builder.append_contents, contents)
            else:
                await self._slice_added.wait()
        await appending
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


class TeacherBuilder:
    """Writes and hashes a version's files, in shard order.

    The codes are not sent between nodes: each node applies the patch to the parent's.
    Methods block, and two calls of one must not overlap. After an ApiError the builder is unusable.
    """

    def __init__(self, geometry: Geometry, parent: ParentState, store: BlobStore) -> None:
        self.shard_count = 0
        """The number of slices decoded so far."""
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
        self.append_contents(self.decode_slices(slices))

    def decode_slices(self, slices: list[TeacherSlice]) -> dict[BlobKind, bytes | memoryview]:
        """Return the part of each file that the next `slices` stand for."""
        start = self._geometry.get_image_range(self.shard_count).start
        stop = self._geometry.get_image_range(self.shard_count + len(slices) - 1).stop
        parts = {kind: b"".join(item.parts[kind] for item in slices) for kind in slices[0].parts}
        codes = get_teacher_codes(self._parent.cells[start:stop])
        apply_patch(codes, parts["patch"])
        self._counts += np.sum([(s.trusted_counts, s.provisional_counts) for s in slices], axis=0)
        self.shard_count += len(slices)
        return {**parts, "codes": codes.reshape(-1).data}

    def append_contents(self, contents: dict[BlobKind, bytes | memoryview]) -> None:
        for kind, writer in self.writers.items():
            writer.append(contents[kind])
        self._labels_sha256.update(decode_codes(np.frombuffer(contents["codes"], np.uint8)).data)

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
