"""Verified blocks of teacher files, shared by the sites that download them at the same time."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any

from cachetools import TTLCache

from petrel.server.concurrency import CancellableSingleFlight

CAPACITY_BYTES = 64 * 2**20
# Bounds the time for which a cached block can hide a damaged file.
LIFETIME_SECONDS = 20


class BlockCache:
    def __init__(self) -> None:
        self._blocks: TTLCache[Hashable, bytes] = TTLCache(
            CAPACITY_BYTES, LIFETIME_SECONDS, getsizeof=len
        )
        self._loads = CancellableSingleFlight[Hashable, bytes]()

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
        if (block := self._blocks.get(key)) is None:
            block = await self._loads.run(key, lambda: load_block(index))
            if key not in self._blocks:
                self._blocks[key] = block
                # TTLCache frees expired blocks only when it is written to.
                asyncio.get_running_loop().call_later(LIFETIME_SECONDS + 1, self._blocks.expire)
        return memoryview(block)[start:]
