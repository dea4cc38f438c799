"""Blobs across the cluster: writing them to f + 1 nodes, and reading them on any node."""

import asyncio
import hashlib
import random
import sys
from collections.abc import Callable, Collection, Coroutine, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import structlog

from petrel.metadata.epochs import Acknowledgements
from petrel.placement.membership import Membership
from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from petrel.rpc.connection import Payload
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut
from petrel.server import methods
from petrel.server.concurrency import SingleFlight, run_on_disk, run_with_fsync
from petrel.server.epoch import StorageEpoch
from petrel.storage.blob_store import (
    BLOCK_SIZE,
    VERSION_KINDS,
    BlobKind,
    BlobMissingError,
    BlobName,
    BlobStore,
)

TRANSFER_CHUNK_SIZE = 2**21
LOCAL_WRITE_TIMEOUT_SECONDS = 1.0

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
        self._local_writes: dict[asyncio.Future[Any], tuple[Collection[BlobKind], int]] = {}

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
        return name, await self._collect_copies(
            lambda node: self._peers.call(node, methods.WRITE_BLOB, name, [content]), membership
        )

    async def distribute_blobs(self, names: list[BlobName]) -> Acknowledgements:
        """Like `replicate_blob`, for blobs of any size that this node has stored."""
        return await self._collect_copies(
            lambda node: self._peers.call(node, methods.FETCH_BLOBS, names)
        )

    async def _collect_copies(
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
        self, write: asyncio.Future[Any], kinds: Collection[BlobKind], round_number: int
    ) -> None:
        """Let `ensure_blob` wait briefly for `write` before it fetches a possibly equal blob."""
        self._local_writes[write] = (kinds, round_number)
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

    @contextmanager
    def _report_loss(self, name: BlobName) -> Iterator[None]:
        """Invalidate this node's acknowledgements if a blob that it had verified is missing."""
        was_verified = self.store.get_verified_size(name) is not None
        try:
            yield
        except BlobMissingError:
            if was_verified:
                self._epoch.report_loss(str(name))
            raise

    async def _verify_or_fetch(self, name: BlobName) -> int:
        if writes := [
            write
            for write, (kinds, round_number) in self._local_writes.items()
            if name.kind in kinds and name.round_number == round_number
        ]:
            await asyncio.wait(writes, timeout=LOCAL_WRITE_TIMEOUT_SECONDS)
        if (size := self.store.get_verified_size(name)) is not None:
            return size
        with suppress(BlobMissingError):
            return (await run_on_disk(self.store.verify_blob, name)).size
        sources = [index for index in self._peers.statuses if index != self._peers.node_index]
        random.shuffle(sources)
        for node_index in sorted(sources, key=self._peers.is_suspended):
            if (size := await self._fetch_blob(node_index, name)) is not None:
                return size
        raise UnavailableError(
            f"no reachable node has the {name.kind} file of round {name.round_number}"
        )

    async def _fetch_blob(self, node_index: int, name: BlobName) -> int | None:
        writer = await run_on_disk(self.store.create_writer)
        while True:
            start = writer.digests.size
            request = methods.BlobRange(name, start, start + TRANSFER_CHUNK_SIZE)
            try:
                _, chunk = await self._peers.exchange(node_index, methods.READ_BLOB, request)
            except ApiError:
                return None
            await run_on_disk(writer.append, chunk)
            if len(chunk) < TRANSFER_CHUNK_SIZE:
                break
        if writer.digests.sha256.hexdigest() != name.sha256:
            return None
        await run_with_fsync(self.store.commit, writer, name.kind, name.round_number)
        return writer.digests.size

    async def handle_write(self, name: BlobName, content: memoryview) -> tuple[int, Payload]:
        epoch = self._epoch.get_value()
        write = asyncio.ensure_future(
            run_with_fsync(self.store.write_blob, name.kind, name.round_number, content)
        )
        self.track_local_write(write, [name.kind], name.round_number)
        await write
        return epoch, ()

    async def handle_fetch(self, names: list[BlobName]) -> int:
        epoch = self._epoch.get_value()
        for name in names:
            await self.ensure_blob(name)
        return epoch

    async def handle_read(
        self, request: methods.BlobRange, _: memoryview
    ) -> tuple[methods.Empty, Payload]:
        with self._report_loss(request.name):
            data = await run_on_disk(
                self.store.read_range, request.name, request.start, request.stop
            )
        return methods.Empty(), [data]
