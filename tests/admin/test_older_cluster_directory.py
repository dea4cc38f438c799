"""Restores with a copy of the cluster directory that lacks recoveries or privacy events."""

import shutil
from datetime import UTC, datetime, timedelta

import pytest

from petrel.provisioning.restore import prepare_restore
from tests.admin.recovery_support import create_backup, restore_backup
from tests.admin.small_network import start_small_network
from tests.admin.test_lost_privacy import NOISE, get_cumulative_rho, set_noise

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """After the backup, two versions had less noise. The cluster directory does not know that."""
    directory = tmp_path_factory.mktemp("older")
    with start_small_network(directory, 1, {"round.period_seconds": 3600, NOISE: 4}) as network:
        network.publish_round()
        create_backup(network)
        set_noise(network, 0.1)
        for _ in range(2):
            network.publish_round()
        network.lost_manifests = network.operator.list_teachers(2)
        shutil.rmtree(network.cluster.directory / "privacy-events")
        restore_backup(network)
        network.restored_rho = get_cumulative_rho(network)
        yield network


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="nothing that the restore can read has the lower noise",
)
def test_restore_without_any_witness_covers_lower_noise(network):
    assert network.restored_rho >= network.lost_manifests[-1].privacy.cumulative_rho


def test_lost_manifest_with_less_noise_also_covers_the_later_lost_versions(network):
    first, last = network.lost_manifests

    network.operator.transport.send_request("POST", "/v1/teachers/seen", json=first)

    repeated_rho = network.operator.list_teachers(1)[0].privacy.parameters["surcharge_rho"]
    assert get_cumulative_rho(network) >= last.privacy.cumulative_rho + repeated_rho


@pytest.mark.parametrize(
    "second_backup_name",
    [
        "first",
        pytest.param(
            "second",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the restores share no file"
            ),
        ),
    ],
)
def test_restores_from_two_directories_reuse_no_number_with_a_wrong_clock(
    network, tmp_path, second_backup_name
):
    for name in ("first", "second"):
        shutil.copytree(network.directory / "backup", tmp_path / name)

    def restore_copy(backup_name, days_ahead):
        ignore, cluster_path = shutil.ignore_patterns("data"), tmp_path / f"cluster-{days_ahead}"
        shutil.copytree(network.cluster.directory, cluster_path, ignore=ignore)
        now = datetime.now(UTC) + timedelta(days=days_ahead)
        restore = prepare_restore(tmp_path / backup_name, cluster_path, None, {}, now, print)
        restore.write_nodes(print)
        return restore.marks

    first, second = restore_copy("first", 1), restore_copy(second_backup_name, 0)

    assert second.round > first.round and second.version > first.version
    assert second.cumulative_rho > first.cumulative_rho
