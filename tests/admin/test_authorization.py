"""The guard that decides which changes need the cluster key, on snapshots."""

from contextlib import suppress

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from petrel.etcd.client import KeyChange
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import administration, enrolment, records, rounds
from petrel.metadata.authorization import authorize_writes
from petrel.metadata.bootstrap import initialize_cluster
from petrel.placement.membership import create_first_membership
from petrel.protocol import admin_messages as messages
from petrel.protocol.credentials import generate_token, hash_token
from petrel.protocol.errors import ApiError
from petrel.protocol.privacy_settings import SAFE_DIRECTIONS
from petrel.protocol.settings import Settings, flatten_settings, override_settings
from tests.admin.test_transactions import (
    ETCD_OPERATION_LIMIT,
    FINDINGS,
    NOW,
    RULE,
    commit,
    decide,
)


def list_names(stop, start=0):
    return [f"site-{index}" for index in range(start, stop)]


class Cluster:
    def __init__(self, site_count, overrides=None, has_upload=True):
        self.snapshot = Snapshot()
        transaction = Transaction(self.snapshot)
        record = records.Cluster(records.FORMAT_VERSION, "cluster", "proxy-set", len(FINDINGS))
        initial = override_settings(Settings(), overrides or {})
        initialize_cluster(
            transaction, record, create_first_membership(1), initial, hash_token("admin"), RULE, NOW
        )
        commit(self, transaction)
        self.add(list_names(site_count))
        if has_upload:
            key = records.UPLOADS.select_round(1).prefix + "site-0"
            self.snapshot = self.snapshot.apply_changes(
                [KeyChange(key, b"{}", self.snapshot.revision + 1)]
            )

    def run_action(self, function, *arguments, has_key=False):
        transaction = decide(self.snapshot, function, *arguments)
        state = self.snapshot.get(records.CLUSTER_KEY_STATE) or records.ClusterKeyState()
        authorize_writes(transaction, state.challenge if has_key else None, FINDINGS, NOW)
        commit(self, transaction)
        return transaction

    def add(self, names, findings=None, first_round=None, **options):
        sites = [messages.NewSite(name, hash_token(name), findings) for name in names]
        request = messages.SiteEnrolment(sites, first_round)
        return self.run_action(enrolment.enrol_sites, request, FINDINGS, **options)

    def approve(self, names, findings=("Mass",), **options):
        request = messages.RosterChange(names, findings)
        self.run_action(enrolment.change_rosters, request, FINDINGS, **options)

    def revoke(self, names, **options):
        self.run_action(enrolment.revoke_sites, messages.SiteSelection(names), **options)

    def schedule(self, names, **options):
        request = messages.SiteSchedule(names, last_round=1)
        self.run_action(enrolment.schedule_sites, request, **options)

    def rotate(self, names, **options):
        for name in names:
            request = messages.TokenRotation(name, hash_token(generate_token()))
            self.run_action(enrolment.rotate_site_token, request, **options)


def expect_refusal(pattern=""):
    return pytest.raises(ApiError, match=f"{pattern}.*needs the cluster key")


@pytest.mark.parametrize("action", ["add", "approve", "revoke", "schedule", "rotate"])
@pytest.mark.parametrize(("site_count", "limit"), [(3, 1), (13, 1), (14, 2), (40, 6), (100, 15)])
def test_token_changes_15_percent_of_the_sites_or_one(action, site_count, limit):
    change_sites = getattr(Cluster(site_count), action)
    start = site_count if action == "add" else 0
    names = list_names(start + limit + 2, start)
    for name in names[:limit]:
        change_sites([name])
    with expect_refusal(f"may change {limit} of {site_count}"):
        change_sites([names[limit]])
    change_sites([names[limit]], has_key=True)
    change_sites([names[limit + 1]])


@settings(max_examples=100, deadline=None, derandomize=True)
@given(
    st.lists(
        st.tuples(
            st.sampled_from(["add", "approve", "revoke", "schedule", "rotate"]),
            st.lists(st.sampled_from(list_names(60, 15)), min_size=1, max_size=3, unique=True),
            st.lists(st.sampled_from(FINDINGS), unique=True),
        ),
        min_size=10,
        max_size=60,
    )
)
def test_no_sequence_of_token_requests_changes_more_than_15_percent_of_a_finding(steps):
    def list_voters(index):
        sites = rounds.get_enrolled_sites(cluster.snapshot, 2).items()
        return {(n, s.token_sha256) for n, s in sites if s.roster is None or index in s.roster}

    cluster = Cluster(20)
    cluster.add(list_names(40, 20), ["Mass"], has_key=True)
    original_voters = [list_voters(index) for index in range(len(FINDINGS))]
    for action, names, findings in steps:
        with suppress(ApiError):
            getattr(cluster, action)(names, *([findings] if action in ("add", "approve") else []))
    for index, voters in enumerate(original_voters):
        assert len({name for name, _ in voters ^ list_voters(index)}) <= 0.15 * len(voters)


