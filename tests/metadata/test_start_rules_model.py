"""Exhaustive checks of the real start rules, against an abstract Raft.

A log is an integer: the number of commits that it contains. Any majority of running members can
elect the one with the highest log and commit an entry. If that log lacks a commit, it is lost.
"""

from functools import cache
from itertools import combinations, combinations_with_replacement, permutations
from typing import NamedTuple

import pytest

from petrel.etcd.supervisor.start_rules import (
    LogState,
    RecoveryPlan,
    StartGate,
    get_quorum_size,
    plan_recovery,
    rank_logs,
)
from petrel.placement.membership import get_fault_tolerance
from tests.metadata.state_search import InvariantError, explore_states, replace_item


class Node(NamedTuple):
    """`roles` has one entry per recovery: None, a Report, or the requests that are pending."""

    log: int | None
    is_running: bool
    gate: StartGate
    barrier: str | None
    is_faulty: bool
    roles: tuple


class Report(NamedTuple):
    log: int | None


class StartModel:
    """Any number of crashes, up to f faulty disks at a time, and any message order.

    A state is (commit count, nodes). Nodes are interchangeable, so a state keeps them sorted.
    """

    def __init__(
        self,
        node_count,
        recovery_count,
        max_commit_count,
        has_barriers,
        gate=StartGate,
        plan=plan_recovery,
    ):
        self.node_count = node_count
        self.recovery_count = recovery_count
        self.max_commit_count = max_commit_count
        self.has_barriers = has_barriers
        self.gate = gate
        self.plan = plan

    def explore(self):
        node = Node(0, True, self.gate(), None, False, (None,) * self.recovery_count)
        return explore_states([(0, (node,) * self.node_count)], self.list_successors)

    def list_successors(self, state):
        commit_count, nodes = state
        for successor in self.list_commits(commit_count, nodes):
            yield "commit", (commit_count + 1, tuple(sorted(successor, key=hash)))
        for index, node in enumerate(nodes):
            for action, changed_node in self.list_node_actions(commit_count, nodes, node):
                for successor in self.list_decisions(replace_item(nodes, index, changed_node)):
                    yield action, (commit_count, tuple(sorted(successor, key=hash)))

    def list_commits(self, commit_count, nodes):
        running_indices = [index for index, node in enumerate(nodes) if node.is_running]
        for quorum in combinations(running_indices, get_quorum_size(self.node_count)):
            if max(nodes[index].log for index in quorum) < commit_count:
                raise InvariantError(f"members {quorum} of {nodes} lose a commit")
            if commit_count < self.max_commit_count:
                yield [
                    node._replace(log=commit_count + 1, is_faulty=False)
                    if index in quorum
                    else node._replace(barrier=node.barrier and "committed")
                    for index, node in enumerate(nodes)
                ]

    def list_node_actions(self, commit_count, nodes, node):
        yield "crash", Node(node.log, False, self.gate(), None, node.is_faulty, node.roles)
        faulty_count = sum(other.is_faulty for other in nodes)
        if node.is_faulty or faulty_count < get_fault_tolerance(self.node_count):
            for log in (None, *range(commit_count)):
                yield f"set log to {log}", Node(log, False, self.gate(), None, True, node.roles)
        if self.has_barriers and not node.is_running and node.barrier is None:
            yield "send barrier", node._replace(barrier="sent")
        if node.barrier in self.get_barrier_states():
            yield "restart", self.start_node(node)
        for number, role in enumerate(node.roles):
            recovery_id = str(number)
            is_decided = any(type(other.roles[number]) is tuple for other in nodes)
            if role is None and not is_decided:
                joined_node = self.set_gate(node, node.gate.join_recovery(recovery_id))
                roles = replace_item(node.roles, number, Report(node.log))
                yield f"join {number}", joined_node._replace(is_running=False, roles=roles)
            elif is_decided and role:
                next_node = node._replace(roles=replace_item(node.roles, number, role[1:]))
                if role[0] == "confirm":
                    if gate := node.gate.confirm_recovery(recovery_id):
                        yield f"confirm {number}", self.set_gate(next_node, gate)
                elif node.gate.is_in_recovery(recovery_id) and not any(
                    "confirm" in other.roles[number] for other in nodes
                ):
                    yield f"start {number}", self.start_node(next_node)

    def get_barrier_states(self):
        return ("committed",)

    def list_decisions(self, nodes):
        """Yield `nodes`, and the result of each plan that the reports allow, for any tie-break."""
        yield nodes
        for number in range(self.recovery_count):
            roles = tuple(node.roles[number] for node in nodes)
            for new_roles in plan_roles(self.plan, roles):
                yield [
                    node._replace(roles=replace_item(node.roles, number, role))
                    for node, role in zip(nodes, new_roles, strict=True)
                ]

    def set_gate(self, node, gate):
        """Barriers are sent at generation 0; resetting it keeps the state space finite."""
        barrier = node.barrier if gate.is_barrier_valid(0) else None
        return node._replace(gate=self.gate(0, gate.recovery_id), barrier=barrier)

    def start_node(self, node):
        gate = self.gate(0, node.gate.record_start().recovery_id)
        return node._replace(log=node.log or 0, is_running=True, gate=gate, barrier=None)


