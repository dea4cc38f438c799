"""An exhaustive check of the requests that add, remove and replace voters, side by side.

test_voter_change_model.py relies on its invariant: the node list describes etcd's voters.
"""

from typing import NamedTuple

import pytest

from petrel.etcd.supervisor.replacement_rules import Action, Step, plan_replacement_step
from petrel.etcd.supervisor.start_rules import get_quorum_size
from petrel.etcd.supervisor.voter_rules import plan_join_step, plan_voter_step
from tests.metadata.member_list import MemberList, create_member_list
from tests.metadata.state_search import InvariantError, explore_states, replace_item

FIRST_NEW_ID = 10
MAX_LEARNER_COUNT = 2
SERVING_NODE = 0


class Actor(NamedTuple):
    """`read` holds the record and the list of a step; `step` is its request in flight."""

    node_index: int
    member_id: int | None = None
    read: tuple | None = None
    is_read_current: bool = False
    step: Step | None = None
    is_finished: bool = False


class State(NamedTuple):
    etcd: MemberList
    actors: tuple
    next_member_id: int = FIRST_NEW_ID
    delayed_request: tuple | None = None
    has_delayed: bool = False


def plan_step(view, node_index, member_id):
    if node_index == SERVING_NODE:
        return plan_voter_step(view, node_index)
    return plan_join_step(view, node_index, member_id)


def apply_request(state, node_index, step):
    """Versions order lists only between nodes, so resetting them keeps the state space finite."""
    etcd = state.etcd.apply_step(node_index, step, state.next_member_id)
    etcd = etcd._replace(node_list=type(etcd.node_list)(1, (), etcd.node_list.states))
    if (pending_node := state.etcd.node_list.pending_node) is not None:
        changed_voters = {*etcd.voters} ^ {*state.etcd.voters}
        is_count_changed = len(etcd.voters) != len(state.etcd.voters)
        if is_count_changed and changed_voters.pop().node_index not in (None, pending_node):
            raise InvariantError(f"{step} changes another voter while {pending_node} is pending")
    if step.record is not None:
        actors = tuple(actor._replace(is_read_current=False) for actor in state.actors)
        delayed = state.delayed_request
        delayed = None if delayed and delayed[1].record else delayed
        state = state._replace(actors=actors, delayed_request=delayed)
    is_added = len(etcd.members) > len(state.etcd.members)
    return state._replace(etcd=etcd, next_member_id=state.next_member_id + is_added)


def set_actor(state, position, actor):
    return state._replace(actors=replace_item(state.actors, position, actor))


def advance_actor(state, position, plan, is_synced=True):
    """Do an actor's next read or request."""
    actor, etcd = state.actors[position], state.etcd
    idle = Actor(actor.node_index, actor.member_id)
    if actor.read is None:
        read = etcd.record, etcd.node_list
        return set_actor(state, position, idle._replace(read=read, is_read_current=True))
    if actor.step is None:
        seen = etcd._replace(record=actor.read[0], node_list=actor.read[1])
        view = seen.get_view(seen.node_list.voters if is_synced else set())
        step = plan(view, actor.node_index, actor.member_id)
        if step.action is Action.WAIT:
            return set_actor(state, position, idle)
        is_aborted = step.action is Action.ABORT
        planned = Actor(actor.node_index) if is_aborted else actor._replace(step=step)
        return set_actor(state, position, planned)
    if actor.step.record is not None and not actor.is_read_current:
        return set_actor(state, position, idle)
    successor = apply_request(state, actor.node_index, actor.step)
    if successor.next_member_id != state.next_member_id:
        idle = idle._replace(member_id=state.next_member_id)
    is_finished = actor.step.action is Action.FINISH and actor.node_index != SERVING_NODE
    return set_actor(successor, position, idle._replace(is_finished=is_finished))


def check_invariants(state):
    node_list, voters = state.etcd.node_list, state.etcd.voters
    node_count = len(node_list.voters)
    if node_list.pending_node is None:
        is_valid = get_quorum_size(len(voters)) == get_quorum_size(node_count)
    else:
        is_valid = len(voters) in (node_count - 1, node_count)
    if not is_valid:
        raise InvariantError(f"{node_list.states} has {len(voters)} voters")
    if any(v.node_index not in (None, *node_list.voters) for v in voters):
        raise InvariantError(f"{node_list.states} lacks one of {voters}")
    if len(node_list.select_nodes("promoting", "demoting")) > 1:
        raise InvariantError(f"{node_list.states} has two pending nodes")
    voter_ids = {voter.member_id for voter in voters}
    if any(actor.is_finished and actor.member_id not in voter_ids for actor in state.actors):
        raise InvariantError("a finished member was removed")


