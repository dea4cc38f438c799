"""The public port's socket, TLS and HTTP server."""

import asyncio
import socket
import ssl
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.http import HttpVersion11, RawRequestMessage

from petrel.metadata import records
from petrel.protocol.errors import PROBLEM_MEDIA_TYPE, ApiError, ErrorCode, InvalidInputError
from petrel.rpc.addresses import create_listening_socket
from petrel.server.config import (
    PUBLIC_CERTIFICATE_FILE,
    PUBLIC_KEY_FILE,
    ConfigError,
    NodeDirectory,
)
from petrel.server.http.admission import EXPECTS_CONTINUE, SCHEDULER, STORE
from petrel.server.http.responses import create_problem_response
from petrel.server.listener.acceptor import Acceptor
from petrel.server.listener.connection import MAX_HEAD_BYTES, MAX_HEAD_READ_COUNT, PublicConnection
from petrel.server.listener.registry import ConnectionRegistry

LISTEN_BACKLOG = 4096
# Below the size of one TLS read, so that a waiting upload buffers one chunk instead of three.
READ_BUFFER_BYTES = 2**16
# Otherwise the kernel takes up to 4 MiB of each download that nobody reads.
MAX_UNSENT_BYTES = 2**18
# The number in <linux/tcp.h>. conda-forge builds Python on older headers, which lack it.
TCP_NOTSENT_LOWAT = 25


class PublicListener:
    """`record_queue_delay` takes the seconds for which a socket has waited for its handshake."""

    def __init__(
        self,
        directory: NodeDirectory,
        application: web.Application,
        record_queue_delay: Callable[[float], None],
    ) -> None:
        self._record_queue_delay = record_queue_delay
        self._directory = directory
        self._tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        # The SDK resumes no session, and the tickets would lengthen every handshake.
        self._tls_context.num_tickets = 0
        store, node_count = application[STORE], directory.config.first_membership.node_count
        self._registry = ConnectionRegistry(
            application[SCHEDULER],
            lambda: store.snapshot.count_records(records.SITES) // node_count,
        )
        self._runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=0.5)

    async def start(self) -> Coroutine[Any, Any, None]:
        """Return the loop that serves the port until it is cancelled.

        Raises OSError if the certificate cannot be read or the port cannot be bound.
        """
        path, config = self._directory.path, self._directory.config
        self._tls_context.load_cert_chain(path / PUBLIC_CERTIFICATE_FILE, path / PUBLIC_KEY_FILE)
        if config.tls_group:
            try:
                self._tls_context.set_ecdh_curve(config.tls_group)
            except ValueError as error:
                raise ConfigError(f"tls_group in node.toml is invalid: {error}") from error
        await self._runner.setup()
        assert self._runner.server is not None
        _defer_expectations(self._runner.server)
        address = (config.bind_host, config.nodes[config.node_index].public_port)
        listening_socket = create_listening_socket(*address, LISTEN_BACKLOG)
        listening_socket.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
        acceptor = Acceptor(
            listening_socket, self._registry, self._start_connection, self._record_queue_delay
        )
        return acceptor.run()

    async def stop(self) -> None:
        """Give active requests half a second, and close every connection."""
        await self._runner.cleanup()

    def _start_connection(
        self, accepted: socket.socket, address: str, queue_seconds: float
    ) -> None:
        assert self._runner.server is not None
        http_protocol = _HttpProtocol(
            self._runner.server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            read_bufsize=READ_BUFFER_BYTES,
        )
        PublicConnection(
            self._registry,
            accepted,
            address,
            queue_seconds,
            self._tls_context,
            http_protocol,
            OVERSIZED_HEAD_RESPONSE,
        ).start_handshake()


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
        error: ApiError
        if status == ErrorCode.INVALID_REQUEST.status:
            error = InvalidInputError(f"malformed HTTP request: {message}")
        else:
            error = ApiError(ErrorCode.INTERNAL_ERROR, "unexpected error; see the node's log")
        response = create_problem_response(error)
        response.force_close()
        return response


def _defer_expectations(server: web.Server) -> None:
    """Hide `Expect` from the router, which would send 100 Continue before any check."""
    create_request = server.request_factory

    def create_request_without_expect(message: RawRequestMessage, *args: Any) -> web.BaseRequest:
        if "Expect" not in message.headers:
            return create_request(message, *args)
        headers = message.headers.copy()
        expectations = [value.lower() for value in headers.popall("Expect")]
        request = create_request(message._replace(headers=type(message.headers)(headers)), *args)
        request[EXPECTS_CONTINUE] = (
            "100-continue" in expectations and message.version == HttpVersion11
        )
        return request

    server.request_factory = create_request_without_expect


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
