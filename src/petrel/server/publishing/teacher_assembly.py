"""The peer methods through which every node receives and syncs a new teacher version."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.protocol.errors import ConflictError
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_disk, run_with_fsync, spawn_task
from petrel.server.epoch import StorageEpoch
from petrel.server.peer import methods
from petrel.server.peer.connection import Payload
from petrel.server.peer.methods import RoundTask, SealOutcome
from petrel.server.peer.peers import Peers
from petrel.server.publishing.teacher_builder import TeacherBuilder
from petrel.server.round_plans import RoundPlanner

# A shared limit would let coordinators evict each other's builds for ever. The second build keeps
# a late slice of the previous pass from evicting the current one.
MAX_BUILDS_PER_COORDINATOR = 2
# Owners wait for only f + 1 nodes, so the last slices may reach this node after the seal request.
LATE_SLICE_TIMEOUT_SECONDS = 1.0


@dataclass
class _Build:
    round_number: int
    coordinator_index: int
    builder: TeacherBuilder
    progressed: asyncio.Event = field(default_factory=asyncio.Event)
    write_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    seal: asyncio.Task[SealOutcome] | None = None


class TeacherAssembly:
    """A build is one coordinator's pass over a round; concurrent passes do not share state."""

    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        planner: RoundPlanner,
        blobs: ReplicatedBlobs,
        epoch: StorageEpoch,
        temporary_directory: Path,
    ) -> None:
        self._store = store
        self._planner = planner
        self._blobs = blobs
        self._epoch = epoch
        self._temporary_directory = temporary_directory
        self._builds: dict[str, _Build] = {}

    def release_finished_rounds(self) -> None:
        """Forget the builds of finished rounds. A seal in progress still completes."""
        for build_id, build in list(self._builds.items()):
            round_ = self._store.snapshot.get(records.ROUNDS, build.round_number)
            if round_ is None or not round_.awaits_publication:
                del self._builds[build_id]

    async def store_slice(
        self, request: methods.StateSlice, payload: memoryview
    ) -> tuple[methods.Empty, Payload]:
        build = await self._get_build(request.task)
        state, delta_frame = payload[: request.state_size], payload[request.state_size :]
        async with build.write_lock:
            await run_on_disk(build.builder.add_slice, request.task.index, state, delta_frame)
        build.progressed.set()
        return methods.Empty(), ()

    async def seal_teacher(self, task: RoundTask) -> SealOutcome:
        build = await self._get_build(task)
        sealing = spawn_task(self._seal_build(build))
        self._blobs.track_local_write(sealing)
        return await asyncio.shield(sealing)

    async def _seal_build(self, build: _Build) -> SealOutcome:
        with suppress(TimeoutError):
            while build.builder.missing_shards:
                build.progressed.clear()
                await asyncio.wait_for(build.progressed.wait(), LATE_SLICE_TIMEOUT_SECONDS)
        if missing_shards := list(build.builder.missing_shards):
            return SealOutcome(0, None, missing_shards)
        build.seal = build.seal or spawn_task(self._commit_files(build.builder))
        return await build.seal

    async def _commit_files(self, builder: TeacherBuilder) -> SealOutcome:
        epoch = self._epoch.get_value()
        return SealOutcome(epoch, await run_with_fsync(builder.commit_files), [])

    async def _get_build(self, task: RoundTask) -> _Build:
        if task.build_id not in self._builds and not self._store.snapshot.get(
            records.CLOSURES, task.round_number
        ):
            await self._store.read_snapshot()
        if task.build_id not in self._builds:
            round_ = self._store.snapshot.get(records.ROUNDS, task.round_number)
            if round_ is None or not round_.awaits_publication:
                raise ConflictError(f"round {task.round_number} is not closed")
            geometry = self._planner.get_plan(round_).geometry
            builder = TeacherBuilder(
                round_.number, geometry, self._blobs.store, self._temporary_directory
            )
            index = task.coordinator_index
            self._builds[task.build_id] = _Build(round_.number, index, builder)
            build_ids = [i for i, build in self._builds.items() if build.coordinator_index == index]
            for build_id in build_ids[:-MAX_BUILDS_PER_COORDINATOR]:
                del self._builds[build_id]
        return self._builds[task.build_id]
