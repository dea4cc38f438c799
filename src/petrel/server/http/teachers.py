"""The routes of manifests and teacher files. A file is served only through a committed manifest."""

from functools import partial
from typing import Annotated

import msgspec
import numpy as np
from aiohttp import web

from petrel.metadata import records
from petrel.metadata.publication import get_first_kept_version, get_latest_version
from petrel.protocol.codes import decode_codes
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.messages import Manifest
from petrel.protocol.teacher_files import build_labels_header
from petrel.server.blobs.reconciler import get_codes_name, get_delta_name
from petrel.server.concurrency import run_on_cpu
from petrel.server.http.access import Caller
from petrel.server.http.block_cache import BlockCache
from petrel.server.http.files import send_file
from petrel.server.http.messages import CONTEXT, create_json_response, get_integer
from petrel.storage.blob_store import BLOCK_SIZE, BlobName

MAX_WAIT_SECONDS = 60
LABEL_SIZE = 2

BLOCK_CACHE = web.AppKey("block_cache", BlockCache)


async def get_latest_manifest(request: web.Request, _: Caller) -> web.Response:
    store = request.app[CONTEXT].store
    if "after" in request.query:
        after = get_integer(request.query, "after")
        try:
            wait_type = Annotated[float, msgspec.Meta(ge=0)]
            wait_seconds = msgspec.convert(request.query.get("wait", 0), wait_type, strict=False)
        except (msgspec.ValidationError, UnicodeError) as error:
            raise ApiError(ErrorCode.INVALID_REQUEST, f"invalid wait: {error}") from error
        timeout_seconds = min(wait_seconds, MAX_WAIT_SECONDS)
        await store.wait_until(lambda: get_latest_version(store.snapshot) > after, timeout_seconds)
        if get_latest_version(store.snapshot) <= after:
            await store.read_snapshot()
    if (latest := store.snapshot.get(records.LATEST_TEACHER)) is None:
        raise ApiError(ErrorCode.NO_TEACHER, "no teacher version is published yet")
    return create_json_response(latest.manifest_json)


async def get_manifest(request: web.Request, _: Caller) -> web.Response:
    context, manifest = request.app[CONTEXT], await _find_manifest(request)
    found = await context.archive.find_round(context.store.snapshot, manifest.round)
    assert found is not None, "a published round is never deleted"
    return create_json_response(found[0].manifest_json)


async def get_codes(request: web.Request, _: Caller) -> web.StreamResponse:
    return await _send_blob(request, get_codes_name(await _find_kept_manifest(request)))


async def get_delta(request: web.Request, _: Caller) -> web.StreamResponse:
    manifest = await _find_kept_manifest(request)
    if (name := get_delta_name(manifest)) is None:
        raise ApiError(
            ErrorCode.NOT_FOUND, f"version {manifest.version} has no parent, so no delta"
        )
    return await _send_blob(request, name)


async def get_labels(request: web.Request, _: Caller) -> web.StreamResponse:
    """`labels.npy` is not stored; it is decoded from the codes."""
    manifest = await _find_kept_manifest(request)
    name = get_codes_name(manifest)
    header = build_labels_header(manifest.image_count, len(manifest.findings))
    size = len(header) + LABEL_SIZE * await request.app[CONTEXT].blobs.ensure_blob(name)

    async def decode_block(index: int) -> bytes:
        codes = np.frombuffer(await _read_blob_block(request, name, index), np.uint8)
        return (await run_on_cpu(decode_codes, codes)).tobytes()

    async def read_block(offset: int) -> bytes | memoryview:
        if offset < len(header):
            return header[offset:]
        return await request.app[BLOCK_CACHE].read_block(
            manifest.sha256, LABEL_SIZE * BLOCK_SIZE, decode_block, offset - len(header)
        )

    return await send_file(request, size, manifest.sha256, read_block)


async def _send_blob(request: web.Request, name: BlobName) -> web.StreamResponse:
    size = await request.app[CONTEXT].blobs.ensure_blob(name)
    load_block = partial(_read_blob_block, request, name)
    read_block = partial(request.app[BLOCK_CACHE].read_block, name, BLOCK_SIZE, load_block)
    return await send_file(request, size, name.sha256, read_block)


async def _read_blob_block(request: web.Request, name: BlobName, index: int) -> bytes:
    blobs = request.app[CONTEXT].blobs
    return await blobs.read_range(name, index * BLOCK_SIZE, (index + 1) * BLOCK_SIZE)


async def _find_manifest(request: web.Request) -> Manifest:
    context, version = request.app[CONTEXT], get_integer(request.match_info, "version")
    if (manifest := await context.archive.find_manifest(context.store.snapshot, version)) is None:
        raise ApiError(ErrorCode.NO_TEACHER, f"version {version} is not published")
    return manifest


async def _find_kept_manifest(request: web.Request) -> Manifest:
    manifest = await _find_manifest(request)
    if manifest.version < get_first_kept_version(request.app[CONTEXT].store.snapshot):
        raise ApiError(ErrorCode.TEACHER_PRUNED, f"version {manifest.version} was pruned")
    return manifest
