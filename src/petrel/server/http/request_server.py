"""Running the requests that one byte worker forwards through the node's application."""

from collections.abc import Awaitable, Callable
from typing import Any, cast

import structlog
from aiohttp import StreamReader, web
from aiohttp.http import HttpVersion11, RawRequestMessage
from multidict import CIMultiDict, CIMultiDictProxy
from yarl import URL

from petrel.metadata.rounds.queries import get_limits
from petrel.protocol.errors import NotFoundError
from petrel.server.http.admission import STORE
from petrel.server.http.exchange import (
    EXCHANGE,
    DeferredAnswerError,
    Exchange,
    OpenFile,
    describe_response,
)
from petrel.server.http.frontend.messages import (
    FILE_BLOCK_BYTES,
    Answer,
    ExcludedTokens,
    RequestHead,
)
from petrel.server.http.frontend.server import Frontend
from petrel.server.http.responses import create_internal_error_response
from petrel.server.upload.writer import AttemptWriter

logger = structlog.get_logger()


class RequestServer:
    """`runner` must be set up. `record_queue_delay` takes a socket's wait for its handshake."""

    def __init__(
        self,
        runner: web.AppRunner,
        frontend: Frontend,
        writer: AttemptWriter,
        record_queue_delay: Callable[[float], None],
    ) -> None:
        assert runner.server is not None
        self._server = runner.server
        self._store = runner.app[STORE]
        self._protocol = runner.server()
        """aiohttp's requests need one, but it never gets a transport."""
        self._frontend = frontend
        self._writer = writer
        self._record_queue_delay = record_queue_delay
        self._open_files: dict[str, list[OpenFile]] = {}

    async def handle_request(self, head: RequestHead) -> Answer | ExcludedTokens:
        request = self._create_request(head)
        try:
            response = await self._server.request_handler(request)
        except DeferredAnswerError as deferral:
            return deferral.instruction
        except web.HTTPException as raised_response:
            response = raised_response
        except Exception:
            logger.exception("request failed")
            response = create_internal_error_response()
        if not isinstance(response, web.Response):
            return None
        return await describe_response(request, response)

    async def read_file_block(self, key: str, block_index: int) -> bytes:
        """Return a block of a file that the worker is sending. Raises ApiError."""
        if key not in self._open_files:
            raise NotFoundError("no request reads this file any more")
        file, parts = self._open_files[key][0], []
        offset = block_index * FILE_BLOCK_BYTES
        stop = min(file.size, offset + FILE_BLOCK_BYTES)
        while offset < stop and (part := (await file.read_block(offset))[: stop - offset]):
            parts.append(part)
            offset += len(part)
        return b"".join(parts)

    async def record_queue_delay(self, delay_seconds: float) -> None:
        self._record_queue_delay(delay_seconds)

    def _create_request(self, head: RequestHead) -> web.Request:
        exchange = Exchange(head, self._frontend, self._writer, self._open_files, head.client)

        async def read_chunk() -> bytes:
            timeout_seconds = get_limits(self._store.snapshot).idle_timeout_seconds
            chunk = await self._frontend.read_chunk(head.request_id, timeout_seconds)
            if not chunk and exchange.confirm_token:
                await exchange.confirm_token(self._store.started_read_count)
            return chunk

        headers = CIMultiDict(head.headers)
        headers.popall("Expect", None)  # The worker answers it when the body is first read.
        path, _, query = head.target.partition("?")
        message = RawRequestMessage(
            head.method,
            head.target,
            HttpVersion11,
            CIMultiDictProxy(headers),
            raw_headers=(),
            should_close=False,
            compression=None,
            upgrade=False,
            chunked=False,
            url=URL.build(path=path, query_string=query, encoded=True),
        )
        body, unused = _ForwardedBody(self._protocol, read_chunk), cast(Any, None)
        request = self._server.request_factory(message, body, self._protocol, unused, unused)
        request[EXCHANGE] = exchange
        return cast(web.Request, request)


class _ForwardedBody(StreamReader):
    """Only `readany` works, which `web.Request.read` uses. It raises ApiError."""

    def __init__(
        self, protocol: web.RequestHandler, read_chunk: Callable[[], Awaitable[bytes]]
    ) -> None:
        super().__init__(protocol, limit=1)
        self._read_chunk = read_chunk

    async def readany(self) -> bytes:
        return await self._read_chunk()
