"""The pure state machine of a stopped member without a quorum: when it coordinates a recovery.

It reads statuses, which may be stale, and timers. Both only keep recoveries rare and apart:
`recovery_rules.py` decides whether one is safe.
"""

from dataclasses import dataclass, replace

from petrel.etcd.supervisor.absence_rules import find_absent_nodes, find_dead_nodes
from petrel.etcd.supervisor.declarations import select_current_nodes
from petrel.etcd.supervisor.messages import Exclusion, SupervisorStatus
from petrel.etcd.supervisor.rollback_rules import has_quorum_without
from petrel.etcd.supervisor.start_rules import get_quorum_size, list_unreachable_nodes
from petrel.etcd.supervisor.states import MemberState, MemberStatus
from petrel.rpc.node_list import NodeList

GRACE_PERIOD_SECONDS = 10.0
COPY_GRACE_PERIOD_SECONDS = 30.0
"""Members that copy a log have longer election timeouts."""
RETRY_DELAY_SECONDS = 2.0
MAX_BACKOFF_FACTOR = 8
MAX_BLANK_FAILURE_COUNT = 2
"""One failed start of a blank member can be due to a wrong member ID, which a retry corrects."""
NODE_LIST_DELAY_SECONDS = 1.0
"""Lets nodes that an old disk does not know reach it with their node list, before it recovers."""
EXCLUSION_CHECKS_PER_RANK = 3
"""Two witnesses can find an exclusion due one check apart, and either may then wait for another."""


@dataclass(frozen=True)
class OutageState:
    created_at: float
    possible_since: float | None = None
    """Since when nothing blocks a recovery."""
    quorum_since: float | None = None
    """Since when a quorum with current disks answers."""


@dataclass(frozen=True)
class OutageEvent:
    """`statuses` are of the voters of `node_list`, include `node_index` and show no leader."""

    time: float
    node_index: int
    node_list: NodeList
    statuses: dict[int, SupervisorStatus]
    recovery_count: int
    last_report_time: float


@dataclass(frozen=True)
class Recover:
    node_indices: list[int]
    lost_nodes: set[int]
    exclusion: Exclusion | None = None


def advance_outage(
    state: OutageState, event: OutageEvent
) -> tuple[OutageState, Recover | MemberStatus]:
    """Return the recovery to coordinate, or why the node waits."""
    statuses, now, voters = event.statuses, event.time, event.node_list.voters
    if len(select_current_nodes(statuses)) < get_quorum_size(len(voters)):
        state = replace(state, quorum_since=None)
    elif state.quorum_since is None:
        state = replace(state, quorum_since=now)
    lost_nodes = collect_lost_nodes(statuses)
    if _has_timed_out(state, event):
        lost_nodes |= voters - statuses.keys()
    if blocking_reason := get_blocking_reason(event.node_list, statuses, lost_nodes):
        return replace(state, possible_since=None), blocking_reason
    is_first_start = all(status.can_bootstrap for status in statuses.values())
    if not is_first_start and now < state.created_at + NODE_LIST_DELAY_SECONDS:
        return state, MemberStatus(MemberState.CONTACTING_PEERS)
    possible_since = now if state.possible_since is None else state.possible_since
    waited_seconds = now - max(possible_since, event.last_report_time)
    lost_nodes -= {index for index, status in statuses.items() if status.is_diverged}
    action = _find_delay(event, waited_seconds) or Recover(list(statuses), lost_nodes)
    return replace(state, possible_since=possible_since), action


def describe_recovery(statuses: dict[int, SupervisorStatus]) -> MemberStatus:
    refusals = (status.refusal for status in statuses.values() if status.refusal)
    return next(refusals, MemberStatus(MemberState.COMPARING_LOGS))


