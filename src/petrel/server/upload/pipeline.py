"""One attempt's data path, body -> slices -> stripes -> holders, within a worker's budgets."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from petrel.rpc.client import PeerClient
from petrel.server.batch_executor import BatchExecutor
from petrel.server.concurrency import run_on_cpu
from petrel.server.resources import ResourceBudget
from petrel.server.upload.body_reader import BodyReader
from petrel.server.upload.messages import BodyDescription, StoragePlan, StoredBody
from petrel.server.upload.outbox import Outboxes
from petrel.server.upload.priority import Priority, PrioritySemaphore
from petrel.server.upload.stripe_encoder import StripeEncoder
from petrel.server.upload.stripe_writer import StripeWriter

Result = TypeVar("Result")

# Per iteration of the event loop, which would otherwise serve every connection equally.
# Less orders the uploads more strictly, but costs CPU time (journal/upload-path.md).
INPUT_BYTES_PER_ITERATION = 2**20
# Encoding shards one at a time, between other work, finds the CPU caches cold.
STEP_SHARD_COUNT = 8


class PipelineResources:
    """What the pipelines of one worker share.

    An upload holds `input_slots` and `transfer_slots` only for bytes that have arrived, so a
    stalled sender holds neither. It keeps its input slots while it waits for transfer slots, so
    slow holders stop the input, instead of leaving a batch of every upload waiting.
    """

    def __init__(
        self,
        peers: PeerClient,
        budget: ResourceBudget,
        temporary_directory: Path,
        suspend_holder: Callable[[int], None],
    ) -> None:
        self.peers = peers
        self.temporary_directory = temporary_directory
        self.suspend_holder = suspend_holder
        transfer_bytes = budget.transfer_bytes // budget.byte_worker_count
        self.outboxes = Outboxes(peers, transfer_bytes // 3, budget.byte_worker_count)
        self.executor = BatchExecutor[Any](run_on_cpu, 1)
        self.free_buffer_bytes = budget.buffer_bytes // budget.byte_worker_count
        self.input_slots = PrioritySemaphore(INPUT_BYTES_PER_ITERATION)
        self.transfer_slots = PrioritySemaphore(transfer_bytes)

    @property
    def waiting_count(self) -> int:
        return self.input_slots.waiting_count + self.transfer_slots.waiting_count


class Pipeline:
    """Calls must not overlap. After an ApiError, only `close` may be called."""

    def __init__(
        self, resources: PipelineResources, plan: StoragePlan, body: BodyDescription
    ) -> None:
        self.reader = BodyReader(
            plan.upload.layout.geometry, body.media_type, body.length, plan.rounding_phase
        )
        self._resources = resources
        self._plan = plan
        self._charged_bytes = 0
        self._select_rows(None)

    @property
    def stored_row_count(self) -> int | None:
        return self._encoder.upload.layout.stored_row_count

    def _select_rows(self, row_indices: list[int] | None) -> None:
        """Precedes the first shard."""
        resources = self._resources
        self._encoder = StripeEncoder(self._plan, resources.temporary_directory, row_indices)
        self._writer = StripeWriter(
            resources.peers, resources.outboxes, self._encoder.upload, resources.suspend_holder
        )

    async def add_chunk(self, chunk: bytes, priority: Priority) -> None:
        slots = self._resources.input_slots
        await slots.acquire(len(chunk), priority)
        try:
            self.reader.add_chunk(chunk)
            await self._process_buffered_shards(priority)
        finally:
            asyncio.get_running_loop().call_soon(slots.release, len(chunk))

    async def finish_body(self, priority: Priority) -> StoredBody:
        """Return once enough holders have synced their fragments."""
        self.reader.finish_body()
        await self._process_buffered_shards(priority)
        return StoredBody(
            self._encoder.vote_hasher.hexdigest(),
            await self._writer.wait_until_durable(),
            self._encoder.list_vote_counts(),
            self.stored_row_count,
        )

    def close(self) -> None:
        self._charge_buffer(0)

    async def _process_buffered_shards(self, priority: Priority) -> None:
        if self.stored_row_count is None and (row_indices := self.reader.sparse_row_indices):
            self._select_rows(row_indices)
        resources, encoder = self._resources, self._encoder
        may_accumulate = resources.free_buffer_bytes > 0
        while self.reader.has_shards(STEP_SHARD_COUNT if may_accumulate else 1):
            await self._run_step(self._encrypt_buffered_shards)
            if encoder.is_batch_complete:
                await self._limit_memory()
                await self._transfer_batch(priority)
        await self._limit_memory()

    def _encrypt_buffered_shards(self) -> None:
        while self.reader.has_shards(1) and not self._encoder.is_batch_complete:
            shard_index = self.reader.next_shard_index
            self._encoder.add_shard(shard_index, self.reader.read_shard())

    async def _limit_memory(self) -> None:
        """Precedes each wait. Past the worker's budget, the batch waits on disk."""
        self._charge_buffer(self._encoder.memory_bytes + self.reader.buffered_size)
        if self._resources.free_buffer_bytes < 0 and self._encoder.memory_bytes:
            await self._resources.executor.submit_step(self._encoder.spill_batch)
            self._charge_buffer(self.reader.buffered_size)

    def _charge_buffer(self, size: int) -> None:
        self._resources.free_buffer_bytes += self._charged_bytes - size
        self._charged_bytes = size

    async def _transfer_batch(self, priority: Priority) -> None:
        """The transfer continues while the next batch is received."""
        slots, size = self._resources.transfer_slots, self._encoder.encoded_batch_size
        self._writer.check_holders()
        await slots.acquire(size, priority)
        try:
            stripes = await self._run_step(self._encoder.encode_batch)
        except BaseException:
            slots.release(size)
            raise
        self._writer.submit_stripes(stripes, slots.release)

    async def _run_step(self, step: Callable[[], Result]) -> Result:
        """Only a step that waits for the disk runs in a thread.

        TLS releases the GIL for every record, so a computing thread stalls the event loop for
        longer than it relieves it, on any number of cores (journal/all-cores.md).
        """
        if not self._encoder.is_spilled:
            return step()
        result: Result = await self._resources.executor.submit_step(step)
        return result
