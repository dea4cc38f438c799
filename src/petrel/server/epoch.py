"""This node's storage epoch; metadata/epochs.py states the invariant."""

import asyncio
from collections.abc import Callable

import structlog

from petrel.etcd.store import MetadataStore
from petrel.metadata.cluster.epochs import increment_epoch
from petrel.protocol.errors import UnavailableError

logger = structlog.get_logger()


class StorageEpoch:
    def __init__(self, node_index: int, store: MetadataStore) -> None:
        self.on_increment: Callable[[int], None] = lambda value: None
        self.value = 0
        """0 until the first increment of this process."""
        self._node_index = node_index
        self._store = store
        self._is_increment_due = True
        self._increment_lock = asyncio.Lock()

    def get_value(self) -> int:
        """Return the epoch for an acknowledgement. Call it before the data is synced."""
        if self.value == 0:
            raise UnavailableError(f"node {self._node_index} is starting")
        return self.value

    def report_loss(self, description: str) -> None:
        logger.warning("stored data lost", data=description)
        self._is_increment_due = True

    async def increment_if_due(self) -> None:
        """Must succeed before each scan for repairs. Raises ApiError.

        The mirror then has every commit that counted this node in an earlier epoch.
        """
        async with self._increment_lock:
            if not self._is_increment_due:
                return
            self._is_increment_due = False
            try:
                self.value = await self._store.run_transaction(increment_epoch, self._node_index)
                self.on_increment(self.value)
                await self._store.read_snapshot()
            except BaseException:
                self._is_increment_due = True
                raise
