"""Pure rules for starting a member whose disk may be older than what it acknowledged.

A member starts in one of two ways. After a *barrier*, a write that the other members committed
while it was stopped, no commit depends on its disk. Without a quorum, a *recovery* stops all
members, collects their logs, and starts a set that cannot elect a leader that lacks a commit.
"""

import random
from collections.abc import Iterable, Mapping, Set
from typing import NamedTuple

from petrel.etcd.supervisor.timelines import get_first_term, get_timeline_number
from petrel.rpc.node_list import NodeList

# More than the candidacies that can fail in a row while one leader keeps its quorum.
TERMS_PER_LOG_INDEX = 100
# Once every node has this many failed starts, their counts identify no faulty node.
SHUFFLE_FAILURE_COUNT = 3


class LogState(NamedTuple):
    """The end of a Raft log and the member's term. Tuple order is Raft's order of logs."""

    last_term: int
    last_index: int
    current_term: int


class RecoveryPlan(NamedTuple):
    """Start `node_indices` at `term`, which no earlier leader can have had."""

    node_indices: tuple[int, ...]
    term: int


class StartGate(NamedTuple):
    """Which permissions to start are still valid. Never stored, so no disk can replay one.

    A recovery relies on every reporter staying stopped unless its plan names it. So each of its
    steps revokes earlier recoveries, and every barrier that began before that step.
    """

    generation: int = 0
    recovery_id: str | None = None

    def join_recovery(self, recovery_id: str) -> "StartGate":
        return self._replace(generation=self.generation + 1, recovery_id=recovery_id)

    def confirm_recovery(self, recovery_id: str) -> "StartGate | None":
        """Return None if the member has started or joined another recovery since its report.

        Once all reporters confirm, there was an instant at which all were stopped and in this
        recovery. Those instants order concurrent recoveries without any stored ballot.
        """
        return self.join_recovery(recovery_id) if self.is_in_recovery(recovery_id) else None

    def is_in_recovery(self, recovery_id: str) -> bool:
        return self.recovery_id == recovery_id

    def is_barrier_valid(self, generation: int) -> bool:
        """`generation` is the gate's value from before the barrier was sent."""
        return self.generation == generation

    def record_start(self) -> "StartGate":
        return self._replace(generation=self.generation + 1, recovery_id=None)


def get_quorum_size(node_count: int) -> int:
    return node_count // 2 + 1


def list_unreachable_nodes(
    voters: Set[int], reporters: Set[int], lost_nodes: Set[int]
) -> list[int]:
    return sorted(voters - reporters - lost_nodes)


def get_restart_term(barrier_term: int, barrier_index: int, may_have_candidate: bool) -> int:
    """Return the lowest term in which a member may restart after its barrier.

    An old disk has forgotten votes and entries. A candidate from before the barrier could count a
    forgotten vote together with a new one, and win without a commit or as a second leader. So
    unless every node has denied being a candidate, the member skips all terms in use, those of
    earlier restarts included. That costs an election.
    """
    if not may_have_candidate:
        return 0
    first_term = get_first_term(get_timeline_number(barrier_term))
    return max(barrier_term + 1, first_term + TERMS_PER_LOG_INDEX * barrier_index)


def has_current_voters(commit_index: int, node_list: NodeList) -> bool:
    """Whether a log has every completed change of the voters.

    A member counts votes by the voters in its own log. With older ones, a few members that a
    barrier has passed could still be a quorum among themselves.
    """
    return commit_index >= node_list.log_index


def rank_logs(logs: Mapping[int, LogState | None]) -> list[int]:
    """Return the nodes that have a log, from the highest log to the lowest."""
    present_logs = {index: log for index, log in logs.items() if log is not None}
    return sorted(present_logs, key=present_logs.__getitem__, reverse=True)


