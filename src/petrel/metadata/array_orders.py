"""The transactions on the order of each site's arrays.

Invariant: the order is recorded at the site's enrolment, and only the site changes it.
"""

from collections.abc import Sequence
from datetime import datetime

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.records import ProxySet, SiteArrayOrder
from petrel.metadata.rounds import get_newest_round
from petrel.protocol.errors import ConflictError, InvalidInputError
from petrel.protocol.messages import ArrayOrder

MAX_WRITES_PER_ROUND = 32
MAX_TIMESTAMP = 2**53


def find_round_set_number(snapshot: Snapshot, round_number: int) -> int:
    """Return the number of the set that the round has, or will have without a further update."""
    proxy_sets = snapshot.get_all(records.PROXY_SETS).values()
    return max((each.number for each in proxy_sets if each.first_round <= round_number), default=0)


def get_stored_order(snapshot: Snapshot, site_name: str) -> SiteArrayOrder:
    site = snapshot.get_all(records.SITES)[site_name]
    order = snapshot.get(records.ARRAY_ORDERS, site_name) or site.initial_order
    assert order is not None
    return order


def get_array_order(
    snapshot: Snapshot, proxy_sets: Sequence[ProxySet], site_name: str
) -> ArrayOrder:
    stored = get_stored_order(snapshot, site_name)
    return ArrayOrder(proxy_sets[stored.proxy_set_number].id, stored.is_accepted, stored.timestamp)


def may_have_lost_acceptance(
    snapshot: Snapshot, proxy_sets: Sequence[ProxySet], site_name: str
) -> bool:
    """Whether the site could accept a later set in a lost history, and has selected none since.

    Such a set precedes the recovery, or the operator repeated its update in the first new round.
    """
    histories = snapshot.get_all(records.LOST_HISTORIES).values()
    last_lost_round = max((each.last_round for each in histories), default=0)
    order = get_stored_order(snapshot, site_name)
    if not last_lost_round or (order.is_accepted and order.write_round > last_lost_round):
        return False
    own_set, *later_sets = proxy_sets[order.proxy_set_number :]
    return any(
        each.id != own_set.id and each.first_round <= last_lost_round + 2 for each in later_sets
    )


def create_initial_order(snapshot: Snapshot, first_round: int, now: datetime) -> SiteArrayOrder:
    number = find_round_set_number(snapshot, first_round)
    return SiteArrayOrder(number, is_accepted=False, timestamp=_get_timestamp(now))


def accept_proxy_set(
    transaction: Transaction,
    site_name: str,
    number: int,
    now: datetime,
    previous_timestamp: str | None = None,
) -> None:
    """Raises ConflictError if the site has accepted a later set, or the request is outdated.

    A repeated acceptance gets a new timestamp, so that it supersedes one that a restore lost.
    """
    stored = _read_order(transaction, site_name)
    if stored.is_accepted and number < stored.proxy_set_number:
        later = transaction.snapshot.get_all(records.PROXY_SETS)[str(stored.proxy_set_number)]
        raise ConflictError(f"this site has already accepted the later proxy set {later.id}")
    is_outdated = previous_timestamp not in (None, str(stored.timestamp))
    if is_outdated and number != stored.proxy_set_number:
        raise ConflictError(
            "another acceptance of this site overtook this one, which was not recorded; check "
            "the site's set with `petrel proxy-set export`"
        )
    order = SiteArrayOrder(number, True, max(_get_timestamp(now), stored.timestamp + 1))
    _replace_order(transaction, site_name, order)


def restore_array_order(
    transaction: Transaction, site_name: str, number: int, order: ArrayOrder
) -> None:
    """Store `order`, whose set has `number`, if it supersedes the stored one. Idempotent."""
    if order.timestamp > MAX_TIMESTAMP:
        raise InvalidInputError(f"timestamp must be at most {MAX_TIMESTAMP}")
    stored = _read_order(transaction, site_name)
    if order.supersedes(replace(order, is_accepted=stored.is_accepted, timestamp=stored.timestamp)):
        restored = SiteArrayOrder(number, order.is_accepted, order.timestamp)
        _replace_order(transaction, site_name, restored)


def _read_order(transaction: Transaction, site_name: str) -> SiteArrayOrder:
    transaction.require_unchanged(records.ARRAY_ORDERS, site_name)
    return get_stored_order(transaction.snapshot, site_name)


def _replace_order(transaction: Transaction, site_name: str, order: SiteArrayOrder) -> None:
    """Bound the writes that one site can cause."""
    stored = _read_order(transaction, site_name)
    round_number = get_newest_round(transaction.snapshot).number
    write_count = stored.write_count if stored.write_round == round_number else 0
    if write_count < MAX_WRITES_PER_ROUND:
        order = replace(order, write_round=round_number, write_count=write_count + 1)
        transaction.put(records.ARRAY_ORDERS, site_name, order)
    elif not stored.is_accepted or stored.proxy_set_number != order.proxy_set_number:
        raise ConflictError(
            f"this site has accepted a proxy set {MAX_WRITES_PER_ROUND} times in round "
            f"{round_number}, the limit; repeat the request in the next round"
        )


def _get_timestamp(now: datetime) -> int:
    return int(now.timestamp() * 1e6)
