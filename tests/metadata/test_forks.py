"""The estimate of a lost history, and evidence that arrives after its acknowledgement."""

from datetime import UTC, datetime, timedelta

import msgspec
import pytest
from msgspec.structs import replace

from petrel.etcd.client import KeyChange
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import forks, records
from petrel.metadata.privacy_spending import SpendingBound
from petrel.protocol.accounting import project_privacy
from petrel.protocol.admin_messages import Fork
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.messages import Manifest, PrivacyParameters

START = datetime(2030, 1, 1, tzinfo=UTC)


def create_manifest(version, hour=None, cumulative_rho=None):
    """By default, each version is published after one hour and adds a loss of 2."""
    privacy = PrivacyParameters("", {}, 2.0, cumulative_rho or 2.0 * version)
    published_at = START + timedelta(hours=hour or version)
    return Manifest("", version, version, None, "", 1, [], "", "", None, [], privacy, published_at)


def estimate_hourly_history(fork, common, last_version=None):
    bound = SpendingBound(fork.manifest, AggregationSettings(), period_seconds=3600)
    return forks.estimate_lost_history(fork, common, bound, last_version)


def test_versions_since_the_rollback_are_not_common():
    own = [create_manifest(22), create_manifest(23), create_manifest(24, hour=40)]
    assert forks.select_common_manifest(own, create_manifest(27)).version == 23
    assert forks.select_common_manifest(own, create_manifest(23, hour=30)).version == 22
    assert forks.select_common_manifest(own, create_manifest(1)) is None


@pytest.mark.parametrize(("detection_hour", "last_version"), [(26, 27), (27.1, 28), (30, 30)])
def test_estimate_covers_each_period_until_the_detection(detection_hour, last_version):
    fork = Fork(create_manifest(27), "site", START + timedelta(hours=detection_hour))
    lost = estimate_hourly_history(fork, create_manifest(23))
    assert (lost.first_version, lost.last_version) == (24, last_version)
    assert (lost.last_round, lost.rho) == (last_version + 1, 2 * (last_version - 23))


def test_lost_history_pays_for_its_own_first_releases():
    common, evidence = (
        replace(create_manifest(version), privacy=project_privacy(AggregationSettings(), version))
        for version in (23, 27)
    )
    lost = estimate_hourly_history(Fork(evidence, "site", START), common)
    update_rho, first_release_rho = 1 / 32, 10 / 32
    assert lost.rho == pytest.approx(2 * update_rho + 2 * first_release_rho)


@pytest.mark.parametrize(("cumulative_rho", "expected_rhos"), [(56, []), (146, [100])])
def test_acknowledged_version_can_only_raise_the_privacy_loss(cumulative_rho, expected_rhos):
    fork = Fork(create_manifest(27), "site", START)
    lost = estimate_hourly_history(fork, create_manifest(23), last_version=30)
    snapshot, key = Snapshot(), f"{records.LOST_HISTORIES.prefix}24-30"
    snapshot = snapshot.apply_changes([KeyChange(key, msgspec.json.encode(lost), 1)])
    transaction = Transaction(snapshot)
    evidence = Fork(create_manifest(28, cumulative_rho=cumulative_rho), "site", START)
    assert forks.record_evidence(transaction, evidence)
    assert set(transaction.writes) <= {key}
    written = transaction.get_writes(records.LOST_HISTORIES).values()
    assert [record.rho for record in written] == expected_rhos
