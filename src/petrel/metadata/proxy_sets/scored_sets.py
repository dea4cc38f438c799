"""The proxy set that each site last scored.

It tells the operator who lacks an update, and is a site's default for data with image IDs. A
restore can set it back, so it never determines the order of an array.
"""

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records


def find_round_set_number(snapshot: Snapshot, round_number: int) -> int:
    """Return the number of the set that the round has, or will have without a further update."""
    proxy_sets = snapshot.get_all(records.PROXY_SETS).values()
    return max((each.number for each in proxy_sets if each.first_round <= round_number), default=0)


def get_scored_set_number(snapshot: Snapshot, site_name: str) -> int:
    return snapshot.get(records.SCORED_SETS, site_name) or 0


def record_scored_set(transaction: Transaction, site_name: str, number: int) -> None:
    """It needs no condition: only a site's enrolment and its one upload per round write it."""
    if number != get_scored_set_number(transaction.snapshot, site_name):
        transaction.put(records.SCORED_SETS, site_name, number)
