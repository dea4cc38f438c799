"""One task's view of the peers."""

from dataclasses import replace
from typing import Any

import msgspec

from petrel.rpc.connection import Payload
from petrel.rpc.dispatch import MethodTable, decode_message
from petrel.rpc.methods import Method, Reply, Request
from petrel.rpc.peers import Peers


class TaskCall(msgspec.Struct, frozen=True, array_like=True):
    task: str
    method_id: int
    message: bytes


CALL_TASK = Method(200, TaskCall, bytes, 0)
"""It has the timeout and the connection of the method that it carries."""


class TaskPeers(Peers):
    """A proxy of `peers`. A method that is registered here reaches the same task on each node.

    Any other method reaches the node's own handler. The default task uses `peers` itself.
    """

    def __init__(self, peers: Peers, task: str) -> None:
        self._peers = peers
        self._task = task
        self.handlers = MethodTable()
        self.register_call = self.handlers.register_call
        self.register_exchange = self.handlers.register_exchange

    def __getattr__(self, name: str) -> Any:
        return getattr(self._peers, name)

    async def exchange(
        self,
        node_index: int,
        method: Method[Request, Reply],
        request: Request,
        payload: Payload = (),
    ) -> tuple[Reply, memoryview]:
        if not self.handlers.has_handler(method):
            return await self._peers.exchange(node_index, method, request, payload)
        envelope = replace(
            CALL_TASK,
            timeout_seconds=method.timeout_seconds,
            connection_kind=method.connection_kind,
        )
        call = TaskCall(self._task, method.id, msgspec.msgpack.encode(request))
        reply, data = await self._peers.exchange(node_index, envelope, call, payload)
        return decode_message(memoryview(reply), method.reply_type), data
