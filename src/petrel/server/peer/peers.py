"""Calls to other nodes, and this node's view of which of them respond.

The view affects scheduling, not safety.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from typing import Any

import msgspec
import structlog

from petrel.protocol.errors import ApiError, IncompatibleError, UnavailableError
from petrel.rpc import handshake
from petrel.rpc.addresses import NodeAddress, PeerCertificates
from petrel.server.concurrency import spawn_task
from petrel.server.peer.connection import Connection, Payload
from petrel.server.peer.methods import (
    GET_STATUS,
    PROBE_BULK_CONNECTION,
    Empty,
    Method,
    NodeStatus,
    Reply,
    Request,
)

MIN_STATUS_INTERVAL_SECONDS = 0.25
# Lengthens the interval on large clusters, where the requests would take a tenth of a core.
MAX_STATUS_REQUESTS_PER_SECOND = 40
BULK_PROBE_INTERVAL_SECONDS = 2.0
CONNECT_TIMEOUT_SECONDS = 3.0
LATE_REPLY_SECONDS = 0.02
SUSPENSION_SECONDS = 10.0

Handler = Callable[[Request, memoryview], Awaitable[tuple[Reply, Payload]]]

logger = structlog.get_logger()


class PeerTimeoutError(UnavailableError):
    """A call got no reply within its method's timeout."""


