"""Blobs across the cluster: writing them to f + 1 nodes, and reading them on any node."""

import asyncio
import hashlib
import sys
import time
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import count, filterfalse
from typing import Any

import structlog

from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.placement.membership import Membership
from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from petrel.rpc.connection import Payload
from petrel.rpc.methods import Empty
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut, spawn_task
from petrel.server.concurrency import SingleFlight, run_on_disk, run_with_fsync
from petrel.server.epoch import StorageEpoch
from petrel.server.methods.storage import FETCH_BLOBS, READ_BLOB, WRITE_BLOB, BlobRange
from petrel.storage.blob_store import (
    BLOCK_SIZE,
    VERSION_KINDS,
    BlobKind,
    BlobMissingError,
    BlobName,
    BlobStore,
)

TRANSFER_CHUNK_SIZE = 2**21
MAX_CHUNK_COUNT = 4
"""In flight for one blob: 120 MB/s at a round trip of 70 ms."""
LOCAL_WRITE_TIMEOUT_SECONDS = 1.0
REGIONAL_COPY_TIMEOUT_SECONDS = 3.0

logger = structlog.get_logger()


class LostFileError(ApiError):
    """No node will ever have the blob. For a site, a lost teacher file is like a pruned one."""

    def __init__(self, name: BlobName) -> None:
        super().__init__(
            ErrorCode.TEACHER_PRUNED if name.kind in VERSION_KINDS else ErrorCode.NOT_FOUND,
            f"the {name.kind} file of round {name.round_number} is lost: it was damaged in the "
            "backup from which the cluster was restored",
        )


