"""Streaming an immutable file, with ETag and Range."""

import asyncio
import re
from collections.abc import Awaitable, Callable

from aiohttp import web

from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from petrel.server.http.admission import get_connection
from petrel.server.http.openapi import BINARY_MEDIA_TYPE, Content, Parameter
from petrel.server.http.responses import create_problem_response
from petrel.server.listener.connection import BULK_WRITE_BYTES

RANGE_HEADER = Parameter("Range", "header", str, "One byte range.", is_required=False)

RangeReader = Callable[[int], Awaitable[bytes | memoryview]]
"""Returns the bytes from an offset to the end of its block; at least one."""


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
    return await stream_range(request, response, offset, stop, read_block, idle_timeout_seconds)


async def stream_range(
    request: web.Request,
    response: web.StreamResponse,
    offset: int,
    stop: int,
    read_block: RangeReader,
    idle_timeout_seconds: float,
) -> web.StreamResponse:
    """Raises ApiError if it occurs before the first byte; a later one aborts the connection."""
    response.content_length = stop - offset
    connection = get_connection(request)
    try:
        while offset < stop and request.method == "GET":
            write_size = min(connection.get_write_size(), stop - offset)
            await connection.get_account().acquire_response_bytes(write_size)
            block = (await read_block(offset))[:write_size]
            if not block:
                raise UnavailableError(
                    f"{request.path} ends at offset {offset}; expected {stop} bytes"
                )
            if write_size < BULK_WRITE_BYTES:
                block = bytes(block)  # A view would keep its whole block in memory.
            # A reader that stops would otherwise hold its buffers and request slot for ever.
            async with asyncio.timeout(idle_timeout_seconds):
                await response.prepare(request)
                await response.write(block)
            offset += len(block)
    except (ApiError, ConnectionError, TimeoutError) as error:
        if isinstance(error, ApiError) and not response.prepared:
            raise
        if request.transport is not None:
            request.transport.abort()
    return response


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
