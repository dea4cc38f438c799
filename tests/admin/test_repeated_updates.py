"""Proxy-set updates that are repeated or undone after a restore or a rollback."""

import time

import pytest
from msgspec.structs import replace

from petrel.client.errors import ProblemError
from petrel.etcd.client import KeyChange
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.recovery.lost_changes import describe_withdrawn_images
from tests.admin.disk_copies import copy_disks, roll_back_disks
from tests.admin.operator_support import run_command, wait_until
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.test_lost_changes import CONFIRM, abandon_open_round
from tests.admin.test_proxy_set_recovery import set_labels, update_proxy_set
from tests.admin.test_proxy_set_update import OLD_IDS
from tests.expected_failures import expect_failure
from tests.metadata.test_schedule import create_round

pytestmark = pytest.mark.slow
ADDED_IDS = [f"image-{index:07d}" for index in range(1000, 1010)]


@pytest.fixture
def network(tmp_path, request):
    with start_small_network(tmp_path, 1, getattr(request, "param", None)) as network:
        set_labels(network, len(OLD_IDS), 200)
        network.publish_round()
        yield network


def test_images_of_an_undone_update_hide_no_withdrawal(network):
    for image_ids in (ADDED_IDS + OLD_IDS[10:], OLD_IDS):
        update_proxy_set(network, image_ids)
    network.publish_round()
    create_backup(network)
    restore_backup(network, should_resume=False)

    update_proxy_set(network, ADDED_IDS + OLD_IDS[10:])

    assert "withdrawn" in run_operator_command(network, *CONFIRM, exit_code=1)
    with pytest.raises(ProblemError, match="withdrawn"):
        network.operator.retract_teachers(2, "test")
    abandon_open_round(network)
    run_operator_command(network, *CONFIRM)


def test_images_of_an_undone_update_are_no_withdrawal(network):
    create_backup(network)
    restore_backup(network, should_resume=False)
    for added_ids in (ADDED_IDS, ADDED_IDS[:1]):
        update_proxy_set(network, OLD_IDS + added_ids)

    run_operator_command(network, *CONFIRM)

    assert network.operator.get_status().pause is None


@pytest.mark.parametrize("is_update_first", [False, True])
def test_repeated_update_hides_no_earlier_reference_labels(network, is_update_first):
    create_backup(network)
    restore_backup(network, should_resume=False)
    if not is_update_first:
        set_labels(network, len(OLD_IDS), 100)
    update_proxy_set(network, OLD_IDS + ADDED_IDS)
    if is_update_first:
        set_labels(network, len(OLD_IDS + ADDED_IDS), 100)

    assert "reference labels" in run_operator_command(network, *CONFIRM, exit_code=1)
    abandon_open_round(network)
    run_operator_command(network, *CONFIRM)


@pytest.mark.parametrize("is_rollback", [False, True])
def test_update_that_is_pending_in_a_backup_can_be_undone(network, is_rollback):
    run_operator_command(network, "round", "pause")
    update_proxy_set(network, OLD_IDS[100:])
    copy_disks(network.cluster) if is_rollback else create_backup(network)
    update_proxy_set(network, OLD_IDS)
    run_operator_command(network, "round", "resume")
    if is_rollback:
        network.publish_round()
        [lost] = network.operator.list_teachers(1)
        roll_back_disks(network.cluster)
        with pytest.raises(ProblemError, match="history_forked"):
            network.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)
    else:
        restore_backup(network, should_resume=False)

    update_proxy_set(network, OLD_IDS)

    if is_rollback:
        run_operator_command(network, "teacher", "acknowledge-fork")
    run_operator_command(network, *CONFIRM)
    abandon_open_round(network)
    network.publish_round()
    assert network.operator.list_teachers(1)[0].image_count == len(OLD_IDS)
    assert network.operator.count_reference_labels().image_count == 200


def test_update_that_is_pending_in_a_backup_still_withdraws_its_images(network):
    update_proxy_set(network, OLD_IDS[100:])
    create_backup(network)
    restore_backup(network, should_resume=False)

    assert "withdrawn" in run_operator_command(network, *CONFIRM, exit_code=1)
    abandon_open_round(network)
    run_operator_command(network, *CONFIRM)

    network.publish_round()
    assert network.operator.list_teachers(1)[0].image_count == len(OLD_IDS) - 100
    assert "withdrawn earlier" in update_proxy_set(network, OLD_IDS, exit_code=1)


