"""The transactions on proxy sets. A round keeps the set that was the newest when it opened."""

from collections.abc import Sequence
from datetime import datetime
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import asdict, replace

from petrel.aggregation.partial_rounds import check_image_fraction
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.access.enrolment import read_newest_round
from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.metadata.proxy_sets.reference_labels import store_reference_labels
from petrel.metadata.records import ProxySet, ReferenceLabelSet, Round
from petrel.metadata.rounds.queries import get_newest_round, get_settings
from petrel.metadata.teachers.publication import require_current_copies
from petrel.protocol.errors import ConflictError
from petrel.protocol.operator.proxy_set_updates import ProxySetChange
from petrel.protocol.proxy_set_description import ProxySetDescription

MAX_POSTPONED_SET_COUNT = 100
"""So many updates of one round fit one transaction."""


def list_proxy_sets(snapshot: Snapshot) -> list[ProxySet]:
    """Return the sets by number; none until the first one's image IDs are stored."""
    return sorted(snapshot.get_all(records.PROXY_SETS).values(), key=lambda each: each.number)


def has_pending_update(snapshot: Snapshot) -> bool:
    newest_number = snapshot.count_records(records.PROXY_SETS) - 1
    return newest_number > 0 and get_newest_round(snapshot).proxy_set_number < newest_number


def select_used_sets(proxy_sets: Sequence[ProxySet], open_round: Round) -> list[ProxySet]:
    """Return the sets with which a round has opened. The others were replaced before that."""
    applied = proxy_sets[: open_round.proxy_set_number + 1]
    earlier = [each for each, later in pairwise(applied) if each.first_round < later.first_round]
    return [*earlier, applied[-1]]


def record_first_proxy_set(
    transaction: Transaction, first: ProxySet, acknowledgements: Acknowledgements
) -> None:
    """Refer to the first set's image IDs. Idempotent. Raises ApiError."""
    if transaction.get(records.PROXY_SETS, 0) is None:
        _put_proxy_set(transaction, first, acknowledgements)


def replace_lost_files(
    transaction: Transaction,
    proxy_set: ProxySet,
    lost_name: str,
    acknowledgements: Acknowledgements,
) -> None:
    """Refer to new copies of the set's files, under its new `blob_round`. Idempotent."""
    if transaction.get(records.PROXY_SETS, proxy_set.number) != proxy_set:
        _put_proxy_set(transaction, proxy_set, acknowledgements)
        # Equal sets of one round share the file.
        if not any(
            each.number != proxy_set.number
            and lost_name == f"image-ids-{each.blob_round}-{each.image_ids_sha256}"
            for each in list_proxy_sets(transaction.snapshot)
        ):
            transaction.delete(records.LOST_FILES, lost_name)


def set_description(
    transaction: Transaction, description: ProxySetDescription, actor: str, now: datetime
) -> None:
    if transaction.get(records.PROXY_SET_DESCRIPTION) != description:
        transaction.put(records.PROXY_SET_DESCRIPTION, "", description)
        record_action(transaction, now, actor, "proxy-set.set-description")


def record_image_ids(transaction: Transaction, sha256: str, actor: str, now: datetime) -> None:
    """Audit a file of image IDs before it is stored, once per actor until the next archival."""
    entry = actor, "proxy-set.send-image-ids", {"sha256": sha256}
    others = transaction.snapshot.get_all(records.AUDIT_LOG).values()
    if all((other.actor, other.action, other.details) != entry for other in others):
        record_action(transaction, now, actor, entry[1], sha256=sha256)


def confirm_newest_set(
    transaction: Transaction, proxy_set_id: str, actor: str, now: datetime
) -> None:
    """An update that changes nothing. Raises ConflictError if another set is now the newest."""
    transaction.require_no_puts(records.PROXY_SETS)
    if (newest := list_proxy_sets(transaction.snapshot)[-1]).id != proxy_set_id:
        raise ConflictError(f"another update has made {newest.id} the newest set; repeat this one")


class LabelConversion(NamedTuple):
    """The reference labels of the next round, before and after a change of the proxy set."""

    previous: ReferenceLabelSet | None
    converted: ReferenceLabelSet | None
    encrypted_labels: bytes
    origin: records.LabelOrigin


def add_successor(
    transaction: Transaction,
    successor: ProxySet,
    acknowledgements: Acknowledgements,
    change: ProxySetChange,
    labels: LabelConversion,
    actor: str,
    now: datetime,
) -> ProxySetChange:
    """Apply `successor` from the next round; return `change` with that round. Idempotent.

    Raises ConflictError unless all that it was derived from is unchanged.
    """
    if (stored := transaction.get(records.PROXY_SETS, successor.number)) is not None:
        if stored.id != successor.id:
            raise ConflictError("another update of the proxy set came first; repeat the command")
        return replace(change, first_round=stored.first_round)
    predecessor = transaction.snapshot.get_all(records.PROXY_SETS)[str(successor.number - 1)]
    first_round = read_newest_round(transaction).number + 1
    if successor.first_round <= predecessor.first_round < first_round:
        raise ConflictError("the previous update took effect meanwhile; repeat the command")
    if transaction.get(records.NEXT_REFERENCE_LABELS) != labels.previous:
        raise ConflictError("the reference labels changed meanwhile; repeat the command")
    transaction.require_unchanged(records.SETTINGS)
    check_image_fraction(successor.image_count, get_settings(transaction.snapshot))
    _put_proxy_set(transaction, replace(successor, first_round=first_round), acknowledgements)
    origin = replace(labels.origin, round_number=first_round - 1)
    store_reference_labels(transaction, labels.converted, labels.encrypted_labels, origin)
    change = replace(change, first_round=first_round)
    record_action(transaction, now, actor, "proxy-set.update", **asdict(change))
    return change


def keep_updates_pending(transaction: Transaction, abandoned: Round, opened: Round) -> None:
    """Give `opened` the set of `abandoned`, which it replaces in a recovery.

    The lost history may have undone an update that was pending in `abandoned`.
    """
    pending_sets = list_proxy_sets(transaction.snapshot)[abandoned.proxy_set_number + 1 :]
    if not 0 < len(pending_sets) <= MAX_POSTPONED_SET_COUNT:
        return
    for each in pending_sets:
        postponed = replace(each, first_round=opened.number + 1)
        transaction.put(records.PROXY_SETS, each.number, postponed)
    origin = transaction.get(records.LABEL_ORIGIN)
    if origin is not None and origin.round_number == abandoned.number:
        transaction.put(records.LABEL_ORIGIN, "", replace(origin, round_number=opened.number))
    opened = replace(
        opened,
        proxy_set_number=abandoned.proxy_set_number,
        reference_labels_id=abandoned.reference_labels_id,
    )
    transaction.put(records.ROUNDS, opened.number, opened)


def _put_proxy_set(
    transaction: Transaction, proxy_set: ProxySet, acknowledgements: Acknowledgements
) -> None:
    # Nodes delete the unreferenced blobs of archived rounds.
    if read_newest_round(transaction).number > proxy_set.blob_round:
        raise ConflictError("the stored image IDs have expired; repeat the command")
    require_current_copies(transaction, acknowledgements)
    transaction.put(records.PROXY_SETS, proxy_set.number, proxy_set)
