"""Streaming an immutable file, with ETag and Range."""

import asyncio
import re
from contextlib import suppress

from aiohttp import web

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from petrel.rpc.tasks import spawn_task
from petrel.server.http.admission import STORE, TOKEN_SHA256
from petrel.server.http.exchange import EXCHANGE, OpenFile, describe_response
from petrel.server.http.exchange import RangeReader as RangeReader
from petrel.server.http.frontend.messages import FileRange
from petrel.server.http.openapi import BINARY_MEDIA_TYPE, Content, Parameter
from petrel.server.http.responses import create_problem_response

RANGE_HEADER = Parameter("Range", "header", str, "One byte range.", is_required=False)
TOKEN_CHECK_INTERVAL_SECONDS = 5
QUORUM_TIMEOUT_SECONDS = 15
"""A download outlasts an election or a short recovery."""
QUORUM_RETRY_SECONDS = 1


def prepend_bytes(prefix: bytes, read_block: RangeReader) -> RangeReader:
    async def read_prefixed_block(offset: int) -> bytes | memoryview:
        return prefix[offset:] if offset < len(prefix) else await read_block(offset - len(prefix))

    return read_prefixed_block


def describe_file_responses(description: str, media_type: str) -> dict[int, Content]:
    content = Content(description, media_types=[media_type])
    return {200: content, 206: content, 304: Content("The `ETag` matches.", media_types=[])}


async def send_file(
    request: web.Request,
    size: int,
    etag: str,
    read_block: RangeReader,
    idle_timeout_seconds: float,
    media_type: str = BINARY_MEDIA_TYPE,
    is_immutable: bool = True,
) -> web.StreamResponse:
    headers = {
        "ETag": f'"{etag}"',
        "Accept-Ranges": "bytes",
        "Cache-Control": "private, max-age=31536000, immutable" if is_immutable else "no-cache",
    }
    if any(tag.value in (etag, "*") for tag in request.if_none_match or ()):
        return web.Response(status=304, headers=headers)
    requested = _get_range(request, headers["ETag"])
    offset, stop, _ = (requested or slice(None)).indices(size)
    if requested and offset >= stop:
        refusal = create_problem_response(
            ApiError(ErrorCode.RANGE_NOT_SATISFIABLE, f"the range is outside the {size} bytes")
        )
        refusal.headers["Content-Range"] = f"bytes */{size}"
        return refusal
    if requested:
        headers["Content-Range"] = f"bytes {offset}-{stop - 1}/{size}"
    response = web.StreamResponse(status=206 if requested else 200, headers=headers)
    response.content_type = media_type
    file, part = OpenFile(size, read_block), FileRange(f"{media_type}/{etag}", offset, stop)
    return await stream_range(request, response, file, part, idle_timeout_seconds)


async def stream_range(
    request: web.Request,
    response: web.StreamResponse,
    file: OpenFile,
    part: FileRange,
    idle_timeout_seconds: float,
) -> web.StreamResponse:
    """Have the request's worker send `response`, with `part` of `file` as its body.

    Raises ApiError if it occurs before the first byte; a later one aborts the connection, and
    so does the revocation of the request's token, or a node's lasting failure to check it.
    """
    exchange, head = request[EXCHANGE], await describe_response(request, response)
    readers = exchange.open_files.setdefault(part.key, [])
    readers.append(file)
    revocation_watch = spawn_task(_abort_revoked_downloads(request))
    try:
        await exchange.frontend.send_range(
            exchange.head.request_id, head, part, idle_timeout_seconds
        )
    finally:
        revocation_watch.cancel()
        readers.remove(file)
        if not readers:
            del exchange.open_files[part.key]
    return response


async def _abort_revoked_downloads(request: web.Request) -> None:
    exchange = request[EXCHANGE]
    if exchange.confirm_token is None:  # The route is public.
        return
    store, digests = request.app[STORE], set(exchange.head.shared_tokens or [request[TOKEN_SHA256]])

    def list_revoked_tokens(snapshot: Snapshot) -> list[str]:
        return [digest for digest in digests if snapshot.get(records.TOKENS, digest) is None]

    while digests:
        read_count = store.started_read_count
        await store.wait_until([records.TOKENS], list_revoked_tokens, TOKEN_CHECK_INTERVAL_SECONDS)
        is_known = list_revoked_tokens(store.snapshot) or await _confirm_mirror(store, read_count)
        if aborted_digests := list_revoked_tokens(store.snapshot) if is_known else list(digests):
            digests.difference_update(aborted_digests)
            await exchange.frontend.abort_downloads(aborted_digests)


async def _confirm_mirror(store: MetadataStore, read_count: int) -> bool:
    """Return whether a read after `read_count` succeeds in time. All downloads share one."""
    with suppress(TimeoutError):
        async with asyncio.timeout(QUORUM_TIMEOUT_SECONDS):
            while True:
                with suppress(UnavailableError):
                    await store.read_snapshot_after(read_count)
                    return True
                await asyncio.sleep(QUORUM_RETRY_SECONDS)
    return False


def _get_range(request: web.Request, etag: str) -> slice | None:
    """Return None, which selects the whole file, for an absent, stale or unsupported range."""
    header = request.headers.get("Range")
    if header is None or request.method != "GET" or request.headers.get("If-Range", etag) != etag:
        return None
    if re.fullmatch(r"bytes=-0+", header):  # aiohttp reads an empty suffix as the whole file.
        return slice(0, 0)
    try:
        return request.http_range
    except ValueError:
        return None
