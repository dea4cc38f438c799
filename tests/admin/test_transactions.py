from dataclasses import dataclass
from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from petrel.etcd.client import KeyChange
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access import administration, enrolment
from petrel.metadata.cluster.bootstrap import initialize_cluster
from petrel.metadata.rounds import transitions
from petrel.metadata.rounds.queries import RoundRule, get_enrolled_sites, get_newest_round
from petrel.placement.membership import create_first_membership
from petrel.protocol.credentials import hash_token
from petrel.protocol.errors import ApiError
from petrel.protocol.operator.access import NewOperator
from petrel.protocol.operator.fields import MAX_SITES_PER_REQUEST
from petrel.protocol.operator.sites import (
    NewSite,
    RosterChange,
    SiteEnrolment,
    SiteSchedule,
    SiteSelection,
    TokenRotation,
)
from petrel.protocol.settings import Settings

NOW = datetime(2027, 1, 1, tzinfo=UTC)
FINDINGS = ["Edema", "Mass"]
RULE = RoundRule(1, lambda *_: 1, lambda rosters, _: [0, 0])
ETCD_OPERATION_LIMIT = 128


@dataclass
class Database:
    snapshot: Snapshot


def commit(database, transaction):
    revision = database.snapshot.revision + 1
    database.snapshot = database.snapshot.apply_changes(
        KeyChange(*write, revision) for write in transaction.writes.items()
    )


def decide(snapshot, function, *arguments):
    transaction = Transaction(snapshot)
    function(transaction, *arguments, "admin", NOW)
    return transaction


def run_twice(database, function, *arguments):
    """Commit a transaction, and check that a retry after a lost reply writes nothing."""
    transaction = decide(database.snapshot, function, *arguments)
    assert transaction.has_writes
    commit(database, transaction)
    assert not decide(database.snapshot, function, *arguments).has_writes


def create_enrolment(*names, first_round=None):
    return SiteEnrolment([NewSite(n, hash_token(n)) for n in names], first_round)


def open_round(database, number):
    transaction = Transaction(database.snapshot)
    newest = get_newest_round(database.snapshot)
    transaction.put(records.ROUNDS, newest.number, replace(newest, state="abandoned"))
    transitions.open_round(transaction, number, Settings(), RULE, NOW)
    commit(database, transaction)


def list_enrolled(database, round_number):
    return sorted(get_enrolled_sites(database.snapshot, round_number))


@pytest.fixture
def database():
    database = Database(Snapshot())
    transaction = Transaction(database.snapshot)
    cluster = records.Cluster(1, "cluster", "proxy-set", len(FINDINGS))
    initialize_cluster(
        transaction, cluster, create_first_membership(1), Settings(), hash_token("admin"), RULE, NOW
    )
    commit(database, transaction)
    run_twice(database, enrolment.enrol_sites, create_enrolment("a", "b"), FINDINGS)
    return database


def test_every_action_is_idempotent_and_audited_once(database):
    run_twice(database, enrolment.rotate_site_token, TokenRotation("a", "1" * 64))
    run_twice(database, enrolment.change_rosters, RosterChange(["a"], ["mass"]), FINDINGS)
    run_twice(database, enrolment.schedule_sites, SiteSchedule(["a"], last_round=4))
    run_twice(database, enrolment.revoke_sites, SiteSelection(["b", "b"]))
    run_twice(database, administration.add_operator, NewOperator("x", "operator", "2" * 64))
    run_twice(database, administration.revoke_operator, "admin")
    run_twice(database, administration.change_settings, {"round.window_seconds": "30"})
    assert [record.action for record in database.snapshot.get_all(records.AUDIT_LOG).values()] == [
        *("site.add", "site.rotate", "site.approve", "site.schedule", "site.revoke"),
        *("operator.add", "operator.revoke", "config.set"),
    ]
    site = database.snapshot.get(records.SITES, "a")
    assert site == records.Site(0, "1" * 64, [1], 1, 4)
    assert set(database.snapshot.get_all(records.TOKENS)) == {"1" * 64, "2" * 64}


def test_only_sites_that_have_not_left_count_toward_the_limit(database, monkeypatch):
    monkeypatch.setattr(enrolment, "MAX_SITE_COUNT", 3)
    with pytest.raises(ApiError, match="'d' exceeds the limit of 3 sites"):
        decide(database.snapshot, enrolment.enrol_sites, create_enrolment("c", "d"), FINDINGS)
    run_twice(database, enrolment.schedule_sites, SiteSchedule(["a"], last_round=1))
    open_round(database, 2)
    run_twice(database, enrolment.enrol_sites, create_enrolment("c", "d"), FINDINGS)
    assert database.snapshot.get(records.SITES, "d").index == 3
    request = SiteSchedule(["a"], cancel_departure=True)
    with pytest.raises(ApiError, match="'a' exceeds the limit of 3 sites"):
        decide(database.snapshot, enrolment.schedule_sites, request)


