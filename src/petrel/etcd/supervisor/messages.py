"""The peer methods of the supervisors. A node declines a request by raising UnavailableError."""

import asyncio
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from contextlib import aclosing, suppress
from typing import Any, Literal, NamedTuple

import msgspec

from petrel.etcd.errors import EtcdError
from petrel.etcd.supervisor.absence_rules import AbsenceRecord, Admission
from petrel.etcd.supervisor.start_rules import LogState
from petrel.etcd.supervisor.states import MemberStatus
from petrel.etcd.supervisor.timelines import History, select_history
from petrel.protocol.errors import ApiError
from petrel.rpc.methods import Empty, Method, Reply, Request
from petrel.rpc.node_list import NodeList, NodeRegistry

TIMEOUT_SECONDS = 2.0
RECOVERY_TIMEOUT_SECONDS = 10.0
"""Of one step. Dead nodes are excluded under any load, and a repetition prolongs that outage."""
CANDIDACY_TIMEOUT_SECONDS = 1.0
SLOW_ETCD_TIMEOUT_SECONDS = 10.0
DEAD_NODE_SECONDS = 80.0
"""A node counts as dead once it has answered no status request for this long."""

CopyRole = Literal["sender", "receiver"]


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
    is_copying: bool
    is_diverged: bool
    lost_nodes: set[int]
    sync_seconds: float
    timeline: tuple[int, str]
    refusal: MemberStatus | None
    is_outdated: bool
    failed_start_count: int
    absences: AbsenceRecord
    dead_nodes: set[int]
    can_restart: bool
    """Whether the disk has the space that a start of the member needs."""
    recovery_timeout_seconds: float | None
    node_list_version: int
    is_coordinating: bool
    """Whether the node is sending the requests of a recovery."""
    silent_nodes: set[int]
    settings_revision: int = 0
    """That of the settings from which the node has copied `recovery_timeout_seconds`."""


class Exclusion(msgspec.Struct, frozen=True):
    """Restarts the members that serve in `timeline` without `dead_nodes`."""

    timeline: tuple[int, str]
    node_list_version: int
    dead_nodes: frozenset[int]


class JoinRecovery(msgspec.Struct):
    """Stops the member. One that has a leader declines, unless there is an `exclusion`.

    A node with another timeline or node list than that of the `exclusion` declines too.
    """

    recovery_id: str
    exclusion: Exclusion | None


class RecoveryReport(msgspec.Struct):
    log: LogState | None
    can_bootstrap: bool
    history: History
    commit_index: int
    cluster_id: int
    is_outdated: bool
    reference_position: tuple[int, int] | None
    failed_start_count: int
    """Each start without a commit counts once, and twice if the member did not keep running.

    A full disk counts once more.
    """
    absences: AbsenceRecord
    dead_nodes: set[int]
    """Empty unless the node is a witness, as `absence_rules.py` defines it."""
    may_be_learner: bool = False
    """Whether the node stopped before it knew that its member was promoted."""


class ConfirmRecovery(msgspec.Struct):
    """Returns whether the member is still stopped, in this recovery, and has not diverged.

    The node must also know no other node list than the recovery's. `history` leads to
    `last_term`, the term of the highest log's last entry. The node syncs `admissions`.
    """

    recovery_id: str
    history: History
    last_term: int
    node_list_version: int
    admissions: list[Admission]


class StartMember(msgspec.Struct):
    """Start from the reported `log` at `term`; without a log, as a founding member.

    The entries of `log` up to `commit_index` are known to be committed. `cluster_id` is None
    in a first start. `member_id` is needed only with BLANK_LOG. If that node has no voter, its
    start fails, so that the next recovery prefers another node.
    """

    recovery_id: str
    log: LogState | None
    term: int
    history: History
    commit_index: int
    cluster_id: int | None
    member_id: int | None = None
    copy_role: CopyRole | None = None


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
JOIN_RECOVERY = Method(54, JoinRecovery, RecoveryReport, RECOVERY_TIMEOUT_SECONDS)
CONFIRM_RECOVERY = Method(55, ConfirmRecovery, bool, RECOVERY_TIMEOUT_SECONDS)
START_MEMBER = Method(56, StartMember, bool, RECOVERY_TIMEOUT_SECONDS)
SYNC_NODE_LIST = Method(57, NodeList, bool, TIMEOUT_SECONDS)
"""Replies, once the node has synced this list or a later one, whether its member serves."""
CALL_BACK = Method(48, int, bool, TIMEOUT_SECONDS)
"""Declined unless the node with that index answers a status request."""
SYNC_ADMISSION = Method(49, Admission, bool, TIMEOUT_SECONDS)
"""Declined unless the member serves in the admission's timeline."""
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

    def __init__(
        self,
        node_index: int,
        registry: NodeRegistry,
        call: PeerCall,
        list_serving_nodes: Callable[[], Iterable[int]] = tuple,
    ) -> None:
        self.node_index = node_index
        self.registry = registry
        self._call = call
        self._list_serving_nodes = list_serving_nodes
        self._silent_since: dict[int, float] = {}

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
            if method.id == GET_STATUS.id:
                self._silent_since.setdefault(node_index, time.monotonic())
            return None
        self._silent_since.pop(node_index, None)
        return reply

    def find_silent_nodes(self) -> set[int]:
        """Return the voters that have not answered since a failed status request."""
        return self._silent_since.keys() & self.voters

    def find_dead_nodes(self) -> set[int]:
        latest_time = time.monotonic() - DEAD_NODE_SECONDS
        return {i for i in self.find_silent_nodes() if self._silent_since[i] <= latest_time}

    async def probe_suspected_nodes(self) -> None:
        """Update the silent nodes. A healthy cluster needs no request for that."""
        suspected_nodes = self.voters.difference(self._list_serving_nodes(), [self.node_index])
        await self.collect_replies(suspected_nodes | self.find_silent_nodes(), GET_STATUS, Empty())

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

    async def may_have_candidate(self, absent_nodes: set[int]) -> bool:
        """Return False only if every other node is absent, or denies that it is a candidate."""
        node_indices = set(self.other_indices) - absent_nodes
        with suppress(TimeoutError):
            async with asyncio.timeout(CANDIDACY_TIMEOUT_SECONDS):
                replies = await self.collect_replies(node_indices, GET_CANDIDACY, Empty())
                return any(replies.get(index, True) for index in node_indices)
        return True

    async def fetch_history(self, node_index: int, term: int) -> History | None:
        """Return the history that leads to `term`, from `node_index` or else from any node."""
        for node_indices in ([node_index], self.other_indices):
            replies = await self.collect_replies(node_indices, GET_HISTORY, Empty())
            if (history := select_history(replies.values(), term)) is not None:
                return history
        return None
