"""Pure rules for adding and removing voters, one node and one request at a time.

A recovery must know the voters while etcd is down, from disks that may be old. So a change first
marks its node as *pending* in the node list, and a quorum syncs that list before etcd is asked.
`plan_recovery` is safe whether or not a pending node is a voter.

Invariant: a node is pending only while it or another node owns the replacement record, and no
member is replaced until the list names the outcome.
"""

from collections.abc import Set
from typing import NamedTuple

from petrel.etcd.supervisor.replacement_rules import (
    Action,
    Member,
    ReplacementRecord,
    Step,
    plan_ownership_step,
    plan_replacement_step,
    plan_voter_removal,
)
from petrel.etcd.supervisor.start_rules import get_quorum_size
from petrel.protocol.operator.nodes import NodeState
from petrel.rpc.node_list import NodeList


class ClusterView(NamedTuple):
    """The first three fields are read linearizably, in this order.

    `synced_nodes` serve, and have synced `node_list` or a later one.
    """

    record: ReplacementRecord
    node_list: NodeList
    members: list[Member]
    is_owner_active: bool
    synced_nodes: Set[int]

    @property
    def voters(self) -> list[Member]:
        return [member for member in self.members if not member.is_learner]

    @property
    def has_vacancy(self) -> bool:
        return len(self.voters) < len(self.node_list.voters)

    def has_quorum_without(self, node_index: int) -> bool:
        others = self.node_list.voters - {node_index}
        return len(others & self.synced_nodes) >= get_quorum_size(len(others))


def plan_join_step(view: ClusterView, node_index: int, new_member_id: int | None) -> Step:
    """Return the next request of a node without etcd data: a new one, or a replaced one."""
    node_list = view.node_list
    state = node_list.states[node_index]
    is_promoting = state == "promoting" and new_member_id is not None
    is_blocked = node_list.pending_node is not None or (state == "joining" and view.has_vacancy)
    if state == "removed" or (is_blocked and not is_promoting):
        return Step(Action.ABORT)
    step = plan_replacement_step(
        len(node_list.voters | {node_index}),
        node_index,
        new_member_id,
        view.record,
        view.members,
        view.is_owner_active,
    )
    match state, step.action:
        case "joining", Action.PROMOTE:
            return _change_state(view, node_index, "promoting")
        case "promoting", Action.PROMOTE if not view.has_quorum_without(node_index):
            return Step(Action.ABORT)
        case "promoting", Action.FINISH:
            return _change_state(view, node_index, "active")
    return step


def needs_reported_log(step: Step) -> bool:
    """Return whether the learner's log must count in recoveries before it sends `step`.

    A commit can depend on it from its promotion on. A recovery needs a new node's log as soon as
    that is pending, because its vote may be one of a larger quorum.
    """
    is_becoming_pending = step.action is Action.WRITE_RECORD and step.node_list is not None
    return is_becoming_pending or step.action is Action.PROMOTE


def plan_voter_step(view: ClusterView, node_index: int) -> Step:
    """Return a serving node's next request to remove a drained node, or to end a pending change."""
    node_list = view.node_list
    removable_nodes = filter(view.has_quorum_without, node_list.select_nodes("drained"))
    target = node_list.pending_node
    if target is None:
        target = min(removable_nodes, default=None)
    if target in (None, node_index):
        return Step(Action.ABORT)
    assert target is not None
    if step := plan_ownership_step(
        node_index, None, view.record, view.members, view.is_owner_active
    ):
        return step
    if len(view.voters) > len(node_list.voters):  # A replacement ended after its promotion.
        return plan_voter_removal(node_index, None, view.voters)
    if node_list.states[target] == "drained":
        return _change_state(view, target, "demoting")
    if node_list.states[target] == "promoting":
        return _change_state(view, target, "joining" if view.has_vacancy else "active")
    voter = next((voter for voter in view.voters if voter.node_index == target), None)
    if voter is None and view.has_vacancy:
        return _change_state(view, target, "removed")
    if not view.has_quorum_without(target):
        return _change_state(view, target, "drained")
    if voter is not None and view.has_vacancy:
        return Step(Action.DETACH, voter.member_id)
    return plan_voter_removal(node_index, target, view.voters)


def _change_state(view: ClusterView, target: int, state: NodeState) -> Step:
    """The owner keeps the record while `target` is pending."""
    node_list = view.node_list.change_state([target], state)
    if node_list.pending_node is None:
        return Step(Action.FINISH, record=ReplacementRecord(), node_list=node_list)
    record = ReplacementRecord(view.record.owner_index)
    return Step(Action.WRITE_RECORD, record=record, node_list=node_list)
