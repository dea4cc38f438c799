"""The fragments on this node's disk, what is known about them, and the peer methods on them."""

from collections.abc import Iterable, Iterator
from functools import partial

from petrel.protocol.errors import NotFoundError
from petrel.rpc.connection import Payload
from petrel.server import methods
from petrel.server.batch_executor import BatchExecutor
from petrel.server.concurrency import SingleFlight, run_on_disk, run_with_fsync
from petrel.server.epoch import StorageEpoch
from petrel.server.resources import ResourceBudget
from petrel.storage.fragment_store import AttemptKey, Extent, FragmentStore, FragmentWrite


class LocalFragments:
    """The only user of the store.

    A file is complete once this process has verified and synced it. It is lost once it is found
    to be incomplete again: corrupt, missing, or deleted because it is not needed.
    """

    def __init__(self, store: FragmentStore, epoch: StorageEpoch, budget: ResourceBudget) -> None:
        self._store = store
        self._epoch = epoch
        self._complete_files: set[AttemptKey] = set()
        self._lost_files: set[AttemptKey] = set()
        self._write_executor = BatchExecutor[None](run_on_disk, max(1, budget.core_count // 4))
        self._syncs = SingleFlight[AttemptKey, list[Extent]]()

    def get_complete_files(self) -> frozenset[AttemptKey]:
        return frozenset(self._complete_files)

    def get_lost_files(self) -> frozenset[AttemptKey]:
        return frozenset(self._lost_files)

    def clear_losses(self, names: Iterable[AttemptKey]) -> None:
        self._lost_files.difference_update(names)

    async def list_files(self) -> set[AttemptKey]:
        """A complete file that has vanished is recorded as lost."""
        complete_files = self.get_complete_files()
        names = await run_on_disk(self._store.list_files)
        for name in complete_files - names:
            self._record_loss(name)
        return names

    async def is_nearly_full(self) -> bool:
        return await run_on_disk(self._store.is_nearly_full)

    async def delete_files(self, names: set[AttemptKey], open_round: int) -> None:
        self._complete_files -= names
        await run_on_disk(self._store.delete_files, names, open_round)

    def read_fragments(self, fragments: methods.FragmentList) -> Iterator[memoryview | None]:
        """Yield None for a missing or corrupt one. Blocks, and may run in any thread."""
        return self._store.read_fragments(fragments)

    async def write_fragments(self, writes: Iterable[FragmentWrite]) -> None:
        await self._write_executor.submit_step(partial(self._store.write_fragments, writes))

    async def sync_file(self, name: AttemptKey, extents: list[Extent]) -> list[Extent]:
        """Verify and sync all of this node's extents of a file; return the missing ones."""

        async def verify_and_sync() -> list[Extent]:
            missing = await run_with_fsync(self._store.sync_file, name, extents)
            if missing:
                self._record_loss(name)
            else:
                self._complete_files.add(name)
            return missing

        return await self._syncs.run(name, verify_and_sync)

    async def handle_write(
        self, fragments: methods.FragmentList, payload: memoryview
    ) -> tuple[methods.Empty, Payload]:
        writes = []
        for name, extent in fragments:
            writes.append((name, extent.offset, payload[: extent.size]))
            payload = payload[extent.size :]
        await self.write_fragments(writes)
        return methods.Empty(), ()

    async def handle_read(
        self, fragments: methods.FragmentList, _: memoryview
    ) -> tuple[list[bool], Payload]:
        results = await run_on_disk(lambda: list(self.read_fragments(fragments)))
        for (name, _extent), result in zip(fragments, results, strict=True):
            if result is None:
                self._record_loss(name)
        return [r is not None for r in results], [r for r in results if r is not None]

    async def handle_sync(self, request: methods.SyncRequest) -> int:
        epoch = self._epoch.get_value()
        if missing := await self.sync_file(request.name, request.extents):
            raise NotFoundError(
                f"{len(missing)} of {len(request.extents)} fragments of an upload of round "
                f"{request.name.round_number} were lost or deleted before their sync",
            )
        return epoch

    def _record_loss(self, name: AttemptKey) -> None:
        if name in self._complete_files:
            self._complete_files.remove(name)
            self._lost_files.add(name)
