"""After a restore or a rollback, nothing is published until the lost changes are repeated."""

from contextlib import suppress

import pytest

from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import write_credentials
from petrel.protocol.signatures import sign_document
from tests.admin.disk_copies import copy_disks, roll_back_disks
from tests.admin.operator_support import run_command, wait_until
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.task_network import TaskNetwork
from tests.admin.test_high_water_marks import list_key_pairs, rotate_keys
from tests.admin.test_proxy_set_recovery import set_labels, update_proxy_set
from tests.admin.test_proxy_set_update import OLD_IDS
from tests.admin.test_remedy_commands import find_problem, follow_remedy
from tests.expected_failures import expect_failure, require_setup

pytestmark = pytest.mark.slow
CONFIRM = ("round", "resume", "--confirm-repeated")


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        for _ in range(2):
            network.publish_round()
        yield network


def abandon_open_round(network):
    network.operator.abandon_round(network.operator.get_current_round().round)


def test_restored_cluster_resumes_only_with_the_key_and_without_outdated_rounds(network, tmp_path):
    create_backup(network)
    restore_backup(network, should_resume=False)

    assert "--confirm-repeated" in run_operator_command(network, "round", "resume", exit_code=1)
    with (
        OperatorClient(network.operator.credentials) as token_only,
        pytest.raises(ProblemError, match="needs the cluster key"),
    ):
        token_only.confirm_recovery()
    for index, change in ((7, ["revoke"]), (6, ["rotate", "--output-directory", tmp_path / "new"])):
        network.upload_round([index])
        run_operator_command(network, "site", *change, f"site-{index}")
        assert f"token of site-{index}" in run_operator_command(network, *CONFIRM, exit_code=1)
        abandon_open_round(network)
    network.operator.set_settings({"aggregation.noise_sigma_logits": 0.02})
    assert "noise_sigma_logits" in run_operator_command(network, *CONFIRM, exit_code=1)
    abandon_open_round(network)
    set_labels(network, len(OLD_IDS), 100)
    assert "reference labels" in run_operator_command(network, *CONFIRM, exit_code=1)
    network.operator.set_reference_labels(None)
    update_proxy_set(network, OLD_IDS[1:])
    assert "withdrawn" in run_operator_command(network, *CONFIRM, exit_code=1)
    abandon_open_round(network)

    run_operator_command(network, *CONFIRM)

    network.publish_round(range(6))
    assert network.operator.list_teachers(1)[0].image_count == len(OLD_IDS) - 1


@pytest.mark.parametrize("cause", ["retracted version 2", "updated the proxy set", "of site-7"])
def test_acknowledgement_pauses_if_a_lost_change_has_not_taken_effect_again(network, cause):
    copy_disks(network.cluster)
    if "retracted" in cause:
        network.operator.retract_teachers(2, "test")
    elif "proxy set" in cause:
        update_proxy_set(network, OLD_IDS[1:])
        abandon_open_round(network)
    network.publish_round()
    [lost] = network.operator.list_teachers(1)
    roll_back_disks(network.cluster)
    if "site-7" in cause:
        network.upload_round([7])
        network.operator.revoke_sites(["site-7"])
    with pytest.raises(ProblemError, match="history_forked"):
        network.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)

    output = run_operator_command(network, "teacher", "acknowledge-fork")

    assert network.operator.get_status().pause is not None
    assert cause in output and "--confirm-repeated" in output
    run_operator_command(network, "round", "resume", exit_code=1)


def test_restore_keeps_replaced_and_revoked_tokens_invalid(network, tmp_path):
    run_operator_command(network, "operator", "add", "second", "--output-directory", tmp_path)
    create_backup(network)
    run_operator_command(network, "site", "rotate", "site-6", "--output-directory", tmp_path / "a")
    run_operator_command(network, "operator", "revoke", "second")
    network.operator.revoke_sites(["site-7"])

    result = restore_backup(network, should_resume=False)

    assert result["invalid_tokens"] == ["second", "site-6", "site-7"]
    assert result["valid_operator_tokens"] == ["admin"]
    run_command(tmp_path / "second.toml", "site", "list", exit_code=1)
    with network.create_client(6) as client, pytest.raises(ProblemError, match="token"):
        client.get_latest_teacher()
    run_operator_command(network, "site", "revoke", "site-7")
    run_operator_command(network, "site", "rotate", "site-6", "--output-directory", tmp_path / "b")
    run_operator_command(network, *CONFIRM)
    assert network.publish_round(range(6))


