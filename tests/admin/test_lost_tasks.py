"""No recovery forgets a task's privacy loss, its closure, or a revocation that a node recorded."""

import shutil
from datetime import UTC, datetime, timedelta

import pytest

from petrel.client.operator import OperatorClient
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata.records import LOST_TASKS
from petrel.metadata.recovery.lost_tasks import charge_lost_tasks
from petrel.protocol.recovery.privacy_events import EVENTS_DIRECTORY
from petrel.protocol.recovery.task_records import read_lost_tasks
from petrel.protocol.tasks import get_task_directory
from petrel.server.reference_records import REVOKED_TOKENS_FILE
from tests.admin.disk_copies import copy_disks, roll_back_without_evidence
from tests.admin.operator_support import run_json_command, wait_until
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.task_network import TaskNetwork
from tests.admin.test_stolen_credentials import is_token_valid
from tests.expected_failures import expect_failure, require_setup

pytestmark = pytest.mark.slow


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        yield network


def get_shared_loss(network):
    report = run_json_command(network.cluster.admin_credentials_path, "privacy", "report")
    return report.get("shared", {"tasks": [], "cumulative_rho": 0})


@pytest.mark.parametrize("recovery", ["restore", "rollback"])
def test_recovery_keeps_the_loss_of_a_lost_task_and_the_closure_of_another(network, recovery):
    run_operator_command(network, "task", "add", "skin", "--images=100", "--findings=1")
    create_backup(network) if recovery == "restore" else copy_disks(network.cluster)
    run_operator_command(network, "task", "close", "skin", "--yes")
    with TaskNetwork(network, "chest") as chest:
        for _ in range(3):
            chest.publish_round()
        rho = chest.operator.get_privacy_report().cumulative_rho

    if recovery == "restore":
        result = restore_backup(network)
    else:
        roll_back_without_evidence(network)
        run_operator_command(network, "teacher", "acknowledge-fork", "--declare", "--yes")

    assert "chest" in get_shared_loss(network)["tasks"]
    lost_rho = network.operator.list_lost_tasks()["chest"]
    assert get_shared_loss(network)["cumulative_rho"] >= lost_rho >= rho
    tasks = network.operator.list_tasks()
    assert [(task.name, bool(task.closed_at)) for task in tasks[1:]] == [("skin", True)]
    assert "task_recovery_skin" in [each.key for each in network.operator.get_status().problems]
    assert recovery == "rollback" or result["lost_tasks"] == ["chest"]


def test_privacy_sum_has_the_tasks_that_spell_the_same_images_differently(network, tmp_path):
    formats = {"padded": "{:04d}", "plain": "{:d}", "files": "{:04d}.png", "other": "x{:d}"}
    for task, id_format in formats.items():
        path = tmp_path / f"{task}.csv"
        path.write_text("\n".join(["image_id,Edema", *map(id_format.format, range(1, 400))]))
        run_operator_command(network, "task", "add", task, "--proxy-set", path)
    with network.operator.connect_to_task("padded") as operator:
        assert [task.name for task in operator.list_overlapping_tasks()] == ["files", "plain"]


def test_restore_of_an_older_backup_keeps_a_revocation_that_only_the_node_recorded(network):
    directory, alice = network.directory, network.operator.add_operator("alice")
    create_backup(network).rename(directory / "older")
    bob = network.operator.add_operator("bob")
    create_backup(network).rename(directory / "newer")
    with OperatorClient(alice, retry_seconds=60) as operator:
        operator.revoke_operator("bob")
    wait_until(lambda: any(p.read_text() for p in directory.rglob(REVOKED_TOKENS_FILE)))

    for name in ("older", "newer"):
        shutil.rmtree(directory / "backup", ignore_errors=True)
        (directory / name).rename(directory / "backup")
        restore_backup(network, keeps_reference_files=True)
        network.publish_round()

    assert is_token_valid(alice)
    assert not is_token_valid(bob)


def test_lost_task_is_charged_from_its_addition(network):
    """The acknowledged task's last common version can be later than the rollback."""
    run_operator_command(network, "task", "add", "skin", "--images=100", "--findings=1")
    events, now = read_lost_tasks(network.cluster.directory, []), datetime.now(UTC)
    end, rhos = now + timedelta(days=1), []
    for start in (now, end):
        charge_lost_tasks(transaction := Transaction(Snapshot()), events, start, end)
        rhos.append(transaction.get_writes(LOST_TASKS)["skin"])
    assert rhos[0] == rhos[1] > 0


@expect_failure("the cluster directory has no record of the task's first settings")
def test_lost_task_of_release_0_5_is_charged_for_its_own_noise(network):
    with require_setup():
        create_backup(network)
        with TaskNetwork(network, "chest") as chest:
            # That release's `task add` left the task's directory empty.
            shutil.rmtree(get_task_directory(network.cluster.directory, "chest") / EVENTS_DIRECTORY)
            chest.publish_round()
            rho = chest.operator.get_privacy_report().cumulative_rho
        restore_backup(network)

    assert network.operator.list_lost_tasks()["chest"] >= rho
