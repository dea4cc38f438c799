"""The transactions that add and remove nodes, and a node's stored list."""

import pytest

from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.cluster import nodes
from petrel.metadata.cluster.bootstrap import initialize_cluster
from petrel.metadata.cluster.epochs import increment_epoch
from petrel.metadata.cluster.membership import get_membership
from petrel.metadata.rounds.queries import get_newest_round
from petrel.placement.membership import create_first_membership
from petrel.protocol.errors import ConflictError, UnavailableError
from petrel.protocol.settings import Settings
from petrel.provisioning.node_addresses import plan_addresses
from petrel.provisioning.node_changes import plan_node_address
from petrel.rpc.node_list import NodeList, NodeRegistry, create_node_list
from tests.admin.test_transactions import RULE
from tests.metadata.test_membership import NOW, run_transaction

ADDRESSES = plan_addresses(["localhost"] * 6, 7000)
FIRST_LIST = create_node_list(ADDRESSES[:5])
ATTEMPTS = records.ATTEMPTS.select_round(1)


class Cluster:
    """Five nodes, each in its first storage epoch."""

    def __init__(self):
        self.snapshot = Snapshot()
        record = records.Cluster(records.FORMAT_VERSION, "cluster", "proxy-set", 1)
        self.commit(
            initialize_cluster, record, create_first_membership(5), Settings(), "", RULE, NOW
        )
        for node_index in range(5):
            self.commit(increment_epoch, node_index)

    def commit(self, decide, *arguments):
        self.snapshot = run_transaction(self.snapshot, decide, *arguments)

    def remove_node(self, node_index):
        self.commit(nodes.remove_node, FIRST_LIST, node_index, range(5), "admin", NOW)

    def confirm_blobs(self, node_indices):
        confirmation = records.BlobConfirmation(get_membership(self.snapshot).version, 1)
        for node_index in node_indices:
            self.commit(nodes.confirm_blobs, node_index, confirmation)

    def list_drained_nodes(self):
        """Let the coordinator take every step that is due."""
        for _ in range(3):
            self.commit(nodes.advance_membership, NOW)
        return sorted(self.snapshot.get(NODE_LIST).select_nodes("drained"))


def test_round_with_an_attempt_keeps_its_membership_and_its_nodes():
    cluster = Cluster()
    cluster.commit(Transaction.put, ATTEMPTS, "site", [records.Attempt("id", 0)])
    cluster.remove_node(0)
    cluster.confirm_blobs(range(5))
    assert cluster.list_drained_nodes() == []
    assert get_newest_round(cluster.snapshot).membership == create_first_membership(5)

    cluster.commit(Transaction.put, ATTEMPTS, "site", [])
    transaction = Transaction(cluster.snapshot)
    nodes.advance_membership(transaction, NOW)
    assert transaction.get_writes(records.ROUNDS)["1"].membership.node_ids == (1, 2, 3, 4)
    uploads = records.UPLOADS.select_round(1)
    assert transaction.prefix_conditions.keys() == {ATTEMPTS.prefix, uploads.prefix}


def test_only_current_confirmations_of_members_complete_a_change():
    cluster = Cluster()
    cluster.remove_node(0)
    cluster.confirm_blobs([3])
    cluster.remove_node(1)
    cluster.confirm_blobs([0, 1, 2])
    assert cluster.list_drained_nodes() == []
    cluster.commit(increment_epoch, 2)
    cluster.confirm_blobs([4])
    assert cluster.list_drained_nodes() == []
    cluster.confirm_blobs([3])
    assert cluster.list_drained_nodes() == [0, 1]
    assert cluster.snapshot.get(records.MEMBERSHIP_CHANGE) is None


def test_cut_off_node_leaves_a_removal_to_the_other_nodes():
    with pytest.raises(UnavailableError, match=r"reaches only the nodes \[1\]"):
        Cluster().commit(nodes.remove_node, FIRST_LIST, 1, [1], "admin", NOW)
    with pytest.raises(ConflictError, match=r"because \[3, 4\] do not serve"):
        Cluster().commit(nodes.remove_node, FIRST_LIST, 1, [0, 1, 2], "admin", NOW)


@pytest.mark.parametrize(
    ("node_index", "address", "message"),
    [(5, ADDRESSES[2], "node 2 already uses"), (4, ADDRESSES[5], "the next ID is 5")],
)
def test_ids_and_ports_are_not_shared(node_index, address, message):
    with pytest.raises(ConflictError, match=message):
        Cluster().commit(nodes.add_node, FIRST_LIST, node_index, address, "admin", NOW)


@pytest.mark.parametrize(
    ("hosts", "public_port", "host", "expected_ports"),
    [
        (["localhost"] * 2, None, None, (7020, 7021)),
        (["a.test", "b.test"], 443, "c.test", (443, 7001)),
        (["a.test", "b.test"], 443, "a.test", (7020, 7021)),
    ],
)
def test_new_node_follows_the_port_pattern(hosts, public_port, host, expected_ports):
    address = plan_node_address(plan_addresses(hosts, 7000, public_port), host, None)
    assert (address.public_port, address.peer_port) == expected_ports


async def test_registry_keeps_the_newest_intact_list(tmp_path):
    path, grown = tmp_path / "nodes.json", FIRST_LIST.add_node(ADDRESSES[5])
    registry = NodeRegistry(FIRST_LIST, path)
    for node_list in (grown, FIRST_LIST):
        await registry.adopt_list(node_list)
    assert NodeRegistry(FIRST_LIST, path).node_list == registry.node_list == grown
    path.write_text(path.read_text().replace('"version":2', '"version":6'))
    assert NodeRegistry(FIRST_LIST, path).node_list == FIRST_LIST

    added_node = NodeRegistry(NodeList(0, grown.addresses, grown.states), path)
    await added_node.adopt_list(FIRST_LIST)
    assert added_node.node_list.version == 0
