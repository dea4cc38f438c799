"""What supervisors send to each other."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from contextlib import aclosing
from typing import TypeVar

import msgspec

from petrel.metadata.membership.start_rules import LogState
from petrel.protocol.errors import ApiError

Reply = TypeVar("Reply")


class StatusRequest(msgspec.Struct, tag=True):
    """Returns NodeStatus. It steers timing only: no safety rule depends on it."""


class NodeStatus(msgspec.Struct):
    has_log: bool
    can_bootstrap: bool
    is_running: bool
    has_leader: bool
    is_serving: bool
    is_replacing: bool
    lost_nodes: set[int]
    sync_seconds: float


class JoinRecovery(msgspec.Struct, tag=True):
    """Stop the member and return a RecoveryReport, or None if the member has a leader."""

    recovery_id: str


class RecoveryReport(msgspec.Struct):
    log: LogState | None
    can_bootstrap: bool


class ConfirmRecovery(msgspec.Struct, tag=True):
    """Returns whether the member is still stopped and in this recovery."""

    recovery_id: str


class StartMember(msgspec.Struct, tag=True):
    """Start from the reported `log` at `term`; without a log, as a founding member."""

    recovery_id: str
    log: LogState | None
    term: int


class HashRequest(msgspec.Struct, tag=True):
    """Returns KeyHash, or None unless the member is a voter that has seen a commit."""

    revision: int


class KeyHash(msgspec.Struct, frozen=True):
    """etcd's checksum of all keys and values between two revisions."""

    revision: int
    compact_revision: int
    checksum: int


Request = StatusRequest | JoinRecovery | ConfirmRecovery | StartMember | HashRequest


class Peers:
    """Sends requests to any node, this one included."""

    def __init__(
        self, node_index: int, node_count: int, send: Callable[[int, bytes], Awaitable[bytes]]
    ) -> None:
        self.node_index = node_index
        self.node_count = node_count
        self.other_indices = [index for index in range(node_count) if index != node_index]
        self._send = send

    async def ask(self, node_index: int, request: Request, reply_type: type[Reply]) -> Reply | None:
        """Return None if the node declines or does not answer."""
        try:
            reply = await self._send(node_index, msgspec.json.encode(request))
        except ApiError:
            return None
        return None if reply == b"null" else msgspec.json.decode(reply, type=reply_type)

    def stream_replies(
        self, node_indices: Iterable[int], request: Request, reply_type: type[Reply]
    ) -> "aclosing[AsyncGenerator[tuple[int, Reply]]]":
        """Iterate over (node index, reply) in order of arrival, inside `async with`."""

        async def ask_node(node_index: int) -> tuple[int, Reply | None]:
            return node_index, await self.ask(node_index, request, reply_type)

        async def generate_replies() -> AsyncGenerator[tuple[int, Reply]]:
            tasks = [asyncio.create_task(ask_node(index)) for index in node_indices]
            try:
                for task in asyncio.as_completed(tasks):
                    node_index, reply = await task
                    if reply is not None:
                        yield node_index, reply
            finally:
                for task in tasks:
                    task.cancel()

        return aclosing(generate_replies())

    async def collect_replies(
        self, node_indices: Iterable[int], request: Request, reply_type: type[Reply]
    ) -> dict[int, Reply]:
        async with self.stream_replies(node_indices, request, reply_type) as replies:
            return {node_index: reply async for node_index, reply in replies}
