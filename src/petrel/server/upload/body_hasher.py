"""The SHA-256 of a body, which is a sixth of the event loop's work for a float16 upload."""

import asyncio
import hashlib
from collections import deque
from functools import partial

from petrel.server.batch_executor import BatchExecutor

# Waiting for each chunk would serve uploads in turn, whatever their priority.
MAX_PENDING_CHUNK_COUNT = 16


class BodyHasher:
    """An `executor` must run its steps in order. Calls must not overlap."""

    def __init__(self, executor: BatchExecutor[None] | None = None) -> None:
        self._executor = executor
        self._sha256 = hashlib.sha256()
        self._updates: deque[asyncio.Future[None]] = deque()

    async def add_chunk(self, chunk: bytes) -> None:
        if self._executor is None:
            self._sha256.update(chunk)
        else:
            await self._wait_for_updates(MAX_PENDING_CHUNK_COUNT - 1)
            self._updates.append(self._executor.submit_step(partial(self._sha256.update, chunk)))

    async def compute_digest(self) -> str:
        await self._wait_for_updates(0)
        return self._sha256.hexdigest()

    async def _wait_for_updates(self, max_pending_count: int) -> None:
        while len(self._updates) > max_pending_count:
            await self._updates.popleft()
