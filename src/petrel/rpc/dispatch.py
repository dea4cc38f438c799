"""The serving side of the peer API: finding a request's handler, and decoding messages."""

from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from petrel.protocol.errors import IncompatibleError
from petrel.rpc.connection import Payload
from petrel.rpc.methods import Method, Reply, Request

Handler = Callable[[Request, memoryview], Awaitable[tuple[Reply, Payload]]]


class MethodTable:
    def __init__(self) -> None:
        self._handlers: dict[int, tuple[Method[Any, Any], Handler[Any, Any]]] = {}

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

    def has_handler(self, method: Method[Any, Any]) -> bool:
        return method.id in self._handlers

    def get_handler(self, method: Method[Request, Reply]) -> Handler[Request, Reply]:
        return self._handlers[method.id][1]

    async def dispatch_request(
        self, method_id: int, message: memoryview, payload: memoryview
    ) -> tuple[bytes, Payload]:
        if method_id not in self._handlers:
            raise IncompatibleError(f"the peer has no method {method_id}")
        method, handler = self._handlers[method_id]
        reply, parts = await handler(decode_message(message, method.request_type), payload)
        return msgspec.msgpack.encode(reply), parts


def decode_message(message: memoryview, message_type: Any) -> Any:
    try:
        return msgspec.msgpack.decode(message, type=message_type)
    except msgspec.DecodeError as error:
        raise IncompatibleError(f"a peer's message is no {message_type}: {error}") from error
