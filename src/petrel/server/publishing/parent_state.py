"""The smoothing state that the next round builds on, decoded before that round closes."""

import asyncio
import hashlib
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from petrel.aggregation.state import STATE_DTYPE, State, convert_version_2_state, estimate_state
from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.records import ProxySet, Version
from petrel.metadata.rounds.queries import list_rounds
from petrel.metadata.teachers.publication import get_first_kept_version, get_latest_teacher
from petrel.protocol.errors import ConflictError
from petrel.protocol.teacher_files import apply_patch
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.replicated_blobs import LostFileError, ReplicatedBlobs
from petrel.server.blobs.teacher_blobs import get_state_name, get_teacher_blobs
from petrel.server.blobs.teacher_codes import TeacherCodes
from petrel.server.concurrency import SingleFlight, run_on_cpu, run_on_disk
from petrel.server.node_load import NodeLoad
from petrel.server.proxy_sets import ProxySets
from petrel.server.publishing.teacher_slices import decode_state
from petrel.storage.blob_store import BlobKind, BlobName, BlobWriter


@dataclass(frozen=True)
class ParentState:
    """`cells` is [image, finding]. Before the first version it is 0, and has no digest."""

    cells: State
    sha256: str | None
    is_converted: bool = False
    """Whether no patch can start from the version's codes, which are lost or of another set."""


class ParentStateCache:
    """Keeps one state, 4 bytes per cell. Its key is a digest, which a retraction cannot outdate."""

    def __init__(
        self,
        store: MetadataStore,
        archive: Archive,
        blobs: ReplicatedBlobs,
        codes: TeacherCodes,
        proxy_sets: ProxySets,
        load: NodeLoad,
    ) -> None:
        self._load = load
        self._store = store
        self._archive = archive
        self._blobs = blobs
        self._codes = codes
        self._proxy_sets = proxy_sets
        self._states: dict[tuple[str | None, ...], ParentState] = {}
        self._loads = SingleFlight[tuple[str | None, ...], ParentState]()
        self._preload_lock = asyncio.Lock()

    def get_next_proxy_set(self) -> ProxySet:
        """Return the set of the next round to be published."""
        rounds = list_rounds(self._store.snapshot)
        next_round = next((each for each in rounds if not each.is_finished), rounds[-1])
        return self._proxy_sets.get_set(next_round.proxy_set_number)

    async def preload_latest(self) -> None:
        latest, proxy_set = get_latest_teacher(self._store.snapshot), self.get_next_proxy_set()
        if latest is not None and _get_key(latest, proxy_set) not in self._states:
            self._states.clear()
            await self._load.wait_for_downloads()
            async with self._preload_lock:
                if latest == get_latest_teacher(self._store.snapshot):
                    await self.load_state(latest.manifest.version, proxy_set.number)

    async def load_state(self, version_number: int, proxy_set_number: int) -> ParentState:
        """Return the state of a version, or of none for 0, on a proxy set. Raises ApiError."""
        proxy_set = self._proxy_sets.get_set(proxy_set_number)
        if version_number == 0:
            return ParentState(np.zeros(proxy_set.shape, STATE_DTYPE), None)
        version = self._store.snapshot.get(records.VERSIONS, version_number) or (
            await self._store.read_snapshot()
        ).get(records.VERSIONS, version_number)
        if version is None:
            raise ConflictError(f"version {version_number} has no smoothing state")
        key = _get_key(version, proxy_set)
        return self._states.get(key) or await self._loads.run(
            key, partial(self._read_state, version, proxy_set)
        )

    async def write_state(self, version: Version, proxy_set: ProxySet) -> BlobWriter:
        """Return a temporary file with a restored state, which never shares memory with another."""
        async with self._preload_lock:
            self._states.clear()
            cells = await self._restore_state(version, proxy_set)
            self._states.clear()
            writer = await run_on_disk(self._blobs.store.create_writer)
            await run_on_disk(writer.append, cells.reshape(-1).view(np.uint8).data)
        return writer

    async def _restore_state(self, version: Version, proxy_set: ProxySet) -> State:
        """Return the state of any version that is not pruned, on `proxy_set`. Raises ApiError.

        Without its residuals, each center is taken to be the published code.
        """
        is_archived = self._store.snapshot.get(records.VERSIONS, version.manifest.version) is None
        if version.state_kind == "residuals" and not is_archived and self._has_codes(version):
            return (await self.load_state(version.manifest.version, proxy_set.number)).cells
        return await self._arrange_cells(await self._estimate_cells(version), version, proxy_set)

    def _has_codes(self, version: Version) -> bool:
        return not self._blobs.is_lost(get_teacher_blobs(version.manifest)["codes"])

    async def _estimate_cells(self, version: Version) -> State:
        blobs, patch = get_teacher_blobs(version.manifest), None
        codes = await self._codes.read_range(version.manifest)
        if (provisional := blobs.get("provisional")) and not self._blobs.is_lost(provisional):
            patch = await self._blobs.read_range(provisional)
        return await run_on_cpu(_estimate_state, codes, patch)

    async def _decode_cells(self, blobs: Mapping[BlobKind, BlobName], residuals: BlobName) -> State:
        """No copy outlives its use, so this needs under 6 bytes per cell."""
        read = self._blobs.read_range
        all_codes = await run_on_cpu(np.copy, np.frombuffer(await read(blobs["codes"]), np.uint8))
        await run_on_cpu(apply_patch, all_codes, await read(blobs["provisional"]))
        return await run_on_cpu(decode_state, all_codes, await read(residuals))

    async def _read_ancestor_state(self, version: Version, proxy_set: ProxySet) -> ParentState:
        """Return the state of the newest ancestor that is neither lost nor pruned, or of none."""
        snapshot, number = self._store.snapshot, version.state_parent_version or 0
        while number >= get_first_kept_version(snapshot) and (
            ancestor := await self._archive.find_version(snapshot, number)
        ):
            if ancestor.state_sha256 and snapshot.get(records.VERSIONS, number):
                return await self.load_state(number, proxy_set.number)
            with suppress(LostFileError):
                cells = await self._estimate_cells(ancestor)
                return await self._create_state(cells, ancestor, proxy_set)
            number = ancestor.state_parent_version or 0
        return await self.load_state(0, proxy_set.number)

    async def _arrange_cells(self, cells: State, version: Version, target: ProxySet) -> State:
        """Return the flat `cells` of `version` as [image, finding] of `target`."""
        if version.manifest.proxy_set == target.id:
            return cells.reshape(target.shape)
        source = self._proxy_sets.find_set(version.manifest.proxy_set)
        assert source is not None
        mapping = await self._proxy_sets.load_mapping(source, target)
        return await run_on_cpu(mapping.convert_cells, cells.reshape(source.shape), 0)

    async def _read_state(self, version: Version, proxy_set: ProxySet) -> ParentState:
        name, teacher_blobs = get_state_name(version), get_teacher_blobs(version.manifest)
        if name is None:
            raise ConflictError(f"version {version.manifest.version} has no smoothing state")
        if not self._has_codes(version):
            state = replace(await self._read_ancestor_state(version, proxy_set), is_converted=True)
            self._states = {_get_key(version, proxy_set): state}
            return state
        if has_lost_state(version, self._blobs):
            cells = await self._estimate_cells(version)
        elif name.kind == "state":
            cells = await run_on_cpu(_convert_state, await self._blobs.read_range(name))
        else:
            cells = await self._decode_cells(teacher_blobs, name)
        state = await self._create_state(cells, version, proxy_set)
        self._states = {_get_key(version, proxy_set): state}
        return state

    async def _create_state(
        self, cells: State, version: Version, proxy_set: ProxySet
    ) -> ParentState:
        cells = await self._arrange_cells(cells, version, proxy_set)
        cells.flags.writeable = False
        sha256 = await run_on_cpu(lambda: hashlib.sha256(cells.data).hexdigest())
        return ParentState(cells, sha256, version.manifest.proxy_set != proxy_set.id)


