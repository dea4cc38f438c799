"""The reads and requests of one step that changes etcd's members. Each raises EtcdError."""

from typing import NamedTuple

import structlog
from msgspec.structs import replace

from petrel.etcd.client import EtcdError
from petrel.etcd.supervisor import messages
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.messages import SupervisorPeers
from petrel.etcd.supervisor.replacement_rules import Action, Step
from petrel.etcd.supervisor.voter_rules import ClusterView
from petrel.rpc.methods import Empty
from petrel.rpc.node_list import NodeList

logger = structlog.get_logger()


class Reading(NamedTuple):
    """`revisions` are those of the replacement record and of the node list."""

    view: ClusterView
    revisions: tuple[int, int]


async def read_cluster(admin: EtcdAdmin, peers: SupervisorPeers) -> Reading:
    """Also raises OSError, if this node cannot store the node list."""
    record, record_revision = await admin.read_record()
    node_list, list_revision = await admin.read_node_list()
    await peers.registry.adopt_list(node_list)
    members = await admin.list_members()
    owner = None
    if record.owner_index not in (None, peers.node_index):
        assert record.owner_index is not None
        owner = await peers.send_request(record.owner_index, messages.GET_STATUS, Empty())
    replies = {}
    if node_list.select_nodes("promoting", "drained", "demoting"):
        replies = await peers.collect_replies(node_list.voters, messages.SYNC_NODE_LIST, node_list)
    synced_nodes = {index for index, is_serving in replies.items() if is_serving}
    is_owner_active = owner is not None and owner.is_replacing
    view = ClusterView(record, node_list, members, is_owner_active, synced_nodes)
    return Reading(view, (record_revision, list_revision))


async def add_recovery_ids(node_list: NodeList, peers: SupervisorPeers, term: int) -> NodeList:
    """`term` is that of a member that has committed the entry at the list's `log_index`."""
    history = await peers.fetch_history(peers.node_index, term)
    if history is None:
        raise EtcdError(f"no node has the history that leads to term {term}")
    return replace(node_list, recovery_ids=tuple(each.recovery_id for each in history.values()))


async def send_step(admin: EtcdAdmin, peers: SupervisorPeers, reading: Reading, step: Step) -> bool:
    """Send any request but ADD_LEARNER. Return whether it was a FINISH that took effect."""
    if step.action is not Action.PROMOTE:
        logger.info("etcd replacement", action=step.action.name, member_id=step.member_id)
    if step.record is not None:
        node_list = step.node_list
        if node_list and step.action is Action.FINISH:
            position = await admin.get_position()
            node_list = replace(node_list, log_index=position.commit_index)
            node_list = await add_recovery_ids(node_list, peers, position.term)
        is_written = await admin.swap_record(reading.revisions, step.record, node_list)
        if is_written and node_list:
            await peers.registry.adopt_list(node_list)
        return is_written and step.action is Action.FINISH
    assert step.member_id is not None
    requests = {
        Action.REMOVE: admin.remove_member,
        Action.DETACH: admin.detach_member,
        Action.PROMOTE: admin.promote_member,
    }
    await requests[step.action](step.member_id)
    return False
