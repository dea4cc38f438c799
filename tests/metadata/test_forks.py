"""The estimate of a lost history, and evidence that arrives after its acknowledgement."""

import random
from datetime import UTC, datetime, timedelta

import msgspec
import pytest
from msgspec.structs import replace

from petrel.etcd.client import KeyChange
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.recovery import forks
from petrel.metadata.recovery.lost_history import estimate_fork, select_common_manifests
from petrel.protocol.accounting import describe_privacy, get_reserved_rho, project_privacy
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.messages import Manifest, PrivacyParameters
from petrel.protocol.recovery.forks import Fork, ForkAssumptions, LostReceipt
from petrel.protocol.recovery.privacy_events import PrivacyEvent

NOISE = "aggregation.noise_sigma_logits"
START = datetime(2030, 1, 1, tzinfo=UTC)


def create_manifest(version, hour=None, cumulative_rho=None):
    """By default, each version is published after one hour and adds a loss of 2."""
    privacy = PrivacyParameters("", {}, 2.0, cumulative_rho or 2.0 * version)
    published_at = START + timedelta(hours=hour or version)
    return Manifest("", version, version, None, "", 1, [], "", "", None, [], privacy, published_at)


def create_snapshot(*entries):
    """Each entry is a table, a name and a record."""
    return Snapshot().apply_changes(
        KeyChange(table.prefix + name, msgspec.json.encode(record), 1)
        for table, name, record in entries
    )


def estimate_hourly_history(fork, common, last_version=None):
    return estimate_fork(Snapshot(), fork, [common], START, ForkAssumptions(last_version))[0]


def list_common_versions(own, seen, history_ids=()):
    snapshot = create_snapshot((records.HISTORY_IDS, "", history_ids))
    common = select_common_manifests(snapshot, Fork(seen, "site", START), own, ForkAssumptions())
    return [manifest.version for manifest in common]


def test_versions_since_the_rollback_are_not_common():
    own = [create_manifest(22), create_manifest(23), create_manifest(24, hour=40)]
    assert list_common_versions(own, create_manifest(27)) == [22, 23]
    assert list_common_versions(own, create_manifest(23, hour=30)) == [22]
    assert list_common_versions(own, create_manifest(1)) == []


@pytest.mark.parametrize(
    ("history_id", "expected"), [("", [1]), ("a", [1, 2]), ("c", [1, 2, 3]), ("unknown", [1])]
)
def test_versions_after_another_recovery_are_not_common(history_id, expected):
    own = [replace(create_manifest(n), history_id=each) for n, each in enumerate(["", "a", "b"], 1)]
    seen = replace(create_manifest(9), history_id=history_id)
    assert list_common_versions(own, seen, ["a", "b", "c"]) == expected


@pytest.mark.parametrize(("detection_hour", "last_version"), [(26, 28), (27.1, 29), (30, 31)])
def test_estimate_covers_the_open_round_and_each_period_until_the_detection(
    detection_hour, last_version
):
    fork = Fork(create_manifest(27), "site", START + timedelta(hours=detection_hour))
    lost = estimate_hourly_history(fork, create_manifest(23))
    assert (lost.first_version, lost.last_version) == (24, last_version)
    assert (lost.last_round, lost.rho) == (last_version + 1, 2 * (last_version - 23))


def publish_versions(manifests, noises, first_hour):
    """Return `manifests` and one more hourly version for each of `noises`."""
    manifests = list(manifests)
    for hour, noise in enumerate(noises, first_hour):
        version, parent = len(manifests) + 1, manifests[-1].privacy if manifests else None
        privacy = describe_privacy(AggregationSettings(noise_sigma_logits=noise), version, parent)
        manifest = create_manifest(version, hour)
        manifests.append(replace(manifest, privacy=privacy, privacy_settings={NOISE: noise}))
    return manifests


def simulate_rollback(seed, evidence):
    """Return the estimated and the true privacy loss of a random lost history."""
    generator = random.Random(seed)
    common_noises, lost_noises, later_noises = (
        generator.choices([4.0, 2.0, 0.5], [20, 2, 1], k=generator.randint(min_count, 12))
        for min_count in (0, 1, 0)
    )
    common = publish_versions([], common_noises, 1)
    lost = publish_versions(common, lost_noises, len(common) + 1)
    own = publish_versions(common, later_noises, len(lost) + 1)
    fork = Fork(None, "site", START + timedelta(hours=len(lost) + len(later_noises), minutes=1))
    seen = generator.choice(lost[len(common) :])
    if evidence == "manifest":
        fork = replace(fork, manifest=seen)
    elif evidence == "receipt":
        fork = replace(fork, receipt=LostReceipt(seen.round, seen.published_at, ""))
    events = [PrivacyEvent(each.round, each.privacy_settings) for each in lost + own]
    assumptions = ForkAssumptions(privacy_events=events)
    estimate, _ = estimate_fork(Snapshot(), fork, own, START, assumptions)
    repeated_rho = get_reserved_rho(common[-1].privacy) if common else 0
    return estimate.rho, repeated_rho + sum(each.privacy.rho for each in lost[len(common) :])


@pytest.mark.parametrize("evidence", ["manifest", "receipt", "declaration"])
def test_estimate_never_understates_a_random_lost_history(evidence):
    for seed in range(100):
        estimated_rho, true_rho = simulate_rollback(seed, evidence)
        assert estimated_rho >= true_rho, seed


def test_lost_history_pays_for_its_own_first_releases():
    common, evidence = (
        replace(create_manifest(version), privacy=project_privacy(AggregationSettings(), version))
        for version in (23, 27)
    )
    lost = estimate_hourly_history(Fork(evidence, "site", START), common, 27)
    update_rho, first_release_rho = 1 / 32, 10 / 32
    assert lost.rho == pytest.approx(2 * update_rho + 2 * first_release_rho)


@pytest.mark.parametrize(("cumulative_rho", "expected_rhos"), [(56, []), (146, [100])])
def test_acknowledged_version_can_only_raise_the_privacy_loss(cumulative_rho, expected_rhos):
    fork = Fork(create_manifest(27), "site", START)
    lost = estimate_hourly_history(fork, create_manifest(23), last_version=30)
    key = f"{records.LOST_HISTORIES.prefix}24-30"
    transaction = Transaction(create_snapshot((records.LOST_HISTORIES, "24-30", lost)))
    evidence = Fork(create_manifest(28, cumulative_rho=cumulative_rho), "site", START)
    assert forks.record_lost_document(transaction, evidence, None, None, [])
    assert set(transaction.writes) <= {key}
    written = transaction.get_writes(records.LOST_HISTORIES).values()
    assert [record.rho for record in written] == expected_rhos
