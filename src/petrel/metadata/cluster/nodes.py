"""The transactions that add and remove nodes. `etcd/supervisor/voter_rules.py` changes the voters.

The membership of the next round consists of the active nodes. Invariant: a draining node stays a
voter, and keeps its data, until every unfinished round and every blob survives any minority of
that membership.
"""

from collections.abc import Collection
from datetime import datetime

from msgspec.structs import asdict, replace

from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.supervisor.start_rules import get_quorum_size
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.cluster.epochs import select_current_nodes
from petrel.metadata.cluster.membership import get_membership
from petrel.metadata.cluster.task_views import list_task_snapshots, list_task_transactions
from petrel.metadata.records import BlobConfirmation, MembershipChange, Round
from petrel.metadata.rounds.queries import get_newest_round, list_rounds
from petrel.placement.membership import Membership
from petrel.protocol.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from petrel.protocol.operator.nodes import MAX_NODE_COUNT
from petrel.rpc.addresses import NodeAddress, has_valid_labels
from petrel.rpc.node_list import NodeList


def get_fault_tolerance(snapshot: Snapshot) -> int:
    """Return how many nodes may fail now. During a change, the weakest promise holds."""
    change = snapshot.get(records.MEMBERSHIP_CHANGE)
    return (change or get_membership(snapshot)).fault_tolerance


def list_outdated_rounds(snapshot: Snapshot) -> list[Round]:
    """Return the rounds whose uploads are still needed, and belong to an earlier membership."""
    membership = get_membership(snapshot)
    return [r for r in list_rounds(snapshot) if r.needs_fragments and r.membership != membership]


def has_outdated_rounds(snapshot: Snapshot) -> bool:
    """Whether any task has such a round."""
    return any(map(list_outdated_rounds, list_task_snapshots(snapshot)))


def add_node(
    transaction: Transaction,
    first_list: NodeList,
    node_index: int,
    address: NodeAddress,
    actor: str,
    now: datetime,
) -> None:
    """Register a node, which joins once it runs. Idempotent. Raises ConflictError."""
    node_list = transaction.get(NODE_LIST) or first_list
    present_nodes = node_list.present_nodes
    if node_index in present_nodes and node_list.addresses[node_index] == address:
        return
    for host in (address.host, address.endpoint.removeprefix("https://").partition(":")[0]):
        if not has_valid_labels(host):
            raise InvalidInputError(f"host {host!r} has an empty or overlong DNS label")
    if node_index != len(node_list.addresses):
        raise ConflictError(f"node_id is {node_index}; the next ID is {len(node_list.addresses)}")
    if len(present_nodes) >= MAX_NODE_COUNT:
        raise ConflictError(f"the cluster has the maximum of {MAX_NODE_COUNT} nodes")
    for index in present_nodes:
        if shared := address.sockets & node_list.addresses[index].sockets:
            raise ConflictError(
                f"node {index} already uses port {min(shared)[1]} of {address.host}"
            )
    transaction.put(NODE_LIST, "", node_list.add_node(address))
    record_action(transaction, now, actor, "node.add", node_id=node_index, **asdict(address))


def remove_node(
    transaction: Transaction,
    first_list: NodeList,
    node_index: int,
    serving_nodes: Collection[int],
    actor: str,
    now: datetime,
) -> None:
    """Start to drain a node, or drop one that has not joined. Idempotent. Raises ApiError."""
    node_list = transaction.get(NODE_LIST) or first_list
    if node_index >= len(node_list.states):
        raise NotFoundError(f"there is no node {node_index}")
    match node_list.states[node_index]:
        case "promoting":
            raise UnavailableError(f"node {node_index} is just becoming a voter")
        case "joining":
            transaction.put(NODE_LIST, "", node_list.change_state([node_index], "removed"))
        case "active":
            _check_remaining_nodes(node_list, node_index, serving_nodes)
            node_list = node_list.change_state([node_index], "draining")
            transaction.put(NODE_LIST, "", node_list)
            _update_membership(transaction, node_list)
        case _:
            return
    record_action(transaction, now, actor, "node.remove", node_id=node_index)


def set_region(
    transaction: Transaction,
    first_list: NodeList,
    node_indices: Collection[int],
    region: str,
    actor: str,
    now: datetime,
) -> None:
    """Idempotent. Raises NotFoundError."""
    node_list = transaction.get(NODE_LIST) or first_list
    if unknown_nodes := set(node_indices) - node_list.present_nodes:
        raise NotFoundError(f"there is no node {min(unknown_nodes)}")
    if set(node_list.get_regions(node_indices).values()) != {region}:
        transaction.put(NODE_LIST, "", node_list.set_region(node_indices, region))
        node_ids = sorted(set(node_indices))
        record_action(transaction, now, actor, "node.set_region", node_ids=node_ids, region=region)


def confirm_blobs(
    transaction: Transaction, node_index: int, confirmation: BlobConfirmation
) -> None:
    """Record that the node has every blob of the earlier memberships. Idempotent."""
    if transaction.get(records.MEMBERSHIP_CHANGE):
        transaction.put(records.BLOB_CONFIRMATIONS, node_index, confirmation)


