"""What supervisors send to each other."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Set
from contextlib import aclosing, suppress
from typing import TypeVar

import msgspec

from petrel.etcd.supervisor.start_rules import LogState
from petrel.etcd.supervisor.timelines import History, select_history
from petrel.protocol.errors import ApiError

CANDIDACY_TIMEOUT_SECONDS = 1.0

Reply = TypeVar("Reply")


class StatusRequest(msgspec.Struct, tag=True):
    """Returns SupervisorStatus. No rule for starting a member depends on it."""


class SupervisorStatus(msgspec.Struct):
    """`timeline` is the number and the recovery ID of the newest timeline that the node knows."""

    has_log: bool
    can_bootstrap: bool
    is_running: bool
    has_leader: bool
    is_serving: bool
    is_replacing: bool
    is_diverged: bool
    lost_nodes: set[int]
    sync_seconds: float
    timeline: tuple[int, str]


class CandidacyRequest(msgspec.Struct, tag=True):
    """Returns whether the member may be a candidate now: it runs, and follows no leader."""


class HistoryRequest(msgspec.Struct, tag=True):
    """Returns the node's History."""


class JoinRecovery(msgspec.Struct, tag=True):
    """Stop the member and return a RecoveryReport, or None if the member has a leader."""

    recovery_id: str


class RecoveryReport(msgspec.Struct):
    log: LogState | None
    can_bootstrap: bool
    history: History


class ConfirmRecovery(msgspec.Struct, tag=True):
    """Returns whether the member is still stopped, in this recovery, and has not diverged.

    `history` leads to `last_term`, the term of the highest log's last entry.
    """

    recovery_id: str
    history: History
    last_term: int


class StartMember(msgspec.Struct, tag=True):
    """Start from the reported `log` at `term`; without a log, as a founding member."""

    recovery_id: str
    log: LogState | None
    term: int
    history: History


class HashRequest(msgspec.Struct, tag=True):
    """Returns KeyHash, or None unless the member is a voter that reaches a quorum.

    The reply has an earlier revision only if the member's quorum has not committed `revision`.
    """

    revision: int


class KeyHash(msgspec.Struct, frozen=True):
    """etcd's checksum of all keys and values between two revisions."""

    revision: int
    compact_revision: int
    checksum: int


Request = (
    StatusRequest
    | CandidacyRequest
    | HistoryRequest
    | JoinRecovery
    | ConfirmRecovery
    | StartMember
    | HashRequest
)


class SupervisorPeers:
    """Sends requests to any node, this one included."""

    def __init__(
        self, node_index: int, voters: Set[int], send: Callable[[int, bytes], Awaitable[bytes]]
    ) -> None:
        self.node_index = node_index
        self.voters = voters
        self.node_count = len(voters)
        self.other_indices = sorted(voters - {node_index})
        self._send = send

    async def send_request(
        self, node_index: int, request: Request, reply_type: type[Reply]
    ) -> Reply | None:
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

        async def request_reply(node_index: int) -> tuple[int, Reply | None]:
            return node_index, await self.send_request(node_index, request, reply_type)

        async def generate_replies() -> AsyncGenerator[tuple[int, Reply]]:
            tasks = [asyncio.create_task(request_reply(index)) for index in node_indices]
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

    async def may_have_candidate(self) -> bool:
        """Return False only if every other node denies that its member is a candidate."""
        with suppress(TimeoutError):
            async with asyncio.timeout(CANDIDACY_TIMEOUT_SECONDS):
                replies = await self.collect_replies(self.other_indices, CandidacyRequest(), bool)
                return any(replies.get(index, True) for index in self.other_indices)
        return True

    async def fetch_history(self, node_index: int, term: int) -> History | None:
        """Return the history that leads to `term`, from `node_index` or else from any node."""
        for node_indices in ([node_index], self.other_indices):
            replies = await self.collect_replies(node_indices, HistoryRequest(), History)
            if (history := select_history(replies.values(), term)) is not None:
                return history
        return None