def test_limit_applies_to_each_finding_and_to_the_network():
    cluster = Cluster(7)
    cluster.add(list_names(40, 7), ["Mass"], has_key=True)
    with expect_refusal("'Edema'"):
        cluster.approve(list_names(2))
    with expect_refusal("the network"):
        cluster.add(list_names(47, 40), [])
    cluster.add(list_names(46, 40), ["Mass"])


def test_sites_that_have_left_or_not_joined_do_not_raise_the_limit():
    cluster = Cluster(30)
    cluster.add(list_names(70, 30), first_round=9, has_key=True)
    cluster.revoke(list_names(30, 10), has_key=True)
    with expect_refusal("may change 1 of 10"):
        cluster.add(["a", "b"])


def test_token_controls_no_more_sites_than_the_quorum_tolerates():
    with expect_refusal("may change 2 of 40"):
        Cluster(40, {"aggregation.max_faulty_fraction": 0.05}).add(["a", "b", "c"])


def test_routine_changes_with_the_key_neither_use_nor_renew_the_allowance():
    cluster = Cluster(40)
    cluster.rotate(list_names(5))
    cluster.rotate(list_names(40, 20), has_key=True)
    cluster.rotate(list_names(6))
    with expect_refusal():
        cluster.rotate(["site-6"])


def test_changes_before_the_first_upload_are_free_but_conflict_with_it():
    cluster = Cluster(10, has_upload=False)
    transaction = cluster.add(list_names(10 + messages.MAX_SITES_PER_REQUEST, 10))

    assert records.UPLOADS.select_round(1).prefix in transaction.prefix_conditions
    assert cluster.snapshot.get(records.CLUSTER_KEY_STATE).changed_sites == {}
    condition_count = len(transaction.key_conditions) + len(transaction.prefix_conditions)
    assert max(condition_count, len(transaction.writes)) <= ETCD_OPERATION_LIMIT


def test_concurrent_changes_conflict_so_that_both_are_counted():
    key = records.CLUSTER_KEY_STATE.prefix
    transaction = Cluster(40).add(["a"])
    assert key in transaction.key_conditions and key in transaction.writes


def test_uploads_of_an_abandoned_and_archived_round_still_count_as_saved():
    cluster = Cluster(10, has_upload=False)
    transaction = Transaction(cluster.snapshot)
    transaction.put(records.KEY_INDEX, "", [records.KeyRun(1, 1, "0" * 64)])
    commit(cluster, transaction)
    with expect_refusal():
        cluster.add(["a", "b"])


def test_proxy_set_changes_need_the_key_once_an_upload_is_saved():
    def change_proxy_set(transaction, *_):
        record = records.ProxySet(1, "other", 1, FINDINGS, [0, 1], 1, 2)
        transaction.put(records.PROXY_SETS, 1, record)

    Cluster(3, has_upload=False).run_action(change_proxy_set)
    with expect_refusal("the proxy set"):
        Cluster(3).run_action(change_proxy_set)


@pytest.mark.parametrize(
    ("name", "value", "needs_key"),
    [
        ("aggregation.min_contributors", 29, True),
        ("aggregation.min_contributors", 31, False),
        ("aggregation.noise_sigma_logits", 15.9, True),
        ("aggregation.noise_sigma_logits", 17, False),
        ("aggregation.clip_radius_logits", 3, True),
        ("aggregation.clip_radius_logits", 1, False),
        ("aggregation.max_faulty_fraction", 0.1, True),
        ("aggregation.max_faulty_fraction", 0.2, True),
        ("aggregation.pool_fraction", 1, True),
        ("aggregation.enable_screening", False, True),
        ("round.min_uploads", 1000, True),
        ("round.period_seconds", 60, True),
        ("round.period_seconds", 7200, True),
        ("round.window_seconds", 1, True),
        ("storage.redundancy", "replicated", False),
        ("limits.requests_per_second", 50, False),
    ],
)
def test_weakening_a_setting_needs_the_key_even_before_the_first_upload(name, value, needs_key):
    cluster = Cluster(3, has_upload=False)
    if needs_key:
        with expect_refusal(name):
            cluster.run_action(administration.change_settings, {name: value})
    cluster.run_action(administration.change_settings, {name: value}, has_key=needs_key)
    assert flatten_settings(rounds.get_settings(cluster.snapshot))[name] == value


def test_every_safe_direction_names_a_setting():
    assert SAFE_DIRECTIONS.keys() <= flatten_settings(Settings()).keys()


def test_listing_every_finding_counts_because_it_excludes_a_site_from_later_ones():
    cluster = Cluster(40)
    cluster.approve(list_names(6), FINDINGS)
    with expect_refusal("7 sites of any later finding"):
        cluster.approve(["site-6"], FINDINGS)
