"""The node's own connections: a control and a bulk connection to each peer, and the peer port."""

import socket
from contextlib import ExitStack

from petrel.protocol.errors import IncompatibleError, UnavailableError
from petrel.rpc import handshake
from petrel.rpc.acceptor import PeerAcceptor, SocketServer
from petrel.rpc.addresses import PeerCertificates
from petrel.rpc.channel import Channel, VersionMismatchError
from petrel.rpc.client import PeerClient, open_connection
from petrel.rpc.connection import Connection, start_connection
from petrel.rpc.methods import ConnectionKind
from petrel.rpc.node_list import NodeRegistry

WATCHED_KINDS = (ConnectionKind.BULK, ConnectionKind.CONTROL)


class PeerTransport(PeerClient):
    def __init__(
        self, node_index: int, registry: NodeRegistry, certificates: PeerCertificates
    ) -> None:
        super().__init__(node_index, certificates)
        self.registry = registry
        self.protocol_versions: dict[int, int | None] = {node_index: handshake.PROTOCOL_VERSION}
        """The result of the last connection to each node; None if it failed."""
        self.register_call = self.handlers.register_call
        self.register_exchange = self.handlers.register_exchange
        self.serve_fragment_socket: SocketServer = self._serve_own_socket
        """A node replaces it with the function that passes the socket to a byte worker."""
        self._server_context = handshake.create_server_context(certificates)
        self._connections: dict[tuple[int, ConnectionKind], Connection] = {}

    def start_server(self, bind_host: str) -> PeerAcceptor:
        async def serve_socket(accepted: socket.socket, channel: Channel) -> None:
            serve = (
                self._serve_own_socket
                if channel.kind in WATCHED_KINDS
                else self.serve_fragment_socket
            )
            await serve(accepted, channel)

        port = self.registry.node_list.addresses[self.node_index].peer_port
        return PeerAcceptor((bind_host, port), self._server_context, serve_socket)

    async def connect_node(
        self, node_index: int, cleanup: ExitStack
    ) -> tuple[Connection, Connection]:
        """Return the control and the bulk connection, which `cleanup` closes. Raises OSError."""
        address = self.registry.node_list.addresses[node_index]
        for kind in WATCHED_KINDS:
            try:
                connection = await open_connection(
                    address.host, address.peer_port, self._client_context, kind
                )
            except VersionMismatchError as error:
                self.protocol_versions[node_index] = error.protocol_version
                raise
            except OSError:
                self.protocol_versions[node_index] = None
                raise
            self.protocol_versions[node_index] = handshake.PROTOCOL_VERSION
            cleanup.callback(connection.close)
            self._connections[node_index, kind] = connection
        bulk, control = (self._connections[node_index, kind] for kind in WATCHED_KINDS)
        return control, bulk

    async def _serve_own_socket(self, accepted: socket.socket, channel: Channel) -> None:
        await start_connection(accepted, channel, self.handlers.dispatch_request)

    async def _get_connection(self, node_index: int, kind: ConnectionKind) -> Connection:
        if kind not in WATCHED_KINDS:
            return await super()._get_connection(node_index, kind)
        connection = self._connections.get((node_index, kind))
        if connection is None or not connection.is_open:
            raise self._create_unreachable_error(node_index)
        return connection

    def _create_unreachable_error(self, node_index: int) -> UnavailableError:
        version = self.protocol_versions.get(node_index)
        if version in (None, handshake.PROTOCOL_VERSION):
            return UnavailableError(f"node {node_index} is unreachable")
        return IncompatibleError(
            f"node {node_index} has peer protocol version {version}; expected "
            f"{handshake.PROTOCOL_VERSION}. Install one release on every node"
        )
