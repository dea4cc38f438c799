"""One queue of fragment writes per node, which batches the writes of all uploads."""

import asyncio
from collections.abc import Iterable
from functools import partial
from typing import NamedTuple

from petrel.protocol.errors import ApiError, ErrorRecord, UnavailableError
from petrel.rpc.batch_queue import BatchQueue
from petrel.rpc.client import PeerClient, PeerTimeoutError
from petrel.server import methods
from petrel.storage.fragment_store import AttemptKey, Extent
from petrel.storage.stripe_code import Buffer

MAX_BATCH_BYTES = 4 * 2**20
CONCURRENT_BATCH_COUNT = 2


class _Write(NamedTuple):
    name: AttemptKey
    fragments: list[tuple[Extent, Buffer]]


class Outbox:
    def __init__(self, peers: PeerClient, node_index: int) -> None:
        self._peers = peers
        self._node_index = node_index
        self._queue = BatchQueue[_Write, None](
            self._send_batch, _get_batch_size, CONCURRENT_BATCH_COUNT
        )

    def submit_write(
        self, name: AttemptKey, fragments: list[tuple[Extent, Buffer]]
    ) -> asyncio.Future[None]:
        """Return a future that fails with ApiError. Cancelling it drops a write not yet sent."""
        return self._queue.submit_item(_Write(name, fragments))

    async def _send_batch(self, batch: list[_Write]) -> list[Exception | None]:
        request = [(write.name, extent) for write in batch for extent, _ in write.fragments]
        payload = [fragment for write in batch for _, fragment in write.fragments]
        send = partial(
            self._peers.call, self._node_index, methods.WRITE_FRAGMENTS, request, payload
        )
        try:
            try:
                await send()
            except PeerTimeoutError:
                raise
            except UnavailableError:
                await send()  # A new connection reaches another worker, if the holder's has ended.
        except ApiError as error:
            # The original's traceback would keep the batch's fragments in memory.
            return [ErrorRecord.from_error(error).create_error()] * len(batch)
        return [None] * len(batch)


def _get_batch_size(writes: Iterable[_Write]) -> int:
    write_count = size_bytes = 0
    for write in writes:
        if size_bytes >= MAX_BATCH_BYTES:
            break
        write_count += 1
        size_bytes += sum(extent.size for extent, _ in write.fragments)
    return write_count


class Outboxes(dict[int, Outbox]):
    """By node ID, created on first use."""

    def __init__(self, peers: PeerClient) -> None:
        self._peers = peers

    def __missing__(self, node_index: int) -> Outbox:
        self[node_index] = Outbox(self._peers, node_index)
        return self[node_index]
