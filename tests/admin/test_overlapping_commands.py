"""A command's effect and output are right despite another command or a lost response."""

import pytest

from petrel.cli import reference_labels
from petrel.client.network.transport import Transport
from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import hash_token
from petrel.protocol.recovery.revoked_tokens import read_revoked_tokens
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.test_proxy_set_recovery import update_proxy_set
from tests.admin.test_proxy_set_update import OLD_FINDINGS, OLD_IDS

pytestmark = pytest.mark.slow


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        yield network


@pytest.fixture
def lost_responses(network, monkeypatch):
    send_request = Transport.send_request

    def send_twice(*arguments, **options):
        send_request(*arguments, **options)
        return send_request(*arguments, **options)

    monkeypatch.setattr(Transport, "send_request", send_twice)


@pytest.mark.parametrize(
    ("option", "initial", "expected"), [("--withdraw", None, []), ("--add", [], OLD_FINDINGS)]
)
def test_overlapping_roster_edits_both_apply(network, monkeypatch, option, initial, expected):
    network.operator.approve_findings(["site-0"], initial)
    command = ["site", "approve", "site-0", option, "--finding"]

    def approve_after_other_command(client, *arguments, **options):
        patch.undo()
        run_operator_command(network, *command, OLD_FINDINGS[1])
        return client.approve_findings(*arguments, **options)

    with monkeypatch.context() as patch:
        patch.setattr(OperatorClient, "approve_findings", approve_after_other_command)
        run_operator_command(network, *command, OLD_FINDINGS[0])

    assert network.operator.list_sites()[0].findings == expected


def test_reference_labels_are_not_stored_in_the_order_of_a_later_set(network, monkeypatch):
    path, read_labels = network.directory / "labels.csv", reference_labels.read_reference_labels
    rows = [f"{image_id},{index % 2}\n" for index, image_id in enumerate(OLD_IDS[:100])]
    path.write_text("".join([f"image_id,{OLD_FINDINGS[0]}\n", *rows]))

    def read_after_update(*arguments):
        update_proxy_set(network, OLD_IDS[::-1])
        return read_labels(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(reference_labels, "read_reference_labels", read_after_update)
        output = run_operator_command(network, "reference-labels", "set", path, exit_code=1)

    assert "has replaced" in output
    assert network.operator.count_reference_labels().image_count == 0
    assert "for 100 images" in run_operator_command(network, "reference-labels", "set", path)


def test_retried_update_reports_the_withdrawn_images(network, lost_responses):
    assert "Withdrawn for ever: 50 images" in update_proxy_set(network, OLD_IDS[50:])
    assert "No change" in update_proxy_set(network, OLD_IDS[50:])


def test_retried_recovery_names_the_revoked_operators(network, lost_responses):
    network.operator.add_operator("alice")
    output = run_operator_command(network, "operator", "recover", network.cluster.directory)
    assert "Revoked: admin, alice" in output


def test_retried_revocation_of_the_own_token_succeeds_and_records_it(network, lost_responses):
    network.operator.add_operator("alice")

    assert "alice" in run_operator_command(network, "operator", "revoke", "admin")

    digest = hash_token(network.operator.credentials.token)
    assert digest in read_revoked_tokens(network.cluster.directory)


def test_recovery_with_the_current_token_revokes_the_operators_that_it_names(network):
    run_operator_command(network, "operator", "recover", network.cluster.directory)
    with OperatorClient.from_credentials(network.cluster.admin_credentials_path) as operator:
        operator.add_operator("alice")

        assert operator.recover_operator() == ["alice"]
        assert [each.name for each in operator.list_operators()] == ["admin"]
        assert operator.recover_operator() == []