@cache
def plan_roles(plan_function, roles):
    logs = [
        (index, None if role.log is None else LogState(1, role.log, 1))
        for index, role in enumerate(roles)
        if isinstance(role, Report)
    ]
    voters = set(range(len(roles)))
    plans = {plan_function(voters, dict(order), set()) for order in permutations(logs)}
    return [
        [
            ("confirm",) * (role is not None) + ("start",) * (index in plan.node_indices)
            for index, role in enumerate(roles)
        ]
        for plan in plans - {None}
    ]


ONE_RECOVERY = {"node_count": 3, "recovery_count": 1, "max_commit_count": 2, "has_barriers": True}
TWO_RECOVERIES = {
    "node_count": 3,
    "recovery_count": 2,
    "max_commit_count": 1,
    "has_barriers": False,
}


@pytest.mark.parametrize("bounds", [ONE_RECOVERY, TWO_RECOVERIES])
def test_no_interleaving_loses_a_commit(bounds):
    states = StartModel(**bounds).explore()
    assert any(
        any(node.is_faulty and node.is_running for node in nodes)
        and all(role == () for node in nodes for role in node.roles)
        for _, nodes in states
    )


class ModelWithoutBarrier(StartModel):
    def get_barrier_states(self):
        return ("sent", "committed")


class GateThatKeepsBarriers(StartGate):
    def is_barrier_valid(self, generation):
        return True


class GateThatKeepsBarriersAtConfirmation(StartGate):
    def confirm_recovery(self, recovery_id):
        return self if self.is_in_recovery(recovery_id) else None


class GateThatAlwaysConfirms(StartGate):
    def confirm_recovery(self, recovery_id):
        return super().confirm_recovery(recovery_id) or self


def plan_all_reporters(voters, logs, lost_nodes):
    plan = plan_recovery(voters, logs, lost_nodes)
    return plan and RecoveryPlan(tuple(i for i in sorted(logs) if logs[i]), plan.term)


def plan_without_silent_nodes(voters, logs, lost_nodes):
    return plan_recovery(voters, logs, voters)


def plan_with_one_spare_log(voters, logs, lost_nodes):
    """Go ahead without silent nodes at a quorum plus one logs, which covers one old disk."""
    has_spare_log = len(rank_logs(logs)) > get_quorum_size(len(voters))
    return plan_recovery(voters, logs, voters if has_spare_log else lost_nodes)


def plan_with_term_of_starters(voters, logs, lost_nodes):
    plan = plan_recovery(voters, logs, lost_nodes)
    return plan and RecoveryPlan(
        plan.node_indices, max(logs[index].current_term for index in plan.node_indices) + 1
    )


