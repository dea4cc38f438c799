"""Writing and hashing the files of one teacher version, in shard order."""

import hashlib

import numpy as np

from petrel.aggregation import get_teacher_codes
from petrel.placement.geometry import Geometry
from petrel.protocol.codes import decode_codes
from petrel.protocol.teacher_files import apply_delta, build_labels_header
from petrel.server.methods import TeacherDigests
from petrel.server.publishing.parent_state import ParentState
from petrel.server.publishing.teacher_slices import TeacherSlice
from petrel.storage.blob_store import BlobKind, BlobStore


class TeacherBuilder:
    """The codes are not sent between nodes: each node applies the delta to the parent's.

    Methods block, and calls must not overlap. After an ApiError the builder is unusable.
    """

    def __init__(self, geometry: Geometry, parent: ParentState, store: BlobStore) -> None:
        self.shard_count = 0
        """The number of slices appended so far."""
        kinds: list[BlobKind] = ["codes", "provisional", "residuals"]
        if parent.sha256 is not None and not parent.is_converted:
            kinds += ["patch", "delta"]
        self.writers = {kind: store.create_writer() for kind in kinds}
        self._geometry = geometry
        self._parent = parent
        header = build_labels_header(geometry.image_count, geometry.finding_count)
        self._labels_sha256 = hashlib.sha256(header)
        self._counts = np.zeros((2, geometry.finding_count), np.int64)

    def append_slices(self, slices: list[TeacherSlice]) -> None:
        start = self._geometry.get_image_range(self.shard_count).start
        stop = self._geometry.get_image_range(self.shard_count + len(slices) - 1).stop
        parts = {kind: b"".join(item.parts[kind] for item in slices) for kind in slices[0].parts}
        codes = apply_delta(get_teacher_codes(self._parent.cells[start:stop]), parts["delta"])
        for kind, writer in self.writers.items():
            writer.append(codes.reshape(-1).data if kind == "codes" else parts[kind])
        self._labels_sha256.update(decode_codes(codes).data)
        self._counts += np.sum([(s.trusted_counts, s.provisional_counts) for s in slices], axis=0)
        self.shard_count += len(slices)

    def get_digests(self) -> TeacherDigests:
        return TeacherDigests(
            self._labels_sha256.hexdigest(),
            {kind: writer.digests.sha256.hexdigest() for kind, writer in self.writers.items()},
            self._parent.sha256,
            *self._counts.tolist(),
        )