@pytest.mark.parametrize("is_rollback", [False, True])
def test_revoked_token_reads_no_teacher_after_a_recovery(network, is_rollback):
    create_backup(network)
    copy_disks(network.cluster)
    run_operator_command(network, "site", "revoke", "site-7")
    if is_rollback:
        roll_back_disks(network.cluster)
        run_operator_command(network, "teacher", "acknowledge-fork", "--declare")
    else:
        restore_backup(network, should_resume=False)

    teacher = None
    with network.create_client(7) as client, suppress(ProblemError):
        teacher = client.get_latest_teacher()
    assert teacher is None


def test_token_that_was_revoked_without_the_cluster_directory_stays_invalid(network):
    credentials = network.operator.add_operator("second")
    create_backup(network)
    with OperatorClient(network.operator.credentials) as token_only:
        token_only.revoke_operator("second")
    wait_until((network.cluster.get_node_directory(0) / "revoked-token-hashes").exists)

    restore_backup(network, should_resume=False, keeps_reference_files=True)

    with OperatorClient(credentials) as revoked, pytest.raises(ProblemError, match="invalid_token"):
        revoked.get_status()


def test_refusal_names_every_cause_and_an_override_covers_only_its_own(network, tmp_path):
    network.operator.declare_fork()
    network.operator.close_round(network.upload_round()[0].round)
    run_operator_command(network, "site", "rotate", "site-0", "--output-directory", tmp_path / "a")
    network.operator.suspend_sites(["site-1"])
    network.operator.approve_findings(["site-2"], ["finding-00"])
    run_operator_command(network, "teacher", "acknowledge-fork")
    network.operator.set_settings({"aggregation.noise_sigma_logits": 0.02})
    set_labels(network, len(OLD_IDS), 100)
    update_proxy_set(network, OLD_IDS[1:])
    details = {
        "--override invalidated-tokens": "token of site-0",
        "--publish-suspended": "suspension of site-1",
        "--override earlier-rosters": "site-2 left a roster",
        "--override earlier-settings": "noise_sigma_logits",
        "--override earlier-reference-labels": "earlier reference labels",
        "--override withdrawn-images": "an update has withdrawn",
    }

    for command, exit_code in [(CONFIRM, 1), (CONFIRM[:2], 1), (["status"], 0)]:
        output = run_operator_command(network, *command, exit_code=exit_code)
        assert [text for text in [*details.values(), *details] if text not in output] == []
    problem = find_problem(network, "pause")
    assert problem.commands[0] == "petrel round abandon 3"
    assert problem.commands[-1].endswith("--confirm-repeated")
    assert "Repeat every later revocation" in problem.remedy
    for omitted in details:
        options = " ".join(details.keys() - {omitted}).split()
        run_operator_command(network, *CONFIRM, *options, exit_code=1)
    assert network.operator.get_round(3).state == "closed"

    run_operator_command(network, *CONFIRM, *" ".join(details).split())

    wait_until(lambda: network.operator.get_round(3).teacher_version)
    assert "an update has withdrawn" in str(list(network.operator.iterate_audit_entries()))


@pytest.mark.parametrize("change", [["suspend"], ["approve", "--finding=finding-01"]])
def test_acknowledgement_pauses_if_a_closed_round_has_withdrawn_votes(network, change):
    network.operator.declare_fork()
    network.operator.close_round(network.upload_round()[0].round)
    run_operator_command(network, "site", *change, "site-7")

    run_operator_command(network, "teacher", "acknowledge-fork")

    assert network.operator.get_status().pause is not None
    output = run_operator_command(network, *CONFIRM, exit_code=1)
    assert "Round 3 closed before" in output and "site-7" in output
    network.operator.abandon_round(3)
    run_operator_command(network, *CONFIRM)
    assert network.publish_round()


@pytest.mark.parametrize("is_fork", [False, True])
def test_token_alone_neither_issues_tokens_nor_prunes_during_a_recovery(network, is_fork):
    if is_fork:
        network.operator.declare_fork()
    else:
        create_backup(network)
        restore_backup(network, should_resume=False)
    write_credentials(token_path := network.directory / "token.toml", network.operator.credentials)
    addition = ["operator", "add", "--output-directory", network.directory]

    for command in ([*addition, "second"], ["teacher", "prune", "--keep=1"]):
        assert "needs the cluster key" in run_command(token_path, *command, exit_code=1)

    run_operator_command(network, *addition, "third")
    run_operator_command(network, *(["teacher", "acknowledge-fork"] if is_fork else CONFIRM))
    run_command(token_path, *addition, "fourth")


def test_repeated_retraction_publishes_no_withdrawn_image(network):
    create_backup(network)
    restore_backup(network, should_resume=False)
    update_proxy_set(network, OLD_IDS[1:])
    retraction = ["teacher", "retract", 2, "--reason=test"]

    assert "withdrawn" in run_operator_command(network, *retraction, exit_code=1)

    abandon_open_round(network)
    run_operator_command(network, *retraction)
    assert network.operator.list_teachers(1)[0].image_count == len(OLD_IDS) - 1


