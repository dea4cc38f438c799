"""What etcd stores about its members, and the effect of each request on that, for model checks."""

from typing import NamedTuple

from petrel.etcd.supervisor.replacement_rules import Action, Member, ReplacementRecord
from petrel.etcd.supervisor.voter_rules import ClusterView
from petrel.rpc.node_list import NodeList


class MemberList(NamedTuple):
    node_list: NodeList
    members: frozenset
    record: ReplacementRecord = ReplacementRecord()

    @property
    def voters(self):
        return [member for member in self.members if not member.is_learner]

    def get_view(self, synced_nodes):
        """Every other owner of the record is taken for dead."""
        members = sorted(self.members, key=lambda member: member.member_id)
        return ClusterView(self.record, self.node_list, members, False, synced_nodes)

    def apply_step(self, node_index, step, new_member_id):
        """Return the result of a request whose condition holds; etcd may still refuse it."""
        if step.record is not None:
            return self._replace(record=step.record, node_list=step.node_list or self.node_list)
        member = next((m for m in self.members if m.member_id == step.member_id), None)
        members = self.members - {member}
        if step.action is Action.ADD_LEARNER:
            if not any(other.is_learner or other.node_index == node_index for other in members):
                members |= {Member(new_member_id, node_index, is_learner=True)}
        elif member is not None and step.action is Action.PROMOTE:
            members |= {member._replace(is_learner=False)}
        elif member is not None and step.action is Action.DETACH:
            members |= {member._replace(node_index=None)}
        return self._replace(members=members)


def create_member_list(states):
    """Each voter's member ID is its node's ID."""
    node_list = NodeList(1, (), tuple(states))
    return MemberList(node_list, frozenset(Member(i, i, False) for i in node_list.voters))