def has_lost_state(version: Version, blobs: ReplicatedBlobs) -> bool:
    """Return whether the state of `version` is lost, so that cells may repeat a first release."""
    teacher_blobs = get_teacher_blobs(version.manifest)
    names = get_state_name(version), teacher_blobs["codes"], teacher_blobs.get("provisional")
    return any(blobs.is_lost(name) for name in names if name)


def _get_key(version: Version, proxy_set: ProxySet) -> tuple[str | None, ...]:
    manifest = version.manifest
    digests = (version.state_sha256, manifest.codes_sha256, manifest.provisional_sha256)
    return *digests, manifest.proxy_set, proxy_set.id


def _convert_state(content: bytes) -> State:
    """Convert in blocks, because the conversion needs 20 bytes per cell."""
    blocks = np.array_split(np.frombuffer(content, "<u2"), len(content) // 2**20 + 1)
    return np.concatenate(list(map(convert_version_2_state, blocks)))


def _estimate_state(content: bytes, provisional: bytes | None) -> State:
    codes = np.frombuffer(content, np.uint8)
    all_codes = codes.copy()
    if provisional is not None:
        apply_patch(all_codes, provisional)
    state = np.empty(len(codes), STATE_DTYPE)
    for start in range(0, len(codes), 2**20):
        cells = slice(start, start + 2**20)
        state[cells] = estimate_state(codes[cells], all_codes[cells])
    return state
