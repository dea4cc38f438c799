"""The guard that decides which changes need the cluster key, on snapshots."""

import pytest

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access import administration, enrolment
from petrel.metadata.access.authorization import authorize_writes
from petrel.metadata.cluster.bootstrap import initialize_cluster
from petrel.metadata.rounds.queries import get_settings
from petrel.placement.membership import create_first_membership
from petrel.protocol.credentials import generate_token, hash_token
from petrel.protocol.errors import ApiError
from petrel.protocol.operator.cluster_key import StaleChallengeError
from petrel.protocol.operator.fields import MAX_SITES_PER_ENROLMENT
from petrel.protocol.operator.sites import (
    NewSite,
    RosterChange,
    SiteEnrolment,
    SiteSchedule,
    SiteSelection,
    TokenRotation,
)
from petrel.protocol.privacy_settings import SAFE_DIRECTIONS
from petrel.protocol.settings import Settings, flatten_settings, override_settings
from tests.admin.test_transactions import (
    FINDINGS,
    NOW,
    RULE,
    commit,
    decide,
)

NESTED_OPERATION_LIMIT = 1024 - 2
"""`max-txn-ops` less the request's own operations."""


def list_names(stop, start=0):
    return [f"site-{index}" for index in range(start, stop)]


class Cluster:
    def __init__(self, site_count, overrides=None):
        self.snapshot = Snapshot()
        transaction = Transaction(self.snapshot)
        record = records.Cluster(records.FORMAT_VERSION, "cluster", "proxy-set", len(FINDINGS))
        initial = override_settings(Settings(), overrides or {})
        initialize_cluster(
            transaction, record, create_first_membership(1), initial, hash_token("admin"), RULE, NOW
        )
        commit(self, transaction)
        self.add(list_names(site_count), has_key=True)

    def run_action(self, function, *arguments, has_key=False):
        transaction = decide(self.snapshot, function, *arguments)
        authorize_writes(transaction, self.get_challenge(transaction) if has_key else None, NOW)
        commit(self, transaction)
        return transaction

    def get_challenge(self, transaction):
        with pytest.raises(StaleChallengeError) as refusal:
            authorize_writes(transaction, "none", NOW)
        return refusal.value.challenge

    def add(self, names, findings=None, first_round=None, **options):
        sites = [NewSite(name, hash_token(name), findings) for name in names]
        request = SiteEnrolment(sites, first_round)
        return self.run_action(enrolment.enrol_sites, request, FINDINGS, **options)

    def approve(self, names, findings=("Mass",), **options):
        request = RosterChange(names, findings)
        self.run_action(enrolment.change_rosters, request, FINDINGS, **options)

    def revoke(self, names, **options):
        self.run_action(enrolment.revoke_sites, SiteSelection(names), **options)

    def schedule(self, names, **options):
        request = SiteSchedule(names, last_round=1)
        self.run_action(enrolment.schedule_sites, request, **options)

    def suspend(self, names, **options):
        self.run_action(enrolment.set_suspension, SiteSelection(names), True, **options)

    def rotate(self, names, **options):
        for name in names:
            request = TokenRotation(name, hash_token(generate_token()))
            self.run_action(enrolment.rotate_site_token, request, **options)


def expect_refusal(pattern=""):
    return pytest.raises(ApiError, match=f"{pattern}.*needs the cluster key")


@pytest.mark.parametrize("action", ["add", "approve", "revoke", "schedule", "suspend", "rotate"])
def test_change_of_one_site_needs_the_key_even_before_the_first_upload(action):
    cluster, names = Cluster(40), ["new" if action == "add" else "site-0"]
    with expect_refusal("the sites"):
        getattr(cluster, action)(names)
    getattr(cluster, action)(names, has_key=True)


def test_largest_enrolment_fits_in_one_transaction():
    names = list_names(10 + MAX_SITES_PER_ENROLMENT, 10)
    transaction = Cluster(10).add(names, has_key=True)

    condition_count = len(transaction.key_conditions) + len(transaction.prefix_conditions)
    # After an update of the proxy set, each site also gets a record of its scored set.
    write_count = len(transaction.writes) + len(names)
    assert max(condition_count, write_count) <= NESTED_OPERATION_LIMIT


def test_concurrent_changes_conflict_so_that_a_challenge_is_used_once():
    key = records.CLUSTER_KEY_STATE.prefix
    transaction = Cluster(40).add(["a"], has_key=True)
    assert key in transaction.key_conditions and key in transaction.writes


def test_token_replaces_only_the_challenge_for_settings():
    def get_challenges():
        revocation = enrolment.revoke_sites, SiteSelection(["site-0"])
        weakening = administration.change_settings, {"aggregation.min_contributors": 20}
        return [
            cluster.get_challenge(decide(cluster.snapshot, *action))
            for action in (revocation, weakening)
        ]

    cluster = Cluster(3)
    site_challenge, settings_challenge = get_challenges()

    cluster.run_action(administration.change_settings, {"round.window_seconds": 601})

    assert get_challenges()[0] == site_challenge
    assert get_challenges()[1] != settings_challenge


def test_proxy_set_changes_need_the_key():
    def change_proxy_set(transaction, *_):
        record = records.ProxySet(1, "other", 1, FINDINGS, [0, 1], 1, 2)
        transaction.put(records.PROXY_SETS, 1, record)

    Cluster(3).run_action(change_proxy_set, has_key=True)
    with expect_refusal("the proxy set"):
        Cluster(3).run_action(change_proxy_set)


@pytest.mark.parametrize(
    ("name", "value", "needs_key"),
    [
        ("aggregation.min_contributors", 29, True),
        ("aggregation.min_contributors", 31, True),
        ("aggregation.noise_sigma_logits", 15.9, True),
        ("aggregation.noise_sigma_logits", 17, True),
        ("aggregation.clip_radius_logits", 3, True),
        ("aggregation.clip_radius_logits", 1, True),
        ("aggregation.max_faulty_fraction", 0.1, True),
        ("aggregation.max_faulty_fraction", 0.2, True),
        ("aggregation.pool_fraction", 1, True),
        ("aggregation.enable_screening", False, True),
        ("round.min_uploads", 1000, True),
        ("round.period_seconds", 60, True),
        ("round.period_seconds", 7200, True),
        ("round.window_seconds", 1, True),
        ("storage.redundancy", "replicated", False),
        ("limits.requests_per_second", 500, False),
        ("limits.requests_per_second", 50, True),
        ("limits.idle_timeout_seconds", 1, True),
    ],
)
def test_weakening_a_setting_needs_the_key_even_before_the_first_upload(name, value, needs_key):
    cluster = Cluster(3)
    if needs_key:
        with expect_refusal(name):
            cluster.run_action(administration.change_settings, {name: value})
    cluster.run_action(administration.change_settings, {name: value}, has_key=needs_key)
    assert flatten_settings(get_settings(cluster.snapshot))[name] == value


def test_every_safe_direction_names_a_setting():
    assert SAFE_DIRECTIONS.keys() <= flatten_settings(Settings()).keys()
