"""The keys belong to the cluster, whichever tasks are closed, idle, new or already switched."""

import pytest
from msgspec.structs import replace

from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.protocol.messages import Manifest
from petrel.protocol.signatures import decode_document, find_signer, sign_document
from petrel.provisioning import key_files
from petrel.server.config import read_secrets
from tests.admin.disk_copies import copy_disks, roll_back_without_evidence
from tests.admin.operator_support import run_json_command
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.task_network import TaskNetwork
from tests.expected_failures import expect_failure

pytestmark = pytest.mark.slow


@pytest.fixture
def default(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        yield network


def list_pairs(network):
    return read_secrets(network.cluster.get_node_directory(0)).pairs


def rotate_keys(network, *options):
    arguments = "cluster", "rotate-keys", network.cluster.directory, *options
    return run_json_command(network.cluster.admin_credentials_path, *arguments)["public_key"]


def interrupt_rotation(network, monkeypatch, task):
    """Stop the command just before it changes the keys of `task`."""
    send_rotation = OperatorClient.rotate_keys

    def rotate_unless_interrupted(client, generation):
        if client.task == task:
            raise KeyboardInterrupt
        return send_rotation(client, generation)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(OperatorClient, "rotate_keys", rotate_unless_interrupted)
        key_files.rotate_keys(network.cluster.directory, network.operator)


@pytest.mark.parametrize("is_closed", [True, False], ids=["closed", "idle"])
def test_retired_key_stops_no_task_through_one_that_never_switches(default, is_closed):
    with TaskNetwork(default, "chest") as chest:
        chest.publish_round()
        if is_closed:
            default.operator.close_task("chest")
        rotate_keys(default)
        default.publish_round()
        [manifest] = chest.operator.list_teachers(1)
        forged = sign_document(replace(manifest, version=5), list_pairs(default)[0].private_key)

        with pytest.raises(ProblemError, match="no current key signed"):
            chest.operator.transport.send_request("POST", "/v1/teachers/seen", json=forged)

        assert not any(task.needs_recovery for task in default.operator.list_tasks())
        assert default.publish_round() == 2


@expect_failure("the manifest cannot be distinguished from one that the retired key has forged")
def test_site_proves_the_rollback_of_a_task_that_has_not_switched_its_key(default):
    with TaskNetwork(default, "chest") as chest:
        rotate_keys(default)
        default.publish_round()
        copy_disks(default.cluster)
        chest.publish_round()
        [lost] = chest.operator.list_teachers(1)
        roll_back_without_evidence(default)

        with pytest.raises(ProblemError):
            chest.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)

        assert chest.operator.get_status().fork is not None


def test_continued_rotation_gives_every_task_the_same_key(default, monkeypatch):
    with TaskNetwork(default, "chest") as chest, TaskNetwork(default, "skin"):
        interrupt_rotation(default, monkeypatch, "skin")
        default.publish_round()
        chest.publish_round()

        public_key = rotate_keys(default, "--continue")

        assert [pair.public_key for pair in list_pairs(default)[1:]] == [public_key]
        for task in default.operator.list_tasks():
            assert [key.public_key for key in task.successor_keys] == [public_key]


def test_task_that_is_added_after_a_restore_and_two_rotations_has_no_fork(default):
    create_backup(default)
    rotate_keys(default)
    restore_backup(default)
    rotate_keys(default)
    with TaskNetwork(default, "chest") as chest:
        assert chest.publish_round() == 1
        assert not any(task.needs_recovery for task in default.operator.list_tasks())


@pytest.mark.parametrize("is_finished", [False, True])
def test_acknowledgement_reinstates_a_key_that_was_only_staged_in_the_copy(
    default, monkeypatch, is_finished
):
    interrupt_rotation(default, monkeypatch, "default")
    default.upload_round([0])
    copy_disks(default.cluster)
    public_key = list_pairs(default)[-1].public_key
    if is_finished:  # The sites then see the new key in use, and refuse the earlier one.
        rotate_keys(default, "--continue")
        default.publish_round(range(1, 8))
        default.upload_round()
    roll_back_without_evidence(default)

    run_operator_command(default, "teacher", "acknowledge-fork", "--declare", "--yes")

    default.operator.confirm_recovery()
    if not is_finished:  # That round keeps its number and its key, like one during a rotation.
        default.publish_round(range(1, 8))
    default.publish_round()
    body = default.operator.transport.send_request("GET", "/v1/teachers/latest").body
    assert find_signer(body, decode_document(body, Manifest), [public_key]) == public_key
