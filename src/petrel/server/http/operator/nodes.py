"""The operator API for adding and removing nodes."""

from dataclasses import dataclass

import msgspec
from msgspec.structs import asdict

from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.cluster import nodes
from petrel.metadata.cluster.membership import get_membership
from petrel.metadata.cluster.task_views import list_task_snapshots
from petrel.metadata.rounds.queries import has_upload_activity
from petrel.protocol.operator.nodes import (
    MembershipReport,
    NewNode,
    NodeDetails,
    NodeRemoval,
    NodeState,
    RegionChange,
)
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.rpc.addresses import NodeAddress
from petrel.rpc.peers import Peers
from petrel.server.http.access import Caller
from petrel.server.http.operator.actions import OperatorActions, operator_route
from petrel.server.membership_changes import MembershipChanges

VOTER_STEPS: dict[NodeState, str] = {
    "joining": "Node {} joins once it runs, after any unfinished replacement of another node.",
    "promoting": "Node {} is becoming a voter.",
    "drained": "Node {} is drained, and leaves once a quorum of the other nodes serves.",
    "demoting": "Node {} is giving up its vote.",
}


@dataclass(frozen=True)
class NodeHandlers:
    peers: Peers
    store: MetadataStore
    changes: MembershipChanges
    actions: OperatorActions

    @operator_route("GET", "nodes")
    async def get_membership(self) -> MembershipReport:
        """Every node's address and state, and what a change of the nodes waits for."""
        snapshot = await self.store.read_snapshot()
        node_list = snapshot.get(NODE_LIST) or self.peers.registry.first_list
        # A restart waits for a removed node unless some disk has its removal.
        await self.changes.store_node_list()
        details = [
            NodeDetails(index, **asdict(address), state=node_list.states[index])
            for index, address in enumerate(node_list.addresses)
        ]
        return MembershipReport(
            get_membership(snapshot).version,
            details,
            nodes.get_fault_tolerance(snapshot),
            list_pending_steps(snapshot),
        )

    @operator_route("POST", "nodes")
    async def add_node(self, caller: Caller, body: NewNode) -> MembershipReport:
        """Register a node. It joins once it runs with certificates from the cluster directory."""
        first_list = self.peers.registry.first_list
        address = msgspec.convert(body, NodeAddress, from_attributes=True)
        await self.actions.run_action(caller, nodes.add_node, first_list, body.node_id, address)
        return await self.get_membership()

    @operator_route("POST", "nodes/region")
    async def set_region(self, caller: Caller, body: RegionChange) -> MembershipReport:
        """Set the region of some nodes."""
        first_list = self.peers.registry.first_list
        await self.actions.run_action(
            caller, nodes.set_region, first_list, body.node_ids, body.region
        )
        return await self.get_membership()

    @operator_route("POST", "nodes/remove")
    async def remove_node(self, caller: Caller, body: NodeRemoval) -> MembershipReport:
        """Start to drain and remove a node. That is done once its state is `removed`."""
        first_list, serving = self.peers.registry.first_list, self.peers.list_operational_nodes()
        await self.actions.run_action(caller, nodes.remove_node, first_list, body.node_id, serving)
        return await self.get_membership()


def list_pending_steps(snapshot: Snapshot) -> list[str]:
    if (node_list := snapshot.get(NODE_LIST)) is None:
        return []
    steps = [VOTER_STEPS[s].format(i) for i, s in enumerate(node_list.states) if s in VOTER_STEPS]
    membership = get_membership(snapshot)
    busy_rounds = {
        "" if view.task == DEFAULT_TASK else f" of the task {view.task}": round_
        for view in list_task_snapshots(snapshot)
        for round_ in nodes.list_outdated_rounds(view)
        if not round_.is_open or has_upload_activity(view)
    }
    if busy_rounds:
        steps += [
            f"Round {round_.number}{task_phrase} stores its uploads on the nodes "
            f"{list(round_.membership.node_ids)} until it is published."
            for task_phrase, round_ in busy_rounds.items()
        ]
    elif snapshot.get(records.MEMBERSHIP_CHANGE):
        required_count = nodes.count_required_confirmations(snapshot)
        confirmed_count = len(nodes.select_confirmed_nodes(Transaction(snapshot)))
        steps.append(
            f"The nodes {list(membership.node_ids)} are copying the teachers and archives: "
            f"{confirmed_count} of the required {required_count} have all."
        )
    elif set(membership.node_ids) != node_list.select_nodes("active"):
        steps.append("The coordinator is adding the new voters to the next round.")
    return steps
