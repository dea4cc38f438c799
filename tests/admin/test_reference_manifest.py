"""A restored volume snapshot whose lost version only the node's reference directory has."""

import shutil

import pytest

from petrel.provisioning.recoveries import read_recoveries
from petrel.server.reference_records import MANIFEST_FILE
from tests.admin.disk_copies import declare_lost
from tests.admin.operator_support import wait_until
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.test_lost_privacy import NOISE, get_cumulative_rho, set_noise
from tests.faults.test_copied_data_directories import (
    restart_nodes,
    restore_volume_snapshot,
    save_copy,
)

pytestmark = pytest.mark.slow


@pytest.fixture
def network(tmp_path):
    """The snapshot has version 1."""
    with start_small_network(tmp_path, 1, {"round.period_seconds": 3600, NOISE: 4}) as network:
        publish_reference_manifest(network)
        restart_nodes(network.cluster, save_copy)
        network.cluster.wait_until_ready()
        yield network


def publish_reference_manifest(network):
    network.publish_round()
    [manifest] = network.operator.list_teachers(1)
    path = network.cluster.get_node_directory(0) / MANIFEST_FILE
    wait_until(lambda: path.exists() and manifest.signature in path.read_text())


def roll_back_volume(network):
    restart_nodes(network.cluster, restore_volume_snapshot)
    declare_lost(network.cluster, 0, [0])
    network.cluster.wait_until_ready()


def test_lost_version_is_charged_at_once_and_cannot_be_dismissed(network):
    set_noise(network, 0.1)
    publish_reference_manifest(network)
    lost_rho = get_cumulative_rho(network)
    shutil.rmtree(network.cluster.directory / "privacy-events")

    roll_back_volume(network)

    report = network.operator.get_privacy_report()
    assert "is real" in run_operator_command(network, "teacher", "dismiss-fork", exit_code=1)
    assert report.cumulative_rho + report.unconfirmed_rho >= lost_rho
    assert network.upload_round([0])[0].round > 3
    run_operator_command(network, "teacher", "acknowledge-fork")
    [marks] = read_recoveries(network.cluster.directory)
    assert marks.cumulative_rho >= lost_rho


def test_fork_without_a_lost_version_can_be_dismissed(network):
    set_noise(network, 5)
    roll_back_volume(network)
    assert network.operator.get_status().fork is not None

    run_operator_command(network, "teacher", "dismiss-fork")

    assert network.publish_round() == 2


def test_lost_retraction_is_reported_although_it_adds_no_privacy_loss(network):
    publish_reference_manifest(network)
    replacement = network.operator.retract_teachers(2, "test")
    path = network.cluster.get_node_directory(0) / MANIFEST_FILE
    wait_until(lambda: replacement.signature in path.read_text())

    roll_back_volume(network)

    wait_until(lambda: network.operator.get_status().fork.seen_version == replacement.version)
