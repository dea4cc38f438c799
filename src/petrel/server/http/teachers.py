"""The routes of manifests and teacher files. A file is served only through a committed manifest."""

from dataclasses import dataclass, field
from functools import partial
from typing import Annotated

import numpy as np
from aiohttp import web
from msgspec import Meta

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.publication import get_first_kept_version, get_latest_version
from petrel.metadata.rounds import get_limits
from petrel.protocol.codes import decode_codes
from petrel.protocol.errors import ApiError, ErrorCode, NotFoundError
from petrel.protocol.messages import Manifest
from petrel.protocol.teacher_files import build_labels_header
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.reconciler import get_codes_name, get_delta_name
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.http.access import ALL_ROLES
from petrel.server.http.block_cache import BlockCache
from petrel.server.http.files import RANGE_HEADER, RangeReader, describe_file_responses, send_file
from petrel.server.http.openapi import BINARY_MEDIA_TYPE, Content
from petrel.server.http.responses import create_json_response
from petrel.server.http.routes import route
from petrel.storage.blob_store import BLOCK_SIZE, BlobName

MAX_WAIT_SECONDS = 60
LABEL_SIZE = 2

MANIFEST_RESPONSES = {200: Content("The signed manifest.", Manifest)}

Version = Annotated[int, Meta(ge=0), "The teacher version, from 1."]
file_route = partial(
    route,
    "GET",
    roles=ALL_ROLES,
    responses=describe_file_responses("The immutable file.", BINARY_MEDIA_TYPE),
    raw_headers=[RANGE_HEADER],
)


@dataclass(frozen=True)
class TeacherHandlers:
    store: MetadataStore
    archive: Archive
    blobs: ReplicatedBlobs
    block_cache: BlockCache = field(default_factory=BlockCache)

    @route("GET", "/v1/teachers/latest", ALL_ROLES, responses=MANIFEST_RESPONSES)
    async def get_latest_manifest(
        self,
        after: Annotated[int | None, "Wait for a version above this one."] = None,
        wait: Annotated[float, Meta(ge=0), "Seconds, up to 60."] = 0,
    ) -> web.Response:
        """The latest version, never older than one that any node has reported."""
        store = self.store
        if after is not None:
            timeout_seconds = min(wait, MAX_WAIT_SECONDS)
            await store.wait_until(
                lambda: get_latest_version(store.snapshot) > after, timeout_seconds
            )
            if get_latest_version(store.snapshot) <= after:
                await store.read_snapshot()
        if (latest := store.snapshot.get(records.LATEST_TEACHER)) is None:
            raise ApiError(ErrorCode.NO_TEACHER, "no teacher version is published yet")
        return create_json_response(latest.manifest_json)

    @route("GET", "/v1/teachers/{version}", ALL_ROLES, responses=MANIFEST_RESPONSES)
    async def get_manifest(self, version: Version) -> web.Response:
        """One version's manifest."""
        manifest = await self._find_manifest(version)
        found = await self.archive.find_round(self.store.snapshot, manifest.round)
        assert found is not None, "a published round is never deleted"
        return create_json_response(found[0].manifest_json)

    @file_route("/v1/teachers/{version}/codes")
    async def get_teacher_codes(self, request: web.Request, version: Version) -> web.StreamResponse:
        """The labels as 8-bit codes [image, finding]."""
        return await self._send_blob(
            request, get_codes_name(await self._find_kept_manifest(version))
        )

    @file_route("/v1/teachers/{version}/delta")
    async def get_teacher_delta(self, request: web.Request, version: Version) -> web.StreamResponse:
        """The compressed difference from the parent version's codes."""
        manifest = await self._find_kept_manifest(version)
        if (name := get_delta_name(manifest)) is None:
            raise NotFoundError(f"version {manifest.version} has no parent, so no delta")
        return await self._send_blob(request, name)

    @file_route("/v1/teachers/{version}/labels.npy")
    async def get_teacher_labels(
        self, request: web.Request, version: Version
    ) -> web.StreamResponse:
        """float16 probabilities, decoded from the codes; NaN is a withheld label."""
        manifest = await self._find_kept_manifest(version)
        name = get_codes_name(manifest)
        header = build_labels_header(manifest.image_count, len(manifest.findings))
        size = len(header) + LABEL_SIZE * await self.blobs.ensure_blob(name)

        async def decode_block(index: int) -> bytes:
            codes = np.frombuffer(await self._read_blob_block(name, index), np.uint8)
            return (await run_on_cpu(decode_codes, codes)).tobytes()

        async def read_block(offset: int) -> bytes | memoryview:
            if offset < len(header):
                return header[offset:]
            return await self.block_cache.read_block(
                manifest.sha256, LABEL_SIZE * BLOCK_SIZE, decode_block, offset - len(header)
            )

        return await self._send_file(request, size, manifest.sha256, read_block)

    async def _send_blob(self, request: web.Request, name: BlobName) -> web.StreamResponse:
        size = await self.blobs.ensure_blob(name)
        load_block = partial(self._read_blob_block, name)
        read_block = partial(self.block_cache.read_block, name, BLOCK_SIZE, load_block)
        return await self._send_file(request, size, name.sha256, read_block)

    async def _send_file(
        self, request: web.Request, size: int, etag: str, read_block: RangeReader
    ) -> web.StreamResponse:
        timeout_seconds = get_limits(self.store.snapshot).idle_timeout_seconds
        return await send_file(request, size, etag, read_block, timeout_seconds)

    async def _read_blob_block(self, name: BlobName, index: int) -> bytes:
        return await self.blobs.read_range(name, index * BLOCK_SIZE, (index + 1) * BLOCK_SIZE)

    async def _find_manifest(self, version: int) -> Manifest:
        if (manifest := await self.archive.find_manifest(self.store.snapshot, version)) is None:
            raise ApiError(ErrorCode.NO_TEACHER, f"version {version} is not published")
        return manifest

    async def _find_kept_manifest(self, version: int) -> Manifest:
        manifest = await self._find_manifest(version)
        if manifest.version < get_first_kept_version(self.store.snapshot):
            raise ApiError(ErrorCode.TEACHER_PRUNED, f"version {manifest.version} was pruned")
        return manifest
