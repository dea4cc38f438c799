"""Evidence of a rollback counts in any order, and an acknowledgement covers all lost versions."""

import json

import pytest
from msgspec.structs import replace

from petrel.client.errors import ProblemError
from petrel.protocol.signatures import sign_document
from tests.admin.disk_copies import copy_disks, roll_back_disks, roll_back_without_evidence
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.task_network import TaskNetwork
from tests.admin.test_task_keys import list_pairs, rotate_keys

pytestmark = pytest.mark.slow
ACKNOWLEDGE = ("teacher", "acknowledge-fork")
CONFIRM = ("round", "resume", "--confirm-repeated")


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        yield network


def present_manifest(network, manifest):
    """Return `is_lost`."""
    response = network.operator.transport.send_request("POST", "/v1/teachers/seen", json=manifest)
    return json.loads(response.body)["is_lost"]


def test_stopped_task_accepts_later_evidence_of_the_key_that_it_still_used(network):
    with TaskNetwork(network, "chest") as chest:
        chest.publish_round()
        rotate_keys(network)
        network.operator.abandon_round(1)
        network.publish_round()
        copy_disks(network.cluster)
        lost = chest.operator.retract_teachers(1, "test")
        roll_back_without_evidence(network)
        network.operator.declare_fork()
        forged = replace(network.operator.list_teachers(1)[0], version=9)

        with pytest.raises(ProblemError, match="history_forked"):
            present_manifest(chest, lost)
        # The default task has switched to the new key, so the first one proves nothing there.
        with pytest.raises(ProblemError, match="no current key"):
            present_manifest(network, sign_document(forged, list_pairs(network)[0].private_key))

        assert network.operator.get_status().fork.manifest is None
        assert "retracted version 1" in run_operator_command(network, *ACKNOWLEDGE, "--task=chest")
        assert chest.operator.get_status().pause and present_manifest(chest, lost)


def test_declared_fork_gives_up_a_lost_version_whose_number_was_reused(network):
    network.publish_round()
    copy_disks(network.cluster)
    network.publish_round()
    [lost] = network.operator.list_teachers(1)
    roll_back_without_evidence(network)
    assert network.publish_round() == lost.version
    [own] = network.operator.list_teachers(1)

    run_operator_command(network, *ACKNOWLEDGE, "--declare")

    assert present_manifest(network, lost) and not present_manifest(network, own)
    assert network.operator.get_status().fork is None


def republish_retracted_round(network):
    """Return the cluster's version of the copied round, and the lost manifest that retracts it."""
    network.publish_round()
    round_number = network.upload_round()[0].round
    copy_disks(network.cluster)
    lost = network.operator.retract_teachers(network.close_round(round_number), "test")
    roll_back_disks(network.cluster)
    return network.close_round(round_number), lost


@pytest.mark.parametrize("is_early", [False, True])
def test_lost_retraction_covers_a_round_published_before_the_acknowledgement(network, is_early):
    version, lost = republish_retracted_round(network)
    if is_early:
        with pytest.raises(ProblemError, match="history_forked"):
            present_manifest(network, lost)

    run_operator_command(network, *ACKNOWLEDGE, "--declare")
    if not is_early:
        present_manifest(network, lost)

    assert network.operator.get_status().pause
    assert f"teacher retract {version} " in run_operator_command(network, *CONFIRM, exit_code=1)
    network.operator.retract_teachers(version, "repeated")
    run_operator_command(network, *CONFIRM)
    present_manifest(network, lost)
    assert network.operator.get_status().pause is None


def test_second_rollback_reports_the_lost_retraction_of_a_reused_number(network):
    version, _ = republish_retracted_round(network)
    run_operator_command(network, *ACKNOWLEDGE, "--declare")
    copy_disks(network.cluster)
    lost = network.operator.retract_teachers(version, "test")
    roll_back_disks(network.cluster)
    with pytest.raises(ProblemError, match="history_forked"):
        present_manifest(network, lost)

    run_operator_command(network, *ACKNOWLEDGE)

    assert network.operator.get_status().pause
    assert f"teacher retract {version} " in run_operator_command(network, *CONFIRM, exit_code=1)
