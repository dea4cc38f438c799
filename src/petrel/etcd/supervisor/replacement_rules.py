"""Pure rules for replacing a member, one request at a time.

Invariant: etcd's quorum is that of N voters, which is also the number of members that a recovery
starts. So an odd N has N - 1 or N voters, and an even N has N or N + 1.

etcd cannot make a membership change conditional, and a request may arrive arbitrarily late. So a
removal is first authorized by a compare-and-swap on one record, only at the higher voter count or
for a learner, and only after the previously authorized member is gone. etcd itself admits one
learner at a time.
"""

from enum import Enum, auto
from typing import Literal, NamedTuple

import msgspec

from petrel.rpc.node_list import NodeList


class Member(NamedTuple):
    """`node_index` is None for a detached voter, which keeps its vote count but has no address."""

    member_id: int
    node_index: int | None
    is_learner: bool


class ReplacementRecord(msgspec.Struct, frozen=True):
    """`owner_index` only keeps nodes from obstructing each other; safety rests on `removal_id`."""

    owner_index: int | None = None
    removal_id: int | None = None
    format_version: Literal[1] = 1


class Action(Enum):
    WAIT = auto()
    WRITE_RECORD = auto()
    REMOVE = auto()
    DETACH = auto()
    ADD_LEARNER = auto()
    PROMOTE = auto()
    FINISH = auto()
    ABORT = auto()


class Step(NamedTuple):
    """WRITE_RECORD and FINISH write `record` and any `node_list`, if neither has changed."""

    action: Action
    member_id: int | None = None
    record: ReplacementRecord | None = None
    node_list: NodeList | None = None


def get_max_voter_count(node_count: int) -> int:
    """Return the highest voter count that has the quorum size of `node_count` voters."""
    return node_count // 2 * 2 + 1


def authorize_removal(owner_index: int, member: Member) -> Step:
    return Step(Action.WRITE_RECORD, record=ReplacementRecord(owner_index, member.member_id))


def plan_voter_removal(owner_index: int, node_index: int | None, voters: list[Member]) -> Step:
    """Remove the node's voter, or else a detached one. Only an outdated read shows neither."""
    for index in (node_index, None):
        for voter in voters:
            if voter.node_index == index:
                return authorize_removal(owner_index, voter)
    return Step(Action.WAIT)


def plan_ownership_step(
    node_index: int,
    new_member_id: int | None,
    record: ReplacementRecord,
    members: list[Member],
    is_owner_active: bool,
) -> Step | None:
    """Return None once the node owns the record, and no earlier owner's request can succeed."""
    if record.owner_index != node_index and is_owner_active:
        # Helping would slow the owner down: Raft drops a change while another is pending.
        return Step(Action.WAIT)
    if any(member.member_id == record.removal_id for member in members):
        return Step(Action.REMOVE, record.removal_id)
    if record.owner_index != node_index:
        return Step(Action.WRITE_RECORD, record=ReplacementRecord(node_index))
    for member in members:
        if member.is_learner and member.member_id != new_member_id:
            return authorize_removal(node_index, member)
    return None


def plan_replacement_step(
    node_count: int,
    node_index: int,
    new_member_id: int | None,
    record: ReplacementRecord,
    members: list[Member],
    is_owner_active: bool,
) -> Step:
    """Return the next request of a node that has discarded its etcd data.

    `members` must be read after `record`, and both linearizably. `new_member_id` is the learner
    that this node added and runs, if any.
    """
    members_by_id = {member.member_id: member for member in members}
    if new_member_id is not None and new_member_id not in members_by_id:
        return Step(Action.ABORT)
    if step := plan_ownership_step(node_index, new_member_id, record, members, is_owner_active):
        return step
    voters = [member for member in members if not member.is_learner]
    if new_member_id is not None and not members_by_id[new_member_id].is_learner:
        if len(voters) > node_count:
            return plan_voter_removal(node_index, None, voters)
        # The write also defeats any pending authorization to remove this member as a learner.
        return Step(Action.FINISH, record=ReplacementRecord())
    old_voter = next((voter for voter in voters if voter.node_index == node_index), None)
    if len(voters) >= get_max_voter_count(node_count):
        return plan_voter_removal(node_index, node_index, voters)
    if old_voter is not None:
        # A removal would shrink the quorum, so the old voter gives up only its address.
        return Step(Action.DETACH, old_voter.member_id)
    if new_member_id is None:
        return Step(Action.ADD_LEARNER)
    return Step(Action.PROMOTE, new_member_id)
