"""A request that awaits its node's answer: reading its body, and streaming a file to it."""

import asyncio
from collections.abc import Awaitable, Callable

from aiohttp import web
from aiohttp.http import HttpProcessingError, HttpVersion11

from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from petrel.server.http.frontend.messages import FileRange, Response
from petrel.server.listener.connection import BULK_WRITE_BYTES, PublicConnection

PREFIX_PAUSE_SECONDS = 0.05
"""Lets all workers send their polls' manifests before the patches fill the link's queue.

A site whose manifest is late requests the patch again, from the other node that it polls.
"""


class OpenRequest:
    def __init__(self, request: web.BaseRequest, connection: PublicConnection) -> None:
        self.request = request
        self.connection = connection
        expectations = [value.lower() for value in request.headers.getall("Expect", ())]
        self.expects_continue = "100-continue" in expectations and request.version == HttpVersion11
        """Whether the client still waits for 100 Continue."""
        self.streamed_response: web.StreamResponse | None = None

    def accept_body(self, is_stored: bool = False) -> None:
        """Must precede any read of the body."""
        if self.expects_continue and self.request.transport is not None:
            self.expects_continue = False
            self.request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        self.connection.accept_body(is_stored)

    async def read_chunk(self, idle_timeout_seconds: float) -> bytes:
        """Return the next bytes of the body, or none at its end."""
        try:
            if chunk := self.request.content.read_nowait():
                return chunk
            async with asyncio.timeout(idle_timeout_seconds):
                return await self.request.content.readany()
        except TimeoutError:
            raise ApiError(
                ErrorCode.BODY_TIMEOUT, "no bytes arrived for limits.idle_timeout_seconds"
            ) from None
        except (ConnectionError, HttpProcessingError, web.RequestPayloadError):
            raise ApiError(ErrorCode.TRUNCATED_BODY, "the body ended early") from None

    async def stream_range(
        self,
        head: Response,
        file: FileRange,
        read_block: Callable[[int], Awaitable[memoryview]],
        idle_timeout_seconds: float,
        before_write: Callable[[], None] = lambda: None,
    ) -> None:
        """Raises ApiError if it occurs before the first byte; a later one aborts the connection."""
        request, offset = self.request, file.offset
        response = web.StreamResponse(status=head.status, headers=head.headers)
        response.content_length = file.stop - offset
        pause_offset = file.prefix_size if file.stop - file.prefix_size > BULK_WRITE_BYTES else 0
        try:
            while offset < file.stop and request.method == "GET":
                stop = pause_offset if offset < pause_offset else file.stop
                write_size = min(self.connection.get_write_size(), stop - offset)
                await self.connection.get_account().acquire_response_bytes(write_size)
                block: bytes | memoryview = (await read_block(offset))[:write_size]
                if not block:
                    raise UnavailableError(
                        f"{request.path} ends at offset {offset}; expected {file.stop} bytes"
                    )
                if write_size < BULK_WRITE_BYTES:
                    block = bytes(block)  # A view would keep its whole block in memory.
                before_write()
                # A reader that stops would otherwise hold its buffers and request slot for ever.
                async with asyncio.timeout(idle_timeout_seconds):
                    self.streamed_response = response
                    await response.prepare(request)
                    await response.write(block)
                offset += len(block)
                if offset == pause_offset:
                    await asyncio.sleep(PREFIX_PAUSE_SECONDS)
        except (ApiError, ConnectionError, TimeoutError) as error:
            if isinstance(error, ApiError) and not response.prepared:
                raise
            self.abort_connection()
        self.streamed_response = response

    def abort_connection(self) -> None:
        if self.request.transport is not None:
            self.request.transport.abort()
