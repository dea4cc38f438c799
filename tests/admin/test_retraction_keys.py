"""The newest key signs every retraction, also in a task that opens no round."""

import pytest
from msgspec.structs import replace

from petrel.client.errors import ProblemError
from petrel.protocol.messages import Manifest
from petrel.protocol.signatures import decode_document, find_signer, sign_document
from tests.admin.disk_copies import copy_disks, roll_back_without_evidence
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.task_network import TaskNetwork
from tests.admin.test_task_keys import interrupt_rotation, list_pairs, rotate_keys

pytestmark = pytest.mark.slow


@pytest.fixture
def default(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        yield network


@pytest.fixture
def chest(default):
    with TaskNetwork(default, "chest") as network:
        network.publish_round()
        network.publish_round()
        yield network


def retract_second_version(network):
    """Return the replacement, which the newest key must sign and a site must accept."""
    version = network.operator.retract_teachers(2, "poisoned").version
    body = network.operator.transport.send_request("GET", "/v1/teachers/latest").body
    manifest, keys = decode_document(body, Manifest), [p.public_key for p in list_pairs(network)]
    assert find_signer(body, manifest, keys) == keys[-1]
    with network.create_client() as client:
        assert client.get_latest_teacher().version == version
        client.get_current_round()
    return manifest


def list_problem_keys(network):
    return [problem.key for problem in network.operator.get_status().problems]


@pytest.mark.parametrize("is_closed", [True, False], ids=["closed", "idle"])
def test_site_proves_the_loss_of_a_retraction_in_a_task_without_rounds(default, chest, is_closed):
    if is_closed:
        default.operator.close_task("chest")
    for _ in range(3 if is_closed else 1):
        rotate_keys(default)
        default.publish_round()
    copy_disks(default.cluster)
    lost = retract_second_version(chest)
    roll_back_without_evidence(default)

    with pytest.raises(ProblemError, match="Publication has stopped"):
        chest.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)

    assert "task_recovery_chest" in list_problem_keys(default)


def test_closed_task_retires_no_key_that_the_open_round_uses(default, chest):
    default.operator.close_task("chest")
    rotate_keys(default)
    default.publish_round()
    rotate_keys(default)
    [manifest] = default.operator.list_teachers(1)
    lost = sign_document(replace(manifest, version=5), list_pairs(default)[1].private_key)

    with pytest.raises(ProblemError, match="Publication has stopped"):
        default.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)


def test_closed_task_gets_the_key_of_a_rotation_during_its_fork(default, chest):
    default.operator.close_task("chest")
    rotate_keys(default)
    default.publish_round()
    run_operator_command(default, "teacher", "acknowledge-fork", "--declare", "--yes")
    rotate_keys(default)

    run_operator_command(default, "teacher", "acknowledge-fork", "--yes", "--task", "chest")

    retract_second_version(chest)


def test_status_names_the_keys_and_the_unconfirmed_fork_of_a_closed_task(
    default, chest, monkeypatch
):
    default.operator.close_task("chest")
    interrupt_rotation(default, monkeypatch, "chest")
    assert "task_keys_chest" in list_problem_keys(default)
    rotate_keys(default, "--continue")
    default.publish_round()
    chest.operator.pause_rounds("")
    assert not [key for key in list_problem_keys(default) if "chest" in key]
    forged = replace(chest.operator.list_teachers(1)[0], version=5)
    forged = sign_document(forged, list_pairs(default)[0].private_key)

    with pytest.raises(ProblemError, match="no current key signed"):
        chest.operator.transport.send_request("POST", "/v1/teachers/seen", json=forged)

    assert "task_problems_chest" in list_problem_keys(default)
