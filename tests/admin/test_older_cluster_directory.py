"""Restores with a copy of the cluster directory that lacks recoveries or privacy events."""

import shutil
from datetime import UTC, datetime, timedelta

import msgspec
import pytest

from petrel.client.errors import ProblemError
from petrel.client.operator.backup_storage import DirectoryStorage
from petrel.provisioning.restore import prepare_restore
from tests.admin.disk_copies import lose_every_disk, start_restored_nodes
from tests.admin.operator_support import wait_until
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.test_high_water_marks import rotate_keys
from tests.admin.test_lost_privacy import NOISE, get_cumulative_rho, set_noise
from tests.expected_failures import expect_failure
from tests.stored_files import copy_without_data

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
def test_restore_without_any_record_covers_lower_noise(network):
    assert network.restored_rho >= network.lost_manifests[-1].privacy.cumulative_rho


def test_reference_directory_supplies_what_the_cluster_directory_lacks(tmp_path):
    with start_small_network(tmp_path, 1, {"round.period_seconds": 3600, NOISE: 4}) as network:
        create_backup(network)
        set_noise(network, 0.1)
        network.operator.revoke_sites(["site-7"])
        network.publish_round(range(7))
        lost_rho, node_path = get_cumulative_rho(network), network.cluster.get_node_directory(0)
        rotate_keys(network)
        wait_until((node_path / "reference-manifest.json").exists)
        for name in ("privacy-events", "revoked-tokens"):
            shutil.rmtree(network.cluster.directory / name)

        restore_backup(network, should_resume=False, keeps_reference_files=True)

        assert get_cumulative_rho(network) >= lost_rho
        with network.create_client(7) as client, pytest.raises(ProblemError, match="invalid_token"):
            client.get_site()


def test_lost_manifest_with_a_retired_key_shows_an_unconfirmed_loss_after_a_restore(tmp_path):
    with start_small_network(tmp_path, 1, {"round.period_seconds": 3600, NOISE: 4}) as network:
        create_backup(network)
        set_noise(network, 0.1)
        network.publish_round()
        [lost] = network.operator.list_teachers(1)
        rotate_keys(network)
        shutil.rmtree(network.cluster.directory / "privacy-events")
        restore_backup(network)

        network.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)

        assert network.operator.get_privacy_report().unconfirmed_rho >= lost.privacy.cumulative_rho
        run_operator_command(network, "teacher", "acknowledge-fork")
        network.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)
        report = network.operator.get_privacy_report()
        assert report.unconfirmed_rho == 0 and report.cumulative_rho >= lost.privacy.cumulative_rho


def test_lost_manifest_with_less_noise_also_covers_the_later_lost_versions(network):
    first, last = network.lost_manifests

    network.operator.transport.send_request("POST", "/v1/teachers/seen", json=first)

    repeated_rho = network.operator.list_teachers(1)[0].privacy.parameters["surcharge_rho"]
    assert get_cumulative_rho(network) >= last.privacy.cumulative_rho + repeated_rho


@pytest.mark.parametrize(
    "shares_backup",
    [True, pytest.param(False, marks=expect_failure("only the clocks order the two restores"))],
)
def test_restores_from_two_directories_reuse_no_number_with_a_wrong_clock(
    network, tmp_path, shares_backup
):
    def restore_copy(days_ahead):
        backup_path = tmp_path / ("backup" if shares_backup else f"backup-{days_ahead}")
        if not backup_path.exists():
            shutil.copytree(network.directory / "backup", backup_path)
        cluster_path = tmp_path / f"cluster-{days_ahead}"
        copy_without_data(network.cluster.directory, cluster_path)
        now = datetime.now(UTC) + timedelta(days=days_ahead)
        restore = prepare_restore(DirectoryStorage(backup_path), cluster_path, None, {}, now, print)
        restore.write_nodes(print)
        return restore.tasks["default"].marks

    first, second = restore_copy(1), restore_copy(0)

    assert second.round > first.round and second.version > first.version
    assert second.cumulative_rho > first.cumulative_rho


def test_history_id_distinguishes_restores_that_share_no_file_and_have_equal_clocks(tmp_path):
    with start_small_network(tmp_path, 1, {"round.period_seconds": 3600}) as network:
        assert network.upload_round([0])[0].history_id == ""
        backup_path, now = create_backup(network), datetime.now(UTC)

        def restore_and_publish():
            lose_every_disk(network)
            directory = network.cluster.directory
            prepare_restore(
                DirectoryStorage(backup_path), directory, None, {}, now, print
            ).write_nodes(print)
            (backup_path / "petrel-restores.json").unlink()
            (directory / "recoveries.json").unlink()
            for path in tmp_path.glob("state-*"):
                shutil.rmtree(path)
            start_restored_nodes(network)
            network.operator.confirm_recovery()
            receipt = network.upload_round()[0]
            network.close_round(receipt.round)
            return receipt, network.operator.list_teachers(1)[0]

        (first_receipt, first), (second_receipt, second) = [restore_and_publish() for _ in range(2)]

        assert (first.version, first.round) == (second.version, second.round)
        assert first_receipt.history_id == first.history_id != second.history_id
        assert second_receipt.history_id == second.history_id
        with network.create_client() as client:
            assert client.verify_receipt(msgspec.json.encode(first_receipt)) == first_receipt
            with pytest.raises(ProblemError, match="history_forked"):
                client.transport.send_request("POST", "/v1/receipts/seen", json=first_receipt)
        run_operator_command(network, "teacher", "acknowledge-fork")
        assert get_cumulative_rho(network) > second.privacy.cumulative_rho + first.privacy.rho
        network.operator.retract_teachers(second.version, "test")
        assert network.operator.list_teachers(1)[0].history_id not in ("", second.history_id)
