"""Reading the smoothing state that a round builds on."""

from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from petrel import aggregation
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import LatestTeacher
from petrel.metadata.rounds import list_backlog
from petrel.protocol.errors import ConflictError
from petrel.server.blobs.reconciler import get_state_name
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.publishing.teacher_builder import STATE_DTYPE

CELLS_PER_READ = 2**21


@dataclass(frozen=True)
class ParentState:
    """States are [image, finding], in the current format. Before the first version they are 0."""

    teacher: LatestTeacher | None
    blobs: ReplicatedBlobs
    finding_count: int

    @classmethod
    def from_snapshot(
        cls, snapshot: Snapshot, round_number: int, blobs: ReplicatedBlobs, finding_count: int
    ) -> Self:
        """The parent of the oldest closed round cannot change, so all nodes use the same one."""
        if [round_.number for round_ in list_backlog(snapshot)][:1] != [round_number]:
            raise ConflictError(f"round {round_number} is not the next to publish")
        return cls(snapshot.get(records.LATEST_TEACHER), blobs, finding_count)

    @property
    def version(self) -> int:
        return self.teacher.manifest.version if self.teacher else 0

    async def read_range(self, images: range) -> NDArray[np.uint16]:
        return self._convert_state(await self._read_stored_range(images.start, images.stop))

    async def read_images(self, image_indices: NDArray[np.int64]) -> NDArray[np.uint16]:
        """`image_indices` is ascending."""
        chunk_indices = image_indices * self.finding_count // CELLS_PER_READ
        parts = []
        for indices in np.split(image_indices, np.flatnonzero(np.diff(chunk_indices)) + 1):
            chunk = await self._read_stored_range(int(indices[0]), int(indices[-1]) + 1)
            parts.append(chunk[indices - indices[0]])
        return self._convert_state(np.concatenate(parts))

    async def _read_stored_range(self, start: int, stop: int) -> NDArray[np.uint16]:
        if self.teacher is None:
            return np.zeros((stop - start, self.finding_count), STATE_DTYPE)
        row_size = self.finding_count * STATE_DTYPE.itemsize
        content = await self.blobs.read_range(
            get_state_name(self.teacher), start * row_size, stop * row_size
        )
        return np.frombuffer(content, STATE_DTYPE).reshape(stop - start, -1)

    def _convert_state(self, state: NDArray[np.uint16]) -> NDArray[np.uint16]:
        is_old = self.teacher is not None and self.teacher.manifest.algorithm_version <= 2
        return aggregation.convert_version_2_state(state) if is_old else state
