"""The content of teacher files: stored ones, and those that are derived on request."""

import sys
from dataclasses import dataclass
from functools import partial

import numpy as np

from petrel.protocol.codes import decode_codes
from petrel.protocol.errors import NotFoundError
from petrel.protocol.messages import Manifest
from petrel.protocol.teacher_files import build_labels_header, encode_patch
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.blobs.teacher_blobs import get_teacher_blobs
from petrel.server.blobs.teacher_codes import TeacherCodes
from petrel.server.concurrency import run_on_cpu
from petrel.server.http.block_cache import CAPACITY_BYTES, BlockCache
from petrel.server.http.files import RangeReader, prepend_bytes
from petrel.server.listener.token_bucket import TokenBucket
from petrel.storage.blob_store import BLOCK_SIZE, BlobKind, BlobName

LABEL_SIZE = 2
# Patches from older versions get about a tenth of a core; beyond that, sites download `codes`.
PATCH_BURST_CELL_COUNT = 2e8
PATCH_CELLS_PER_SECOND = 1e7
MAX_DERIVED_PATCH_BYTES = CAPACITY_BYTES // 2


@dataclass(frozen=True)
class TeacherFile:
    size: int
    etag: str
    read_block: RangeReader


class TeacherReader:
    """Its methods raise ApiError."""

    def __init__(self, blobs: ReplicatedBlobs, codes: TeacherCodes) -> None:
        self._codes = codes
        self._blobs = blobs
        self._cache = BlockCache()
        self._patch_budget = TokenBucket(PATCH_BURST_CELL_COUNT, PATCH_CELLS_PER_SECOND)

    async def open_stored_file(self, manifest: Manifest, kind: BlobKind) -> TeacherFile:
        if (name := get_teacher_blobs(manifest).get(kind)) is None:
            raise NotFoundError(f"version {manifest.version} has no {kind} file")
        if kind == "codes":
            size, load_block = await self._open_codes(manifest), partial(self._read_codes, manifest)
        else:
            size, load_block = await self._blobs.ensure_blob(name), partial(self._read_block, name)
        read_block = partial(self._cache.read_block, name, BLOCK_SIZE, load_block)
        return TeacherFile(size, name.sha256, read_block)

    async def open_labels(self, manifest: Manifest) -> TeacherFile:
        header = build_labels_header(manifest.image_count, len(manifest.findings))
        size = len(header) + LABEL_SIZE * await self._open_codes(manifest)

        async def decode_block(index: int) -> bytes:
            codes = np.frombuffer(await self._read_codes(manifest, index), np.uint8)
            return (await run_on_cpu(decode_codes, codes)).tobytes()

        read_block = partial(
            self._cache.read_block, manifest.sha256, LABEL_SIZE * BLOCK_SIZE, decode_block
        )
        return TeacherFile(size, manifest.sha256, prepend_bytes(header, read_block))

    async def open_patch(self, manifest: Manifest, base: Manifest) -> TeacherFile:
        """Return the patch from any version. It is cached as one block."""
        if base.version == manifest.parent_version and manifest.patch_sha256:
            return await self.open_stored_file(manifest, "patch")
        etag = f"{base.codes_sha256}-{manifest.codes_sha256}"
        read_remainder = partial(
            self._cache.read_block, etag, sys.maxsize, lambda _: self._compute_patch(manifest, base)
        )

        async def read_block(offset: int) -> bytes:
            """A view would let each slow reader keep a whole patch in memory."""
            return bytes((await read_remainder(offset))[:BLOCK_SIZE])

        return TeacherFile(len(await read_remainder(0)), etag, read_block)

    async def _compute_patch(self, manifest: Manifest, base: Manifest) -> bytes:
        refusal = NotFoundError(
            f"no patch from version {base.version} to {manifest.version} is available; download "
            "the codes instead"
        )
        if base.proxy_set != manifest.proxy_set or self._patch_budget.get_level() < 0:
            raise refusal
        cell_count = manifest.image_count * len(manifest.findings)
        self._patch_budget.charge(cell_count)
        patch = bytearray()
        for index in range(-(-cell_count // BLOCK_SIZE)):
            blocks = [await self._read_codes(version, index) for version in (manifest, base)]
            codes, base_codes = (np.frombuffer(block, np.uint8) for block in blocks)
            patch += await run_on_cpu(encode_patch, codes, base_codes)
            if len(patch) > MAX_DERIVED_PATCH_BYTES:
                raise refusal
        return bytes(patch)

    async def _read_block(self, name: BlobName, block_index: int) -> bytes:
        start = block_index * BLOCK_SIZE
        return await self._blobs.read_range(name, start, start + BLOCK_SIZE)

    async def _open_codes(self, manifest: Manifest) -> int:
        """Return their size once they are readable, so that an error precedes the response."""
        await self._codes.read_range(manifest, 0, 0, is_download=True)
        return manifest.image_count * len(manifest.findings)

    async def _read_codes(self, manifest: Manifest, block_index: int) -> bytes:
        start = block_index * BLOCK_SIZE
        return await self._codes.read_range(manifest, start, start + BLOCK_SIZE, is_download=True)
