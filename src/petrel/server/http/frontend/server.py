"""A worker's public connections: TLS, HTTP parsing, and the calls to and from the node."""

import asyncio
import itertools
import socket
import ssl
from functools import partial

import msgspec
from aiohttp import web

from petrel.protocol.errors import (
    PROBLEM_MEDIA_TYPE,
    ApiError,
    ErrorCode,
    InvalidInputError,
    UnavailableError,
)
from petrel.protocol.messages import MOVABLE_HEADER
from petrel.rpc.tasks import spawn_task
from petrel.server.http.block_cache import BlockCache
from petrel.server.http.frontend.downloads import Downloads
from petrel.server.http.frontend.head_limits import check_head_limits
from petrel.server.http.frontend.held_requests import HeldRequests
from petrel.server.http.frontend.messages import (
    FILE_BLOCK_BYTES,
    FileRange,
    NodeRequests,
    RequestHead,
    Response,
    ResumedContent,
    hash_bearer_token,
)
from petrel.server.http.frontend.open_request import OpenRequest
from petrel.server.http.frontend.send_window import SendWindow
from petrel.server.http.frontend.shared_requests import SharedRequests
from petrel.server.http.frontend.upload_bodies import UploadReceiver
from petrel.server.http.responses import create_internal_error_response, create_problem_response
from petrel.server.listener.acceptor import AcceptedSocket
from petrel.server.listener.connection import MAX_HEAD_BYTES, MAX_HEAD_READ_COUNT, PublicConnection
from petrel.server.listener.handshake_queue import HandshakeQueue
from petrel.server.listener.registry import ANONYMOUS, ConnectionRegistry
from petrel.server.listener.tls import TlsTransport
from petrel.server.methods.uploads import UploadOutcome

# Below the size of one TLS read, so that a waiting upload buffers one chunk instead of three.
READ_BUFFER_BYTES = 2**16
SHUTDOWN_TIMEOUT_SECONDS = 0.5


