"""What the node's processes have observed of its fragment logs: failed writes and failed reads."""

import asyncio

from petrel.server.concurrency import run_on_disk, run_with_fsync
from petrel.server.fragments.files import FragmentFiles
from petrel.storage.fragment_migration import migrate_attempt_files
from petrel.storage.fragment_store import AttemptKey, FragmentStore


class LocalFragments:
    def __init__(self, store: FragmentStore) -> None:
        self.store = store
        self.files = FragmentFiles(store, self)
        self.storage_fault: str | None = None
        """Why the last `check_storage` failed."""
        self.repair_lock = asyncio.Lock()
        """All tasks together rebuild one batch at a time, which bounds memory and traffic."""
        self._has_write_failed = False
        self._is_migrated = False
        self._unreadable_attempts: set[AttemptKey] = set()

    async def migrate_files(self) -> None:
        """Call it only once every node runs this release. Raises ApiError."""
        if not self._is_migrated:
            async with self.repair_lock:
                await run_with_fsync(migrate_attempt_files, self.store)
            self._is_migrated = True

    def take_unreadable_attempts(self, task: str) -> set[AttemptKey]:
        """Return, once, the attempts of `task` of which a read has missed a fragment."""
        names = {name for name in self._unreadable_attempts if name.task == task}
        self._unreadable_attempts -= names
        return names

    async def record_missing_fragments(self, names: set[AttemptKey]) -> None:
        self._unreadable_attempts |= names

    async def record_write_failure(self) -> None:
        self._has_write_failed = True

    async def check_storage(self) -> None:
        """Update `storage_fault`. After a failure, write a probe file until that succeeds."""
        should_write, self._has_write_failed = self._has_write_failed, False
        try:
            await run_on_disk(self.store.check_storage, should_write)
            self.storage_fault = None
        except OSError as error:
            self._has_write_failed = True
            self.storage_fault = f"It cannot store files: {error.strerror}."
