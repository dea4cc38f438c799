"""What one node keeps while it works on a closed round."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext
from functools import partial

import numpy as np

from petrel.protocol.codes import Codes
from petrel.server.concurrency import SingleFlight
from petrel.server.fragments.reader import FragmentReader
from petrel.server.publishing.closed_round import ClosedRound
from petrel.server.resources import ResourceBudget
from petrel.server.round_plans import RoundPlanner

MIN_STANDBY_SHARE = 0.95


def get_tile_count(budget: ResourceBudget, tile_size: int) -> int:
    """Return how many shards a node combines at once."""
    return max(1, min(budget.core_count + 1, budget.tile_bytes // tile_size))


class RoundJob:
    def __init__(self, closed: ClosedRound, planner: RoundPlanner, reader: FragmentReader) -> None:
        self.closed = closed
        self.geometry = planner.get_plan(closed.round).geometry
        self.placement = planner.get_plan(closed.round).placement
        self.load_sample_indices = partial(planner.load_sample_indices, closed.round)
        self._reader = reader
        self._uploads = [planner.describe_upload(closed.round, u) for u in closed.uploads]
        self._sample: Codes | None = None
        self._sample_read = SingleFlight[None, Codes]()
        self._tile_size = len(self._uploads) * self.geometry.max_slice_size
        self.tile_count = tile_count = get_tile_count(reader.budget, self._tile_size)
        self._tile_slots = asyncio.Semaphore(tile_count)
        # The shards of other owners wait for the network, and must leave a slot for local ones.
        self._takeover_slots = asyncio.Semaphore(max(1, tile_count - 1))
        self._free_buffers: list[Codes] = []

    def is_cached(self, shard_index: int) -> bool:
        """Return whether the shard costs this node about as little as it costs its owner."""
        return self._reader.get_cached_share(self._uploads, shard_index) >= MIN_STANDBY_SHARE

    async def get_sample(self) -> tuple[Codes, Codes]:
        """Return the samples and the votes on the reference images, both [site, finding, byte]."""
        if self._sample is None:
            self._sample = await self._sample_read.run(
                None, lambda: self._reader.read_samples(self._uploads)
            )
        return self.geometry.split_sample(self._sample)

    async def read_finding_sample(self, finding_index: int) -> tuple[Codes, Codes]:
        """Return [site, byte] of `get_sample`, without a copy of the other findings."""
        if cached := await self._read_cached_tile(self.geometry.sample_slice_index):
            slices, row_indices = cached
            return self.geometry.split_sample(slices[row_indices, finding_index])
        sample, reference = await self.get_sample()
        return sample[:, finding_index], reference[:, finding_index]

    @asynccontextmanager
    async def read_unordered_tile(self, shard_index: int) -> AsyncIterator[tuple[Codes, list[int]]]:
        """Like `read_tile`, but in any order of the sites; also yield the row of each site.

        A cached tile is then used in place, which saves the copy and its page faults.
        """
        if cached := await self._read_cached_tile(shard_index):
            async with self._tile_slots:
                yield cached
        else:
            async with self.read_tile(shard_index) as tile:
                yield tile, list(range(len(tile)))

    @asynccontextmanager
    async def read_tile(self, shard_index: int) -> AsyncIterator[Codes]:
        """Yield a pooled buffer with the shard's slices [site, finding, byte].

        A buffer is reused only after success; otherwise a thread may still be writing to it.
        """
        row_size = self.geometry.get_slice_size(shard_index) // self.geometry.finding_count
        shape = (len(self._uploads), self.geometry.finding_count, row_size)
        is_own = self.placement.get_owner(shard_index) == self._reader.node_index
        async with nullcontext() if is_own else self._takeover_slots, self._tile_slots:
            is_reused = bool(self._free_buffers)
            buffer = self._free_buffers.pop() if is_reused else np.empty(self._tile_size, np.uint8)
            tile = buffer[: np.prod(shape)].reshape(shape)
            await self._reader.read_slices(self._uploads, shard_index, tile.reshape(shape[0], -1))
            yield tile
            self._free_buffers.append(buffer)

    async def _read_cached_tile(self, slice_index: int) -> tuple[Codes, list[int]] | None:
        if (cached := await self._reader.read_cached_matrix(self._uploads, slice_index)) is None:
            return None
        shape = (len(self._uploads), self.geometry.finding_count, -1)
        return cached.slices.reshape(shape), cached.row_indices