def present_manifest(network, manifest):
    network.operator.transport.send_request("POST", "/v1/teachers/seen", json=manifest)


@pytest.mark.parametrize("is_rollback", [False, True])
def test_confirmation_is_refused_if_a_site_has_shown_a_lost_retraction(network, is_rollback):
    create_backup(network)
    copy_disks(network.cluster)
    network.publish_round()
    lost = network.operator.retract_teachers(1, "test")
    if is_rollback:
        roll_back_disks(network.cluster)
        with pytest.raises(ProblemError, match="history_forked"):
            present_manifest(network, lost)
        run_operator_command(network, "teacher", "acknowledge-fork")
    else:
        restore_backup(network, should_resume=False)
        present_manifest(network, lost)

    assert "retracted version 1" in run_operator_command(network, *CONFIRM, exit_code=1)
    network.operator.retract_teachers(2, "too few versions")
    assert "teacher retract 1 " in run_operator_command(network, *CONFIRM, exit_code=1)
    run_operator_command(network, "teacher", "retract", 1, "--reason=another")
    present_manifest(network, lost)
    run_operator_command(network, *CONFIRM)


def test_retraction_of_only_lost_versions_needs_no_repetition(network):
    create_backup(network)
    lost = network.operator.retract_teachers(network.publish_round(), "test")
    restore_backup(network, should_resume=False)
    present_manifest(network, lost)

    run_operator_command(network, *CONFIRM)


def test_kept_round_waits_if_the_lost_history_retracted_its_version(network):
    round_number, lost = lose_retraction_of_open_round(network)
    with pytest.raises(ProblemError, match="history_forked"):
        present_manifest(network, lost)

    output = run_operator_command(network, "teacher", "acknowledge-fork")

    assert f"petrel round abandon {round_number}" in output
    assert network.operator.get_status().pause.needs_confirmation


def lose_retraction_of_open_round(network):
    """Return the kept round's number and the lost manifest, which the cluster has not seen."""
    round_number = network.upload_round()[0].round
    copy_disks(network.cluster)
    lost = network.operator.retract_teachers(network.close_round(round_number), "test")
    roll_back_disks(network.cluster)
    return round_number, lost


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_kept_round_waits_if_the_retraction_is_presented_after_the_acknowledgement(
    network, is_abandoned
):
    round_number, lost = lose_retraction_of_open_round(network)
    run_operator_command(network, "teacher", "acknowledge-fork", "--declare")

    present_manifest(network, lost)

    assert network.operator.get_status().pause
    assert f"round abandon {round_number}" in run_operator_command(network, *CONFIRM, exit_code=1)
    if is_abandoned:
        network.operator.abandon_round(round_number)
        run_operator_command(network, *CONFIRM)
    else:
        run_operator_command(network, *CONFIRM, "--override=retracted-uploads")
    present_manifest(network, lost)
    assert network.operator.get_status().pause is None
    network.publish_round() if is_abandoned else network.close_round(round_number)
    present_manifest(network, lost)
    assert network.operator.get_status().pause is None


@pytest.mark.parametrize("is_repeated", [False, True])
def test_version_of_a_kept_round_is_reported_if_the_retraction_is_presented_later(
    network, is_repeated
):
    round_number, lost = lose_retraction_of_open_round(network)
    run_operator_command(network, "teacher", "acknowledge-fork", "--declare")
    version = network.close_round(round_number)
    network.publish_round()

    present_manifest(network, lost)

    assert network.operator.get_status().pause
    assert f"teacher retract {version} " in run_operator_command(network, *CONFIRM, exit_code=1)
    if is_repeated:
        follow_remedy(network, "lost_retraction", "teacher retract")
    run_operator_command(
        network, *CONFIRM, *([] if is_repeated else ["--override=lost-retraction"])
    )
    present_manifest(network, lost)
    assert network.operator.get_status().pause is None


def test_other_cause_of_a_pause_hides_no_retraction_of_a_kept_round(network):
    round_number, lost = lose_retraction_of_open_round(network)
    with pytest.raises(ProblemError, match="history_forked"):
        present_manifest(network, lost)
    run_operator_command(network, "site", "revoke", "site-7")
    run_operator_command(network, "teacher", "acknowledge-fork")

    output = run_operator_command(network, *CONFIRM, "--override=invalidated-tokens", exit_code=1)

    assert f"Round {round_number} may have the uploads" in output


