"""A publication's commits are decided on the mirror, however many transactions it has missed.

If etcd accepts such a decision, a decision on its current state must have had the same writes.
"""

from collections import Counter
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial

import msgspec
import pytest

from petrel.etcd.client import KeyChange
from petrel.etcd.conditions import StoredConditions, _evaluate_conditions
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.cluster import bootstrap, epochs
from petrel.metadata.recovery import forks, recoveries
from petrel.metadata.recovery.high_water_marks import get_next_version
from petrel.metadata.rounds import transitions
from petrel.metadata.rounds.queries import get_newest_round
from petrel.metadata.teachers import collusion_scans, incidents, publication
from petrel.placement.membership import create_first_membership
from petrel.protocol.errors import ApiError
from petrel.protocol.messages import Manifest, Retraction
from petrel.protocol.recovery.forks import Fork, LostHistory
from tests.metadata.protocol_simulation import PRIVACY, RULE, SETTINGS

NOW, ROUND, MAX_MISSED_COUNT = datetime(2030, 1, 1, tzinfo=UTC), 2, 3
ACKNOWLEDGEMENTS = {0: 1, 1: 1}


def create_version(snapshot, round_number, sha256, retractions=()):
    number, parent = get_next_version(snapshot), publication.get_latest_version(snapshot) or None
    manifest = Manifest(
        *("", number, round_number, parent, "", 1, [], sha256, "", None, [], PRIVACY, NOW),
        retractions=list(retractions),
    )
    return records.Version(msgspec.Raw(msgspec.json.encode(manifest)), sha256, parent)


def record_statistics(transaction, sha256):
    parent_version = publication.get_latest_version(transaction.snapshot)
    publication.record_statistics(transaction, ROUND, parent_version, sha256, ACKNOWLEDGEMENTS)


def publish_teacher(transaction, sha256, round_number=ROUND):
    version = create_version(transaction.snapshot, round_number, sha256)
    publication.publish_teacher(transaction, version, None, ACKNOWLEDGEMENTS)


def retract_version(transaction):
    version = create_version(transaction.snapshot, 1, "restored", [Retraction(1, 1, None, "")])
    incidents.publish_replacement(transaction, version, ACKNOWLEDGEMENTS, "admin", NOW)


def report_unconfirmed_fork(transaction):
    manifest = create_version(transaction.snapshot, ROUND, "lost").manifest
    forks.record_evidence(transaction, Fork(manifest, "site", NOW, is_confirmed=False))


def begin_recovery(transaction):
    """It keeps the closed round, so only the lost numbers forbid the version."""
    lost = LostHistory(2, 9, 9, None, 0, 0)
    recoveries.begin_recovery(transaction, lost, "history", [], None, RULE, NOW)


def close_round(transaction):
    transitions._write_closure(transaction, get_newest_round(transaction.snapshot), RULE, NOW)


MISSED_TRANSACTIONS = {
    "other statistics": partial(record_statistics, sha256="other"),
    "other teacher": partial(publish_teacher, sha256="other"),
    "retraction": retract_version,
    "fork": lambda t: forks.declare_fork(t, "admin", NOW),
    "unconfirmed fork": report_unconfirmed_fork,
    "dismissal": lambda t: forks.dismiss_fork(t, "admin", NOW),
    "recovery": begin_recovery,
    "pause": lambda t: incidents.pause_rounds(t, "", "admin", NOW),
    "resumption": lambda t: incidents.resume_rounds(t, False, (), "admin", NOW),
    "abandonment": lambda t: transitions.abandon_round(t, ROUND, RULE, "admin", NOW),
    "skipped scan": lambda t: collusion_scans.skip_scan(t, ROUND, "admin", NOW),
    "lost disk": lambda t: epochs.increment_epoch(t, 0),
    "next close": close_round,
}


def decide_transaction(snapshot, decide):
    """Return None if `decide` raises ApiError or writes nothing."""
    with suppress(ApiError):
        decide(transaction := Transaction(snapshot))
        return transaction if transaction.has_writes else None
    return None


