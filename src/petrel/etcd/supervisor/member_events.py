"""The inputs and the outputs of `member_rules.advance_member`."""

from dataclasses import dataclass
from enum import Enum, auto

from petrel.etcd.supervisor.outage_rules import Recover


class Probe(Enum):
    """A request that ends with one Event. `member_probes.py` implements each."""

    LEADER = auto()
    LIVENESS = auto()
    NODE_STATUSES = auto()
    NODE_LIST = auto()
    FIRST_COMMIT = auto()
    FIRST_COMPARISON = auto()
    PERIODIC_COMPARISON = auto()
    TIMELINE_SAMPLE = auto()
    TIMELINE_CONFIRMATION = auto()
    GENERATION_COUNTER = auto()
    ABSENCE_RECORD = auto()
    DEAD_NODES = auto()


class StopReason(Enum):
    DAMAGED = "its data is damaged"
    UNCONFIRMED = "no member confirms its data"
    STALLED = "it stays unusable beside a quorum"
    HUNG = "it answers nothing"
    NEWER_TIMELINE = "a recovery has gone ahead without it"
    BRANCHED = "its history lacks a change of the voters"
    OUTDATED_VOTERS = "its voters are outdated"
    REMOVED = "its node is removed"
    SELF_ELECTED = "it has elected itself with a partial log"
    EXCLUSION = "the cluster restarts etcd without its dead nodes"
    COPY_FAILED = "the copy of the log has failed"
    COPY_FINISHED = "the copy of the log has finished"


@dataclass(frozen=True)
class LeaderReport:
    has_leader: bool


@dataclass(frozen=True)
class LivenessReport:
    """`is_silent` requires that the node had the resources to ask, and a working disk."""

    has_answered: bool
    is_silent: bool = False
    cpu_seconds: float = 0.0


@dataclass(frozen=True)
class NodeReports:
    """`other_follower_count` is the number of other members that have a leader."""

    reply_count: int
    other_follower_count: int
    quorum_size: int
    is_peer_copying: bool = False


@dataclass(frozen=True)
class Confirmation:
    """Whether the commit is recorded, or enough peers have the same data or timeline."""

    is_confirmed: bool


@dataclass(frozen=True)
class Fault:
    """One observation that suffices to stop the member."""

    reason: StopReason
    detail: str = ""
    recovery: Recover | None = None
    """With EXCLUSION, the recovery that this node then coordinates."""


@dataclass(frozen=True)
class ProbeFailure:
    is_resource_error: bool = False
    disk_error: str | None = None


ProbeResult = LeaderReport | LivenessReport | NodeReports | Confirmation | Fault | ProbeFailure


@dataclass(frozen=True)
class Event:
    """`probe` is None if no probe has ended, and `result` if nothing was observed."""

    time: float
    probe: Probe | None = None
    result: ProbeResult | None = None


@dataclass(frozen=True)
class RunProbe:
    probe: Probe
    delay_seconds: float


@dataclass(frozen=True)
class StartServing:
    pass


@dataclass(frozen=True)
class EndOutage:
    pass


@dataclass(frozen=True)
class StopMember:
    fault: Fault
    needs_replacement: bool = False


MemberAction = RunProbe | StartServing | EndOutage | StopMember
