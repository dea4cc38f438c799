"""Typed calls to other nodes, over one control and one bulk connection to each."""

import asyncio
import socket
import ssl
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from typing import Any

import msgspec
from aiohappyeyeballs import start_connection

from petrel.protocol.errors import IncompatibleError, UnavailableError
from petrel.rpc import handshake
from petrel.rpc.acceptor import PeerAcceptor
from petrel.rpc.addresses import NodeAddress, PeerCertificates
from petrel.rpc.channel import VersionMismatchError, open_channel
from petrel.rpc.connection import Connection, Dispatcher, Payload
from petrel.rpc.methods import Method, Reply, Request
from petrel.rpc.node_list import NodeRegistry

CONNECT_TIMEOUT_SECONDS = 3.0

Handler = Callable[[Request, memoryview], Awaitable[tuple[Reply, Payload]]]


class PeerTimeoutError(UnavailableError):
    """A call got no reply within its method's timeout."""


class PeerTransport:
    """Node `node_index` is its own peer; calls to it skip the network."""

    def __init__(
        self, node_index: int, registry: NodeRegistry, certificates: PeerCertificates
    ) -> None:
        self.node_index = node_index
        self.registry = registry
        self.protocol_versions: dict[int, int | None] = {node_index: handshake.PROTOCOL_VERSION}
        """The result of the last connection to each node; None if it failed."""
        self._client_context = handshake.create_client_context(certificates)
        self._server_context = handshake.create_server_context(certificates)
        self._handlers: dict[int, tuple[Method[Any, Any], Handler[Any, Any]]] = {}
        self._connections: dict[tuple[int, bool], Connection] = {}

    def register_exchange(
        self, method: Method[Request, Reply], handler: Handler[Request, Reply]
    ) -> None:
        """Register a handler that takes and returns a payload."""
        if method.id in self._handlers:
            raise ValueError(f"method ID {method.id} is registered twice")
        self._handlers[method.id] = (method, handler)

    def register_call(
        self, method: Method[Request, Reply], handler: Callable[[Request], Awaitable[Reply]]
    ) -> None:
        async def handle_without_payload(request: Request, _: memoryview) -> tuple[Reply, Payload]:
            return await handler(request), ()

        self.register_exchange(method, handle_without_payload)

    async def call(
        self,
        node_index: int,
        method: Method[Request, Reply],
        request: Request,
        payload: Payload = (),
    ) -> Reply:
        return (await self.exchange(node_index, method, request, payload))[0]

    async def exchange(
        self,
        node_index: int,
        method: Method[Request, Reply],
        request: Request,
        payload: Payload = (),
    ) -> tuple[Reply, memoryview]:
        """Return the reply and its payload. Raises ApiError; the peer may still run the request."""
        try:
            async with asyncio.timeout(method.timeout_seconds):
                if node_index == self.node_index:
                    handler = self._handlers[method.id][1]
                    reply, parts = await handler(request, memoryview(b"".join(payload)))
                    return reply, memoryview(b"".join(parts))
                connection = self._connections.get((node_index, method.is_bulk))
                if connection is None or not connection.is_open:
                    raise self._create_unreachable_error(node_index)
                return await _send_request(connection, method, request, payload)
        except TimeoutError:
            raise PeerTimeoutError(
                f"node {node_index} did not answer method {method.id} in {method.timeout_seconds} s"
            ) from None

    def start_server(self, bind_host: str) -> PeerAcceptor:
        return PeerAcceptor(
            (bind_host, self.registry.node_list.addresses[self.node_index].peer_port),
            self._server_context,
            lambda channel: Connection(channel, self._dispatch_request),
        )

    async def connect_node(
        self, node_index: int, cleanup: ExitStack
    ) -> tuple[Connection, Connection]:
        """Return the control and the bulk connection, which `cleanup` closes. Raises OSError."""
        address = self.registry.node_list.addresses[node_index]
        for is_bulk in (True, False):
            try:
                connection = await open_connection(
                    address.host, address.peer_port, self._client_context, self._dispatch_request
                )
            except VersionMismatchError as error:
                self.protocol_versions[node_index] = error.protocol_version
                raise
            except OSError:
                self.protocol_versions[node_index] = None
                raise
            self.protocol_versions[node_index] = handshake.PROTOCOL_VERSION
            cleanup.callback(connection.close)
            self._connections[node_index, is_bulk] = connection
        return self._connections[node_index, False], self._connections[node_index, True]

    def _create_unreachable_error(self, node_index: int) -> UnavailableError:
        version = self.protocol_versions.get(node_index)
        if version in (None, handshake.PROTOCOL_VERSION):
            return UnavailableError(f"node {node_index} is unreachable")
        return IncompatibleError(
            f"node {node_index} has peer protocol version {version}; expected "
            f"{handshake.PROTOCOL_VERSION}. Install one release on every node"
        )

    async def _dispatch_request(
        self, method_id: int, message: memoryview, payload: memoryview
    ) -> tuple[bytes, Payload]:
        if method_id not in self._handlers:
            raise IncompatibleError(f"node {self.node_index} has no peer method {method_id}")
        method, handler = self._handlers[method_id]
        reply, parts = await handler(_decode_message(message, method.request_type), payload)
        return msgspec.msgpack.encode(reply), parts


async def call_once(
    address: NodeAddress,
    certificates: PeerCertificates,
    method: Method[Request, Reply],
    request: Request,
) -> Reply:
    """Call a node from a process that is not one. Raises ApiError."""
    context = handshake.create_client_context(certificates)
    try:
        with ExitStack() as cleanup:
            async with asyncio.timeout(method.timeout_seconds):
                connection = await open_connection(
                    address.host, address.peer_port, context, _refuse_request
                )
                cleanup.callback(connection.close)
                return (await _send_request(connection, method, request, ()))[0]
    except OSError as error:
        raise UnavailableError(
            f"the node does not answer at {address.host}:{address.peer_port}: {error!r}"
        ) from error


async def open_connection(
    host: str, port: int, context: ssl.SSLContext, dispatch: Dispatcher
) -> Connection:
    """Raises OSError."""
    loop = asyncio.get_running_loop()
    with ExitStack() as cleanup:
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            addresses = await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
            peer_socket = cleanup.enter_context(await start_connection(addresses))
            channel = await open_channel(peer_socket, context, host)
        cleanup.pop_all()
    _, connection = await loop.create_connection(
        lambda: Connection(channel, dispatch), sock=peer_socket
    )
    return connection


async def _send_request(
    connection: Connection, method: Method[Request, Reply], request: Request, payload: Payload
) -> tuple[Reply, memoryview]:
    encoded = msgspec.msgpack.encode(request)
    message, data = await connection.send_request(method.id, encoded, payload)
    return _decode_message(message, method.reply_type), data


def _decode_message(message: memoryview, message_type: Any) -> Any:
    try:
        return msgspec.msgpack.decode(message, type=message_type)
    except msgspec.DecodeError as error:
        raise IncompatibleError(f"a peer's message is no {message_type}: {error}") from error


async def _refuse_request(method_id: int, *_: memoryview) -> tuple[bytes, Payload]:
    raise IncompatibleError(f"this client has no peer method {method_id}")
