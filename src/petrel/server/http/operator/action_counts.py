"""When this node saw each count of operator actions."""

import asyncio
import time
from collections import deque
from collections.abc import AsyncIterator

from petrel.etcd.store import MetadataStore
from petrel.metadata.access.operator_requests import (
    MAX_RECENT_ACTION_COUNT,
    RECENT_ACTIONS,
    get_action_count,
)


class ActionCountHistory:
    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._samples = deque[tuple[float, int]](maxlen=MAX_RECENT_ACTION_COUNT + 1)

    def get_count(self, monotonic_time: float) -> int:
        """Return a lower bound on the number of actions that had committed at `monotonic_time`."""
        return next((n for seen_at, n in reversed(self._samples) if seen_at <= monotonic_time), 0)

    async def follow_mirror(self, _application: object) -> AsyncIterator[None]:
        """A cleanup context of aiohttp."""
        task = asyncio.create_task(self._record_counts())
        yield
        task.cancel()

    async def _record_counts(self) -> None:
        with self._store.subscribe([RECENT_ACTIONS], has_changed := asyncio.Event()):
            while True:
                self._samples.append((time.monotonic(), get_action_count(self._store.snapshot)))
                await has_changed.wait()
                has_changed.clear()
