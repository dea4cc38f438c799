"""The buffers that hold the votes of one shard each, kept from round to round.

On a virtual machine, the first write to fresh memory can cost more than the aggregation of it.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from petrel.protocol.codes import Codes
from petrel.server.concurrency import CPU_THREAD_COUNT

TILE_BUDGET_BYTES = 192 * 2**20


def get_tile_count(tile_size: int) -> int:
    """Return how many shards a node combines at once."""
    return max(1, min(CPU_THREAD_COUNT, TILE_BUDGET_BYTES // tile_size))


class TilePool:
    def __init__(self) -> None:
        self._free_buffers: list[Codes] = []

    @contextmanager
    def lend_buffer(self, size: int) -> Iterator[Codes]:
        """A buffer is reused only after success; otherwise a thread may still be writing to it."""
        # A buffer that is too large for `get_tile_count(size)` of them would exceed the budget.
        max_size = max(size, TILE_BUDGET_BYTES // get_tile_count(size))
        self._free_buffers = [b for b in self._free_buffers if size <= len(b) <= max_size]
        buffer = self._free_buffers.pop() if self._free_buffers else np.empty(max_size, np.uint8)
        yield buffer[:size]
        if len(self._free_buffers) < get_tile_count(size):
            self._free_buffers.append(buffer)
