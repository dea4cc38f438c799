"""Pure rules for replacing a member, one request at a time.

Invariant: there are N - 1 or N voters, so every commit is on at least f + 1 nodes. etcd cannot
make a membership change conditional, and a request may arrive arbitrarily late. So a removal is
first authorized by a compare-and-swap on one record, only at N voters or for a learner, and only
after the previously authorized member is gone. etcd itself admits one learner at a time.
"""

from enum import Enum, auto
from typing import Literal, NamedTuple

import msgspec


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
    """WRITE_RECORD and FINISH write `record`, on condition that it is unchanged since the read."""

    action: Action
    member_id: int | None = None
    record: ReplacementRecord | None = None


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
    if record.owner_index != node_index and is_owner_active:
        # Helping would slow the owner down: Raft drops a change while another is pending.
        return Step(Action.WAIT)
    if record.removal_id in members_by_id:
        return Step(Action.REMOVE, record.removal_id)
    if record.owner_index != node_index:
        return Step(Action.WRITE_RECORD, record=ReplacementRecord(node_index))
    if new_member_id is not None and not members_by_id[new_member_id].is_learner:
        # The write also defeats any pending authorization to remove this member as a learner.
        return Step(Action.FINISH, record=ReplacementRecord())

    def authorize_removal(member: Member) -> Step:
        return Step(Action.WRITE_RECORD, record=ReplacementRecord(node_index, member.member_id))

    for member in members:
        if member.is_learner and member.member_id != new_member_id:
            return authorize_removal(member)
    voters = [member for member in members if not member.is_learner]
    old_voter = next((voter for voter in voters if voter.node_index == node_index), None)
    if len(voters) >= node_count:
        return authorize_removal(old_voter or next(v for v in voters if v.node_index is None))
    if old_voter is not None:
        # Another node failed between its removal and its promotion. The old voter has to stay in
        # the count, and gives up only its address.
        return Step(Action.DETACH, old_voter.member_id)
    if new_member_id is None:
        return Step(Action.ADD_LEARNER)
    return Step(Action.PROMOTE, new_member_id)
