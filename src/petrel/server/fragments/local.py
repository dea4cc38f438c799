"""The fragments on this node's disk and what is known about them."""

from collections.abc import AsyncIterable, Awaitable, Callable, Iterable

from petrel.protocol.errors import ApiError, NotFoundError
from petrel.server import methods
from petrel.server.concurrency import SingleFlight, run_on_disk, run_with_fsync
from petrel.server.epoch import StorageEpoch
from petrel.server.fragments.files import FragmentFiles
from petrel.storage.fragment_store import AttemptKey, Extent, FragmentStore, FragmentWrite


class LocalFragments:
    """`verify_and_sync` runs `FragmentStore.sync_file` in a byte worker.

    A file is complete once this node has verified and synced it. It is lost once it is found
    to be incomplete again: corrupt, missing, or deleted because it is not needed.
    """

    def __init__(
        self,
        store: FragmentStore,
        epoch: StorageEpoch,
        verify_and_sync: Callable[[AttemptKey, list[Extent], bool], Awaitable[list[Extent]]],
    ) -> None:
        self.files = FragmentFiles(store, self)
        self.storage_fault: str | None = None
        """Why the last `check_storage` failed."""
        self._has_write_failed = False
        self._verify_and_sync = verify_and_sync
        self._store = store
        self._epoch = epoch
        self._complete_files: set[AttemptKey] = set()
        self._lost_files: set[AttemptKey] = set()
        self._synced_files: set[AttemptKey] = set()
        """Those whose sync has begun, with any result."""
        self._syncs = SingleFlight[AttemptKey, list[Extent]]()

    def get_complete_files(self) -> frozenset[AttemptKey]:
        return frozenset(self._complete_files)

    def get_lost_files(self) -> frozenset[AttemptKey]:
        return frozenset(self._lost_files)

    def clear_losses(self, names: Iterable[AttemptKey]) -> None:
        self._lost_files.difference_update(names)

    async def list_files(self) -> set[AttemptKey]:
        """A complete file that has vanished is recorded as lost."""
        complete_files, synced_files = self.get_complete_files(), set(self._synced_files)
        names = await run_on_disk(self._store.list_files)
        for name in complete_files - names:
            self._record_loss(name)
        self._synced_files -= synced_files - names
        return names

    async def is_nearly_full(self) -> bool:
        return await run_on_disk(self._store.is_nearly_full)

    async def delete_files(self, names: set[AttemptKey], open_round: int) -> None:
        self._complete_files -= names
        await run_on_disk(self._store.delete_files, names, open_round)

    async def replace_file(
        self,
        name: AttemptKey,
        extents: list[Extent],
        batches: AsyncIterable[Iterable[FragmentWrite]],
    ) -> None:
        """Keep the old file unless `batches` has every extent. Calls must not overlap."""
        try:
            async for writes in batches:
                await run_on_disk(self._store.write_replacement, writes)
            await run_with_fsync(self._store.commit_replacement, name, extents)
        except ApiError:
            await run_on_disk(self._store.discard_replacement)
            raise

    async def sync_file(
        self, name: AttemptKey, extents: list[Extent], is_new: bool = False
    ) -> list[Extent]:
        """Verify and sync all of this node's extents of a file; return the missing ones.

        Only the first sync of a file that `is_new` reads the page cache instead of the disk.
        """

        async def verify_and_sync() -> list[Extent]:
            bypass_cache = not is_new or name in self._synced_files
            self._synced_files.add(name)
            try:
                missing = await self._verify_and_sync(name, extents, bypass_cache)
            except ApiError:
                await self.record_write_failure()
                raise
            if missing:
                self._record_loss(name)
            else:
                self._complete_files.add(name)
            return missing

        return await self._syncs.run(name, verify_and_sync)

    async def record_missing_fragments(self, names: set[AttemptKey]) -> None:
        for name in names:
            self._record_loss(name)

    async def record_write_failure(self) -> None:
        self._has_write_failed = True

    async def check_storage(self) -> None:
        """Update `storage_fault`. After a failure, write a probe file until that succeeds."""
        should_write, self._has_write_failed = self._has_write_failed, False
        try:
            await run_on_disk(self._store.check_storage, should_write)
            self.storage_fault = None
        except OSError as error:
            self._has_write_failed = True
            self.storage_fault = f"It cannot store files: {error.strerror}."

    async def handle_sync(self, request: methods.SyncRequest) -> int:
        epoch = self._epoch.get_value()
        if missing := await self.sync_file(request.name, request.extents, is_new=True):
            raise NotFoundError(
                f"{len(missing)} of {len(request.extents)} fragments of an upload of round "
                f"{request.name.round_number} were lost or deleted before their sync",
            )
        return epoch

    def _record_loss(self, name: AttemptKey) -> None:
        if name in self._complete_files:
            self._complete_files.remove(name)
            self._lost_files.add(name)