def test_later_rollback_does_not_report_the_version_of_an_earlier_kept_round(network):
    round_number = network.upload_round()[0].round
    run_operator_command(network, "teacher", "acknowledge-fork", "--declare")
    network.close_round(round_number)
    copy_disks(network.cluster)
    lost = network.operator.retract_teachers(network.publish_round(), "test")
    roll_back_disks(network.cluster)
    run_operator_command(network, "teacher", "acknowledge-fork", "--declare")

    present_manifest(network, lost)

    assert network.operator.get_status().pause is None


def test_declined_retraction_blocks_no_later_confirmation(network):
    create_backup(network)
    lost = network.operator.retract_teachers(2, "test")
    restore_backup(network, should_resume=False)
    present_manifest(network, lost)
    assert "retracted version 2" in run_operator_command(network, *CONFIRM, exit_code=1)

    run_operator_command(network, *CONFIRM, "--publish-suspended", exit_code=1)
    run_operator_command(network, *CONFIRM, "--override=unconfirmed-retraction", exit_code=1)
    run_operator_command(network, *CONFIRM, "--override=lost-retraction")

    present_manifest(network, lost)
    network.operator.pause_rounds()
    run_operator_command(network, *CONFIRM)


def retire_signing_key(network):
    rotate_keys(network)
    abandon_open_round(network)


def test_lost_retraction_is_reported_after_the_confirmation(network):
    create_backup(network)
    lost = network.operator.retract_teachers(2, "test")
    restore_backup(network)
    network.publish_round()
    present_manifest(network, lost)

    assert "retracted version 2" in str(network.operator.get_status().problems)
    assert network.operator.get_status().pause.needs_confirmation
    assert "retracted version 2" in run_operator_command(network, *CONFIRM, exit_code=1)
    follow_remedy(network, "lost_retraction", "teacher retract")
    run_operator_command(network, *CONFIRM)
    present_manifest(network, lost)
    assert not find_problem(network, "lost_retraction") and network.publish_round()


@pytest.mark.parametrize("is_resumed", [False, True])
def test_lost_retraction_under_a_retired_key_is_reported_without_a_pause(network, is_resumed):
    create_backup(network)
    lost = network.operator.retract_teachers(2, "test")
    restore_backup(network, should_resume=is_resumed)
    retire_signing_key(network)
    present_manifest(network, lost)

    assert "may be forged" in str(find_problem(network, "lost_retraction"))
    assert (network.operator.get_status().pause is None) == is_resumed
    assert "retracted version 2" in run_operator_command(network, *CONFIRM, exit_code=1)
    follow_remedy(network, "lost_retraction", "teacher retract")
    present_manifest(network, lost)
    assert not find_problem(network, "lost_retraction")
    run_operator_command(network, *CONFIRM)


@expect_failure("late evidence that a retired key signed may be forged, so it pauses no kept round")
def test_kept_round_waits_if_a_retired_key_signed_the_late_retraction(network):
    with require_setup():
        round_number, lost = lose_retraction_of_open_round(network)
        run_operator_command(network, "teacher", "acknowledge-fork", "--declare")
        with TaskNetwork(network, "chest") as chest:  # The default task keeps its open round.
            rotate_keys(network)
            chest.publish_round()
        present_manifest(network, lost)
        assert network.operator.get_round(round_number).state == "open"

    assert network.operator.get_status().pause


def test_declined_forgery_hides_no_retraction_of_a_current_key(network):
    retire_signing_key(network)
    network.publish_round()
    create_backup(network)
    lost = network.operator.retract_teachers(2, "test")
    restore_backup(network)
    forged = sign_document(lost, list_key_pairs(network)[0].private_key)
    present_manifest(network, forged)

    follow_remedy(network, "lost_retraction", "round resume")

    present_manifest(network, forged)
    assert not find_problem(network, "lost_retraction")
    present_manifest(network, lost)
    assert network.operator.get_status().pause.needs_confirmation


def test_narrower_kept_retraction_does_not_replace_a_lost_one(network):
    network.operator.retract_teachers(2, "narrower")
    network.publish_round()
    create_backup(network)
    lost = network.operator.retract_teachers(2, "wider")
    restore_backup(network, should_resume=False)
    present_manifest(network, lost)

    assert "retracted version 2" in run_operator_command(network, *CONFIRM, exit_code=1)


def test_lost_retraction_is_repeated_although_the_backup_ends_with_a_replacement(network):
    network.operator.retract_teachers(2, "narrower")
    create_backup(network)
    network.publish_round()
    lost = network.operator.retract_teachers(2, "wider")
    restore_backup(network, should_resume=False)
    present_manifest(network, lost)

    follow_remedy(network, "lost_retraction", "teacher retract")

    run_operator_command(network, *CONFIRM)
    [latest] = network.operator.list_teachers(1)
    assert latest.find_retraction(3).restored_version == 1
    assert network.operator.retract_teachers(2, "repeated") == latest
