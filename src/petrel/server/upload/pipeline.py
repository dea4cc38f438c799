"""One attempt's data path, body -> codes -> stripes -> holders, within the node's memory budget."""

import asyncio
import io
import tempfile
from collections import deque
from pathlib import Path
from typing import IO

from blake3 import blake3

from petrel.metadata.epochs import Acknowledgements
from petrel.server.batch_executor import BatchExecutor
from petrel.server.concurrency import run_on_cpu, run_on_loop, spawn_task
from petrel.server.peer.peers import Peers
from petrel.server.resources import ResourceBudget
from petrel.server.round_plans import RoundPlan, StoredUpload
from petrel.server.upload.body_reader import BodyReader
from petrel.server.upload.outbox import Outboxes
from petrel.server.upload.stripe_encoder import EncodedStripe, StripeEncoder
from petrel.server.upload.stripe_writer import StripeWriter
from petrel.storage.disk import translate_disk_errors

# For incomplete stripes, which wait for their sender. Further uploads keep theirs on disk.
BUFFER_BUDGET_BYTES = 96 * 2**20
# For complete stripes, which wait only for other nodes. So slow senders cannot block fast ones.
TRANSFER_BUDGET_BYTES = 32 * 2**20
MAX_FRAGMENT_BYTES = 2**17
# Stripes of one upload in transfer. With one, each stripe would cost a round trip to the holders.
MAX_TRANSFER_COUNT = 4

StripeExecutor = BatchExecutor[EncodedStripe | None]


class PipelineResources:
    """What the pipelines of one node share."""

    def __init__(
        self, peers: Peers, node_count: int, budget: ResourceBudget, temporary_directory: Path
    ) -> None:
        self.peers = peers
        self.temporary_directory = temporary_directory
        self.outboxes = Outboxes(peers)
        self.thread_executor = StripeExecutor(run_on_cpu, max(1, budget.core_count - 2))
        # TLS and the kernel's network stack fill two cores. A thread then adds only hand-overs of
        # the GIL (journal/performance.md).
        self.memory_executor = (
            self.thread_executor if budget.core_count > 2 else StripeExecutor(run_on_loop, 1)
        )
        """For steps that never wait for the disk."""
        self.free_buffer_bytes = BUFFER_BUDGET_BYTES
        stripe_bytes = node_count * MAX_FRAGMENT_BYTES
        self.transfer_slots = asyncio.Semaphore(max(4, TRANSFER_BUDGET_BYTES // stripe_bytes))


class Pipeline:
    """Calls must not overlap. After an ApiError, only `close` may be called."""

    def __init__(
        self,
        resources: PipelineResources,
        plan: RoundPlan,
        upload: StoredUpload,
        reader: BodyReader,
        vote_hasher: blake3,
    ) -> None:
        self.layout = upload.layout
        self._resources = resources
        self._reader = reader
        self._writer = StripeWriter(resources.peers, resources.outboxes, upload)
        self._transfers: deque[asyncio.Task[None]] = deque()
        # A float16 body has two bytes per code.
        stripe_bytes = 2 * self.layout.data_count * self.layout.padded_slice_size
        is_in_memory = stripe_bytes <= resources.free_buffer_bytes
        uses_disk = not is_in_memory and self.layout.data_count > 1
        self._encoder = StripeEncoder(plan, upload, vote_hasher, self._open_buffer(uses_disk))
        self._executor = resources.thread_executor if uses_disk else resources.memory_executor
        self._batch_shard_count = self.layout.data_count if is_in_memory else 1
        self._reserved_bytes = stripe_bytes if is_in_memory else 0
        resources.free_buffer_bytes -= self._reserved_bytes

    async def add_chunk(self, chunk: bytes) -> None:
        self._reader.add_chunk(chunk)
        await self._transfer_buffered_shards()

    async def finish_body(self) -> tuple[str, Acknowledgements]:
        """Return the digest of the votes once the upload is durable."""
        self._reader.finish_body()
        await self._transfer_buffered_shards()
        await self._writer.write_stripe(self._encoder.encode_sample())
        await self._wait_for_transfers(0)
        return self._encoder.vote_hasher.hexdigest(), await self._writer.sync_holders()

    def close(self) -> None:
        self._resources.free_buffer_bytes += self._reserved_bytes
        self._reserved_bytes = 0

    def _open_buffer(self, uses_disk: bool) -> IO[bytes]:
        if not uses_disk:
            return io.BytesIO()
        with translate_disk_errors():
            return tempfile.TemporaryFile(dir=self._resources.temporary_directory)

    async def _transfer_buffered_shards(self) -> None:
        """Keep a few stripes in transfer while the next one is received."""
        slots = self._resources.transfer_slots
        while self._reader.has_shards(self._batch_shard_count):
            await self._wait_for_transfers(MAX_TRANSFER_COUNT - 1)
            await slots.acquire()
            encoded = None
            try:
                encoded = await self._executor.submit_step(self._encode_buffered_shards)
            finally:
                if encoded is None:
                    slots.release()
                else:
                    self._transfers.append(spawn_task(self._writer.write_stripe(encoded)))
                    self._transfers[-1].add_done_callback(lambda _: slots.release())

    async def _wait_for_transfers(self, max_pending_count: int) -> None:
        transfers = self._transfers
        while transfers and (len(transfers) > max_pending_count or transfers[0].done()):
            await transfers.popleft()

    def _encode_buffered_shards(self) -> EncodedStripe | None:
        encoded = None
        while encoded is None and self._reader.has_shards(1):
            shard_index = self._reader.next_shard_index
            encoded = self._encoder.add_shard(shard_index, self._reader.read_shard())
        return encoded
