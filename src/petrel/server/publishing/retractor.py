"""Building the version that replaces retracted ones: an earlier state under a new number."""

from datetime import datetime

import msgspec
import numpy as np
from msgspec.structs import replace

from petrel.aggregation.state import STATE_DTYPE, has_later_first_release
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.metadata.records import Version
from petrel.metadata.recovery import high_water_marks
from petrel.placement.geometry import Geometry
from petrel.protocol.accounting import describe_retraction_privacy
from petrel.protocol.messages import MAX_LISTED_RETRACTION_COUNT, Manifest, Retraction
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.blobs.retractions import find_restored_version
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.concurrency import run_on_cpu, run_with_fsync
from petrel.server.methods.publishing import TeacherDigests
from petrel.server.publishing.parent_state import ParentState, ParentStateCache, has_lost_state
from petrel.server.publishing.teacher_assembly import TeacherBuilder, describe_files
from petrel.server.publishing.teacher_slices import encode_slice
from petrel.storage.blob_store import BlobName, BlobWriter

SECTION_CELL_COUNT = 2**18


class Retractor:
    def __init__(
        self,
        archive: Archive,
        parents: ParentStateCache,
        blobs: ReplicatedBlobs,
        keys: ClusterKeys,
    ) -> None:
        self._archive = archive
        self._parents = parents
        self._blobs = blobs
        self._keys = keys

    async def build_replacement(
        self, snapshot: Snapshot, latest: Manifest, first_version: int, reason: str, now: datetime
    ) -> tuple[Version, Acknowledgements]:
        """Return the signed child of `latest`, and the nodes that synced it. Raises ApiError."""
        restored = await find_restored_version(self._archive, snapshot, latest, first_version)
        proxy_set = self._parents.get_next_proxy_set()
        state_file = await self._parents.write_state(restored, proxy_set) if restored else None
        parent = await self._parents.load_state(latest.version, proxy_set.number)
        digests, names, repeats_first_releases = await self._write_files(
            state_file, parent, latest.round
        )
        acknowledgements = await self._blobs.distribute_blobs(names)
        if latest_version := snapshot.get(records.VERSIONS, latest.version):
            repeats_first_releases |= has_lost_state(latest_version, self._blobs)
        privacy = describe_retraction_privacy(latest.privacy, repeats_first_releases)
        restored_number = state_number = restored.manifest.version if restored else None
        if restored and restored.manifest.version >= first_version:
            restored_number = restored.manifest.retractions[-1].restored_version
        retraction = Retraction(first_version, latest.version, restored_number, reason)
        source = restored.manifest if restored else latest
        manifest = replace(
            latest,
            version=high_water_marks.get_next_version(snapshot),
            parent_version=latest.version,
            parent_signature=latest.signature,
            privacy=high_water_marks.add_lost_privacy(snapshot, privacy, latest),
            published_at=now,
            history_id=high_water_marks.get_history_id(snapshot),
            privacy_settings=source.privacy_settings,
            algorithm_version=source.algorithm_version,
            retractions=[*latest.retractions, retraction][-MAX_LISTED_RETRACTION_COUNT:],
            unscanned_rounds=source.unscanned_rounds if restored else [],
            **describe_files(digests, proxy_set),
        )
        document = msgspec.Raw(msgspec.json.encode(self._keys.sign_replacement(manifest)))
        return Version(document, digests.files["residuals"], state_number), acknowledgements

    async def _write_files(
        self, state_file: BlobWriter | None, parent: ParentState, round_number: int
    ) -> tuple[TeacherDigests, list[BlobName], bool]:
        """Also return whether a cell's first release is undone. No `state_file` withholds all."""
        image_count, finding_count = parent.cells.shape
        geometry = Geometry(image_count, finding_count, SECTION_CELL_COUNT // finding_count, 0)
        store, row_size = self._blobs.store, finding_count * STATE_DTYPE.itemsize
        builder = await run_on_cpu(TeacherBuilder, geometry, parent, store)

        def append_section(images: range) -> bool:
            parent_state = parent.cells[images.start : images.stop]
            state = np.zeros_like(parent_state)
            if state_file is not None:
                content = state_file.read_range(images.start * row_size, images.stop * row_size)
                state = np.frombuffer(content, STATE_DTYPE).reshape(parent_state.shape)
            builder.append_slices([encode_slice(state, parent_state)])
            return has_later_first_release(state, parent_state)

        repeats_first_releases = False
        for index in range(geometry.shard_count):
            images = geometry.get_image_range(index)
            repeats_first_releases |= await run_on_cpu(append_section, images)
        names = [
            await run_with_fsync(store.commit, writer, kind, round_number)
            for kind, writer in builder.writers.items()
        ]
        return builder.get_digests(), names, repeats_first_releases
