"""How a method of the peer API is described, and the methods of the failure detector.

Method IDs are unique across this module, `etcd/supervisor/messages.py` and `server/methods/`.
"""

from dataclasses import dataclass
from enum import Enum
from typing import Generic, NamedTuple, TypeVar

from msgspec import Struct

from petrel.rpc.node_list import NodeList

Request = TypeVar("Request")
Reply = TypeVar("Reply")


class ConnectionKind(bytes, Enum):
    """Each kind has its own connection, so that large payloads do not delay other calls."""

    CONTROL = b"C"
    BULK = b"B"
    FRAGMENTS = b"F"
    """A byte worker of the other node serves it."""


@dataclass(frozen=True)
class Method(Generic[Request, Reply]):
    id: int
    request_type: type[Request]
    reply_type: type[Reply]
    timeout_seconds: float
    connection_kind: ConnectionKind = ConnectionKind.CONTROL


class Empty(Struct, frozen=True):
    pass


class LinkQuality(NamedTuple):
    """Of a node's links to its nearest quorum. `queue_seconds` is the excess over their minimum."""

    round_trip_seconds: float = 0
    queue_seconds: float = 0
    outage_count: int = 0


class CpuSupply(NamedTuple):
    """Nodes with equal `pool_id` run on the same CPUs of one machine, under equal quotas."""

    available_cores: float = 0
    pool_id: int = 0
    core_count: int = 0


class NodeStatus(Struct, frozen=True, array_like=True):
    """`is_operational`: the node reaches the quorum and has a current storage epoch.

    `is_ready`: it also has the latest teacher, and reaches enough operational nodes. On an even
    number of nodes that can be half of them, unlike for `reaches_majority`.
    """

    node_index: int
    is_operational: bool
    is_ready: bool
    usable_bytes: int
    has_slow_disk: bool = False
    is_diverged: bool = False
    waiting_upload_count: int = 0
    node_list_version: int = 1
    has_storage_fault: bool = False
    has_hung_disk: bool = False
    """One kind of storage fault: calls that need the disk would never be answered."""
    has_failed_step: bool = False
    has_slow_link: bool = False
    has_slow_cpu: bool = False
    reaches_majority: bool = True
    link: LinkQuality = LinkQuality()
    cpu: CpuSupply = CpuSupply()
    round_trip_seconds: float | None = None
    """In a request: the last measurement of the link between its sender and its receiver."""
    sent_at: float = 0
    """On the node's own monotonic clock."""
    peer_sent_times: dict[int, float] = {}
    """The `sent_at` of the last status of each peer."""
    upload_queue_seconds: float = 0
    """The estimated wait of a new upload for its admission."""
    loop_lag_seconds: float = 0
    """The recent lateness of the node's event loop."""

    @property
    def is_slow(self) -> bool:
        return self.has_slow_disk or self.has_slow_link or self.has_slow_cpu

    @property
    def is_impaired(self) -> bool:
        """Unlike the loss of the quorum, which affects all nodes, this is a reason to avoid one."""
        return self.is_slow or self.has_storage_fault

    @property
    def is_fit(self) -> bool:
        """Whether the node's disk, link and CPU can do a share of the work without delaying it."""
        return self.is_operational and not self.is_impaired

    @property
    def withdrawal_cause(self) -> str | None:
        """Why the node serves no site, and the calls to it are failed, although it is reachable."""
        return "hung disk" if self.has_hung_disk else "slow link" if self.has_slow_link else None

    def is_equivalent(self, other: "NodeStatus") -> bool:
        """Whether only the measurements differ, and neither disk or both are full."""
        has_same_list = self.node_list_version == other.node_list_version
        return has_same_list and self._get_flags() == other._get_flags()

    def _get_flags(self) -> tuple[bool, ...]:
        is_full = self.usable_bytes == 0
        faults = self.has_slow_disk, self.is_diverged, self.has_storage_fault, self.has_failed_step
        states = self.is_operational, self.is_ready, self.reaches_majority
        return *states, self.has_hung_disk, self.has_slow_link, self.has_slow_cpu, is_full, *faults


EXCHANGE_STATUS = Method(2, NodeStatus, NodeStatus, 2)
PROBE_BULK_CONNECTION = Method(3, Empty, Empty, 10, ConnectionKind.BULK)
EXCHANGE_NODE_LIST = Method(58, NodeList, NodeList, 2)
"""Both nodes keep the newer list."""
