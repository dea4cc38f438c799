"""An exhaustive check of recoveries that interrupt rejoins and changes of the nodes.

The search runs the real rules for etcd's members, and any node may crash after any request. In each
state, any quorum of etcd's voters has the latest commit, and f other disks may be old or empty. A
node that discarded an intact log is not one of those f. The real `decide_recovery` then selects the
members. Each counts votes by the voters in its own log, which may be any earlier ones.
A log from before a completed change counts as blank: test_voter_change_model.py checks that rule.
"""

from functools import cache
from itertools import combinations, product
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from petrel.etcd.supervisor import recovery_rules, replacement_rules, voter_rules
from petrel.etcd.supervisor.absence_rules import AbsenceRecord
from petrel.etcd.supervisor.messages import RecoveryReport
from petrel.etcd.supervisor.recovery_rules import RecoveryDecision, decide_recovery
from petrel.etcd.supervisor.replacement_rules import Action
from petrel.etcd.supervisor.start_rules import LogState, get_quorum_size
from petrel.placement.membership import get_fault_tolerance
from tests.expected_failures import expect_failure
from tests.metadata.member_list import MemberList, create_member_list
from tests.metadata.state_search import InvariantError, explore_states, replace_item

SERVING_NODE = 0
MAX_LEARNER_COUNT = 3
MEMBER_ID_STRIDE = 100
"""A member ID is its node's index plus a multiple of this."""
COMPLETE_LOG, SHORT_LOG = LogState(1, 2, 1), LogState(1, 1, 1)


class Node(NamedTuple):
    member_id: int | None
    has_log: bool
    """Whether the node reports its log in a recovery."""
    is_joining: bool = False
    may_be_learner: bool = False


class State(NamedTuple):
    etcd: MemberList
    nodes: tuple
    earlier_voters: frozenset = frozenset()
    learner_count: int = 0


class Outage(NamedTuple):
    """What a recovery depends on. `voting_nodes` run a current voter."""

    node_list: object
    quorum_size: int
    voting_nodes: frozenset
    nodes_with_log: frozenset
    learners: frozenset
    electorates: frozenset


class Electorate(NamedTuple):
    """The voters in some log. A node of `earlier_nodes` is one of them if its disk is old."""

    quorum_size: int
    current_nodes: frozenset
    earlier_nodes: frozenset


def get_voter_ids(etcd):
    return frozenset(voter.member_id for voter in etcd.voters)


def get_electorate(nodes, voter_ids):
    return Electorate(
        get_quorum_size(len(voter_ids)),
        frozenset(index for index, node in enumerate(nodes) if node.member_id in voter_ids),
        frozenset(member_id % MEMBER_ID_STRIDE for member_id in voter_ids),
    )


def get_outage(state):
    current = get_electorate(state.nodes, get_voter_ids(state.etcd))
    return Outage(
        state.etcd.node_list,
        current.quorum_size,
        current.current_nodes,
        frozenset(index for index, node in enumerate(state.nodes) if node.has_log),
        frozenset(index for index, node in enumerate(state.nodes) if node.may_be_learner),
        frozenset({current, *(get_electorate(state.nodes, ids) for ids in state.earlier_voters)}),
    )


def set_node(state, index, node):
    return state._replace(nodes=replace_item(state.nodes, index, node))


def send_next_request(state, index):
    node, etcd = state.nodes[index], state.etcd
    view = etcd.get_view(get_outage(state).voting_nodes)
    if node.is_joining:
        step = voter_rules.plan_join_step(view, index, node.member_id)
    else:
        step = voter_rules.plan_voter_step(view, index)
    if step.action in (Action.WAIT, Action.ABORT):
        return state
    new_id = index + MEMBER_ID_STRIDE * (state.learner_count + 1)
    etcd = etcd.apply_step(index, step, new_id)
    if step.action is Action.ADD_LEARNER:
        state = state._replace(learner_count=state.learner_count + 1)
        node = node._replace(member_id=new_id)
    elif node.is_joining and step.action is Action.FINISH:
        node = Node(node.member_id, has_log=True)
    elif node.is_joining and voter_rules.needs_reported_log(step):
        node = node._replace(has_log=True, may_be_learner=True)
    earlier_voters = state.earlier_voters | {get_voter_ids(state.etcd)}
    if step.action is Action.FINISH and step.node_list is not None:
        earlier_voters = frozenset()
    return set_node(state, index, node)._replace(
        etcd=etcd._replace(node_list=replace(etcd.node_list, version=1)),
        earlier_voters=earlier_voters,
    )


