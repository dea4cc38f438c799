"""No prune deletes the version that the offered retraction would restore."""

import re
import time

import pytest

from petrel.client.errors import ProblemError
from tests.admin.operator_support import wait_for_histories, wait_until
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.test_remedy_commands import follow_remedy

pytestmark = pytest.mark.slow


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1, {"storage.kept_state_count": 2}) as network:
        for _ in range(3):
            network.publish_round()
        wait_for_histories(network.cluster)
        [network.healthy_manifest] = network.operator.list_teachers(1)
        yield network


def publish_swapped_rounds(network):
    for _ in range(3):
        network.publish_round(change=lambda _, values: values[:, ::-1])
    wait_for_histories(network.cluster)


def is_pruned(network, version):
    try:
        network.operator.transport.send_request("GET", f"/v1/teachers/{version}/labels.npy")
    except ProblemError as error:
        assert error.status == 410
        return True
    return False


def check_retraction(network, key):
    follow_remedy(network, key, "teacher retract", *(["test"] if key == "teacher_alert" else []))
    assert network.operator.list_teachers(1)[0].sha256 == network.healthy_manifest.sha256


@pytest.mark.parametrize("has_number_gap", [False, True])
def test_prune_is_refused_until_the_alert_ends(network, has_number_gap):
    if has_number_gap:
        create_backup(network)
        restore_backup(network)
    publish_swapped_rounds(network)

    output = run_operator_command(network, "teacher", "prune", "--keep=1", exit_code=1)
    run_operator_command(network, *re.search("`petrel (teacher prune .*?)`", output)[1].split())
    assert is_pruned(network, 2)

    check_retraction(network, "teacher_alert")
    run_operator_command(network, "teacher", "prune", "--keep=1")
    assert is_pruned(network, 3)


def test_retention_keeps_the_version_before_an_alert(network):
    network.operator.set_settings({"storage.teacher_retention_days": 1e-9})
    # Without a period, the retention keeps ten versions.
    for _ in range(5):
        publish_swapped_rounds(network)
    wait_until(lambda: is_pruned(network, 2))
    check_retraction(network, "teacher_alert")
    network.publish_round()
    wait_until(lambda: is_pruned(network, 3))


def test_retention_resumes_without_a_round_when_the_alert_ends(network):
    for _ in range(5):
        publish_swapped_rounds(network)
    network.operator.set_settings({"storage.teacher_retention_days": 1e-9})
    network.operator.abandon_round(network.operator.get_current_round().round)
    wait_until(lambda: is_pruned(network, 2))
    time.sleep(5)  # The last archivals also apply the retention.
    assert not is_pruned(network, 3)
    network.operator.accept_teacher(18)
    wait_until(lambda: is_pruned(network, 3))


def test_prune_is_refused_until_a_lost_retraction_is_repeated(network):
    publish_swapped_rounds(network)
    network.operator.accept_teacher(6)
    create_backup(network)
    lost = network.operator.retract_teachers(4, "test")
    restore_backup(network, should_resume=False)
    network.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)

    run_operator_command(network, "teacher", "prune", "--keep=1", exit_code=1)
    check_retraction(network, "lost_retraction")
    assert "lost_retraction" not in [each.key for each in network.operator.get_status().problems]


def test_retraction_can_be_repeated_after_a_prune_of_its_restored_version(network):
    for _ in range(3):
        network.publish_round(change=lambda _, values: values[:, ::-1])
        replacement = network.operator.retract_teachers(4, "test")
        assert replacement.sha256 == network.healthy_manifest.sha256
        assert replacement.retractions[-1].restored_version == 3
        wait_for_histories(network.cluster)
        run_operator_command(network, "teacher", "prune", "--keep=1")
        assert is_pruned(network, 3)
