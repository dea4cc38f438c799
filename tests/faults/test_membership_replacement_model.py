"""An exhaustive check of the real replacement rules, with crashes and delayed requests."""

from typing import NamedTuple

import pytest

from petrel.etcd.supervisor.replacement_rules import (
    Action,
    Member,
    ReplacementRecord,
    Step,
    plan_replacement_step,
)
from petrel.etcd.supervisor.start_rules import get_quorum_size
from tests.metadata.state_search import InvariantError, explore_states, replace_item

REPLACED_COUNT = 2
MAX_LEARNER_COUNT = 2
MAX_DELAYED_COUNT = 1


class Node(NamedTuple):
    """`read_record` is the first of a step's two reads; `step` is the request in flight."""

    member_id: int | None = None
    read_record: ReplacementRecord | None = None
    step: Step | None = None
    is_record_current: bool = False
    is_finished: bool = False


class State(NamedTuple):
    members: frozenset
    record: ReplacementRecord
    nodes: tuple
    next_member_id: int
    delayed_requests: frozenset = frozenset()
    delayed_count: int = 0


def apply_request(state, index, step):
    """Return the state after etcd has applied or refused a request whose condition holds."""
    member = next((m for m in state.members if m.member_id == step.member_id), None)
    members = state.members - {member}
    if step.record is not None:
        return state._replace(
            record=step.record,
            nodes=tuple(node._replace(is_record_current=False) for node in state.nodes),
            delayed_requests=frozenset(r for r in state.delayed_requests if r[1].record is None),
        )
    if step.action is Action.ADD_LEARNER:
        if any(other.is_learner or other.node_index == index for other in members):
            return state
        members |= {Member(state.next_member_id, index, is_learner=True)}
        return state._replace(members=members, next_member_id=state.next_member_id + 1)
    if member is not None and step.action is Action.PROMOTE:
        members |= {member._replace(is_learner=False)}
    if member is not None and step.action is Action.DETACH:
        members |= {member._replace(node_index=None)}
    return state._replace(members=members)


def set_node(state, index, node):
    return state._replace(nodes=replace_item(state.nodes, index, node))


def advance_node(state, index, plan_step, node_count):
    """Do a node's next read or request. It always takes the other node for dead."""
    node = state.nodes[index]
    if node.read_record is None:
        return set_node(state, index, Node(node.member_id, state.record, is_record_current=True))
    if node.step is None:
        members = sorted(state.members, key=lambda member: member.member_id)
        step = plan_step(node_count, index, node.member_id, node.read_record, members, False)
        if step.action is Action.ABORT:
            return set_node(state, index, Node())
        return set_node(state, index, node._replace(step=step))
    if node.step.record is not None and not node.is_record_current:
        return set_node(state, index, Node(node.member_id))
    successor = apply_request(state, index, node.step)
    is_added = successor.next_member_id != state.next_member_id
    member_id = state.next_member_id if is_added else node.member_id
    return set_node(
        successor, index, Node(member_id, is_finished=node.step.action is Action.FINISH)
    )


def check_invariants(state, node_count):
    voter_ids = {member.member_id for member in state.members if not member.is_learner}
    if get_quorum_size(len(voter_ids)) != get_quorum_size(node_count):
        raise InvariantError(f"there are {len(voter_ids)} voters")
    if any(node.is_finished and node.member_id not in voter_ids for node in state.nodes):
        raise InvariantError("a finished member was removed")


def explore(plan_step, node_count=5):
    def list_successors(state):
        check_invariants(state, node_count)
        if state.next_member_id > node_count + MAX_LEARNER_COUNT:
            return
        for request in state.delayed_requests:
            remainder = state._replace(delayed_requests=state.delayed_requests - {request})
            yield ("deliver", request), apply_request(remainder, *request)
        for index, node in enumerate(state.nodes):
            yield ("lose_disk", index), set_node(state, index, Node())
            if not node.is_finished:
                yield (
                    ("advance", index, node.step),
                    advance_node(state, index, plan_step, node_count),
                )
            may_apply = node.step and (node.step.record is None or node.is_record_current)
            if may_apply and state.delayed_count < MAX_DELAYED_COUNT:
                successor = set_node(state, index, Node(node.member_id))._replace(
                    delayed_requests=state.delayed_requests | {(index, node.step)},
                    delayed_count=state.delayed_count + 1,
                )
                yield ("time_out", index), successor

    members = frozenset(Member(index, index, is_learner=False) for index in range(node_count))
    state = State(members, ReplacementRecord(), (Node(),) * REPLACED_COUNT, node_count)
    return explore_states([state], list_successors)


@pytest.mark.parametrize("node_count", [5, 6])
def test_voter_count_stays_in_range_and_either_node_can_finish_alone(node_count):
    states = explore(plan_replacement_step, node_count)
    assert any(member.node_index is None for state in states for member in state.members)
    for members, record, next_id in {(s.members, s.record, s.next_member_id) for s in states}:
        for index in range(REPLACED_COUNT):
            state = State(members, record, (Node(),) * REPLACED_COUNT, next_id)
            for _ in range(40):
                if not state.nodes[index].is_finished:
                    state = advance_node(state, index, plan_replacement_step, node_count)
            assert state.nodes[index].is_finished, (members, record)


def plan_unauthorized_removal(*arguments):
    step = plan_replacement_step(*arguments)
    if step.record is not None and step.record.removal_id is not None:
        return Step(Action.REMOVE, step.record.removal_id)
    return step


def plan_removal_instead_of_detachment(node_count, node_index, *arguments):
    step = plan_replacement_step(node_count, node_index, *arguments)
    if step.action is Action.DETACH:
        return Step(Action.WRITE_RECORD, record=ReplacementRecord(node_index, step.member_id))
    return step


def plan_without_pending_removal(node_count, node_index, member_id, record, *arguments):
    if record.owner_index != node_index:
        record = ReplacementRecord(record.owner_index)
    return plan_replacement_step(node_count, node_index, member_id, record, *arguments)


def plan_promotion_without_vacancy(node_count, *arguments):
    return plan_replacement_step(node_count + 2, *arguments)


def plan_finish_without_write(node_count, node_index, member_id, record, members, is_owner_active):
    if Member(member_id, node_index, is_learner=False) in members:
        return Step(Action.FINISH)
    return plan_replacement_step(
        node_count, node_index, member_id, record, members, is_owner_active
    )


@pytest.mark.parametrize(
    "plan_step",
    [
        plan_unauthorized_removal,
        plan_removal_instead_of_detachment,
        plan_without_pending_removal,
        plan_promotion_without_vacancy,
        plan_finish_without_write,
    ],
)
def test_search_catches_seeded_defect(plan_step):
    with pytest.raises(InvariantError):
        explore(plan_step)
