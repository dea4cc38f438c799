"""A round keeps the membership that it opened with."""

from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from petrel.etcd.client import KeyChange
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.cluster.bootstrap import initialize_cluster
from petrel.metadata.cluster.membership import get_membership
from petrel.metadata.cluster.migrations import record_first_membership
from petrel.metadata.rounds import transitions
from petrel.metadata.rounds.queries import list_rounds
from petrel.metadata.teachers import publication
from petrel.placement.membership import Membership, create_first_membership
from petrel.protocol.errors import NotDurableError
from petrel.protocol.settings import Settings
from tests.admin.test_transactions import RULE

NOW = datetime(2030, 1, 1, tzinfo=UTC)
FIRST, SECOND = create_first_membership(5), Membership(2, (4, 7, 9))


def run_transaction(snapshot, decide, *arguments):
    transaction = Transaction(snapshot)
    decide(transaction, *arguments)
    revision = snapshot.revision + 1
    return snapshot.apply_changes(
        KeyChange(*write, revision) for write in transaction.writes.items()
    )


@pytest.fixture
def snapshot():
    cluster = records.Cluster(records.FORMAT_VERSION, "cluster", "proxy-set", 1)
    return run_transaction(
        Snapshot(), initialize_cluster, cluster, FIRST, Settings(), "", RULE, NOW
    )


def test_new_membership_applies_from_the_next_round(snapshot):
    def change_nodes(transaction):
        transaction.put(records.MEMBERSHIP, "", SECOND)
        transaction.put(records.ROUNDS, 1, snapshot.get(records.ROUNDS, 1).change_state("closed"))
        for node_id in range(10):
            transaction.put(records.EPOCHS, node_id, 1)

    snapshot = run_transaction(snapshot, change_nodes)
    snapshot = run_transaction(snapshot, transitions.open_round, 2, Settings(), RULE, NOW)
    assert [round_.membership for round_ in list_rounds(snapshot)] == [FIRST, SECOND]
    with pytest.raises(NotDurableError, match="1 nodes hold the data; expected at least 3"):
        publication.record_statistics(Transaction(snapshot), 1, 0, "a", {4: 1, 7: 1, 9: 1})
    assert (
        publication.record_statistics(Transaction(snapshot), 1, 0, "a", {0: 1, 1: 1, 4: 1}) == "a"
    )


def test_migration_gives_unrecorded_rounds_the_configured_nodes(snapshot):
    original = snapshot.get(records.ROUNDS, 1)

    def remove_membership(transaction):
        transaction.delete(records.MEMBERSHIP, "")
        old_round = replace(original, membership=records.UNRECORDED_MEMBERSHIP)
        transaction.put(records.ROUNDS, 1, old_round)

    snapshot = run_transaction(snapshot, remove_membership)
    for membership in (FIRST, SECOND):
        snapshot = run_transaction(snapshot, record_first_membership, membership)
    assert (get_membership(snapshot), snapshot.get(records.ROUNDS, 1)) == (FIRST, original)
