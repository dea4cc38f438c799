"""This node's storage epoch; metadata/epochs.py states the invariant."""

import structlog

from petrel.metadata.epochs import increment_epoch
from petrel.metadata.store import MetadataStore
from petrel.protocol.errors import UnavailableError

logger = structlog.get_logger()


class StorageEpoch:
    def __init__(self, node_index: int, store: MetadataStore) -> None:
        self.value = 0
        """0 until the first increment of this process."""
        self._node_index = node_index
        self._store = store
        self._is_increment_due = True

    def get_value(self) -> int:
        """Return the epoch for an acknowledgement. Call it before the data is synced."""
        if self.value == 0:
            raise UnavailableError(f"node {self._node_index} is starting")
        return self.value

    def report_loss(self, description: str) -> None:
        logger.warning("stored data lost", data=description)
        self._is_increment_due = True

    async def increment_if_due(self) -> None:
        """Must succeed before each scan for repairs. Raises ApiError."""
        if not self._is_increment_due:
            return
        self._is_increment_due = False
        try:
            epoch = await self._store.run_transaction(increment_epoch, self._node_index)
        except BaseException:
            self._is_increment_due = True
            raise
        self.value = max(self.value, epoch)
