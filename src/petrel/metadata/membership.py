"""The membership of the next round, and its introduction into the records of format 1."""

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.placement.membership import Membership


def get_membership(snapshot: Snapshot) -> Membership:
    """Requires a cluster in the current format."""
    membership = snapshot.get(records.MEMBERSHIP)
    assert membership is not None
    return membership


def record_first_membership(transaction: Transaction, membership: Membership) -> None:
    """Store the nodes that format 1 knew only from node.toml, also in its rounds. Idempotent."""
    if transaction.get(records.MEMBERSHIP) is None:
        transaction.put(records.MEMBERSHIP, "", membership)
    for name, round_ in transaction.get_all(records.ROUNDS).items():
        if round_.membership == records.UNRECORDED_MEMBERSHIP:
            transaction.require_unchanged(records.ROUNDS, name)
            transaction.put(records.ROUNDS, name, replace(round_, membership=membership))