def test_concurrent_enrolments_conflict_without_a_condition_on_all_sites(database):
    first, second = (
        decide(database.snapshot, enrolment.enrol_sites, create_enrolment(name), FINDINGS)
        for name in "cd"
    )
    assert first.writes.keys() & second.key_conditions.keys()
    assert not second.prefix_conditions


def test_largest_requests_fit_in_one_etcd_transaction(database):
    names = [f"site-{index}" for index in range(MAX_SITES_PER_REQUEST)]
    for function, *arguments in (
        (enrolment.enrol_sites, create_enrolment(*names), FINDINGS),
        (enrolment.revoke_sites, SiteSelection(names)),
    ):
        transaction = decide(database.snapshot, function, *arguments)
        condition_count = len(transaction.key_conditions) + len(transaction.prefix_conditions)
        assert max(condition_count, len(transaction.writes)) <= ETCD_OPERATION_LIMIT
        commit(database, transaction)


@pytest.mark.parametrize(
    ("sites", "message"),
    [
        ([("A", "new")], "'a' is already enrolled"),
        ([("a", "new")], "'a' is already enrolled"),
        ([("c", "admin")], "another holder"),
        ([("c", "new"), ("d", "new")], "another holder"),
        ([("c", "new"), ("c", "other")], "'c' is already enrolled"),
        *[([(name, "new")], "is invalid") for name in ("x\\y", "..", "=1", "x\n", "x ", "é" * 101)],
    ],
)
def test_conflicting_enrolment_is_refused(database, sites, message):
    request = SiteEnrolment([NewSite(n, hash_token(token)) for n, token in sites])
    with pytest.raises(ApiError, match=message):
        decide(database.snapshot, enrolment.enrol_sites, request, FINDINGS)


def test_delayed_request_cannot_restore_a_revoked_site(database):
    run_twice(database, enrolment.revoke_sites, SiteSelection(["a"]))
    with pytest.raises(ApiError, match="already enrolled"):
        decide(database.snapshot, enrolment.enrol_sites, create_enrolment("a"), FINDINGS)
    with pytest.raises(ApiError, match="is revoked"):
        decide(database.snapshot, enrolment.rotate_site_token, TokenRotation("a", "1" * 64))


def test_no_change_removes_a_site_from_the_open_round(database):
    open_round(database, 2)
    for schedule, message in (
        (SiteSchedule(["a"], last_round=1), "expected 2 or later"),
        (SiteSchedule(["a"], first_round=3), "already joined"),
    ):
        with pytest.raises(ApiError, match=message):
            decide(database.snapshot, enrolment.schedule_sites, schedule)
    run_twice(database, enrolment.revoke_sites, SiteSelection(["a"]))
    assert [list_enrolled(database, number) for number in (2, 3)] == [["a", "b"], ["b"]]


def test_sites_join_leave_and_rejoin_in_the_named_rounds(database):
    run_twice(database, enrolment.enrol_sites, create_enrolment("c", first_round=3), FINDINGS)
    run_twice(database, enrolment.schedule_sites, SiteSchedule(["a"], last_round=2))
    assert [list_enrolled(database, number) for number in (2, 3)] == [["a", "b"], ["b", "c"]]
    open_round(database, 3)
    rejoining = SiteSchedule(["a"], first_round=5, cancel_departure=True)
    run_twice(database, enrolment.schedule_sites, rejoining)
    assert [list_enrolled(database, number) for number in (4, 5)] == [["b", "c"], ["a", "b", "c"]]


def test_one_operator_always_remains(database):
    run_twice(database, administration.add_operator, NewOperator("r", "read-only", "1" * 64))
    with pytest.raises(ApiError, match="last operator"):
        decide(database.snapshot, administration.revoke_operator, "admin")
    run_twice(database, administration.add_operator, NewOperator("x", "operator", "2" * 64))
    first, second = (
        decide(database.snapshot, administration.revoke_operator, n) for n in ("admin", "x")
    )
    assert (
        records.TOKENS.prefix + hash_token("admin") in first.writes.keys() & second.key_conditions
    )