class Peers:
    """Node `node_index` is its own peer; calls to it skip the network."""

    def __init__(
        self, node_index: int, addresses: list[NodeAddress], certificates: PeerCertificates
    ) -> None:
        self.node_index = node_index
        self.statuses: dict[int, NodeStatus] = {}
        """The last status of each reachable node."""
        self.protocol_versions: dict[int, int | None] = {node_index: handshake.PROTOCOL_VERSION}
        """The result of the last connection to each node; None if it failed."""
        self._addresses = addresses
        self._client_context = handshake.create_client_context(certificates)
        self._server_context = handshake.create_server_context(certificates)
        self._handlers: dict[int, tuple[Method[Any, Any], Handler[Any, Any]]] = {}
        self._connections: dict[tuple[int, bool], Connection] = {}
        self._suspended_until: dict[int, float] = {}

    def register_exchange(
        self, method: Method[Request, Reply], handler: Handler[Request, Reply]
    ) -> None:
        """Register a handler that takes and returns a payload."""
        self._handlers[method.id] = (method, handler)

    def register_call(
        self, method: Method[Request, Reply], handler: Callable[[Request], Awaitable[Reply]]
    ) -> None:
        async def handle_without_payload(request: Request, _: memoryview) -> tuple[Reply, Payload]:
            return await handler(request), ()

        self.register_exchange(method, handle_without_payload)

    async def run(self, bind_host: str) -> None:
        server = await asyncio.get_running_loop().create_server(
            lambda: Connection(self._dispatch_request),
            bind_host,
            self._addresses[self.node_index].peer_port,
            ssl=self._server_context,
        )
        try:
            await asyncio.gather(*map(self._monitor_node, range(len(self._addresses))))
        finally:
            server.close()

    async def wait_for_upgrade(self) -> None:
        """Return once a node of this version serves, or no node of an older version responds."""
        logged_reason = None
        while not self.list_operational_nodes():
            reason = handshake.describe_pending_upgrade(self.protocol_versions)
            if reason is None and len(self.protocol_versions) == len(self._addresses):
                return
            if reason not in (None, logged_reason):
                logger.warning("upgrade pending", reason=reason)
            logged_reason = reason
            await asyncio.sleep(LATE_REPLY_SECONDS)

    def list_operational_nodes(self) -> list[int]:
        return sorted(index for index, status in self.statuses.items() if status.is_operational)

    def list_writable_nodes(self) -> list[int]:
        return [i for i in self.list_operational_nodes() if self.statuses[i].usable_bytes > 0]

    def get_coordinator(self) -> int | None:
        """Return the lowest healthy index. Nodes whose views differ may both coordinate.

        Only a ready node reaches enough others to publish, so one that is not must not hold
        the role while the others defer to it.
        """

        def get_rank(index: int) -> tuple[bool, bool, bool]:
            status = self.statuses[index]
            return bool(status.reason), status.has_slow_disk, status.usable_bytes == 0

        return min(self.list_operational_nodes(), key=get_rank, default=None)

    def suspend_node(self, node_index: int) -> None:
        """Avoid a node that was slow or failed to store data, where others suffice."""
        self._suspended_until[node_index] = time.monotonic() + SUSPENSION_SECONDS

    def is_suspended(self, node_index: int) -> bool:
        return time.monotonic() < self._suspended_until.get(node_index, 0)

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
                encoded = msgspec.msgpack.encode(request)
                message, data = await connection.send_request(method.id, encoded, payload)
        except TimeoutError:
            raise PeerTimeoutError(
                f"node {node_index} did not answer method {method.id} in {method.timeout_seconds} s"
            ) from None
        return msgspec.msgpack.decode(message, type=method.reply_type), data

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
        request = msgspec.msgpack.decode(message, type=method.request_type)
        reply, parts = await handler(request, payload)
        return msgspec.msgpack.encode(reply), parts

    async def _monitor_node(self, node_index: int) -> None:
        """Keep the node's status current. A missed status fails every pending call to it."""
        interval_seconds = max(
            MIN_STATUS_INTERVAL_SECONDS, len(self._addresses) / MAX_STATUS_REQUESTS_PER_SECOND
        )
        while True:
            with suppress(ApiError, OSError), ExitStack() as cleanup:
                connections = await self._connect(node_index, cleanup)
                if connections and connections[0].is_open:
                    cleanup.callback(spawn_task(self._monitor_bulk_connection(node_index)).cancel)
                while all(connection.is_open for connection in connections):
                    status = await self._request_status(node_index, GET_STATUS)
                    if status.node_index != node_index:
                        logger.error("wrong peer", expected=node_index, actual=status.node_index)
                        break
                    self.statuses[node_index] = status
                    await asyncio.sleep(interval_seconds)
            if self.statuses.pop(node_index, None):
                logger.warning("peer unreachable", peer=node_index)
            await asyncio.sleep(interval_seconds)

    async def _monitor_bulk_connection(self, node_index: int) -> None:
        """Close the bulk connection if it stalls while the other one still answers."""
        connection = self._connections[node_index, True]
        with suppress(ApiError):
            while True:
                await asyncio.sleep(BULK_PROBE_INTERVAL_SECONDS)
                await self._request_status(node_index, PROBE_BULK_CONNECTION)
        if connection.is_open:
            logger.warning("bulk connection stalled", peer=node_index)
            connection.close()

    async def _request_status(
        self, node_index: int, method: Method[Empty, NodeStatus]
    ) -> NodeStatus:
        """Raise ApiError once the method's connection has been silent for a whole timeout."""
        connection = self._connections.get((node_index, method.is_bulk))
        while connection is not None:
            received_bytes = connection.total_received_bytes
            try:
                return await self.call(node_index, method, Empty())
            except PeerTimeoutError:
                # If this node stalled, its timers fire before it reads the replies that wait.
                await asyncio.sleep(LATE_REPLY_SECONDS)
                if connection.total_received_bytes == received_bytes:
                    raise
        return await self.call(node_index, method, Empty())

    async def _connect(self, node_index: int, cleanup: ExitStack) -> list[Connection]:
        if node_index == self.node_index:
            return []
        address = self._addresses[node_index]
        for is_bulk in (True, False):
            try:
                async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                    _, connection = await asyncio.get_running_loop().create_connection(
                        lambda: Connection(self._dispatch_request),
                        address.host,
                        address.peer_port,
                        ssl=self._client_context,
                    )
            except OSError:
                self.protocol_versions[node_index] = None
                raise
            self.protocol_versions[node_index] = connection.protocol_version
            cleanup.callback(connection.close)
            self._connections[node_index, is_bulk] = connection
        return [self._connections[node_index, is_bulk] for is_bulk in (True, False)]