class Frontend:
    """The node calls its public methods. Those with a `request_id` raise ApiError."""

    def __init__(
        self,
        node: NodeRequests,
        tls_context: ssl.SSLContext,
        registry: ConnectionRegistry,
        uploads: UploadReceiver,
        downloads: Downloads,
    ) -> None:
        self._node = node
        self._tls_context = tls_context
        self._registry = registry
        self._uploads = uploads
        self._downloads = downloads
        self._server = web.Server(self._forward_request, handler_cancellation=True)
        self._handshakes = HandshakeQueue(registry, self._start_connection, self._report_delay)
        self._request_ids = itertools.count()
        self._requests: dict[int, OpenRequest] = {}
        self._shared_requests = SharedRequests(node, self._request_ids)
        self._held_requests = HeldRequests()
        self._file_blocks = BlockCache()
        spawn_task(self._handshakes.run())

    async def add_sockets(self, sockets: list[AcceptedSocket]) -> None:
        self._handshakes.add_sockets(sockets)

    async def close_connections(self) -> None:
        """Give active requests a moment first."""
        self._server.pre_shutdown()
        await self._server.shutdown(SHUTDOWN_TIMEOUT_SECONDS)

    async def abort_connections(self) -> None:
        for connection in list(self._registry.connections):
            connection.abort()

    async def abort_downloads(self, token_digests: list[str]) -> None:
        digests = set(token_digests)
        for source in list(self._requests.values()):
            request = source.request
            if request.method == "GET" and hash_bearer_token(request.headers) in digests:
                source.abort_connection()

    async def release_requests(self, topic: str, confirmed_read_count: int) -> None:
        self._held_requests.release_requests(topic, confirmed_read_count)

    async def assign_client(self, request_id: int, client: str) -> None:
        self._get_request(request_id).connection.assign_client(client)

    async def read_chunk(self, request_id: int, idle_timeout_seconds: float) -> bytes:
        source = self._get_request(request_id)
        source.accept_body()
        return await source.read_chunk(idle_timeout_seconds)

    async def receive_body(
        self, request_id: int, attempt_id: str, idle_timeout_seconds: float
    ) -> UploadOutcome:
        source = self._get_request(request_id)
        return await self._uploads.receive_body(source, attempt_id, idle_timeout_seconds)

    async def receive_content(
        self, request_id: int, content: ResumedContent, idle_timeout_seconds: float
    ) -> UploadOutcome:
        source = self._get_request(request_id)
        return await self._uploads.receive_content(source, content, idle_timeout_seconds)

    async def send_range(
        self, request_id: int, head: Response, file: FileRange, idle_timeout_seconds: float
    ) -> None:
        """The node supplies each block once, however many clients download it.

        It reads the next block while this process sends the current one.
        """

        async def load_block(block_index: int) -> bytes:
            return await self._node.read_file_block(file.key, block_index)

        read_cached = partial(self._file_blocks.read_block, file.key, FILE_BLOCK_BYTES, load_block)

        async def read_block(offset: int) -> memoryview:
            if offset % FILE_BLOCK_BYTES == 0 and offset + FILE_BLOCK_BYTES < file.stop:
                spawn_task(read_cached(offset + FILE_BLOCK_BYTES))
            return await read_cached(offset)

        async def send_file(source: OpenRequest) -> None:
            window, size = SendWindow(source.connection.get_socket()), file.stop - file.offset
            move = source.abort_connection if MOVABLE_HEADER in source.request.headers else None
            client = source.connection.client
            with self._downloads.register_download(window, size, move, client) as set_window:
                await source.stream_range(head, file, read_block, idle_timeout_seconds, set_window)

        if self._shared_requests.has_request(request_id):
            await self._shared_requests.send_file(request_id, send_file)
        else:
            await send_file(self._get_request(request_id))

    def _get_request(self, request_id: int) -> OpenRequest:
        if (request := self._requests.get(request_id)) is None:
            raise UnavailableError("the client has closed its connection")
        return request

    def _report_delay(self, delay_seconds: float) -> None:
        spawn_task(self._node.record_queue_delay(delay_seconds))

    def _start_connection(
        self, accepted: socket.socket, source_host: str, queue_seconds: float
    ) -> None:
        http_protocol = _HttpProtocol(
            self._server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            max_field_size=MAX_HEAD_BYTES,
            read_bufsize=READ_BUFFER_BYTES,
        )
        PublicConnection(
            self._registry,
            accepted,
            source_host,
            queue_seconds,
            self._tls_context,
            http_protocol,
            OVERSIZED_HEAD_RESPONSE,
        ).start_handshake()

    async def _forward_request(self, request: web.BaseRequest) -> web.StreamResponse:
        connection, is_last = _get_connection(request), True
        is_chunked = "Transfer-Encoding" in request.headers
        connection.begin_request(None if is_chunked else request.content_length or 0)
        request_id = next(self._request_ids)
        source = self._requests[request_id] = OpenRequest(request, connection)
        try:
            if connection.client != ANONYMOUS:
                await connection.get_account().acquire(0)
            answer = await self._call_node(request_id, source)
            if (response := source.streamed_response) is None:
                assert answer is not None
                response = web.Response(
                    status=answer.status, headers=answer.headers, body=answer.body or None
                )
            is_last = (answer is not None and answer.is_last) or (
                # In each of these cases, the start of the next request is unknown.
                is_chunked
                or source.expects_continue
                or "Upgrade" in request.headers
                or request.method == "CONNECT"
            )
            if is_last:
                response.force_close()
            return response
        finally:
            del self._requests[request_id]
            connection.end_request(is_last)

    async def _call_node(self, request_id: int, source: OpenRequest) -> Response | None:
        request, connection = source.request, source.connection
        try:
            check_head_limits(request)
        except ApiError as error:
            # The node does not charge this request, so the next one costs a handshake.
            body = msgspec.json.encode(error.to_problem())
            return Response(error.code.status, [("Content-Type", PROBLEM_MEDIA_TYPE)], body, True)
        head = RequestHead(
            request_id,
            request.method,
            request.rel_url.raw_path_qs,
            [(str(name), value) for name, value in request.headers.items()],
            connection.client,
            connection.request_count == 1,
            connection.queue_seconds,
            connection.answered_at,
        )
        forward_request = partial(self._shared_requests.forward_request, source=source)
        try:
            return await self._held_requests.fetch_response(head, forward_request)
        except ApiError:
            # The node has ended. Any status would claim to know whether the request took effect.
            source.abort_connection()
            raise asyncio.CancelledError from None


def _get_connection(request: web.BaseRequest) -> PublicConnection:
    """Cancels the handler if the connection is lost, as aiohttp is about to."""
    transport = request.transport
    if transport is None or transport.is_closing():
        raise asyncio.CancelledError
    assert isinstance(transport, TlsTransport) and isinstance(transport.owner, PublicConnection)
    return transport.owner


class _HttpProtocol(web.RequestHandler):
    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """Log a malformed request or an unexpected exception, and return a problem document."""
        super().handle_error(request, status, exc, message)
        if status != ErrorCode.INVALID_REQUEST.status:
            return create_internal_error_response()
        response = create_problem_response(InvalidInputError(f"malformed HTTP request: {message}"))
        response.force_close()
        return response


def _encode_oversized_head_response() -> bytes:
    detail = (
        f"the request line and headers exceed {MAX_HEAD_BYTES} bytes, or arrived in more than "
        f"{MAX_HEAD_READ_COUNT} parts"
    )
    body = msgspec.json.encode(InvalidInputError(detail).to_problem())
    return (
        f"HTTP/1.1 400 Bad Request\r\nContent-Type: {PROBLEM_MEDIA_TYPE}\r\n"
        f"Content-Length: {len(body)}\r\nConnection: close\r\n\r\n"
    ).encode() + body


OVERSIZED_HEAD_RESPONSE = _encode_oversized_head_response()