class ReplicatedBlobs:
    def __init__(
        self,
        peers: Peers,
        store: BlobStore,
        epoch: StorageEpoch,
        get_membership: Callable[[], Membership],
        is_lost: Callable[[BlobName], bool] = lambda _: False,
    ) -> None:
        self.is_lost = is_lost
        """Whether the blob was damaged in the backup from which the cluster was restored."""
        self._get_membership = get_membership
        self.store = store
        self._peers = peers
        self._epoch = epoch
        self._fetches = SingleFlight[BlobName, int]()
        self._local_writes: dict[asyncio.Future[Any], tuple[BlobKind, int]] = {}
        self._deleted_names = deque[BlobName](maxlen=BlobStore.MAX_VERIFIED_COUNT)

    async def replicate_blob(
        self,
        kind: BlobKind,
        round_number: int,
        content: bytes,
        membership: Membership | None = None,
    ) -> tuple[BlobName, Acknowledgements]:
        """Send a small blob to all nodes, and return once f + 1 members have synced it.

        Also return if too many have failed. `membership` is by default that of the next round.
        """
        name = BlobName(kind, round_number, hashlib.sha256(content).hexdigest())
        return name, await self.collect_copies(
            lambda node: self._peers.call(node, WRITE_BLOB, name, [content]), membership
        )

    async def distribute_blobs(self, names: list[BlobName]) -> Acknowledgements:
        """Like `replicate_blob`, for blobs of any size that this node has stored."""
        return await self.collect_copies(lambda node: self._peers.call(node, FETCH_BLOBS, names))

    async def collect_copies(
        self,
        store_copy: Callable[[int], Coroutine[Any, Any, int]],
        membership: Membership | None = None,
    ) -> Acknowledgements:
        writes = FanOut({node: store_copy(node) for node in self._peers.list_operational_nodes()})
        members = membership or self._get_membership()
        await writes.wait_until(
            lambda: len(members.select_members(writes.results)) >= members.copy_count
        )
        return writes.results

    def track_local_write(
        self, write: asyncio.Future[Any], kind: BlobKind, round_number: int
    ) -> None:
        """Let `ensure_blob` wait briefly for `write` before it fetches a possibly equal blob."""
        self._local_writes[write] = (kind, round_number)
        write.add_done_callback(self._local_writes.pop)

    async def ensure_blob(self, name: BlobName) -> int:
        """Return the size of a verified local copy, fetched if need be. Raises ApiError."""
        size = self.store.get_verified_size(name)
        if size is None:
            if self.is_lost(name):
                raise LostFileError(name)
            return await self._fetches.run(name, lambda: self._verify_or_fetch(name))
        return size

    async def read_range(self, name: BlobName, start: int = 0, stop: int = sys.maxsize) -> bytes:
        """Return verified bytes, replacing a corrupt local copy first. Raises ApiError."""
        await self.ensure_blob(name)
        with suppress(BlobMissingError), self._report_loss(name):
            return await run_on_disk(self.store.read_range, name, start, stop)
        await self.ensure_blob(name)
        return await run_on_disk(self.store.read_range, name, start, stop)

    async def read_block(self, name: BlobName, offset: int) -> bytes:
        """Return the bytes from `offset` to the end of its block. Raises ApiError."""
        return await self.read_range(name, offset, (offset // BLOCK_SIZE + 1) * BLOCK_SIZE)

    async def scrub_blob(self, name: BlobName) -> None:
        """Hash the copy on the disk, and replace it if it is absent or corrupt."""
        with suppress(BlobMissingError), self._report_loss(name):
            if await run_on_disk(self.store.scrub_blob, name):
                logger.warning("damaged blob rewritten", blob=str(name))
        await self.ensure_blob(name)

    async def delete_blob(self, name: BlobName) -> None:
        """Delete a blob to which no record can refer any more. Raises ApiError."""
        self._deleted_names.append(name)  # A concurrent read must not report it as a loss.
        await run_on_disk(self.store.delete_blob, name)

    @contextmanager
    def _report_loss(self, name: BlobName) -> Iterator[None]:
        """Invalidate this node's acknowledgements if a blob that it had verified is missing."""
        was_verified = self.store.get_verified_size(name) is not None
        try:
            yield
        except BlobMissingError:
            if was_verified and name not in self._deleted_names:
                self._epoch.report_loss(str(name))
            raise

    async def _verify_or_fetch(self, name: BlobName) -> int:
        key = name.kind, name.round_number
        if writes := [write for write, each in self._local_writes.items() if each == key]:
            await asyncio.wait(writes, timeout=LOCAL_WRITE_TIMEOUT_SECONDS)
        if (size := self.store.get_verified_size(name)) is not None:
            return size
        with suppress(BlobMissingError):
            return (await run_on_disk(self.store.verify_blob, name)).size
        started_at = time.monotonic()
        await self._request_regional_copy(name)
        for node_index in self._list_sources(name):
            if (size := await self._fetch_blob(node_index, name)) is not None:
                seconds = round(time.monotonic() - started_at, 3)
                logger.info(
                    "blob fetched", blob=str(name), peer=node_index, size=size, seconds=seconds
                )
                return size
        raise UnavailableError(
            f"no reachable node has the {name.kind} file of round {name.round_number}"
        )

    def _list_sources(self, name: BlobName) -> list[int]:
        """Return the reachable peers: those of this node's region first, and slow ones last."""
        peers, neighbours = self._peers, self._list_neighbours()
        return sorted(
            peers.statuses.keys() - {peers.node_index},
            key=lambda i: (peers.is_suspended(i), i not in neighbours, _get_rank(name, i)),
        )

    def _list_neighbours(self) -> set[int]:
        """Return the reachable nodes of this node's region, and none if it has no region."""
        peers = self._peers
        regions = peers.registry.node_list.get_regions({peers.node_index, *peers.statuses})
        return {i for i, region in regions.items() if region == regions[peers.node_index] != ""}

    async def _request_regional_copy(self, name: BlobName) -> None:
        """Have the region's node of the lowest rank fetch the blob, so that it crosses only once.

        A node waits only for one of a lower rank, so different views cannot form a cycle.
        """
        peers = self._peers
        nodes = {peers.node_index, *filterfalse(peers.is_suspended, self._list_neighbours())}
        if (node_index := min(nodes, key=partial(_get_rank, name))) != peers.node_index:
            with suppress(ApiError, TimeoutError):
                async with asyncio.timeout(REGIONAL_COPY_TIMEOUT_SECONDS):
                    await peers.call(node_index, FETCH_BLOBS, [name])

    async def _fetch_blob(self, node_index: int, name: BlobName) -> int | None:
        """Return None if the peer fails. Each full chunk adds a request, up to MAX_CHUNK_COUNT."""
        writer = await run_on_disk(self.store.create_writer)
        offsets = count(0, TRANSFER_CHUNK_SIZE)

        async def read_chunk(start: int) -> memoryview | None:
            request = BlobRange(name, start, start + TRANSFER_CHUNK_SIZE)
            with suppress(ApiError):
                return (await self._peers.exchange(node_index, READ_BLOB, request))[1]
            return None

        reads = deque([spawn_task(read_chunk(next(offsets)))])
        try:
            while (chunk := await reads.popleft()) is not None:
                is_last = len(chunk) < TRANSFER_CHUNK_SIZE
                for _ in range(0 if is_last else min(2, MAX_CHUNK_COUNT - len(reads))):
                    reads.append(spawn_task(read_chunk(next(offsets))))
                await run_on_disk(writer.append, chunk)
                if is_last:
                    break
        finally:
            for read in reads:
                read.cancel()
        if writer.digests.sha256.hexdigest() != name.sha256:
            return None
        await run_with_fsync(self.store.commit, writer, name.kind, name.round_number)
        return writer.digests.size

    async def handle_write(self, name: BlobName, content: memoryview) -> tuple[int, Payload]:
        epoch = self._epoch.get_value()
        write = asyncio.ensure_future(
            run_with_fsync(self.store.write_blob, name.kind, name.round_number, content)
        )
        self.track_local_write(write, name.kind, name.round_number)
        await write
        return epoch, ()

    async def handle_fetch(self, names: list[BlobName]) -> int:
        epoch = self._epoch.get_value()
        for name in names:
            await self.ensure_blob(name)
        return epoch

    async def handle_read(self, request: BlobRange, _: memoryview) -> tuple[Empty, Payload]:
        with self._report_loss(request.name):
            data = await run_on_disk(
                self.store.read_range, request.name, request.start, request.stop
            )
        return Empty(), [data]


def _get_rank(name: BlobName, node_index: int) -> bytes:
    """All nodes order the sources of a blob alike, and those of different blobs differently."""
    return hashlib.sha256(f"{name}/{node_index}".encode()).digest()