def list_outages(node_states, rejoining_nodes):
    etcd = create_member_list(node_states)
    joining_nodes = {*rejoining_nodes, *etcd.node_list.select_nodes("joining")}

    def list_successors(state):
        outage = get_outage(state)
        if state.learner_count >= MAX_LEARNER_COUNT:
            return
        if len(outage.voting_nodes) >= outage.quorum_size:
            for index, node in enumerate(state.nodes):
                if node.is_joining or index == SERVING_NODE:
                    yield ("request", index), send_next_request(state, index)
        for index in joining_nodes & outage.node_list.present_nodes:
            node = state.nodes[index]
            yield ("crash", index), set_node(state, index, node._replace(is_joining=False))
            has_barrier = len(outage.voting_nodes - {index}) >= outage.quorum_size
            if has_barrier and outage.node_list.pending_node is None:
                yield ("discard", index), set_node(state, index, Node(None, False, True))

    voters = etcd.node_list.voters
    nodes = [Node(i, True) if i in voters else Node(None, False) for i in range(len(node_states))]
    return set(map(get_outage, explore_states([State(etcd, tuple(nodes))], list_successors)))


def list_started_sets(node_list, learners, log_items, absent_nodes):
    """Yield the members that the recovery starts, for any nodes with failed starts."""
    logs = dict(log_items)
    absences = AbsenceRecord(0, absent_nodes, node_list.version)
    reporters = node_list.voters - absent_nodes
    spare_count = max(0, len(reporters) - get_quorum_size(len(node_list.voters)))
    for failing_nodes in combinations(reporters, spare_count):
        reports = {
            i: RecoveryReport(
                logs.get(i), False, {}, 0, 2**63, False, None, i in failing_nodes, absences, set()
            )
            for i in reporters
        }
        reports |= {i: replace(reports[i], may_be_learner=True) for i in learners & reporters}
        decision = decide_recovery("", node_list, reports, set())
        if isinstance(decision, RecoveryDecision):
            yield frozenset(decision.starts)


def list_disks(outage, holders):
    """Yield (logs, faulty nodes) after at most f disks were restored or erased.

    Equal short logs are the worst case, because each votes for any other.
    """
    node_list = outage.node_list
    tolerance = get_fault_tolerance(len(node_list.voters - {node_list.pending_node}))
    logs = {i: COMPLETE_LOG if i in holders else SHORT_LOG for i in outage.nodes_with_log}
    for faulty_nodes in combinations(sorted(node_list.voters), tolerance):
        for faulty_logs in product((SHORT_LOG, None), repeat=tolerance):
            yield logs | dict(zip(faulty_nodes, faulty_logs, strict=True)), {*faulty_nodes}


def check_safety(outage, get_started_sets):
    for holders in combinations(outage.voting_nodes, outage.quorum_size):
        # No other node's absence changes the rules.
        absences = {frozenset(), frozenset({outage.node_list.pending_node} - {None, *holders})}
        for (logs, faulty_nodes), absent_nodes in product(list_disks(outage, holders), absences):
            started_sets = get_started_sets(
                outage.node_list, outage.learners, frozenset(logs.items()), absent_nodes
            )
            for started_nodes, electorate in product(started_sets, outage.electorates):
                voters = electorate.current_nodes | (electorate.earlier_nodes & faulty_nodes)
                short_nodes = {i for i in started_nodes & voters if logs[i] == SHORT_LOG}
                if len(short_nodes) >= electorate.quorum_size:
                    raise InvariantError(f"members {short_nodes} lose a commit in {outage}")


