"""The transaction that replaces the reference labels. A round keeps those that it opened with."""

from datetime import datetime

from msgspec.structs import asdict

from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.records import ReferenceLabelSet
from petrel.metadata.rounds.queries import get_newest_round, list_backlog, list_rounds
from petrel.protocol.errors import ConflictError

MAX_DELETION_COUNT = 50


def replace_reference_labels(
    transaction: Transaction,
    proxy_set_number: int,
    label_set: ReferenceLabelSet | None,
    encrypted_labels: bytes,
    actor: str,
    now: datetime,
) -> None:
    """Apply `label_set`, or none, to every round that opens afterwards. Idempotent."""
    if transaction.get(records.PROXY_SETS, proxy_set_number + 1) is not None:
        raise ConflictError("the proxy set changed meanwhile; repeat the command")
    has_new_origin = _replace_origin(transaction, proxy_set_number, label_set)
    if not (store_reference_labels(transaction, label_set, encrypted_labels) or has_new_origin):
        return
    if label_set is None:
        record_action(transaction, now, actor, "reference-labels.clear")
    else:
        record_action(transaction, now, actor, "reference-labels.set", **asdict(label_set))


def _replace_origin(
    transaction: Transaction, proxy_set_number: int, label_set: ReferenceLabelSet | None
) -> bool:
    """Make an undo of a pending update convert `label_set`. Return whether that is a change."""
    round_, origin = get_newest_round(transaction.snapshot), transaction.get(records.LABEL_ORIGIN)
    label_set_id = label_set.id if label_set else None
    if origin is not None and origin.round_number == round_.number:
        is_change = origin.label_set_id != label_set_id
    else:
        # A recovery compares the labels of a round on an earlier set with the origin.
        backlog = list_backlog(transaction.snapshot)
        rounds = [round_] if label_set_id == round_.reference_labels_id else [*backlog, round_]
        is_change = rounds[0].proxy_set_number != proxy_set_number
    if is_change:
        origin = records.LabelOrigin(round_.number, label_set_id, proxy_set_number)
        transaction.put(records.LABEL_ORIGIN, "", origin)
    return is_change


def store_reference_labels(
    transaction: Transaction,
    label_set: ReferenceLabelSet | None,
    encrypted_labels: bytes,
    origin: records.LabelOrigin | None = None,
) -> bool:
    """Return whether that changes the labels of the next round.

    `origin` is what a proxy-set update has converted them from.
    """
    if origin is not None:
        transaction.put(records.LABEL_ORIGIN, "", origin)
    previous = transaction.get(records.NEXT_REFERENCE_LABELS)
    if label_set == previous:
        return False
    # A round that opens concurrently can name only `previous`, so the other sets stay unused.
    used_ids = {round_.reference_labels_id for round_ in list_rounds(transaction.snapshot)}
    used_ids |= {each.id for each in (previous, label_set) if each}
    used_ids.add(origin.label_set_id if origin else None)
    unused_ids = transaction.snapshot.get_all(records.REFERENCE_LABELS).keys() - used_ids
    for unused_id in sorted(unused_ids)[:MAX_DELETION_COUNT]:
        transaction.delete(records.REFERENCE_LABELS, unused_id)
    if label_set is None:
        transaction.delete(records.NEXT_REFERENCE_LABELS, "")
    else:
        transaction.put(records.REFERENCE_LABELS, label_set.id, encrypted_labels)
        transaction.put(records.NEXT_REFERENCE_LABELS, "", label_set)
    return True
