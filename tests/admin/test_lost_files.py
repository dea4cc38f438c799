"""A cluster that a restore has left without some files still publishes, prunes and retracts."""

import shutil

import numpy as np
import pytest

from petrel.client.errors import ProblemError
from petrel.protocol.accounting import get_reserved_rho
from petrel.protocol.messages import SeenVersion
from tests.admin.disk_copies import (
    copy_disks,
    lose_every_disk,
    roll_back_without_evidence,
    start_restored_nodes,
)
from tests.admin.operator_support import wait_until
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import start_small_network

pytestmark = pytest.mark.slow


@pytest.fixture
def network(tmp_path):
    """Of versions 1 to 4, the first two are archived."""
    with start_small_network(tmp_path, 1, {"storage.kept_state_count": 2}) as network:
        for _ in range(4):
            network.publish_round()
        wait_until(lambda: network.operator.get_round(3).enrolled_count is None)
        yield network


def publish_and_get_parent_digest(network):
    number = network.upload_round()[0].round
    network.operator.close_round(number)
    wait_until(lambda: network.operator.get_round(number).teacher_version, 60)
    with network.create_client() as client:
        assert not np.isnan(client.get_latest_teacher().confirm_order().labels).any()
    return network.operator.get_round(number).inputs.parent_state_sha256


def test_round_starts_from_no_state_if_the_latest_version_is_lost_and_the_others_pruned(network):
    network.operator.prune_teachers(4)
    create_backup(network, "files/codes-4-*")
    restore_backup(network)

    assert publish_and_get_parent_digest(network) is None


def test_prune_keeps_the_version_on_which_the_next_round_builds(network):
    create_backup(network, "files/codes-4-*", "files/patch-4-*")
    restore_backup(network)

    prune = ["teacher", "prune", "--keep=1"]
    assert "builds on an earlier one" in run_operator_command(network, *prune, exit_code=1)

    assert publish_and_get_parent_digest(network) is not None
    run_operator_command(network, *prune)


def test_round_builds_on_the_newest_intact_version_also_if_it_is_archived(network):
    create_backup(network, "files/codes-[34]-*", "files/patch-*")
    restore_backup(network)

    assert publish_and_get_parent_digest(network) is not None


def test_version_of_a_lost_archive_page_is_no_lost_history_and_can_be_retracted(network):
    first = network.operator.list_teachers()[0]
    create_backup(network, "*/index-*")
    [loss] = restore_backup(network)["lost_files"].values()

    with network.create_client() as client:
        response = client.transport.send_request("POST", "/v1/teachers/seen", json=first)
        assert not response.decode(SeenVersion).is_lost
        with pytest.raises(ProblemError, match="teacher_pruned"):
            client.transport.send_request("GET", "/v1/teachers/1/codes")
        retraction = ["teacher", "retract", "--reason=test"]
        assert "has lost the record" in run_operator_command(network, *retraction, 3, exit_code=1)
        run_operator_command(network, *retraction, 1)
        assert np.isnan(client.get_latest_teacher().confirm_order().labels).all()
    assert "labels" in loss


def test_prune_keeps_the_versions_from_which_a_kept_one_is_computed(network):
    create_backup(network, "files/patch-3-*")
    restore_backup(network)

    output = run_operator_command(network, "teacher", "prune", "--before=2")

    with network.create_client() as client:
        assert client.get_teacher(2).version == 2
    assert "Versions 1 to 1 stay" in output
    assert network.operator.prune_teachers(3).first_kept_version == 3


@pytest.mark.parametrize(
    ("lost_kind", "is_retracted"), [("codes", False), ("residuals", False), ("codes", True)]
)
def test_lost_state_reserves_the_first_releases_again_once(network, lost_kind, is_retracted):
    network.operator.prune_teachers(4)
    create_backup(network, f"files/{lost_kind}-4-*")
    restore_backup(network)

    if is_retracted:
        run_operator_command(network, "teacher", "retract", "--reason=test", 1)
    for _ in range(2):
        publish_and_get_parent_digest(network)

    first, *later = (each.privacy for each in network.operator.list_teachers() if each.version > 4)
    assert first.rho >= get_reserved_rho(first) > 0
    assert {privacy.rho for privacy in later} == {first.parameters["update_rho"]}


@pytest.mark.parametrize("is_rollback", [False, True])
def test_estimate_covers_the_first_releases_of_a_history_that_began_with_a_lost_state(
    network, is_rollback
):
    network.operator.prune_teachers(4)
    backup_path = create_backup(network, "files/codes-4-*")
    restore_backup(network)
    shutil.rmtree(backup_path)
    copy_disks(network.cluster) if is_rollback else create_backup(network)
    initial_rho = network.operator.get_privacy_report().cumulative_rho
    last_version = network.publish_round()
    lost = network.operator.list_teachers(1)[0].privacy
    assert lost.cumulative_rho - initial_rho > get_reserved_rho(lost)

    if is_rollback:
        roll_back_without_evidence(network)
        options = ["--declare", "--last-lost-version", last_version]
        run_operator_command(network, "teacher", "acknowledge-fork", *options)
    else:
        lose_every_disk(network)
        options = [backup_path, network.cluster.directory, "--max-lost-rounds=1"]
        run_operator_command(network, "backup", "restore", *options)
        start_restored_nodes(network)

    estimated_rho = network.operator.get_privacy_report().cumulative_rho
    assert estimated_rho >= lost.cumulative_rho * (1 - 1e-9)