def plan_exclusion(
    node_index: int, node_list: NodeList, statuses: dict[int, SupervisorStatus]
) -> tuple[Recover, int] | None:
    """Return the recovery that restarts the serving cluster without its dead nodes, if one is due.

    The second value is the number of further checks for which `node_index` first waits. The witness
    with the lowest index goes first, but it may reach fewer nodes than this one.
    """
    if node_index not in statuses or node_list.pending_node is not None:
        return None
    timeline = statuses[node_index].timeline
    participants = {
        index: status
        for index, status in statuses.items()
        if (status.timeline, status.node_list_version) == (timeline, node_list.version)
    }
    witnesses = [i for i, s in participants.items() if s.is_serving and s.can_restart]
    if node_index not in witnesses or any(s.is_coordinating for s in statuses.values()):
        return None
    absent_nodes = find_absent_nodes([status.absences for status in statuses.values()])
    silent_nodes = node_list.voters - statuses.keys() - absent_nodes
    witness_reports = (statuses[index].dead_nodes for index in witnesses)
    dead_nodes = silent_nodes & find_dead_nodes(len(node_list.voters), witness_reports)
    quorum_size = get_quorum_size(len(node_list.voters))
    if not dead_nodes or not _has_connected_quorum(
        {i: statuses[i] for i in witnesses}, quorum_size
    ):
        return None
    # A lower node that is no witness now may be one at its next check, or may have just begun.
    rank = sum(i < node_index and s.can_restart for i, s in participants.items())
    # Nodes that failed together count as dead up to one check apart, and need only one exclusion.
    check_count = EXCLUSION_CHECKS_PER_RANK * rank + (dead_nodes != silent_nodes)
    exclusion = Exclusion(timeline, node_list.version, dead_nodes)
    return Recover(list(participants), set(), exclusion), check_count


def _has_connected_quorum(statuses: dict[int, SupervisorStatus], quorum_size: int) -> bool:
    """Return whether some of the nodes each reach a quorum among themselves.

    A restarted member serves only once others confirm its data, so it needs more links than one
    that keeps running.
    """

    def count_reachable_nodes(index: int) -> int:
        others = statuses.keys() - statuses[index].silent_nodes
        return sum(index not in statuses[other].silent_nodes for other in others)

    connected = {i: s for i, s in statuses.items() if count_reachable_nodes(i) >= quorum_size}
    if len(connected) == len(statuses):
        return len(connected) >= quorum_size
    return _has_connected_quorum(connected, quorum_size)


def _has_timed_out(state: OutageState, event: OutageEvent) -> bool:
    """The newest settings decide. Files of earlier releases have no revision, so all must agree."""
    if state.quorum_since is None:
        return False
    statuses = [event.statuses[index] for index in select_current_nodes(event.statuses)]
    revision = max(status.settings_revision for status in statuses)
    timeouts = (s.recovery_timeout_seconds for s in statuses if s.settings_revision == revision)
    return all(each is not None and event.time >= state.quorum_since + each for each in timeouts)


def _find_delay(event: OutageEvent, waited_seconds: float) -> MemberStatus | None:
    statuses = event.statuses
    backoff_factor = min(2 ** max(0, event.recovery_count - 1), MAX_BACKOFF_FACTOR)
    is_copying = any(status.is_copying for status in statuses.values())
    grace_seconds = COPY_GRACE_PERIOD_SECONDS if is_copying else GRACE_PERIOD_SECONDS
    is_grace_over = waited_seconds > grace_seconds * backoff_factor
    running_count = sum(status.is_running and status.has_log for status in statuses.values())
    if _find_dead_nodes(event.node_list, statuses):
        # A recovery would skip the silent nodes, but those that are only slow may be running.
        omissible_nodes = _find_omissible_nodes(event.node_list, statuses)
        running_count += len(event.node_list.voters - statuses.keys() - omissible_nodes)
    if not is_grace_over and running_count >= get_quorum_size(len(event.node_list.voters)):
        return MemberStatus(MemberState.WAITING_FOR_ELECTION)
    if any(status.is_coordinating for status in statuses.values()):
        return describe_recovery(statuses)
    # The stopped node with the lowest index goes first. It may reach fewer nodes than this one.
    coordinators = [i for i, s in statuses.items() if not s.is_running and not s.is_diverged]
    rank = sum(index < event.node_index for index in coordinators)
    is_first = rank == 0 or waited_seconds > (1 + rank) * GRACE_PERIOD_SECONDS * backoff_factor
    if is_first and event.time > event.last_report_time + RETRY_DELAY_SECONDS * backoff_factor:
        return None
    return describe_recovery(statuses)


def _find_omissible_nodes(node_list: NodeList, statuses: dict[int, SupervisorStatus]) -> set[int]:
    absent_nodes = find_absent_nodes([s.absences for s in statuses.values()], node_list.version)
    return absent_nodes | _find_dead_nodes(node_list, statuses)


