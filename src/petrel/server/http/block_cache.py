"""Verified blocks of teacher files, shared by the sites that download them at the same time."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Hashable
from typing import Any

from petrel.server.concurrency import SingleFlight

CAPACITY_BYTES = 64 * 2**20
# Bounds the time for which a cached block can hide a damaged file.
LIFETIME_SECONDS = 20


class BlockCache:
    def __init__(self) -> None:
        self._blocks: dict[Hashable, tuple[float, bytes]] = {}
        """Key -> expiry time and content, oldest first."""
        self._size = 0
        self._loads = SingleFlight[Hashable, bytes]()

    async def read_block(
        self,
        file_key: Hashable,
        block_size: int,
        load_block: Callable[[int], Coroutine[Any, Any, bytes]],
        offset: int,
    ) -> memoryview:
        """Return the bytes from `offset` to the end of its block; `load_block` takes an index."""
        index, start = divmod(offset, block_size)
        key = (file_key, index)
        self._evict_blocks()
        if entry := self._blocks.get(key):
            return memoryview(entry[1])[start:]
        block = await self._loads.run(key, lambda: load_block(index))
        if key not in self._blocks:
            self._blocks[key] = (time.monotonic() + LIFETIME_SECONDS, block)
            self._size += len(block)
            asyncio.get_running_loop().call_later(LIFETIME_SECONDS + 1, self._evict_blocks)
        return memoryview(block)[start:]

    def _evict_blocks(self) -> None:
        while self._blocks:
            key, (expires_at, block) = next(iter(self._blocks.items()))
            if self._size <= CAPACITY_BYTES and time.monotonic() < expires_at:
                return
            del self._blocks[key]
            self._size -= len(block)