def test_pending_set_of_release_0_3_hides_no_withdrawal():
    """Set 1 replaces 10 of 100 images, set 2 undoes that, and set 3 repeats it."""
    transaction = Transaction(Snapshot())
    for number, (name, first_round) in enumerate(zip("ABAB", (1, 2, 2, 3), strict=True)):
        key_count = 110 if number else 100
        proxy_set = records.ProxySet(number, name, 100, ["finding"], [0], key_count, first_round)
        transaction.put(records.PROXY_SETS, number, proxy_set)
    round_ = replace(create_round(), proxy_set_number=2)
    transaction.put(records.ROUNDS, round_.number, round_)
    snapshot = Snapshot().apply_changes(KeyChange(*each, 1) for each in transaction.writes.items())

    assert describe_withdrawn_images(snapshot, round_)


def test_site_that_joins_after_a_restore_with_a_pending_update_gets_no_array(network, tmp_path):
    """Its array order may be that of either set."""
    update_proxy_set(network, OLD_IDS[::-1])
    create_backup(network)
    restore_backup(network, should_resume=False)
    run_operator_command(network, "site", "add", "late", "--output-directory", tmp_path)

    arguments = [
        "download",
        "--version=1",
        "--output",
        tmp_path / "labels.npy",
        "--state-directory",
        tmp_path / "new",
    ]
    assert "--proxy-set-id" in run_command(tmp_path / "late.toml", *arguments, exit_code=1)


@pytest.mark.parametrize("is_paused", [False, True])
def test_update_that_is_pending_in_a_rollback_can_be_undone_after_the_acknowledgement(
    network, is_paused
):
    if is_paused:
        run_operator_command(network, "round", "pause")
    update_proxy_set(network, OLD_IDS[100:])
    copy_disks(network.cluster)
    update_proxy_set(network, OLD_IDS)
    run_operator_command(network, "round", "resume")
    network.publish_round()
    [lost] = network.operator.list_teachers(1)
    roll_back_disks(network.cluster)
    with pytest.raises(ProblemError, match="history_forked"):
        network.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)
    run_operator_command(network, "teacher", "acknowledge-fork")

    update_proxy_set(network, OLD_IDS)

    run_operator_command(network, *CONFIRM)
    network.publish_round()
    assert network.operator.list_teachers(1)[0].image_count == len(OLD_IDS)


def report_rollback(network):
    """Return the disks to their copies, and present the latest version."""
    lost = network.operator.list_teachers(1)[0]
    roll_back_disks(network.cluster)
    with pytest.raises(ProblemError, match="history_forked"):
        network.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)


@pytest.mark.parametrize("is_undone", [False, True])
def test_update_between_a_rollback_and_its_acknowledgement_needs_no_confirmation(
    network, is_undone
):
    if is_undone:
        update_proxy_set(network, OLD_IDS[100:])
    copy_disks(network.cluster)
    expected_ids = OLD_IDS if is_undone else OLD_IDS[100:]
    update_proxy_set(network, expected_ids)
    network.publish_round()
    report_rollback(network)

    update_proxy_set(network, expected_ids)
    run_operator_command(network, "teacher", "acknowledge-fork")

    assert network.operator.get_status().pause is None
    assert network.operator.get_proxy_set().image_count == len(expected_ids)


@pytest.mark.parametrize("network", [{"round.period_seconds": 0}], indirect=True)
def test_round_with_a_pending_update_stays_open_during_a_fork(network):
    network.upload_round()
    update_proxy_set(network, OLD_IDS[100:])
    copy_disks(network.cluster)
    update_proxy_set(network, OLD_IDS)
    network.close_round(2)
    report_rollback(network)

    network.operator.revoke_sites(["absent"])  # Every remaining site has a receipt.
    time.sleep(2)

    assert network.operator.get_current_round().round == 2
    update_proxy_set(network, OLD_IDS)
    run_operator_command(network, "teacher", "acknowledge-fork")
    wait_until(lambda: network.operator.get_round(2).teacher_version)
    assert network.operator.get_proxy_set().image_count == len(OLD_IDS)


@pytest.mark.parametrize(
    "has_upload",
    [False, pytest.param(True, marks=expect_failure("a round with a receipt keeps its proxy set"))],
)
def test_update_that_a_close_applies_before_the_evidence_can_be_undone(network, has_upload):
    network.upload_round()
    update_proxy_set(network, OLD_IDS[100:])
    copy_disks(network.cluster)
    update_proxy_set(network, OLD_IDS)
    network.close_round(2)
    lost = network.operator.list_teachers(1)[0]
    roll_back_disks(network.cluster)
    network.close_round(2)
    if has_upload:
        network.upload_round([0])
    with pytest.raises(ProblemError, match="history_forked"):
        network.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)

    update_proxy_set(network, OLD_IDS)

    run_operator_command(network, "teacher", "acknowledge-fork")
    network.publish_round()
    assert network.operator.list_teachers(1)[0].image_count == len(OLD_IDS)
    assert network.operator.list_teachers(1)[0].coverage == [1, 1]