def _find_dead_nodes(node_list: NodeList, statuses: dict[int, SupervisorStatus]) -> set[int]:
    witness_reports = (status.dead_nodes for status in statuses.values())
    return find_dead_nodes(len(node_list.voters), witness_reports)


def collect_lost_nodes(statuses: dict[int, SupervisorStatus]) -> set[int]:
    return set[int]().union(*(status.lost_nodes for status in statuses.values()))


def get_blocking_reason(
    node_list: NodeList, statuses: dict[int, SupervisorStatus], lost_nodes: set[int]
) -> MemberStatus | None:
    """Return why a recovery would fail, so that no member is stopped for it."""
    voters = node_list.voters
    omitted_nodes = lost_nodes | _find_omissible_nodes(node_list, statuses)
    if _find_dead_nodes(node_list, statuses):  # A quorum of witnesses needs no other node.
        omitted_nodes |= voters
    unreachable_nodes = list_unreachable_nodes(voters, statuses.keys(), omitted_nodes)
    if all(status.can_bootstrap for status in statuses.values()):
        if missing_nodes := list_unreachable_nodes(voters, statuses.keys(), set()):
            return MemberStatus(MemberState.WAITING_FOR_FIRST_START, str(missing_nodes))
        return None
    log_count = sum(status.has_log for status in statuses.values())
    empty_nodes = sorted(i for i, s in statuses.items() if not s.has_log and not s.is_diverged)
    # A node whose disk is declared lost adds its vote, without a log.
    vote_count = log_count + len(lost_nodes.intersection(empty_nodes)) if log_count else 0
    quorum_size = get_quorum_size(len(voters))
    if vote_count >= quorum_size and not unreachable_nodes:
        if reason := _describe_missing_votes(
            statuses, empty_nodes, lost_nodes, vote_count - quorum_size
        ):
            return reason
        current_nodes = select_current_nodes(statuses)
        undeclared_nodes = {i for i, s in statuses.items() if s.is_outdated} - lost_nodes
        # Without a declaration, only the logs show whether a current one covers the copies.
        is_rollback = lost_nodes - current_nodes and has_quorum_without(node_list, current_nodes)
        if undeclared_nodes and (is_rollback or not current_nodes):
            return describe_outdated_nodes(undeclared_nodes)
        return None
    if vote_count >= quorum_size:
        return MemberStatus(MemberState.WAITING_FOR_NEWEST_DATA, str(unreachable_nodes))
    unreachable_nodes = list_unreachable_nodes(voters, statuses.keys(), lost_nodes)
    unusable_nodes = sorted(index for index, status in statuses.items() if not status.has_log)
    causes = {"do not answer": unreachable_nodes, "have no usable data": unusable_nodes}
    details = " and ".join(f"nodes {nodes} {cause}" for cause, nodes in causes.items() if nodes)
    if log_count == 0 and not unreachable_nodes:
        details += "; mount the volumes, or see 'The first start' in docs/operations.md"
    elif log_count:
        details = (
            f"{details or 'the others are declared lost'}. If their data is gone for good, start "
            "them with empty disks, and run `petrel node declare-lost` for them"
        )
    return MemberStatus(
        MemberState.WAITING_FOR_QUORUM,
        f"{log_count} of the required {quorum_size} nodes have etcd data; {details}",
    )


def _describe_missing_votes(
    statuses: dict[int, SupervisorStatus],
    empty_nodes: list[int],
    lost_nodes: set[int],
    spare_count: int,
) -> MemberStatus | None:
    """A node that was lost during its rejoin has no voter, so its declaration adds no vote."""
    undeclared_nodes = [index for index in empty_nodes if index not in lost_nodes]
    failing_nodes = [
        index
        for index in empty_nodes
        if index in lost_nodes and statuses[index].failed_start_count >= MAX_BLANK_FAILURE_COUNT
    ]
    if not undeclared_nodes or len(failing_nodes) <= spare_count:
        return None
    return MemberStatus(
        MemberState.WAITING_FOR_QUORUM,
        f"the declared nodes {failing_nodes} cannot add a vote, and nodes {undeclared_nodes} have "
        "no usable data. If their data is gone for good, run `petrel node declare-lost` for nodes "
        f"{undeclared_nodes} too",
    )


def describe_outdated_nodes(node_indices: set[int]) -> MemberStatus:
    return MemberStatus(MemberState.WAITING_FOR_CURRENT_DATA, str(sorted(node_indices)))
