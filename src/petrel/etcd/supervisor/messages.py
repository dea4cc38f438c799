"""The peer methods of the supervisors. A node declines a request by raising UnavailableError."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from contextlib import aclosing, suppress
from typing import Any, NamedTuple

import msgspec

from petrel.etcd.errors import EtcdError
from petrel.etcd.supervisor.start_rules import LogState
from petrel.etcd.supervisor.states import MemberStatus
from petrel.etcd.supervisor.timelines import History, select_history
from petrel.protocol.errors import ApiError
from petrel.rpc.methods import Empty, Method, Reply, Request
from petrel.rpc.node_list import NodeList, NodeRegistry

TIMEOUT_SECONDS = 2.0
CANDIDACY_TIMEOUT_SECONDS = 1.0
SLOW_ETCD_TIMEOUT_SECONDS = 10.0


class SupervisorStatus(msgspec.Struct):
    """`timeline` is the number and the recovery ID of the newest timeline that the node knows.

    `refusal` is why the last recovery did not go ahead, if this node coordinated it.
    """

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
    refusal: MemberStatus | None
    is_outdated: bool
    failed_start_count: int


class RecoveryReport(msgspec.Struct):
    log: LogState | None
    can_bootstrap: bool
    history: History
    commit_index: int
    cluster_id: int
    is_outdated: bool
    witnessed_position: tuple[int, int] | None
    failed_start_count: int
    """Each start without a commit counts once, and twice if the member did not keep running."""


class ConfirmRecovery(msgspec.Struct):
    """Returns whether the member is still stopped, in this recovery, and has not diverged.

    The node must also know no other node list than the recovery's. `history` leads to
    `last_term`, the term of the highest log's last entry.
    """

    recovery_id: str
    history: History
    last_term: int
    node_list_version: int


class StartMember(msgspec.Struct):
    """Start from the reported `log` at `term`; without a log, as a founding member.

    The entries of `log` up to `commit_index` are known to be committed. `cluster_id` is None
    in a first start. `member_id` is needed only with BLANK_LOG.
    """

    recovery_id: str
    log: LogState | None
    term: int
    history: History
    commit_index: int
    cluster_id: int | None
    member_id: int | None = None


class KeyHash(msgspec.Struct, frozen=True):
    """etcd's checksum of all keys and values between two revisions."""

    revision: int
    compact_revision: int
    checksum: int


class EtcdCall(msgspec.Struct):
    method: str
    request: dict[str, Any]


GET_STATUS = Method(50, Empty, SupervisorStatus, TIMEOUT_SECONDS)
"""No rule for starting a member depends on it."""
GET_CANDIDACY = Method(51, Empty, bool, TIMEOUT_SECONDS)
"""Replies whether the member may be a candidate now: it runs, and follows no leader."""
GET_HISTORY = Method(52, Empty, History, TIMEOUT_SECONDS)
GET_HASH = Method(53, int, KeyHash, TIMEOUT_SECONDS)
"""Takes a revision. Declined unless the member is a voter that reaches a quorum.

The reply has an earlier revision only if the member's quorum has not committed that one.
"""
JOIN_RECOVERY = Method(54, str, RecoveryReport, TIMEOUT_SECONDS)
"""Takes a recovery ID, and stops the member. Declined if the member has a leader."""
CONFIRM_RECOVERY = Method(55, ConfirmRecovery, bool, TIMEOUT_SECONDS)
START_MEMBER = Method(56, StartMember, bool, TIMEOUT_SECONDS)
SYNC_NODE_LIST = Method(57, NodeList, bool, TIMEOUT_SECONDS)
"""Replies, once the node has synced this list or a later one, whether its member serves."""
CALL_ETCD = Method(59, EtcdCall, dict[str, Any], TIMEOUT_SECONDS + 0.5)
"""Passes a request to the node's member, whose client port listens on loopback only."""
CALL_SLOW_ETCD = Method(62, EtcdCall, dict[str, Any], SLOW_ETCD_TIMEOUT_SECONDS + 0.5)
"""The same, for a quorum that needs a slow disk."""

PeerCall = Callable[[int, Method[Any, Any], Any], Awaitable[Any]]
"""Calls a node's handler of a method, or raises ApiError within a few seconds."""


class RemoteMember(NamedTuple):
    """The member of another node."""

    call_peer: PeerCall
    node_index: int
    peer_method: Method[EtcdCall, dict[str, Any]] = CALL_ETCD

    async def call(self, method: str, request: dict[str, Any]) -> dict[str, Any]:
        try:
            reply = await self.call_peer(
                self.node_index, self.peer_method, EtcdCall(method, request)
            )
        except ApiError as error:
            raise EtcdError(error.detail) from error
        return dict(reply)


class SupervisorPeers:
    """Sends requests to any node, this one included."""

    def __init__(self, node_index: int, registry: NodeRegistry, call: PeerCall) -> None:
        self.node_index = node_index
        self.registry = registry
        self._call = call

    @property
    def voters(self) -> frozenset[int]:
        return self.registry.node_list.voters

    @property
    def node_count(self) -> int:
        return len(self.voters)

    @property
    def other_indices(self) -> list[int]:
        return sorted(self.voters - {self.node_index})

    async def send_request(
        self, node_index: int, method: Method[Request, Reply], request: Request
    ) -> Reply | None:
        """Return None if the node declines or does not answer."""
        try:
            reply: Reply = await self._call(node_index, method, request)
        except ApiError:
            return None
        return reply

    def stream_replies(
        self, node_indices: Iterable[int], method: Method[Request, Reply], request: Request
    ) -> "aclosing[AsyncGenerator[tuple[int, Reply]]]":
        """Iterate over (node index, reply) in order of arrival, inside `async with`."""

        async def request_reply(node_index: int) -> tuple[int, Reply | None]:
            return node_index, await self.send_request(node_index, method, request)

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
        self, node_indices: Iterable[int], method: Method[Request, Reply], request: Request
    ) -> dict[int, Reply]:
        async with self.stream_replies(node_indices, method, request) as replies:
            return {node_index: reply async for node_index, reply in replies}

    async def may_have_candidate(self) -> bool:
        """Return False only if every other node denies that its member is a candidate."""
        with suppress(TimeoutError):
            async with asyncio.timeout(CANDIDACY_TIMEOUT_SECONDS):
                replies = await self.collect_replies(self.other_indices, GET_CANDIDACY, Empty())
                return any(replies.get(index, True) for index in self.other_indices)
        return True

    async def fetch_history(self, node_index: int, term: int) -> History | None:
        """Return the history that leads to `term`, from `node_index` or else from any node."""
        for node_indices in ([node_index], self.other_indices):
            replies = await self.collect_replies(node_indices, GET_HISTORY, Empty())
            if (history := select_history(replies.values(), term)) is not None:
                return history
        return None