def demote_failing_nodes(
    logs: Mapping[int, LogState],
    failure_counts: Mapping[int, int],
    kept_count: int,
    seed: str | None,
) -> list[int]:
    """Order the nodes by their failed starts, except that the `kept_count` highest logs stay first.

    `logs` is ordered from the highest to the lowest. Equal logs can stand in for each other.

    That order soon omits any single node, but it is periodic and can miss a set of several. So if
    all nodes keep failing, a `seed` determines the order.
    """
    ranking = sorted(logs, key=lambda index: failure_counts.get(index, 0))
    lowest_count = min((failure_counts.get(index, 0) for index in logs), default=0)
    if seed is not None and lowest_count >= SHUFFLE_FAILURE_COUNT:
        random.Random(seed).shuffle(ranking)
    kept_nodes = sorted(ranking, key=lambda index: logs[index][:2], reverse=True)[:kept_count]
    return kept_nodes + [index for index in ranking if index not in kept_nodes]


def needs_pending_log(node_list: NodeList, logs: Mapping[int, LogState | None]) -> bool:
    """Return whether a recovery must wait for the pending node's log, or for its declaration.

    Without that log, a quorum of the other nodes starts. On an even N, etcd's quorum may be one
    smaller, and can then omit any one member. So the two highest logs must have every commit.
    """
    pending_node = node_list.pending_node
    if pending_node is None or len(node_list.voters) % 2 or logs.get(pending_node):
        return False
    highest_ends = sorted(log[:2] for log in logs.values() if log)[-2:]
    return len(set(highest_ends)) > 1


def plan_recovery(
    voters: Set[int],
    logs: Mapping[int, LogState | None],
    lost_nodes: Set[int],
    pending_node: int | None = None,
    failure_counts: Mapping[int, int] | None = None,
    seed: str = "",
    learners: Set[int] = frozenset(),
) -> RecoveryPlan | None:
    """Choose the members to start, or return None to wait. `logs` has one entry per reporter.

    Of the quorum that acknowledged a commit, f disks may have forgotten it, so a single silent node
    may be its only holder. With every report, a holder has the highest log. Each member of a bare
    quorum is needed for an election, so the leader's log is at least as high as that one.

    `pending_node` is one of `voters`, but may be none in etcd. A bare quorum of the others starts,
    and it adds the one vote by which its quorum may be larger. If it has no log, any node may add
    that vote, unless `needs_pending_log`.

    So any node can replace one with `failure_counts`, unless that has the only highest log. The two
    highest are needed if etcd may have one voter less and a smaller quorum.

    `learners` may or may not have been promoted, so each counts as a failed start. Only the highest
    log is then kept, because a learner shares it with the leader that proposed its promotion.
    """
    ranking, quorum_size = rank_logs(logs), get_quorum_size(len(voters))
    has_pending_log = pending_node in ranking
    ranking = demote_failing_nodes(
        {index: log for index in ranking if index != pending_node and (log := logs[index])},
        {index: (failure_counts or {}).get(index, 0) + (index in learners) for index in ranking},
        kept_count=1 if pending_node is None and (len(voters) % 2 or learners) else 2,
        seed=seed if len(voters) - quorum_size > 1 else None,
    )
    position = get_quorum_size(len(voters) - 1)
    if pending_node is not None and has_pending_log and len(ranking) >= position:
        ranking.insert(position, pending_node)
    if list_unreachable_nodes(voters, logs.keys(), lost_nodes) or len(ranking) < quorum_size:
        return None
    return _create_plan(ranking[:quorum_size], logs)


def plan_witness_recovery(
    witnesses: Set[int], logs: Mapping[int, LogState | None], failure_counts: Mapping[int, int]
) -> RecoveryPlan | None:
    """Start all `witnesses`, which are at least a quorum, so that none is needed for an election.

    No witness has forgotten an entry, so Raft's own election keeps every commit. Return None if
    they have failed to start, and `plan_recovery` has other nodes to select.
    """
    has_failed = any(failure_counts[index] for index in witnesses)
    if has_failed and not witnesses >= set(rank_logs(logs)):
        return None
    return _create_plan(witnesses, logs)


def _create_plan(node_indices: Iterable[int], logs: Mapping[int, LogState | None]) -> RecoveryPlan:
    highest_term = max(log.current_term for log in logs.values() if log)
    term = get_first_term(get_timeline_number(highest_term) + 1)
    return RecoveryPlan(tuple(sorted(node_indices)), term)
