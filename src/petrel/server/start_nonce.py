"""Replacing the challenges of the cluster key once in each process.

A rollback returns to challenges whose proofs others may have recorded. No node may know of it yet,
but it restarts them.
"""

import asyncio
import secrets

from petrel.etcd.store import MetadataStore
from petrel.metadata.access.authorization import record_start_nonce


class StartNonce:
    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._is_recorded = False
        self._lock = asyncio.Lock()

    async def record_nonce(self) -> None:
        """Must succeed before this process accepts a proof. Raises ApiError."""
        async with self._lock:
            if not self._is_recorded:
                await self._store.run_transaction(record_start_nonce, secrets.token_hex(16))
                self._is_recorded = True
