"""One queue of fragment writes per node, which batches the writes of all uploads."""

import asyncio
from collections import deque
from typing import NamedTuple

from petrel.protocol.errors import ApiError, ErrorRecord
from petrel.server.concurrency import spawn_task
from petrel.server.peer import methods
from petrel.server.peer.peers import Peers
from petrel.storage.fragment_store import Extent, FileName

MAX_BATCH_BYTES = 2 * 2**20
CONCURRENT_BATCH_COUNT = 2


class _Write(NamedTuple):
    name: FileName
    extent: Extent
    fragment: bytes
    completion: asyncio.Future[None]


class Outbox:
    def __init__(self, peers: Peers, node_index: int) -> None:
        self._peers = peers
        self._node_index = node_index
        self._writes: deque[_Write] = deque()
        self._free_slot_count = CONCURRENT_BATCH_COUNT

    def submit_write(self, name: FileName, extent: Extent, fragment: bytes) -> asyncio.Future[None]:
        """Return a future that fails with ApiError. Cancelling it drops a write not yet sent."""
        while self._writes and self._writes[0].completion.cancelled():
            self._writes.popleft()
        write = _Write(name, extent, fragment, asyncio.Future())
        self._writes.append(write)
        if self._free_slot_count:
            self._free_slot_count -= 1
            spawn_task(self._send_batches())
        return write.completion

    async def _send_batches(self) -> None:
        try:
            while batch := self._take_batch():
                await self._send_batch(batch)
        finally:
            self._free_slot_count += 1

    def _take_batch(self) -> list[_Write]:
        batch, size = [], 0
        while self._writes and size < MAX_BATCH_BYTES:
            write = self._writes.popleft()
            if not write.completion.cancelled():
                batch.append(write)
                size += write.extent.size
        return batch

    async def _send_batch(self, batch: list[_Write]) -> None:
        request = [(write.name, write.extent) for write in batch]
        payload = [write.fragment for write in batch]
        failure = None
        try:
            await self._peers.call(self._node_index, methods.WRITE_FRAGMENTS, request, payload)
        except ApiError as error:
            failure = ErrorRecord.from_error(error).create_error()
        for write in batch:
            if write.completion.cancelled():
                continue
            if failure is None:
                write.completion.set_result(None)
            else:
                write.completion.set_exception(failure)


class Outboxes(dict[int, Outbox]):
    """By node ID, created on first use."""

    def __init__(self, peers: Peers) -> None:
        self._peers = peers

    def __missing__(self, node_index: int) -> Outbox:
        self[node_index] = Outbox(self._peers, node_index)
        return self[node_index]
