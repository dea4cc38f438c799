"""The ledger covers a lost history that spent privacy faster than the surviving settings allow.

No site presents a manifest of the lost history unless a test says so.
"""

import shutil

import pytest

from petrel.client.errors import HistoryForkError, ProblemError
from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import CredentialsError
from petrel.protocol.recovery.privacy_events import EVENTS_DIRECTORY, read_privacy_events
from tests.admin.disk_copies import (
    copy_disks,
    lose_every_disk,
    roll_back_without_evidence,
    start_restored_nodes,
)
from tests.admin.operator_support import run_command
from tests.admin.small_network import start_small_network

NOISE = "aggregation.noise_sigma_logits"


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1, {"round.period_seconds": 3600, NOISE: 4}) as network:
        network.publish_round()
        yield network


def run_operator_command(network, *arguments):
    return run_command(network.cluster.admin_credentials_path, *arguments)


def get_cumulative_rho(network):
    return network.operator.get_privacy_report().cumulative_rho


def create_backup(network, name="backup"):
    run_operator_command(network, "backup", "create", network.directory / name)


def restore_backup(network, *options, name="backup"):
    lose_every_disk(network)
    backup, directory = network.directory / name, network.cluster.directory
    run_operator_command(network, "backup", "restore", backup, directory, *options)
    start_restored_nodes(network)
    network.operator.confirm_recovery()


def set_noise(network, noise):
    """Abandon the open round, which keeps its settings."""
    run_operator_command(network, "config", "set", f"{NOISE}={noise}")
    network.operator.abandon_round(network.operator.get_current_round().round)


def lower_noise_for_one_round(network):
    set_noise(network, 0.1)
    network.publish_round()
    set_noise(network, 4)


def close_rounds_early(network):
    """The first releases, which every restore charges again, cost as much as 18 updates."""
    for _ in range(24):
        network.publish_round()


def retract_first_releases(network):
    for _ in range(3):
        network.operator.retract_teachers(network.operator.list_teachers(1)[0].version, "test")
        network.publish_round()


@pytest.mark.parametrize(
    "spend_privacy", [lower_noise_for_one_round, close_rounds_early, retract_first_releases]
)
def test_restore_covers_what_the_cluster_key_spent_after_the_backup(network, spend_privacy):
    create_backup(network)
    spend_privacy(network)
    lost_rho = get_cumulative_rho(network)

    restore_backup(network)

    assert lost_rho <= get_cumulative_rho(network) < 3 * lost_rho


def test_restore_covers_an_open_round_with_less_noise_than_the_stored_settings(network):
    set_noise(network, 0.1)
    network.operator.set_settings({NOISE: 4})
    create_backup(network)
    network.publish_round()
    lost_rho = get_cumulative_rho(network)
    shutil.rmtree(network.cluster.directory / EVENTS_DIRECTORY, ignore_errors=True)

    restore_backup(network)

    assert lost_rho <= get_cumulative_rho(network) < 2 * lost_rho


def test_restore_covers_the_settings_of_an_earlier_restore_from_another_backup(network):
    network.operator.set_settings({NOISE: 0.1})
    create_backup(network, "early")
    network.operator.set_settings({NOISE: 4})
    network.publish_round()
    network.publish_round()
    create_backup(network, "late")
    restore_backup(network, name="early")
    for _ in range(12):
        network.publish_round()
    lost_rho = get_cumulative_rho(network)

    restore_backup(network, name="late")

    assert lost_rho <= get_cumulative_rho(network) < 2 * lost_rho


def test_operator_states_the_settings_that_an_older_cluster_directory_lacks(network):
    create_backup(network)
    lower_noise_for_one_round(network)
    lost_rho = get_cumulative_rho(network)
    shutil.rmtree(network.cluster.directory / EVENTS_DIRECTORY)

    restore_backup(network, "--lost-setting", NOISE, "0.1")

    assert lost_rho <= get_cumulative_rho(network) < 2 * lost_rho


def test_changes_before_the_backup_cost_nothing_again(network):
    lower_noise_for_one_round(network)
    network.publish_round()
    create_backup(network)
    spent_rho, privacy = get_cumulative_rho(network), network.operator.list_teachers(1)[0].privacy

    restore_backup(network)

    repeated_rho = privacy.parameters["surcharge_rho"]
    assert get_cumulative_rho(network) == pytest.approx(spent_rho + repeated_rho + 2 * privacy.rho)


@pytest.mark.parametrize("has_evidence", [False, True])
def test_acknowledged_fork_covers_lower_noise_that_no_site_has_seen(network, has_evidence):
    copy_disks(network.cluster)
    network.publish_round()
    if has_evidence:
        with network.create_client() as client:
            client.get_latest_teacher()
    set_noise(network, 0.1)
    network.publish_round(range(1, 8))
    lost_rho = get_cumulative_rho(network)
    roll_back_without_evidence(network)
    # The round numbers of the surviving history pass those of the lost one.
    for _ in range(4):
        network.publish_round(range(1, 8))
    if has_evidence:
        with network.create_client() as client, pytest.raises(HistoryForkError):
            client.get_latest_teacher()

    run_operator_command(network, "teacher", "acknowledge-fork", "--declare")

    assert lost_rho <= get_cumulative_rho(network) < 2 * lost_rho


def test_close_before_the_window_needs_the_key_and_a_writable_directory(network):
    directory, operator = network.cluster.directory, network.operator
    round_number = network.upload_round()[0].round
    with (
        OperatorClient(operator.credentials) as token_only,
        pytest.raises(ProblemError, match="before the round's window"),
    ):
        token_only.close_round(round_number)
    assert not read_privacy_events(directory)  # Round 1 was closed in its window.
    (directory / EVENTS_DIRECTORY).write_text("")

    with pytest.raises(CredentialsError, match="cannot write"):
        operator.close_round(round_number)
    with pytest.raises(CredentialsError, match="cannot write"):
        operator.set_settings({NOISE: 0.1})

    assert operator.get_round(round_number).state == "open"
    assert operator.get_settings().values[NOISE] == 4
