"""The record from which a retried update of the proxy set gets its original answer."""

from datetime import datetime

from petrel.etcd.transaction import Snapshot, Table, Transaction
from petrel.metadata.access.operator_requests import Action, has_committed
from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.metadata.proxy_sets.updates import LabelConversion, add_successor
from petrel.metadata.records import ProxySet
from petrel.protocol.operator.proxy_set_updates import ProxySetChange

LAST_PROXY_SET_CHANGE = Table("last-proxy-set-change", ProxySetChange, "task")


def apply_and_record_change(
    transaction: Transaction,
    successor: ProxySet,
    acknowledgements: Acknowledgements,
    change: ProxySetChange,
    labels: LabelConversion,
    actor: str,
    now: datetime,
) -> ProxySetChange:
    """Like `add_successor`. The audit record does not suffice, because an archival removes it."""
    change = add_successor(transaction, successor, acknowledgements, change, labels, actor, now)
    if transaction.has_writes:
        transaction.put(LAST_PROXY_SET_CHANGE, "", change)
    return change


def find_committed_change(snapshot: Snapshot, request_id: str | None) -> ProxySetChange | None:
    """Return the last change if a copy of the request has committed an update."""
    if request_id and has_committed(snapshot, Action(request_id, apply_and_record_change.__name__)):
        return snapshot.get(LAST_PROXY_SET_CHANGE)
    return None
