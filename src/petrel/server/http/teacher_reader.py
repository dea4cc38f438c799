"""The content of teacher files: stored ones, and those that are derived on request."""

import asyncio
from bisect import bisect_right
from dataclasses import dataclass
from functools import partial
from itertools import accumulate

import numpy as np
from cachetools import LRUCache

from petrel.protocol.codes import Codes, decode_codes
from petrel.protocol.errors import NotFoundError
from petrel.protocol.messages import Manifest
from petrel.protocol.teacher_files import (
    build_labels_header,
    build_withheld_codes,
    encode_patch_by_finding,
)
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.blobs.teacher_blobs import get_teacher_blobs
from petrel.server.blobs.teacher_codes import TeacherCodes
from petrel.server.concurrency import CancellableSingleFlight, run_on_cpu
from petrel.server.http.block_cache import BlockCache
from petrel.server.http.files import RangeReader, prepend_bytes
from petrel.server.listener.token_bucket import TokenBucket
from petrel.storage.blob_store import BLOCK_SIZE, BlobKind, BlobName

LABEL_SIZE = 2
# New pairs of versions get about a tenth of a core; beyond that, sites download `codes`.
PATCH_BURST_CELL_COUNT = 2e8
PATCH_CELLS_PER_SECOND = 1e7
MEASURED_PATCH_COUNT = 32
CONCURRENT_PART_COUNT = 3
"""With more threads, the waits for the GIL make the encoding slower than with one."""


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
        self._part_offsets = LRUCache[str, list[int]](MEASURED_PATCH_COUNT)
        """By ETag. With them, a part that has left the cache is encoded again by itself."""
        self._measurements = CancellableSingleFlight[str, list[int]]()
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

    async def open_patch(self, manifest: Manifest, base: Manifest | None) -> TeacherFile:
        """Return the patch from any version, or from version 0 if `base` is None."""
        if base and base.version == manifest.parent_version and manifest.patch_sha256:
            return await self.open_stored_file(manifest, "patch")
        etag = f"{base.codes_sha256 if base else 0}-{manifest.codes_sha256}"
        read_part = partial(
            self._cache.read_block, etag, 1, partial(self._encode_part, manifest, base)
        )
        if (offsets := self._part_offsets.get(etag)) is None:
            offsets = self._part_offsets[etag] = await self._measurements.run(
                etag, partial(self._measure_parts, manifest, base, read_part)
            )

        async def read_block(offset: int) -> bytes | memoryview:
            index = bisect_right(offsets, offset) - 1
            return (await read_part(index))[offset - offsets[index] :]

        return TeacherFile(offsets[-1], etag, read_block)

    async def _measure_parts(
        self, manifest: Manifest, base: Manifest | None, read_part: RangeReader
    ) -> list[int]:
        """Return the offset of each part of a patch, and then its size."""
        if (base and base.proxy_set != manifest.proxy_set) or self._patch_budget.get_level() < 0:
            raise NotFoundError(
                f"no patch from version {base.version if base else 0} to {manifest.version} is "
                "available; download the codes instead"
            )
        self._patch_budget.charge(manifest.image_count * len(manifest.findings))
        for version in filter(None, (manifest, base)):
            await self._open_codes(version)
        indices, sizes = range(-(-manifest.image_count // _count_part_images(manifest))), [0]
        for start in indices[::CONCURRENT_PART_COUNT]:
            batch = indices[start : start + CONCURRENT_PART_COUNT]
            sizes += map(len, await asyncio.gather(*map(read_part, batch)))
        return list(accumulate(sizes))

    async def _encode_part(self, manifest: Manifest, base: Manifest | None, index: int) -> bytes:
        finding_count = len(manifest.findings)
        size = _count_part_images(manifest) * finding_count

        async def read_cells(version: Manifest) -> Codes:
            start, stop = index * size, (index + 1) * size
            content = await self._codes.read_range(version, start, stop, is_download=True)
            return np.frombuffer(content, np.uint8).reshape(-1, finding_count)

        codes = await read_cells(manifest)
        base_codes = await read_cells(base) if base else build_withheld_codes(codes.shape)
        return await run_on_cpu(encode_patch_by_finding, codes, base_codes)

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


def _count_part_images(manifest: Manifest) -> int:
    return BLOCK_SIZE // len(manifest.findings)
