"""The peer methods that read and write this node's fragment logs, in any of its processes."""

import math
import time
from itertools import chain
from typing import Protocol

from petrel.protocol.errors import ApiError, NotFoundError, UnavailableError
from petrel.rpc.connection import Payload
from petrel.rpc.tasks import spawn_task
from petrel.server.concurrency import run_on_disk, run_with_fsync
from petrel.server.group_queue import GroupLimits, GroupQueue
from petrel.server.methods.storage import FragmentList, RunList, WriteReply
from petrel.storage.fragment_log import FragmentLog, RunWrite
from petrel.storage.fragment_store import STANDBY_COPY_OFFSET, AttemptKey, Extent, FragmentStore

COMMIT_LIMITS = GroupLimits(
    interval_seconds=0.05, sufficient_bytes=2**22, max_group_bytes=2**25, max_running_bytes=1
)


class LossRecorder(Protocol):
    async def record_missing_fragments(self, names: set[AttemptKey]) -> None: ...

    async def record_write_failure(self) -> None: ...


class FragmentFiles:
    """Each process appends to its own logs, and reads those of all."""

    def __init__(self, store: FragmentStore, losses: LossRecorder) -> None:
        self._store = store
        self._losses = losses
        self._epoch = 0
        self._committed_at = -math.inf
        self.log = FragmentLog(store)
        self._commits = GroupQueue(self._commit_writes, COMMIT_LIMITS)

    async def set_epoch(self, epoch: int) -> None:
        """An outdated `epoch` is safe: no transaction counts its acknowledgements."""
        self._epoch = epoch

    async def get_commit_time(self) -> float:
        """Return the monotonic time at which the last sync of this process's log ended."""
        return self._committed_at

    async def append_runs(self, runs: list[RunWrite]) -> int:
        """Like `FragmentLog.append_runs`, but concurrent calls share one sync."""
        return await self._commits.submit_item(runs, sum(run.size for run in runs))

    async def handle_write(
        self, request: RunList, payload: memoryview
    ) -> tuple[WriteReply, Payload]:
        epoch, runs = self._get_epoch(), []
        for name, offset, size in request:
            runs.append(RunWrite(name, offset, size, [payload[:size]]))
            payload = payload[size:]
        return WriteReply(epoch, await self.append_runs(runs)), ()

    async def handle_verify(
        self, request: tuple[AttemptKey, list[Extent]], _: memoryview
    ) -> tuple[int, Payload]:
        epoch, (name, extents) = self._get_epoch(), request
        if missing := await self._find_damaged_extents(name, extents):
            raise NotFoundError(
                f"{len(missing)} of {len(extents)} fragments of an upload of round "
                f"{name.round_number} were lost or deleted before its commit"
            )
        return epoch, ()

    async def handle_read(
        self, fragments: FragmentList, _: memoryview
    ) -> tuple[list[bool], Payload]:
        results = await run_on_disk(lambda: list(self._store.read_fragments(fragments)))
        missing = (key for key, result in zip(fragments, results, strict=True) if result is None)
        if names := {name for name, extent in missing if extent.offset < STANDBY_COPY_OFFSET}:
            await self._losses.record_missing_fragments(names)
        return [r is not None for r in results], [r for r in results if r is not None]

    def _get_epoch(self) -> int:
        if not self._epoch:
            raise UnavailableError("the holder is starting")
        return self._epoch

    async def _find_damaged_extents(self, name: AttemptKey, extents: list[Extent]) -> list[Extent]:
        damaged = await run_with_fsync(self._store.find_damaged_extents, {name: extents})
        return damaged.get(name, [])

    async def _commit_writes(self, writes: list[list[RunWrite]]) -> int:
        try:
            return await run_with_fsync(self.log.append_runs, chain.from_iterable(writes))
        except ApiError:
            spawn_task(self._losses.record_write_failure())
            raise
        finally:
            self._committed_at = time.monotonic()
