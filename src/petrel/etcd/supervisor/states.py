"""The states of a node's etcd member, and their sentences for operators."""

from dataclasses import dataclass
from enum import Enum


class MemberState(Enum):
    """A value is the state's sentence, without its full stop; `{}` takes the detail."""

    LOCATING_BINARY = "The node is locating the etcd executable"
    WAITING_FOR_LOCK = "The node is waiting for the lock on its etcd directory"
    CONTACTING_PEERS = "The node is contacting the other nodes"
    WAITING_FOR_FIRST_START = "The first start needs all nodes, and nodes {} do not answer"
    WAITING_FOR_NEWEST_DATA = (
        "There is no quorum, and nodes {} do not answer and may hold the newest data: start them "
        "or, if their disks are gone, run `petrel node declare-lost`"
    )
    WAITING_FOR_QUORUM = "There is no quorum: {}"
    WAITING_FOR_ELECTION = "The other etcd members are electing a leader"
    WAITING_FOR_BARRIER = "The etcd member waits for a write by the others: {}"
    WAITING_FOR_CHANGE = "The etcd member waits until node {} has joined or left"
    WAITING_FOR_PENDING_NODE = (
        "There is no quorum, and node {} is joining or leaving, but reports no etcd data: start it "
        "with its data or, if that is gone, stop it and run `petrel node declare-lost` for it"
    )
    WAITING_FOR_CHANGED_LOG = (
        "No node has data from after the last change of the nodes {}; see 'Disks from before a "
        "change of the nodes' in docs/recovery.md"
    )
    WAITING_FOR_CURRENT_DATA = (
        "The data directories of nodes {} are copies, and may lack commits: start the newer nodes, "
        "return to the newer directories or, if there are none, run `petrel node declare-lost` for "
        "these nodes. See 'Copies of data directories' in docs/recovery.md"
    )
    COMPARING_LOGS = "The nodes are comparing their etcd logs"
    JOINING = "The node is joining the etcd cluster as a new member"
    COPYING_LOG = "The etcd members are copying the log to those that have none"
    STARTING = "The etcd member is starting"
    LEADERLESS = "The etcd member is running, but cannot reach a quorum"
    COMPARING_DATA = "The etcd member is comparing its data with the other members"
    COMPARING_HISTORY = "The etcd member is comparing its history with the other members"
    SERVING = "The etcd member is serving"
    STOPPED = "The etcd member has stopped: {}"
    CANNOT_START = "The etcd member cannot start: {}"
    CANNOT_RECORD_START = "The etcd member cannot record its start: {}"
    CANNOT_RECOVER = "The etcd member cannot take part in a recovery: {}"
    DISK_FAILED = "The node does not answer the others, because it cannot use its disk: {}"
    REMOVED = (
        "Node {} was removed from the cluster, and serves nothing. Stop it and erase its directory"
    )
    DIVERGED = (
        "This node holds commits that the cluster lacks: {}. It keeps them and serves nothing; "
        "see 'Diverged nodes' in docs/recovery.md"
    )


@dataclass(frozen=True)
class MemberStatus:
    state: MemberState
    detail: str = ""
    corruption_reason: str | None = None
    """Why the local data is unusable."""

    def format_message(self) -> str:
        suffix = f" (here, {self.corruption_reason})" if self.corruption_reason else ""
        return f"{self.state.value.format(self.detail)}{suffix}."
