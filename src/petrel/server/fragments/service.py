"""The peer methods on this node's fragments."""

from functools import partial

from petrel.protocol.errors import NotFoundError
from petrel.server.batch_executor import BatchExecutor
from petrel.server.concurrency import CPU_THREAD_COUNT, SingleFlight, run_on_disk, run_with_fsync
from petrel.server.epoch import StorageEpoch
from petrel.server.peer import methods
from petrel.server.peer.connection import Payload
from petrel.server.peer.peers import Peers
from petrel.storage.fragment_store import Extent, FileName, FragmentStore


class FragmentService:
    def __init__(self, peers: Peers, store: FragmentStore, epoch: StorageEpoch) -> None:
        self.store = store
        self.complete_files: set[FileName] = set()
        """The files that this process has verified and synced."""
        self.damaged_files: set[FileName] = set()
        """Files that are no longer complete: lost, or deleted because they are not needed."""
        self._epoch = epoch
        self._write_executor = BatchExecutor[None](run_on_disk, max(1, CPU_THREAD_COUNT // 4))
        self._syncs = SingleFlight[FileName, list[Extent]]()

    async def sync_file(self, name: FileName, extents: list[Extent]) -> list[Extent]:
        """Verify and sync all of this node's extents of a file; return the missing ones."""

        async def verify_and_sync() -> list[Extent]:
            missing = await run_with_fsync(self.store.sync_file, name, extents)
            if missing:
                self.report_damage(name)
            else:
                self.complete_files.add(name)
            return missing

        return await self._syncs.run(name, verify_and_sync)

    def report_damage(self, name: FileName) -> None:
        if name in self.complete_files:
            self.complete_files.remove(name)
            self.damaged_files.add(name)

    async def handle_write(
        self, fragments: methods.FragmentList, payload: memoryview
    ) -> tuple[methods.Empty, Payload]:
        writes = []
        for name, extent in fragments:
            writes.append((name, extent.offset, payload[: extent.size]))
            payload = payload[extent.size :]
        await self._write_executor.submit_step(partial(self.store.write_fragments, writes))
        return methods.Empty(), ()

    async def handle_read(
        self, fragments: methods.FragmentList, _: memoryview
    ) -> tuple[list[bool], Payload]:
        results = await run_on_disk(lambda: list(self.store.read_fragments(fragments)))
        for (name, _extent), result in zip(fragments, results, strict=True):
            if result is None:
                self.report_damage(name)
        return [r is not None for r in results], [r for r in results if r is not None]

    async def handle_sync(self, request: methods.SyncRequest) -> int:
        epoch = self._epoch.get_value()
        if await self.sync_file(request.name, request.extents):
            raise NotFoundError(
                f"fragments of {request.name} were lost or deleted before their sync"
            )
        return epoch