def explore(states, actor_nodes, plan=plan_step):
    def list_successors(state):
        check_invariants(state)
        if state.next_member_id > FIRST_NEW_ID + MAX_LEARNER_COUNT:
            return
        if state.delayed_request:
            yield (
                "deliver",
                apply_request(state._replace(delayed_request=None), *state.delayed_request),
            )
        for position, actor in enumerate(state.actors):
            yield ("crash", position), set_actor(state, position, Actor(actor.node_index))
            for is_synced in () if actor.is_finished else (True, False):
                yield (
                    ("advance", position, actor.step),
                    advance_actor(state, position, plan, is_synced),
                )
            may_apply = actor.step and (actor.step.record is None or actor.is_read_current)
            if may_apply and not state.has_delayed:
                successor = set_actor(state, position, Actor(actor.node_index, actor.member_id))
                request = actor.node_index, actor.step
                yield "time_out", successor._replace(delayed_request=request, has_delayed=True)

    initial = State(create_member_list(states), tuple(map(Actor, actor_nodes)))
    return explore_states([initial], list_successors)


SCENARIOS = {
    "join_beside_removal": (("active", "active", "drained", "joining"), (SERVING_NODE, 3)),
    "join_beside_replacement": (("active", "active", "active", "joining"), (1, 3)),
    "removal_beside_replacement": (("active", "active", "active", "drained"), (SERVING_NODE, 1)),
    "two_joins": (("active", "joining", "joining"), (1, 2)),
}


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_list_describes_the_voters_and_every_change_can_finish(scenario):
    node_states, actor_nodes = SCENARIOS[scenario]
    states = explore(node_states, actor_nodes)
    print(f"{scenario}: {len(states)} states")
    expected = tuple("removed" if state == "drained" else "active" for state in node_states)
    for etcd, next_member_id in {(state.etcd, state.next_member_id) for state in states}:
        state = State(etcd, tuple(map(Actor, {SERVING_NODE, *actor_nodes})), next_member_id)
        for position in 3 * [*range(len(state.actors))]:
            state = set_actor(state, position, Actor(state.actors[position].node_index))
            for _ in range(60):
                if not state.actors[position].is_finished:
                    state = advance_actor(state, position, plan_step)
        assert state.etcd.node_list.states == expected, etcd
        assert {voter.node_index for voter in state.etcd.voters} == state.etcd.node_list.voters


def plan_promotion_without_list(view, node_index, member_id):
    step = plan_step(view, node_index, member_id)
    is_promoting = step.node_list and step.node_list.states[node_index] == "promoting"
    return Step(Action.PROMOTE, member_id) if is_promoting else step


def plan_replacement_beside_pending_node(view, node_index, member_id):
    if node_index != SERVING_NODE and view.node_list.states[node_index] == "active":
        node_count = len(view.node_list.voters)
        return plan_replacement_step(
            node_count, node_index, member_id, view.record, view.members, False
        )
    return plan_step(view, node_index, member_id)


def plan_join_beside_vacancy(view, node_index, member_id):
    if view.node_list.states[node_index] == "joining" and view.has_vacancy:
        view = view._replace(members=[*view.members, view.voters[0]._replace(member_id=-1)])
    return plan_step(view, node_index, member_id)


def plan_outcome_beside_learner(view, node_index, member_id):
    if node_index == SERVING_NODE:
        view = view._replace(members=view.voters)
    return plan_step(view, node_index, member_id)


@pytest.mark.parametrize(
    ("scenario", "plan"),
    [
        ("join_beside_removal", plan_promotion_without_list),
        ("join_beside_removal", plan_outcome_beside_learner),
        ("removal_beside_replacement", plan_replacement_beside_pending_node),
        ("join_beside_replacement", plan_join_beside_vacancy),
    ],
)
def test_search_catches_seeded_defect(scenario, plan):
    with pytest.raises(InvariantError):
        explore(*SCENARIOS[scenario], plan)
