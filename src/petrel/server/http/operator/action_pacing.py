"""Keeping the actions of tokens from starving those of the cluster key's holder.

All actions conflict on one record, so one commits only if no other does during its transaction.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from petrel.server.http.access import Caller

PAUSE_FACTOR = 4
"""The pause after an action, over its duration. It leaves gaps also if every node has such load."""
MAX_PAUSE_SECONDS = 0.5


class ActionPacer:
    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._next_start_time = 0.0

    @asynccontextmanager
    async def admit_action(self, caller: Caller) -> AsyncIterator[None]:
        """Admit the actions without a proof one at a time, with a pause after each success."""
        if caller.signed_challenge is not None:
            yield
            return
        get_time = asyncio.get_running_loop().time
        async with self._lock:
            await asyncio.sleep(max(0, self._next_start_time - get_time()))
            started_at = get_time()
            yield
            pause_seconds = min(PAUSE_FACTOR * (get_time() - started_at), MAX_PAUSE_SECONDS)
            self._next_start_time = get_time() + pause_seconds
