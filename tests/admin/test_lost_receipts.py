"""A rollback that loses only receipts, and that no node can recognize."""

import logging
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from petrel import HistoryForkError
from petrel.client.errors import ProblemError
from petrel.protocol.signatures import sign_document
from tests.admin.disk_copies import copy_disks, roll_back_disks
from tests.admin.operator_support import wait_until
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.test_high_water_marks import list_key_pairs, rotate_keys

ACKNOWLEDGE = ("teacher", "acknowledge-fork")


@pytest.fixture
def network(tmp_path):
    """The copies of the disks have the receipt of site 7 in round 1."""
    with start_small_network(tmp_path, 1, {"round.period_seconds": 3600}) as network:
        network.upload_round([7])
        copy_disks(network.cluster)
        yield network


def fetch_latest_teacher(network, site_index):
    with network.create_client(site_index) as client:
        return client.get_latest_teacher()


def present_receipt(network, site_index, receipt):
    with network.create_client(site_index) as client:
        response = client.transport.send_request("POST", "/v1/receipts/seen", json=receipt)
        return response.decode(dict)["is_lost"]


def count_loss_warnings(caplog):
    messages = [each.getMessage() for each in caplog.records if each.levelno == logging.WARNING]
    return sum("counts in no version" in message and "round 1" in message for message in messages)


def test_lost_receipt_records_a_fork_and_every_holder_is_told(network, caplog):
    network.upload_round(range(5))
    roll_back_disks(network.cluster)
    assert fetch_latest_teacher(network, 7) is None and network.operator.get_status().fork is None

    with pytest.raises(HistoryForkError, match="upload to round 1"):
        fetch_latest_teacher(network, 0)

    assert "site-0 has a receipt" in run_operator_command(network, "status", exit_code=1)
    assert "is real" in run_operator_command(network, "teacher", "dismiss-fork", exit_code=1)
    with network.create_client(1) as client, pytest.raises(HistoryForkError):
        client.wait_for_teacher(1, 60)
    with network.create_client(2) as client:
        assert client.get_receipt(1) is None and count_loss_warnings(caplog) == 1
    assert network.upload_round([3])[0].round == 1 and count_loss_warnings(caplog) == 2

    run_operator_command(network, *ACKNOWLEDGE)
    version = network.publish_round([0, 1, 2, 5, 6])
    caplog.clear()
    for _ in range(2):
        with network.create_client(4) as client:
            assert client.wait_for_teacher(1, 60).version == version
    assert count_loss_warnings(caplog) == 1
    assert network.operator.get_status().fork is None


@pytest.mark.slow
def test_site_that_waits_through_the_rollback_is_told(network):
    network.upload_round([0])
    is_waiting = threading.Event()
    with network.create_client() as client, ThreadPoolExecutor() as executor:
        wait = executor.submit(client.wait_for_teacher, 1, 60, on_poll=lambda _: is_waiting.set())
        assert is_waiting.wait(60)

        roll_back_disks(network.cluster)

        with pytest.raises(HistoryForkError):
            wait.result()


@pytest.mark.slow
def test_second_rollback_within_one_round_is_a_second_fork(network):
    run_operator_command(network, *ACKNOWLEDGE, "--declare")
    copy_disks(network.cluster)
    assert network.upload_round([0])[0].round == 1
    roll_back_disks(network.cluster)

    with pytest.raises(HistoryForkError):
        fetch_latest_teacher(network, 0)


@pytest.mark.slow
def test_receipt_that_a_restore_lost_is_reported_and_is_no_fork(network, caplog):
    create_backup(network)
    network.upload_round([0])
    restore_backup(network)

    assert [fetch_latest_teacher(network, index) for index in (0, 7, 0)] == [None] * 3

    assert count_loss_warnings(caplog) == 1 and network.operator.get_status().fork is None


@pytest.mark.slow
def test_receipt_whose_archive_a_restore_lost_is_no_fork(network):
    [receipt, *_] = network.upload_round(range(7))
    network.close_round(1)
    network.publish_round()
    wait_until(lambda: list(create_backup(network).glob("files/index-*")))
    create_backup(network, "files/receipts-*", "files/index-*")
    restore_backup(network)

    assert not present_receipt(network, 0, receipt)


@pytest.mark.slow
def test_only_an_own_unknown_receipt_with_a_current_key_stops_publication(network):
    receipt, other_receipt, *_ = network.upload_round(range(7))
    rotate_keys(network)
    network.close_round(1)
    network.publish_round()
    wait_until(lambda: list(network.cluster.get_data_directory(0).glob("blobs/**/*receipts*")))
    unknown = replace(receipt, idempotency_key="other")

    for known in (
        receipt,
        replace(receipt, signature=receipt.signature.upper(), teacher_version=5),
    ):
        assert not present_receipt(network, 0, known)
    with pytest.raises(ProblemError, match="invalid_request"):
        present_receipt(network, 0, other_receipt)
    with pytest.raises(ProblemError, match="invalid_signature"):
        present_receipt(network, 0, replace(unknown, signature="00"))
    status = network.operator.get_status()
    assert status.fork is None and status.unconfirmed_fork is None

    with pytest.raises(ProblemError, match="invalid_signature"):
        present_receipt(network, 0, sign_document(unknown, list_key_pairs(network)[0].private_key))
    status = network.operator.get_status()
    assert status.fork is None and status.unconfirmed_fork.reporter == "site-0"
    assert network.publish_round()
