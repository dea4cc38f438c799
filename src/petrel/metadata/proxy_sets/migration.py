"""Replaces the acceptances of formats 2 to 4 with each site's scored set."""

from msgspec import Struct, json

from petrel.etcd.transaction import Snapshot, Table, Transaction
from petrel.metadata import records
from petrel.metadata.proxy_sets.scored_sets import find_round_set_number, get_scored_set_number

BATCH_SITE_COUNT = 50


class Format4Order(Struct):
    proxy_set_number: int


class Format4Site(Struct):
    first_round: int
    initial_order: Format4Order | None = None


ACCEPTED_PROXY_SETS = Table("accepted-proxy-sets", int, "task")
"""Formats 2 and 3 have it, and format 4 has ARRAY_ORDERS."""
ARRAY_ORDERS = Table("array-orders", Format4Order, "task")


def convert_acceptances(transaction: Transaction) -> bool:
    """Record the accepted set of a batch of sites as their scored one; return whether any."""
    snapshot = transaction.snapshot
    changes = [
        (name, number)
        for name, site in snapshot.get_all_encoded(records.SITES).items()
        if (number := _get_accepted_number(snapshot, name, site))
        != get_scored_set_number(snapshot, name)
    ]
    for name, number in changes[:BATCH_SITE_COUNT]:
        transaction.put(records.SCORED_SETS, name, number)
    return bool(changes)


def delete_acceptances(transaction: Transaction) -> None:
    """Call it in the transaction that raises the format."""
    transaction.delete_all(ACCEPTED_PROXY_SETS)
    transaction.delete_all(ARRAY_ORDERS)


def _get_accepted_number(snapshot: Snapshot, name: str, encoded_site: bytes) -> int:
    site = json.decode(encoded_site, type=Format4Site)
    if order := snapshot.get(ARRAY_ORDERS, name) or site.initial_order:
        return order.proxy_set_number
    initial_number = find_round_set_number(snapshot, site.first_round)
    return max(initial_number, snapshot.get(ACCEPTED_PROXY_SETS, name) or 0)
