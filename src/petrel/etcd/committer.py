"""Cluster-wide group commit: under load, one etcd request has an interval's transactions.

Each request costs every member a sync and every node a watch event, whatever its size. So the
nodes forward their transactions to the *committer*, the node of etcd's leader.

Invariant: the committer decides nothing. Each transaction keeps its conditions, and its node learns
the outcome from its own mirror. A wrong, slow or second committer therefore only costs time.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable

from msgspec import Struct

from petrel.etcd.client import EtcdClient, Leadership
from petrel.etcd.commit_queue import create_commit_queue, get_batch_size
from petrel.etcd.errors import EtcdError
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.protocol.errors import ApiError, UnavailableError
from petrel.rpc.batch_queue import BatchQueue
from petrel.rpc.methods import Method
from petrel.rpc.transport import PeerTransport

MIN_TRANSACTIONS_PER_SECOND = 10
"""Below this rate in the cluster, each node sends its transactions to its own member at once."""
# A request's cost grows with the node count; journal/cluster-group-commit.md has the measurements.
INTERVAL_SECONDS_PER_NODE = 0.004
MIN_INTERVAL_SECONDS = 0.02
CONCURRENT_CALL_COUNT = 3
MAX_LEADERSHIP_AGE_SECONDS = 1.0
BYPASS_SECONDS = 3.0
"""For how long a node forwards nothing after a failed call."""


class ForwardedTransaction(Struct, frozen=True, array_like=True):
    id: int
    key_conditions: dict[str, int]
    writes: dict[str, bytes | None]


class CommitRequest(Struct, frozen=True, array_like=True):
    """`leadership` is what the sender's member follows, and so identifies its history."""

    leadership: Leadership
    transactions: list[ForwardedTransaction]


COMMIT_TRANSACTIONS = Method(90, CommitRequest, int, 1.5)
"""The reply is a revision at which etcd has evaluated all of them."""


class Committer:
    """Both sides of COMMIT_TRANSACTIONS."""

    def __init__(
        self, client: EtcdClient, peers: PeerTransport, is_member_serving: Callable[[], bool]
    ) -> None:
        self._client = client
        self._peers = peers
        self._is_member_serving = is_member_serving
        self._calls = BatchQueue(self._forward_batch, get_batch_size, CONCURRENT_CALL_COUNT)
        self._commits = create_commit_queue(client)
        self._commit_times = deque([-math.inf], MIN_TRANSACTIONS_PER_SECOND)
        self._leadership: Leadership | None = None
        self._leadership_expiry = self._bypass_end = self._interval_end = -math.inf
        self._interval_event: asyncio.Event | None = None

    @property
    def is_active(self) -> bool:
        """Whether this node should forward its transactions and reads."""
        now = _get_time()
        return now - self._commit_times[0] < 1 and now >= self._bypass_end and self._node_count > 1

    @property
    def _node_count(self) -> int:
        return len(self._peers.registry.node_list.present_nodes)

    def record_commits(self, transaction_count: int) -> None:
        """Count transactions of any node that the mirror has just applied."""
        self._commit_times.extend([_get_time()] * transaction_count)

    async def forward_transaction(self, transaction: Transaction) -> int:
        """Return a revision that has its outcome. After an EtcdError, it may still commit."""
        return await self._calls.submit_item(transaction)

    async def commit_transactions(self, request: CommitRequest) -> int:
        """Raises UnavailableError."""
        try:
            if request.leadership != await self._get_leadership():
                raise UnavailableError(f"the committer's member is not of {request.leadership}")
            await self._wait_for_interval()
            if not self._is_member_serving():
                raise UnavailableError("the committer's member does not serve")
            transactions = (
                Transaction(Snapshot(), each.key_conditions, writes=each.writes, id=each.id)
                for each in request.transactions
            )
            outcomes = await asyncio.gather(*map(self._commits.submit_item, transactions))
        except EtcdError as error:
            raise UnavailableError(str(error)) from error
        return max(outcome.revision for outcome in outcomes)

    async def _forward_batch(self, transactions: list[Transaction]) -> list[int]:
        if _get_time() < self._bypass_end:
            raise EtcdError("the committer failed while the transaction was queued")
        forwarded = [ForwardedTransaction(t.id, t.key_conditions, t.writes) for t in transactions]
        try:
            leadership = await self._get_leadership()
            request = CommitRequest(leadership, forwarded)
            revision = await self._peers.call(leadership.node_index, COMMIT_TRANSACTIONS, request)
        except (ApiError, EtcdError) as error:
            self._bypass_end = _get_time() + BYPASS_SECONDS
            raise EtcdError(f"the committer failed: {error}") from error
        return [revision] * len(transactions)

    async def _get_leadership(self) -> Leadership:
        now = _get_time()
        if self._leadership is None or now >= self._leadership_expiry:
            self._leadership = await self._client.fetch_leadership()
            self._leadership_expiry = now + MAX_LEADERSHIP_AGE_SECONDS
        return self._leadership

    async def _wait_for_interval(self) -> None:
        """Resume all waiting calls in one iteration of the loop, so that they form one batch."""
        if (event := self._interval_event) is None:
            event = self._interval_event = asyncio.Event()
            delay_seconds = max(0, self._interval_end - _get_time())
            asyncio.get_running_loop().call_later(delay_seconds, self._start_interval, event)
        await event.wait()

    def _start_interval(self, event: asyncio.Event) -> None:
        interval_seconds = max(MIN_INTERVAL_SECONDS, INTERVAL_SECONDS_PER_NODE * self._node_count)
        self._interval_event, self._interval_end = None, _get_time() + interval_seconds
        event.set()


def _get_time() -> float:
    return asyncio.get_running_loop().time()
