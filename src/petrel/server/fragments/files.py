"""Reading, writing and syncing this node's fragment files, from any of its processes."""

from collections.abc import Iterable
from functools import partial
from typing import Protocol

from petrel.protocol.errors import ApiError
from petrel.rpc.connection import Payload
from petrel.rpc.tasks import spawn_task
from petrel.server import methods
from petrel.server.batch_executor import BatchExecutor
from petrel.server.concurrency import run_on_disk, run_with_fsync
from petrel.storage.fragment_store import AttemptKey, Extent, FragmentStore, FragmentWrite


class LossRecorder(Protocol):
    async def record_missing_fragments(self, names: set[AttemptKey]) -> None: ...

    async def record_write_failure(self) -> None: ...


class FragmentFiles:
    """It keeps no state, so the fragments of one file may pass through different processes."""

    def __init__(self, store: FragmentStore, losses: LossRecorder) -> None:
        self._store = store
        self._losses = losses
        self._write_executor = BatchExecutor[None](run_on_disk, 1)

    async def write_fragments(self, writes: Iterable[FragmentWrite]) -> None:
        try:
            await self._write_executor.submit_step(partial(self._store.write_fragments, writes))
        except ApiError:
            spawn_task(self._losses.record_write_failure())
            raise

    async def sync_file(
        self, name: AttemptKey, extents: list[Extent], bypass_cache: bool
    ) -> list[Extent]:
        return await run_with_fsync(self._store.sync_file, name, extents, bypass_cache)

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
        results = await run_on_disk(lambda: list(self._store.read_fragments(fragments)))
        if names := {name for (name, _), r in zip(fragments, results, strict=True) if r is None}:
            await self._losses.record_missing_fragments(names)
        return [r is not None for r in results], [r for r in results if r is not None]