def select_confirmed_nodes(transaction: Transaction) -> set[int]:
    """Return the members that have every blob, and have lost no data since they said so."""
    membership = get_membership(transaction.snapshot)
    epochs = {
        int(name): confirmation.epoch
        for name, confirmation in transaction.snapshot.get_all(records.BLOB_CONFIRMATIONS).items()
        if confirmation.membership_version == membership.version
    }
    return membership.select_members(select_current_nodes(transaction, epochs))


def count_required_confirmations(snapshot: Snapshot) -> int:
    """Return how many members must confirm the pending change.

    A higher fault tolerance needs all. Otherwise the members that missed the change, and a
    tolerated number of old disks, could together be a whole earlier cluster.
    """
    membership = get_membership(snapshot)
    if membership.fault_tolerance > get_fault_tolerance(snapshot):
        return membership.node_count
    return membership.copy_count


def advance_membership(transaction: Transaction, now: datetime) -> None:
    """Take the step of a change that is due, if any."""
    node_list = transaction.get(NODE_LIST)
    if node_list is None or _update_membership(transaction, node_list):
        return
    membership = get_membership(transaction.snapshot)
    if has_outdated_rounds(transaction.snapshot):
        for view in list_task_transactions(transaction):
            for round_ in list_outdated_rounds(view.snapshot):
                _add_third_node(view, round_, membership)
            _update_empty_round(view, membership)
        return
    if transaction.get(records.MEMBERSHIP_CHANGE):
        required_count = count_required_confirmations(transaction.snapshot)
        if len(select_confirmed_nodes(transaction)) < required_count:
            return
        transaction.delete(records.MEMBERSHIP_CHANGE, "")
        transaction.delete_all(records.BLOB_CONFIRMATIONS)
        record_action(transaction, now, "coordinator", "membership.complete", **asdict(membership))
    if draining_nodes := node_list.select_nodes("draining"):
        transaction.put(NODE_LIST, "", node_list.change_state(draining_nodes, "drained"))


def _check_remaining_nodes(
    node_list: NodeList, node_index: int, serving_nodes: Collection[int]
) -> None:
    remaining_nodes = node_list.select_nodes("active") - {node_index}
    if not remaining_nodes:
        raise ConflictError(f"node {node_index} is the last node; add another one first")
    if len(node_list.voters.intersection(serving_nodes)) < get_quorum_size(len(node_list.voters)):
        # etcd has a quorum, so this node's view of the others is wrong.
        raise UnavailableError(f"this node reaches only the nodes {sorted(serving_nodes)}")
    absent_nodes = sorted(remaining_nodes.difference(serving_nodes))
    if len(remaining_nodes) - len(absent_nodes) < get_quorum_size(len(remaining_nodes)):
        raise ConflictError(
            f"without node {node_index}, the nodes {sorted(remaining_nodes)} would have no quorum, "
            f"because {absent_nodes} do not serve; start or remove those first"
        )


def _update_membership(transaction: Transaction, node_list: NodeList) -> bool:
    """Return whether the active nodes differed from the membership."""
    transaction.require_unchanged(records.MEMBERSHIP)
    transaction.require_unchanged(records.MEMBERSHIP_CHANGE)
    previous = get_membership(transaction.snapshot)
    membership = Membership(previous.version + 1, tuple(sorted(node_list.select_nodes("active"))))
    if membership.node_ids == previous.node_ids:
        return False
    fault_tolerance = min(get_fault_tolerance(transaction.snapshot), membership.fault_tolerance)
    transaction.put(records.MEMBERSHIP, "", membership)
    transaction.put(records.MEMBERSHIP_CHANGE, "", MembershipChange(fault_tolerance))
    return True


def _add_third_node(transaction: Transaction, round_: Round, membership: Membership) -> None:
    """A round of two nodes needs both. Its uploads are full copies, which suit three nodes too."""
    node_ids = round_.membership.node_ids
    added_ids = set(membership.node_ids).difference(node_ids)
    if len(node_ids) == 2 and added_ids and not round_.is_finished:
        transaction.require_unchanged(records.ROUNDS, round_.number)
        extended = replace(round_.membership, node_ids=tuple(sorted([*node_ids, min(added_ids)])))
        transaction.put(records.ROUNDS, round_.number, replace(round_, membership=extended))


def _update_empty_round(transaction: Transaction, membership: Membership) -> None:
    """Nothing depends on the membership of a round without data, and it may never close."""
    round_ = get_newest_round(transaction.snapshot)
    uploads = records.UPLOADS.select_round(round_.number)
    attempts, snapshot = records.ATTEMPTS.select_round(round_.number), transaction.snapshot
    has_data = snapshot.count_records(uploads) or any(snapshot.get_all(attempts).values())
    # Conditions on a busy task's round would keep the other tasks' updates from committing.
    if round_.membership != membership and not has_data:
        transaction.require_unchanged(records.ROUNDS, round_.number)
        transaction.require_no_puts(uploads)
        transaction.require_no_puts(attempts)
        transaction.put(records.ROUNDS, round_.number, replace(round_, membership=membership))