def apply_transaction(transaction):
    snapshot = transaction.snapshot
    writes = {
        key: None for each in transaction.deleted_prefixes for key in snapshot.list_keys(each)
    }
    writes |= transaction.writes
    return snapshot.apply_changes(KeyChange(k, v, snapshot.revision + 1) for k, v in writes.items())


def create_closed_round():
    """Version 1 is published and scanned, and round 2 is closed."""
    cluster, membership = records.Cluster(1, "test", "proxy", 1), create_first_membership(3)
    snapshot = Snapshot()
    for decide in [
        lambda t: bootstrap.initialize_cluster(
            t, cluster, membership, SETTINGS, "admin", RULE, NOW
        ),
        *(partial(epochs.increment_epoch, node_index=index) for index in ACKNOWLEDGEMENTS),
        close_round,
        partial(publish_teacher, sha256="first", round_number=1),
        close_round,
        lambda t: collusion_scans.finish_scan(t, 1, None, b"limits"),
    ]:
        snapshot = apply_transaction(decide_transaction(snapshot, decide))
    return snapshot


def iterate_histories(snapshot, names=()):
    yield names, snapshot
    for name, decide in MISSED_TRANSACTIONS.items() if len(names) < MAX_MISSED_COUNT else ():
        if transaction := decide_transaction(snapshot, decide):
            yield from iterate_histories(apply_transaction(transaction), (*names, name))


def list_writes(transaction):
    """An audit record is named after the revision of its snapshot."""
    writes = transaction.writes.items() if transaction else ()
    return {key: value for key, value in writes if not key.startswith(records.AUDIT_LOG.prefix)}


def check_stale_decisions(ignored_tables=()):
    """Return the histories after which a commit is wrong, and the counts of the accepted ones.

    The condition on the audit record's name is dropped: any unrelated commit would defeat it.
    """
    mirror, wrong_histories, accepted_counts = create_closed_round(), [], Counter()
    version = create_version(mirror, ROUND, "own")
    ignored_prefixes = tuple(table.prefix for table in (records.AUDIT_LOG, *ignored_tables))
    decisions = {
        "statistics": lambda t: publication.record_statistics(t, ROUND, 1, "own", ACKNOWLEDGEMENTS),
        "teacher": lambda t: publication.publish_teacher(t, version, None, ACKNOWLEDGEMENTS),
    }
    histories = list(iterate_histories(mirror))
    assert {name for names, _ in histories for name in names} == MISSED_TRANSACTIONS.keys()
    for kind, decide in decisions.items():
        stale = decide_transaction(mirror, decide)
        key_conditions, prefix_conditions = (
            {key: value for key, value in each.items() if not key.startswith(ignored_prefixes)}
            for each in (stale.key_conditions, stale.prefix_conditions)
        )
        conditions = StoredConditions(key_conditions, prefix_conditions, 0)
        for names, current in histories:
            if _evaluate_conditions(current, {}, conditions):
                accepted_counts[kind] += 1
                if list_writes(decide_transaction(current, decide)) != list_writes(stale):
                    wrong_histories.append((kind, *names))
    return wrong_histories, accepted_counts


def test_accepted_stale_decision_equals_a_current_one():
    wrong_histories, accepted_counts = check_stale_decisions()
    assert wrong_histories == []
    assert min(accepted_counts["statistics"], accepted_counts["teacher"]) > 1


@pytest.mark.parametrize(
    ("ignored_tables", "expected_history"),
    [
        ([records.STATISTICS], ("statistics", "other statistics")),
        ([records.LATEST_VERSION], ("statistics", "retraction")),
        ([records.LATEST_VERSION, records.VERSIONS], ("teacher", "retraction")),
        ([records.LATEST_VERSION, records.VERSIONS, records.ROUNDS], ("teacher", "other teacher")),
        ([records.FORK], ("teacher", "fork")),
        ([records.UNCONFIRMED_FORK], ("teacher", "unconfirmed fork")),
        ([records.LOST_HISTORIES], ("teacher", "recovery")),
        ([records.PAUSE], ("teacher", "pause")),
        ([records.ROUNDS], ("teacher", "abandonment")),
        ([records.EPOCHS], ("teacher", "lost disk")),
    ],
)
def test_missing_condition_is_detected(ignored_tables, expected_history):
    assert expected_history in check_stale_decisions(ignored_tables)[0]