DEFECTIVE_MODELS = {
    "restart_without_barrier": ModelWithoutBarrier(**ONE_RECOVERY),
    "barrier_outlives_recovery": StartModel(**ONE_RECOVERY, gate=GateThatKeepsBarriers),
    "barrier_outlives_confirmation": StartModel(
        **ONE_RECOVERY, gate=GateThatKeepsBarriersAtConfirmation
    ),
    "no_confirmation": StartModel(**TWO_RECOVERIES, gate=GateThatAlwaysConfirms),
    "all_reporters_start": StartModel(**ONE_RECOVERY, plan=plan_all_reporters),
    "silent_nodes_ignored": StartModel(**ONE_RECOVERY, plan=plan_without_silent_nodes),
}


@pytest.mark.parametrize("defect", DEFECTIVE_MODELS)
def test_search_catches_seeded_defect(defect):
    with pytest.raises(InvariantError, match="lose a commit"):
        DEFECTIVE_MODELS[defect].explore()


class NodeKind(NamedTuple):
    """`has_acknowledged` refers to a commit at index 2 or, for terms, to a vote in term 5."""

    has_acknowledged: bool
    log: LogState | None
    is_faulty: bool = False
    is_silent: bool = False


LOW_LOG, HIGH_LOG = LogState(1, 0, 1), LogState(1, 1, 1)
COMMIT_KINDS = [
    NodeKind(True, LogState(1, 2, 1)),
    NodeKind(True, LogState(1, 2, 1), is_silent=True),
    NodeKind(False, LOW_LOG),
    NodeKind(False, HIGH_LOG),
    NodeKind(False, HIGH_LOG, is_silent=True),
    NodeKind(True, LOW_LOG, is_faulty=True),
    NodeKind(True, HIGH_LOG, is_faulty=True),
    NodeKind(True, None, is_faulty=True),
    NodeKind(True, HIGH_LOG, is_faulty=True, is_silent=True),
]
VOTE_KINDS = [
    NodeKind(True, LogState(1, 0, 5)),
    NodeKind(True, LogState(1, 0, 5), is_silent=True),
    NodeKind(False, HIGH_LOG),
    NodeKind(False, HIGH_LOG, is_silent=True),
    NodeKind(True, HIGH_LOG, is_faulty=True),
    NodeKind(True, None, is_faulty=True),
]


def list_plans(node_count, kinds, plan_function):
    """Yield (nodes, plan) for every mix of nodes with a quorum of acknowledgements and at most f
    faulty disks, whichever nodes are silent."""
    for nodes in combinations_with_replacement(kinds, node_count):
        has_quorum = sum(node.has_acknowledged for node in nodes) >= get_quorum_size(node_count)
        if has_quorum and sum(node.is_faulty for node in nodes) <= get_fault_tolerance(node_count):
            logs = {index: node.log for index, node in enumerate(nodes) if not node.is_silent}
            plan = plan_function(set(range(node_count)), logs, set())
            assert plan is not None or len(logs) < node_count
            if plan is not None:
                yield nodes, plan


def check_plans(node_count, plan_function):
    for nodes, plan in list_plans(node_count, COMMIT_KINDS, plan_function):
        running_nodes = [n for i, n in enumerate(nodes) if n.is_silent or i in plan.node_indices]
        if sum(node.log.last_index < 2 for node in running_nodes) >= get_quorum_size(node_count):
            raise InvariantError(f"a majority without the commit runs: {nodes}")
    for nodes, plan in list_plans(node_count, VOTE_KINDS, plan_function):
        if plan.term <= 5:
            raise InvariantError(f"term 5 can get a second leader: {nodes}")


@pytest.mark.parametrize("node_count", range(1, 10))
def test_every_plan_keeps_commits_and_terms_with_silent_members_running(node_count):
    check_plans(node_count, plan_recovery)


@pytest.mark.parametrize(
    "plan_function",
    [
        plan_all_reporters,
        plan_without_silent_nodes,
        plan_with_one_spare_log,
        plan_with_term_of_starters,
    ],
)
def test_plan_check_catches_seeded_defect(plan_function):
    with pytest.raises(InvariantError):
        check_plans(5, plan_function)
