"""The membership of the next round."""

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.placement.membership import Membership


def get_membership(snapshot: Snapshot) -> Membership:
    """Requires a cluster in the current format."""
    membership = snapshot.get(records.MEMBERSHIP)
    assert membership is not None
    return membership
