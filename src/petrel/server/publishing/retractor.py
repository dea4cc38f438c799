"""Building the version that replaces retracted ones: an earlier state under a new number."""

import math
from datetime import datetime
from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace

from petrel.aggregation.state import State, has_later_first_release
from petrel.etcd.transaction import Snapshot
from petrel.metadata import high_water_marks, publication
from petrel.metadata.epochs import Acknowledgements
from petrel.metadata.membership import get_membership
from petrel.metadata.records import ProxySet, Version
from petrel.placement.geometry import Geometry
from petrel.protocol.accounting import describe_retraction_privacy
from petrel.protocol.errors import ApiError, ConflictError, ErrorCode, UnavailableError
from petrel.protocol.messages import MAX_LISTED_RETRACTION_COUNT, Manifest, Retraction
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.blobs.retractions import complete_retractions
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.concurrency import run_on_cpu, run_with_fsync
from petrel.server.methods import TeacherDigests
from petrel.server.publishing.parent_state import ParentState, ParentStateCache
from petrel.server.publishing.teacher_assembly import TeacherBuilder, describe_files
from petrel.server.publishing.teacher_slices import encode_slice
from petrel.server.resources import MEBIBYTE, ResourceBudget
from petrel.storage.blob_store import BlobName

SECTION_CELL_COUNT = 2**18
RUNTIME_BYTES = 400 * MEBIBYTE
"""For the interpreter, its worker processes and etcd."""
BYTES_PER_CELL, CONVERSION_BYTES_PER_CELL = 6, 4
"""For two states and the files of one, and for the conversion of one to another proxy set."""


class Retractor:
    def __init__(
        self,
        archive: Archive,
        parents: ParentStateCache,
        blobs: ReplicatedBlobs,
        keys: ClusterKeys,
        budget: ResourceBudget,
    ) -> None:
        self._archive = archive
        self._parents = parents
        self._blobs = blobs
        self._keys = keys
        self._budget = budget

    async def build_replacement(
        self, snapshot: Snapshot, latest: Manifest, first_version: int, reason: str, now: datetime
    ) -> tuple[Version, Acknowledgements]:
        """Return the signed child of `latest`, and the nodes that synced it. Raises ApiError."""
        restored = await self._find_restored_version(snapshot, latest, first_version)
        proxy_set = self._parents.get_next_proxy_set()
        if restored is not None:
            self._check_memory(snapshot, restored.manifest, proxy_set)
        parent = await self._parents.load_state(latest.version, proxy_set.number)
        if restored is None:
            state = np.broadcast_to(np.uint16(0), parent.cells.shape)
        else:
            state = await self._parents.restore_state(restored, proxy_set)
        digests, names = await self._write_files(state, parent, latest.round)
        acknowledgements = await self._blobs.distribute_blobs(names)
        repeats_first_releases = await run_on_cpu(_repeats_first_releases, state, parent.cells)
        privacy = describe_retraction_privacy(latest.privacy, repeats_first_releases)
        restored_number = restored.manifest.version if restored else None
        retraction = Retraction(first_version, latest.version, restored_number, reason)
        source = restored.manifest if restored else latest
        manifest = replace(
            latest,
            version=high_water_marks.get_next_version(snapshot),
            parent_version=latest.version,
            parent_signature=latest.signature,
            privacy=high_water_marks.add_lost_privacy(snapshot, privacy, latest),
            published_at=now,
            privacy_settings=source.privacy_settings,
            algorithm_version=source.algorithm_version,
            retractions=[*latest.retractions, retraction][-MAX_LISTED_RETRACTION_COUNT:],
            **describe_files(digests, proxy_set),
        )
        document = msgspec.Raw(msgspec.json.encode(self._keys.sign_replacement(manifest)))
        return Version(document, digests.files["residuals"], restored_number), acknowledgements

    def _check_memory(self, snapshot: Snapshot, restored: Manifest, proxy_set: ProxySet) -> None:
        is_converted = restored.proxy_set != proxy_set.id
        cell_bytes = math.prod(proxy_set.shape) * (
            BYTES_PER_CELL + is_converted * CONVERSION_BYTES_PER_CELL
        )
        min_mib = (RUNTIME_BYTES + cell_bytes) // MEBIBYTE + 1
        if min_mib > (mib := (self._budget.memory_bytes - self._budget.cache_bytes) // MEBIBYTE):
            # Clients fail over to the other nodes, which may have more.
            has_peers = get_membership(snapshot).node_count > 1
            raise (UnavailableError if has_peers else ConflictError)(
                f"restoring version {restored.version} needs {min_mib} MiB of memory besides "
                f"cache_mib, and this node has {mib} MiB; restart it with more, or retract "
                "version 1 to withhold every label"
            )

    async def _find_restored_version(
        self, snapshot: Snapshot, latest: Manifest, first_version: int
    ) -> Version | None:
        """Return the last version before `first_version` that is not retracted, if any."""
        latest = await complete_retractions(self._archive, snapshot, latest)
        number: int | None = first_version
        while number is not None:
            if (version := await self._archive.find_version(snapshot, number)) is None:
                if high_water_marks.is_in_lost_page(snapshot, number):
                    if first_version == 1:
                        return None
                    raise ConflictError(
                        f"a restore has lost the record of version {number}; retract a later "
                        "version, or version 1 to withhold every label"
                    )
                raise ApiError(ErrorCode.NO_TEACHER, f"version {number} is not published")
            if number < first_version and latest.find_retraction(number) is None:
                if number < (first_kept := publication.get_first_kept_version(snapshot)):
                    raise ConflictError(
                        f"version {number} would be restored, but the versions before "
                        f"{first_kept} are pruned; retract version 1 to withhold every label"
                    )
                return version
            number = version.manifest.parent_version
        return None

    async def _write_files(
        self, state: State, parent: ParentState, round_number: int
    ) -> tuple[TeacherDigests, list[BlobName]]:
        image_count, finding_count = state.shape
        geometry = Geometry(image_count, finding_count, SECTION_CELL_COUNT // finding_count, 0)
        store = self._blobs.store
        builder = await run_on_cpu(TeacherBuilder, geometry, parent, store)

        def append_section(images: range) -> None:
            rows = slice(images.start, images.stop)
            builder.append_slices([encode_slice(state[rows], parent.cells[rows])])

        for index in range(geometry.shard_count):
            await run_on_cpu(partial(append_section, geometry.get_image_range(index)))
        names = [
            await run_with_fsync(store.commit, writer, kind, round_number)
            for kind, writer in builder.writers.items()
        ]
        return builder.get_digests(), names


def _repeats_first_releases(state: State, parent_state: State) -> bool:
    """Compare by sections, because the comparison needs 6 bytes per cell."""
    count = state.size // SECTION_CELL_COUNT + 1
    sections = (np.array_split(cells, count) for cells in (state, parent_state))
    return any(map(has_later_first_release, *sections))