def check_liveness(outage, get_started_sets):
    """The logs are equal, or only the leader and the learners have an uncommitted entry."""
    highest_sets = [outage.nodes_with_log]
    if outage.node_list.pending_node is None:
        highest_sets.append(outage.learners | {SERVING_NODE})
    for highest_nodes in highest_sets:
        logs = {i: COMPLETE_LOG if i in highest_nodes else SHORT_LOG for i in outage.nodes_with_log}
        started_sets = get_started_sets(
            outage.node_list, outage.learners, frozenset(logs.items()), frozenset()
        )
        vote_count = max((len(each & outage.voting_nodes) for each in started_sets), default=0)
        if vote_count < outage.quorum_size <= len(outage.voting_nodes):
            raise InvariantError(f"no recovery of intact disks elects a leader in {outage}")


ACTIVE, JOINING, DRAINED = ("active",), ("joining",), ("drained",)
SCENARIOS = {
    "3_nodes": (3 * ACTIVE, (2,)),
    "4_nodes": (4 * ACTIVE, (2, 3)),
    "5_nodes": (5 * ACTIVE, (3, 4)),
    "6_nodes": (6 * ACTIVE, (4, 5)),
    "grow_3_to_4": (3 * ACTIVE + JOINING, (2,)),
    "grow_4_to_5": (4 * ACTIVE + JOINING, (3,)),
    "grow_5_to_6": (5 * ACTIVE + JOINING, (4,)),
    "shrink_4_to_3": (3 * ACTIVE + DRAINED, (2, 3)),
    "shrink_5_to_4": (4 * ACTIVE + DRAINED, (3, 4)),
    "shrink_6_to_5": (5 * ACTIVE + DRAINED, (4, 5)),
    "move_1_of_3": (2 * ACTIVE + DRAINED + JOINING, (1, 2)),
}


def check_scenario(scenario):
    outages = list_outages(*SCENARIOS[scenario])
    get_started_sets = cache(lambda *arguments: set(list_started_sets(*arguments)))
    for outage in outages:
        check_safety(outage, get_started_sets)
    for outage in outages:
        check_liveness(outage, get_started_sets)
    return outages


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_no_recovery_during_a_rejoin_loses_a_commit(scenario):
    outages = check_scenario(scenario)
    print(f"{scenario}: {len(outages)} outages")
    final_states = tuple("removed" if s == "drained" else "active" for s in SCENARIOS[scenario][0])
    assert any(outage.node_list.states == final_states for outage in outages)
    assert any(outage.node_list.voters - outage.nodes_with_log for outage in outages)


@expect_failure("a recovery always starts the only highest log, also that of a learner")
def test_recovery_elects_a_leader_if_only_a_learner_has_the_highest_log():
    logs = {0: SHORT_LOG, 1: SHORT_LOG, 2: COMPLETE_LOG}.items()
    node_list = create_member_list(3 * ACTIVE).node_list
    assert {0, 1} in set(list_started_sets(node_list, frozenset({2}), logs, frozenset()))


DEFECTS = {
    "removal_precedes_promotion": (replacement_rules, "get_max_voter_count", lambda count: count),
    "promoted_log_is_not_reported": (
        voter_rules,
        "needs_reported_log",
        lambda step: step.node_list is not None,
    ),
    "pending_node_counts_as_faulty": (recovery_rules, "needs_pending_log", lambda *_: False),
}


@pytest.mark.parametrize(
    ("defect", "scenario"),
    [
        ("removal_precedes_promotion", "4_nodes"),
        ("removal_precedes_promotion", "6_nodes"),
        ("removal_precedes_promotion", "move_1_of_3"),
        ("promoted_log_is_not_reported", "3_nodes"),
        ("pending_node_counts_as_faulty", "shrink_4_to_3"),
    ],
)
def test_search_catches_seeded_defect(monkeypatch, defect, scenario):
    monkeypatch.setattr(*DEFECTS[defect])
    with pytest.raises(InvariantError, match="lose a commit"):
        check_scenario(scenario)
