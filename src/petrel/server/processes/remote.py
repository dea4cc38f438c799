"""Calling the parts of another process's service as if they were local objects."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from petrel.server.processes.channel import Channel


class RemoteObject:
    """Stands for the attribute `name` of the service at the other end of `channel`.

    Cast it to that attribute's class. Only asynchronous methods can be called, with positional
    arguments, and each raises what `Channel.call` raises.
    """

    def __init__(self, channel: Channel, name: str) -> None:
        self._channel = channel
        self._name = name

    def __getattr__(self, method_name: str) -> Callable[..., Awaitable[Any]]:
        return partial(self._channel.call, _call_method, self._name, method_name)


async def _call_method(service: object, name: str, method_name: str, *args: object) -> Any:
    return await getattr(getattr(service, name), method_name)(*args)
