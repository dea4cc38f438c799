"""The operator's declaration that silent nodes are lost.

A node without a quorum cannot know which tokens are revoked, so the declaration uses the peer
port, and a node's own certificate authorizes it.
"""

import asyncio
from collections.abc import Sequence

import msgspec

from petrel.protocol.errors import UnavailableError
from petrel.rpc.handshake import create_client_context
from petrel.server.config import NodeDirectory
from petrel.server.peer.connection import Connection, Payload
from petrel.server.peer.methods import DECLARE_LOST


async def send_loss_declaration(directory: NodeDirectory, node_indices: Sequence[int]) -> str:
    """Tell the node of `directory`, and return its status sentence. Raises ApiError."""
    address = directory.config.nodes[directory.config.node_index]
    try:
        async with asyncio.timeout(DECLARE_LOST.timeout_seconds):
            _, connection = await asyncio.get_running_loop().create_connection(
                lambda: Connection(_refuse_request),
                address.host,
                address.peer_port,
                ssl=create_client_context(directory.peer_certificates),
            )
            try:
                request = msgspec.msgpack.encode(node_indices)
                reply, _ = await connection.send_request(DECLARE_LOST.id, request, ())
            finally:
                connection.close()
    except OSError as error:
        raise UnavailableError(
            f"the node of {directory.path} does not answer at {address.host}:{address.peer_port}: "
            f"{error!r}"
        ) from error
    return msgspec.msgpack.decode(reply, type=DECLARE_LOST.reply_type)


async def _refuse_request(method_id: int, *_: memoryview) -> tuple[bytes, Payload]:
    raise UnavailableError(f"this client does not serve method {method_id}")
