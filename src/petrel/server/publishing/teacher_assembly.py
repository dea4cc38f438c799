"""The peer methods through which every node receives and syncs a new teacher version."""

from itertools import accumulate, pairwise

from petrel.protocol.errors import ConflictError
from petrel.rpc.connection import Payload
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.epoch import StorageEpoch
from petrel.server.methods import BuildKey, Empty, SliceHeader, SyncOutcome
from petrel.server.publishing.parent_state import ParentStateCache
from petrel.server.publishing.teacher_build import TeacherBuild
from petrel.server.publishing.teacher_slices import TeacherSlice
from petrel.server.publishing.workspace import RoundWorkspace, Workspaces


def pack_slice(key: BuildKey, shard_index: int, item: TeacherSlice) -> tuple[SliceHeader, Payload]:
    sizes = {kind: len(part) for kind, part in item.parts.items()}
    header = SliceHeader(key, shard_index, sizes, item.trusted_counts, item.provisional_counts)
    return header, list(item.parts.values())


class TeacherAssembly:
    def __init__(
        self,
        workspaces: Workspaces,
        parents: ParentStateCache,
        blobs: ReplicatedBlobs,
        epoch: StorageEpoch,
    ) -> None:
        self._workspaces = workspaces
        self._parents = parents
        self._blobs = blobs
        self._epoch = epoch

    def open_build(self, workspace: RoundWorkspace, key: BuildKey) -> TeacherBuild:
        """Raises ApiError if the round is finished."""
        if workspace.is_evicted:
            raise ConflictError(f"round {key.round_number} is finished")
        if key not in workspace.builds:
            workspace.builds[key] = TeacherBuild(
                key,
                workspace.plan.geometry,
                workspace.plan.proxy_set.number,
                self._parents,
                self._blobs,
                self._epoch,
            )
        return workspace.builds[key]

    async def store_slice(self, header: SliceHeader, payload: memoryview) -> tuple[Empty, Payload]:
        workspace = await self._workspaces.open_workspace(header.key.round_number)
        ranges = pairwise([0, *accumulate(header.part_sizes.values())])
        parts = zip(header.part_sizes, (payload[start:stop] for start, stop in ranges), strict=True)
        self.open_build(workspace, header.key).add_slice(
            header.shard_index,
            TeacherSlice(dict(parts), header.trusted_counts, header.provisional_counts),
        )
        return Empty(), ()

    async def sync_teacher(self, key: BuildKey) -> SyncOutcome:
        workspace = await self._workspaces.open_workspace(key.round_number)
        return await self.open_build(workspace, key).wait_until_synced()

    async def discard_teacher(self, key: BuildKey) -> Empty:
        workspace = await self._workspaces.open_workspace(key.round_number)
        if (build := workspace.builds.pop(key, None)) is not None:
            build.close()
        return Empty()
