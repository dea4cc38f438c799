"""A rollback to the last round of the old keys, which the lost history has retired."""

import pytest

from petrel.client.errors import HistoryForkError, ProblemError
from tests.admin.disk_copies import copy_disks, roll_back_disks
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import start_small_network

pytestmark = pytest.mark.slow


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        network.publish_round()
        run_operator_command(network, "cluster", "rotate-keys", network.cluster.directory)
        yield network


def roll_back_and_report(network):
    with network.create_client() as client:
        client.get_latest_teacher()
        roll_back_disks(network.cluster)
        with pytest.raises(HistoryForkError, match="Publication has stopped"):
            client.get_latest_teacher()


def test_round_of_the_old_keys_is_abandoned_despite_its_receipt(network):
    network.upload_round([0])
    copy_disks(network.cluster)
    network.publish_round(range(1, 8))
    network.publish_round()
    roll_back_and_report(network)
    with (
        network.operator.transport.override_retry_seconds(0),
        pytest.raises(ProblemError, match="lack its newest keys"),
    ):
        network.operator.get_current_round()

    run_operator_command(network, "teacher", "acknowledge-fork")

    assert network.operator.get_round(2).state == "abandoned"
    version = network.publish_round()
    with network.create_client() as client:
        assert client.get_latest_teacher().version == version


def test_site_proves_the_loss_of_a_retraction_that_follows_the_rotation(network):
    network.publish_round()
    copy_disks(network.cluster)
    run_operator_command(network, "teacher", "retract", 2, "--reason", "poisoned", "--yes")
    run_operator_command(network, "status", "--wait", 60)

    roll_back_and_report(network)

    assert network.operator.get_status().fork.is_confirmed
