"""The codes of any kept version: from its blob, or computed from patches when they are needed."""

import asyncio
import sys
import time
from contextlib import suppress
from functools import partial

import structlog
from msgspec.structs import replace

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Version
from petrel.metadata.teachers.publication import get_first_kept_version
from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError, VerificationError
from petrel.protocol.messages import Manifest
from petrel.rpc.tasks import spawn_task
from petrel.server.blobs import patch_chains
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.patch_chains import PatchChain
from petrel.server.blobs.replicated_blobs import LostFileError, ReplicatedBlobs
from petrel.server.blobs.teacher_blobs import get_teacher_blobs
from petrel.server.concurrency import CancellableSingleFlight, SingleFlight, run_on_disk
from petrel.server.processes.compute_pool import ComputePool
from petrel.storage.blob_store import BlobMissingError, BlobName, BlobStore

COMPUTED_FILE_COUNT = 8
PAUSE_FACTOR = 4
"""Downloads of old versions then occupy a fifth of a core, or more if each takes over a second."""
MAX_PAUSE_SECONDS = 4.0
"""The duration of a computation includes any stall of the disk or the node."""

logger = structlog.get_logger()


class TeacherCodes:
    """Its methods raise ApiError. `computed` holds the last results, and nothing refers to it."""

    def __init__(
        self,
        store: MetadataStore,
        archive: Archive,
        blobs: ReplicatedBlobs,
        computed: BlobStore,
        pool: ComputePool,
    ) -> None:
        self._store = store
        self._archive = archive
        self._blobs = blobs
        self._computed = computed
        self._pool = pool
        self._computed_names: dict[BlobName, None] = {}
        """The least recently read one is first."""
        self._computations = SingleFlight[BlobName, None]()
        self._downloads = CancellableSingleFlight[BlobName, None]()
        self._download_lock = asyncio.Lock()
        """Held during a computation for a download, and during the pause after it."""

    async def read_range(
        self, manifest: Manifest, start: int = 0, stop: int = sys.maxsize, is_download: bool = False
    ) -> bytes:
        """Return verified bytes of `codes`. Computations for downloads wait for each other."""
        name = get_teacher_blobs(manifest)["codes"]
        version = await self._archive.find_version(self._store.snapshot, manifest.version)
        if version is None or version.has_codes:
            return await self._blobs.read_range(name, start, stop)
        with suppress(BlobMissingError):
            return await self._read_computed(name, start, stop)
        if is_download:
            await self._downloads.run(name, partial(self._compute_in_turn, manifest.version, name))
        else:
            await self._computations.run(name, partial(self._compute_file, manifest.version, name))
        return await self._read_computed(name, start, stop)

    async def drop_codes(self, snapshot: Snapshot, version: Version) -> Version:
        """Return the record to archive for a version of `snapshot`.

        Invariant: it lacks its codes only if the next version's files have just reproduced them.
        """
        manifest = version.manifest
        child = snapshot.get(records.VERSIONS, manifest.version + 1)
        if child is None or manifest.version < get_first_kept_version(snapshot):
            return version
        if (chain := patch_chains.find_child_chain(manifest, child.manifest)) is None:
            return version
        try:
            await self._follow_chain(chain, get_teacher_blobs(manifest)["codes"], None)
        except ApiError as error:
            logger.warning("version kept whole", version=manifest.version, reason=error.detail)
            return version
        return replace(version, has_codes=False)

    async def _read_computed(self, name: BlobName, start: int, stop: int) -> bytes:
        content = await run_on_disk(self._computed.read_range, name, start, stop)
        if name in self._computed_names:
            self._computed_names[name] = self._computed_names.pop(name)
        return content

    async def _compute_in_turn(self, number: int, name: BlobName) -> None:
        """Cancellation drops a computation that still waits. One that has started finishes."""
        await self._download_lock.acquire()
        await asyncio.shield(spawn_task(self._compute_and_unlock(number, name)))

    async def _compute_and_unlock(self, number: int, name: BlobName) -> None:
        started_at = time.monotonic()
        try:
            await self._read_computed(name, 0, 0)
        except BlobMissingError:
            await self._compute_file(number, name)
        finally:
            pause_seconds = min(PAUSE_FACTOR * (time.monotonic() - started_at), MAX_PAUSE_SECONDS)
            asyncio.get_running_loop().call_later(pause_seconds, self._download_lock.release)

    async def _compute_file(self, number: int, name: BlobName) -> None:
        snapshot, versions = self._store.snapshot, {}
        for each in patch_chains.list_chain_versions(number):
            if each >= get_first_kept_version(snapshot) and (
                version := await self._archive.find_version(snapshot, each)
            ):
                versions[each] = version
        if number not in versions:
            raise ApiError(ErrorCode.TEACHER_PRUNED, f"version {number} was pruned")
        if (chain := patch_chains.find_chain(versions, number, self._blobs.is_lost)) is None:
            raise LostFileError(name)
        await self._follow_chain(chain, name, self._computed)
        self._computed_names.pop(name, None)
        self._computed_names[name] = None
        while len(self._computed_names) > COMPUTED_FILE_COUNT:
            del self._computed_names[oldest := next(iter(self._computed_names))]
            await run_on_disk(self._computed.delete_blob, oldest)

    async def _follow_chain(
        self, chain: PatchChain, name: BlobName, target: BlobStore | None
    ) -> None:
        """Verify that `chain` leads to the codes `name`, and write those to any `target`."""
        job = partial(self._pool.run_job, compute_codes, self._blobs.store, chain, name, target)
        for source in (chain.base, *chain.patches):
            await self._blobs.ensure_blob(source)
        if not await job():
            for source in (chain.base, *chain.patches):
                await self._blobs.scrub_blob(source)
            if not await job():
                raise UnavailableError(
                    f"no patches lead to the labels of round {name.round_number}"
                )


def compute_codes(
    store: BlobStore, chain: PatchChain, name: BlobName, target: BlobStore | None
) -> bool:
    """Return whether the intact files of `store` lead to the codes `name`. Runs in a worker."""
    try:
        codes = patch_chains.apply_chain(
            chain, name, lambda source: store.read_range(source, 0, sys.maxsize)
        )
    except (BlobMissingError, VerificationError):
        return False
    if target is not None:
        target.write_blob(name.kind, name.round_number, codes.data)
    return True
