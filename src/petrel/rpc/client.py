"""The calling side of the peer API, as far as a byte worker needs it: fragment connections."""

import asyncio
import ssl
import time
from collections.abc import KeysView, Mapping
from contextlib import ExitStack

import aiohappyeyeballs
import msgspec

from petrel.protocol.errors import UnavailableError
from petrel.protocol.tcp_info import TcpInfo
from petrel.rpc import handshake
from petrel.rpc.addresses import NodeAddress, PeerCertificates
from petrel.rpc.channel import open_channel
from petrel.rpc.connection import Connection, Payload, start_connection
from petrel.rpc.dispatch import MethodTable, decode_message
from petrel.rpc.methods import ConnectionKind, Method, Reply, Request
from petrel.rpc.resolver import resolve_host
from petrel.rpc.tasks import spawn_task, translate_defects

CONNECT_TIMEOUT_SECONDS = 3.0
SUSPENSION_SECONDS = 10.0
FRAGMENT_ACK_TIMEOUT_SECONDS = 10.0
"""A firewall can drop one connection, but a burst also delays its packets by seconds."""


class PeerTimeoutError(UnavailableError):
    """A call got no reply within its method's timeout."""


class PeerClient:
    """Node `node_index` is its own peer: calls to it go to `handlers`, without the network.

    A fragment connection is opened on first use, and again after its loss, because the worker at
    its other end may be replaced while that node stays reachable.
    """

    def __init__(self, node_index: int, certificates: PeerCertificates) -> None:
        self.node_index = node_index
        self.handlers = MethodTable()
        self.omitted_holders: frozenset[int] = frozenset()
        """In a byte worker: the nodes that stay suspended for as long as the node says."""
        self._client_context = handshake.create_client_context(certificates)
        self._addresses: Mapping[int, NodeAddress] = {}
        self._fragment_connections: dict[int, asyncio.Task[Connection]] = {}
        self._suspended_until: dict[int, float] = {}

    def set_reachable_nodes(self, addresses: Mapping[int, NodeAddress]) -> None:
        """Fail the calls on the fragment connections to all other nodes."""
        self._addresses = addresses
        for node_index in self._fragment_connections.keys() - addresses.keys():
            self._fragment_connections.pop(node_index).add_done_callback(_close_connection)

    def list_reachable_nodes(self) -> KeysView[int]:
        return self._addresses.keys()

    def read_fragment_tcp_info(self, node_index: int) -> TcpInfo:
        """Return the defaults if no fragment connection to `node_index` is open."""
        opening = self._fragment_connections.get(node_index)
        if opening is None or not opening.done() or opening.cancelled() or opening.exception():
            return TcpInfo()
        return opening.result().read_tcp_info()

    def suspend_node(self, node_index: int) -> None:
        """Avoid a node that was slow or failed to store data, where others suffice."""
        self._suspended_until[node_index] = time.monotonic() + SUSPENSION_SECONDS

    def is_suspended(self, node_index: int) -> bool:
        is_omitted = node_index in self.omitted_holders
        return is_omitted or time.monotonic() < self._suspended_until.get(node_index, 0)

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
        started_at, connection = time.monotonic(), None
        try:
            async with asyncio.timeout(method.timeout_seconds):
                if node_index == self.node_index:
                    handler = self.handlers.get_handler(method)
                    with translate_defects(f"method {method.id}"):  # As a remote call does.
                        reply, parts = await handler(request, memoryview(b"".join(payload)))
                    return reply, memoryview(b"".join(parts))
                connection = await self._get_connection(node_index, method.connection_kind)
                return await send_request(connection, method, request, payload)
        except TimeoutError:
            # The failure detector watches the connections of the other kinds.
            is_unwatched = method.connection_kind is ConnectionKind.FRAGMENTS
            if is_unwatched and connection is not None and connection.received_at < started_at:
                connection.close()
            raise PeerTimeoutError(
                f"node {node_index} did not answer method {method.id} in {method.timeout_seconds} s"
            ) from None

    async def _get_connection(self, node_index: int, kind: ConnectionKind) -> Connection:
        """Raises UnavailableError."""
        if node_index not in self._addresses:
            raise UnavailableError(f"node {node_index} is unreachable")
        return await asyncio.shield(self._open_connection(node_index, kind))

    def open_fragment_connections(self) -> None:
        """Otherwise the first burst would wait for a handshake per worker and peer."""
        for node_index in self._addresses.keys() - {self.node_index}:
            self._open_connection(node_index, ConnectionKind.FRAGMENTS)

    def _open_connection(self, node_index: int, kind: ConnectionKind) -> asyncio.Task[Connection]:
        opening = self._fragment_connections.get(node_index)
        if opening is None or (
            opening.done() and (opening.exception() or not opening.result().is_open)
        ):
            opening = spawn_task(self._connect_node(node_index, kind))
            self._fragment_connections[node_index] = opening
        return opening

    async def _connect_node(self, node_index: int, kind: ConnectionKind) -> Connection:
        try:
            address = self._addresses[node_index]
            connection = await open_connection(
                address.host, address.peer_port, self._client_context, kind
            )
            connection.set_ack_timeout(FRAGMENT_ACK_TIMEOUT_SECONDS)
            return connection
        except (KeyError, OSError) as error:
            raise UnavailableError(f"node {node_index} is unreachable: {error!r}") from error


def _close_connection(opening: asyncio.Task[Connection]) -> None:
    if not opening.cancelled() and opening.exception() is None:
        opening.result().close()


async def call_once(
    address: NodeAddress,
    certificates: PeerCertificates,
    method: Method[Request, Reply],
    request: Request,
) -> Reply:
    """Call a node from a process that is not one. Raises ApiError.

    The caller has no other node to try, so the connection may take all of the method's timeout.
    """
    context = handshake.create_client_context(certificates)
    try:
        with ExitStack() as cleanup:
            async with asyncio.timeout(method.timeout_seconds):
                connection = await open_connection(
                    address.host, address.peer_port, context, method.connection_kind, None
                )
                cleanup.callback(connection.close)
                return (await send_request(connection, method, request, ()))[0]
    except OSError as error:
        raise UnavailableError(
            f"the node does not answer at {address.host}:{address.peer_port}: {error!r}"
        ) from error


async def open_connection(
    host: str,
    port: int,
    context: ssl.SSLContext,
    kind: ConnectionKind,
    timeout_seconds: float | None = CONNECT_TIMEOUT_SECONDS,
) -> Connection:
    """Raises OSError. Only the side that opens a connection sends requests on it."""
    with ExitStack() as cleanup:
        async with asyncio.timeout(timeout_seconds):
            addresses = await resolve_host(host, port)
            peer_socket = cleanup.enter_context(await aiohappyeyeballs.start_connection(addresses))
            channel = await open_channel(peer_socket, context, host, kind)
        cleanup.pop_all()
    return await start_connection(peer_socket, channel, MethodTable().dispatch_request)


async def send_request(
    connection: Connection, method: Method[Request, Reply], request: Request, payload: Payload
) -> tuple[Reply, memoryview]:
    encoded = msgspec.msgpack.encode(request)
    message, data = await connection.send_request(method.id, encoded, payload)
    return decode_message(message, method.reply_type), data
