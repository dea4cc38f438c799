"""The list of revoked tokens is bounded, and the acknowledgement of a fork applies it."""

import pytest

from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.metadata.access.administration import MAX_OPERATOR_COUNT
from petrel.protocol.credentials import hash_token
from petrel.protocol.operator.sites import NewSite, SiteEnrolment
from petrel.protocol.recovery.revoked_tokens import read_revoked_tokens
from tests.admin.disk_copies import copy_disks, roll_back_disks
from tests.admin.operator_support import run_command
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.test_stolen_credentials import is_token_valid, recover_operator
from tests.expected_failures import expect_failure, require_setup

pytestmark = pytest.mark.slow


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        yield network


def test_token_alone_neither_grows_the_list_nor_displaces_a_site_token(network):
    network.operator.revoke_sites(["site-7"])
    [site_digest] = read_revoked_tokens(network.cluster.directory)
    digests = []

    with OperatorClient(network.operator.credentials) as token_only:
        for _ in range(205):
            digests.append(hash_token(token_only.add_operator("second").token))
            token_only.revoke_operator("second")
        response = token_only.transport.send_request("GET", "/v1/admin/revoked-tokens")

    assert response.decode(list[str]) == [site_digest, *digests[-200:]]


def test_recovery_revokes_and_records_the_maximum_operator_count(network):
    for index in range(MAX_OPERATOR_COUNT - 1):
        network.operator.add_operator(f"operator-{index}")

    assert len(recover_operator(network.cluster)["revoked"]) == MAX_OPERATOR_COUNT
    assert len(read_revoked_tokens(network.cluster.directory)) == MAX_OPERATOR_COUNT


def test_token_that_revoked_itself_stays_invalid_after_a_restore(network, tmp_path):
    run_operator_command(network, "operator", "add", "second", "--output-directory", tmp_path)
    create_backup(network)
    key_option = ["--cluster-directory", network.cluster.directory]
    run_command(tmp_path / "second.toml", "operator", "revoke", "second", *key_option)

    assert restore_backup(network, should_resume=False)["invalid_tokens"] == ["second"]


def test_reused_credentials_do_not_revive_a_token_that_was_revoked(network, tmp_path):
    create_backup(network)
    command = ["site", "add", "--output-directory", tmp_path / "sites"]
    run_operator_command(network, *command, "kept", "leaked")
    run_operator_command(network, "site", "revoke", "leaked")
    restore_backup(network, should_resume=False)
    command += ["--reuse-credentials", "kept", "leaked"]

    assert "tokens of ['leaked']" in run_operator_command(network, *command, exit_code=1)

    assert "leaked" not in {site.name for site in network.operator.list_sites()}
    (tmp_path / "sites" / "leaked.toml").unlink()
    assert "Enrolled 2 sites" in run_operator_command(network, *command)


def test_acknowledgement_invalidates_the_tokens_that_a_rollback_revived(network, tmp_path):
    network.publish_round()
    run_operator_command(network, "operator", "add", "second", "--output-directory", tmp_path)
    copy_disks(network.cluster)
    run_operator_command(network, "site", "rotate", "site-6", "--output-directory", tmp_path / "a")
    run_operator_command(network, "site", "revoke", "site-7")
    run_operator_command(network, "operator", "revoke", "second")
    roll_back_disks(network.cluster)
    network.upload_round([7])
    command = ["teacher", "acknowledge-fork", "--declare"]
    key_option = ["--cluster-directory", network.cluster.directory]

    refusal = run_command(tmp_path / "second.toml", *command, *key_option, exit_code=1)
    output = run_operator_command(network, *command)

    assert "revoked the token of 'second'" in refusal
    assert "invalidated token of site-7" in output
    run_command(tmp_path / "second.toml", "site", "list", exit_code=1)
    for index in (6, 7):
        with network.create_client(index) as client, pytest.raises(ProblemError, match="token"):
            client.get_latest_teacher()
    with network.create_client(5) as client:
        assert client.get_teacher(1)
    with pytest.raises(ProblemError, match="petrel site rotate"):
        site = NewSite("site-6", hash_token(network.credentials[6].token))
        network.operator.transport.send_request(
            "POST", "/v1/admin/sites", json=SiteEnrolment([site])
        )


def test_token_alone_cannot_shorten_a_retention_during_a_recovery(network):
    days, count = "storage.teacher_retention_days", "storage.kept_state_count"
    network.operator.declare_fork()

    with OperatorClient(network.operator.credentials) as token_only:
        for settings in ({days: 30}, {days: 29}, {count: 1}):
            with pytest.raises(ProblemError, match="cluster_key_required"):
                token_only.set_settings(settings)
            network.operator.set_settings(settings)
        token_only.set_settings({days: None, count: 2})


def test_acknowledgement_invalidates_revived_tokens_on_a_stale_node(network):
    command = ["teacher", "acknowledge-fork", "--declare"]
    network.publish_round()
    copy_disks(network.cluster)
    # An acknowledgement raises the endpoint list's version, as a change of the nodes does.
    run_operator_command(network, *command)
    run_operator_command(network, "site", "revoke", "site-7")
    roll_back_disks(network.cluster)

    run_operator_command(network, *command)

    with network.create_client(7) as client, pytest.raises(ProblemError, match="invalid_token"):
        client.get_latest_teacher()


def test_revoked_token_cannot_be_issued_again(network):
    token = network.operator.add_operator("second").token
    network.operator.revoke_operator("second")

    for issue_token in (network.operator.add_operator, network.operator.rotate_site_token):
        with pytest.raises(ProblemError, match="was revoked"):
            issue_token("site-7", token=token)


def test_token_that_a_restore_invalidated_cannot_be_issued_again(network):
    token = network.operator.add_operator("second").token
    create_backup(network)
    network.operator.revoke_operator("second")
    restore_backup(network)

    with pytest.raises(ProblemError, match="was revoked"):
        network.operator.add_operator("second", token=token)


@expect_failure("without the cluster key, only the lost nodes have recorded the revocation")
def test_restore_keeps_a_revocation_that_no_directory_has_recorded(network):
    with require_setup():
        revoked = network.operator.add_operator("second")
        create_backup(network)
        with OperatorClient(network.operator.credentials, retry_seconds=60) as token_only:
            token_only.revoke_operator("second")
        assert not is_token_valid(revoked)
        restore_backup(network, keeps_reference_files=False)

    assert not is_token_valid(revoked)
