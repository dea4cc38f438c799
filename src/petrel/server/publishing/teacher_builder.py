"""Assembling the files of one teacher version from state slices that arrive in any order."""

import hashlib
import tempfile
from pathlib import Path

import numpy as np

from petrel.aggregation import get_teacher_codes
from petrel.placement.geometry import Geometry
from petrel.protocol.codes import NAN_CODE, decode_codes
from petrel.protocol.teacher_files import build_labels_header
from petrel.server.peer.methods import TeacherDigests
from petrel.storage.blob_store import BlobKind, BlobStore
from petrel.storage.disk import translate_disk_errors

STATE_DTYPE = np.dtype("<u2")
MAX_DEFERRED_BYTES_IN_MEMORY = 48 * 2**20
KINDS: tuple[BlobKind, ...] = ("state", "codes", "delta")


class TeacherBuilder:
    """Hashes and writes each slice as soon as its predecessors have arrived.

    Methods block, and calls must not overlap. After an ApiError the builder never completes.
    """

    def __init__(
        self, round_number: int, geometry: Geometry, store: BlobStore, temporary_directory: Path
    ) -> None:
        self.missing_shards = set(range(geometry.shard_count))
        self._round_number = round_number
        self._finding_count = geometry.finding_count
        self._store = store
        self._next_shard_index = 0
        self._writers = {kind: store.create_writer() for kind in KINDS}
        header = build_labels_header(geometry.image_count, geometry.finding_count)
        self._labels_sha256 = hashlib.sha256(header)
        self._published_counts = np.zeros(geometry.finding_count, np.int64)
        self._deferred_file = tempfile.SpooledTemporaryFile(  # noqa: SIM115
            MAX_DEFERRED_BYTES_IN_MEMORY, dir=str(temporary_directory)
        )
        self._deferred: dict[int, tuple[int, int, int]] = {}
        """Shard index -> offset in `_deferred_file`, state size, delta frame size."""
        self._has_failed = False

    def add_slice(self, shard_index: int, state: memoryview, delta_frame: memoryview) -> None:
        """A repeated slice is ignored; it has the same content."""
        with translate_disk_errors():
            if self._has_failed or shard_index not in self.missing_shards:
                return
            self._has_failed = True
            if shard_index == self._next_shard_index:
                self._append_slice(state, delta_frame)
                self._append_deferred_slices()
            else:
                offset = self._deferred_file.seek(0, 2)
                self._deferred_file.writelines([state, delta_frame])
                self._deferred[shard_index] = (offset, len(state), len(delta_frame))
            self.missing_shards.remove(shard_index)
            self._has_failed = False

    def commit_files(self) -> TeacherDigests:
        """Sync the files as blobs. Call it once, when no shard is missing."""
        digests = {
            kind: self._store.commit(writer, kind, self._round_number).sha256
            for kind, writer in self._writers.items()
            if writer.digests.size
        }
        self._deferred_file.close()
        return TeacherDigests(
            self._labels_sha256.hexdigest(),
            digests["codes"],
            digests["state"],
            digests.get("delta"),
            tuple(self._published_counts.tolist()),
        )

    def _append_deferred_slices(self) -> None:
        while entry := self._deferred.pop(self._next_shard_index, None):
            offset, state_size, frame_size = entry
            self._deferred_file.seek(offset)
            data = memoryview(self._deferred_file.read(state_size + frame_size))
            self._append_slice(data[:state_size], data[state_size:])
        if not self._deferred:
            self._deferred_file.truncate(0)

    def _append_slice(self, state: memoryview, delta_frame: memoryview) -> None:
        codes = get_teacher_codes(np.frombuffer(state, STATE_DTYPE))
        self._writers["state"].append(state)
        self._writers["codes"].append(codes.data)
        self._writers["delta"].append(delta_frame)
        self._labels_sha256.update(decode_codes(codes).data)
        self._published_counts += (codes != NAN_CODE).reshape(-1, self._finding_count).sum(axis=0)
        self._next_shard_index += 1
