"""Each problem of the status ends once its commands are run as shown."""

import re
import shlex

import numpy as np
import pytest
from msgspec.structs import replace

from petrel.client.errors import ProblemError
from petrel.protocol.credentials import read_credentials
from petrel.protocol.signatures import sign_document
from tests.admin import operator_support as support
from tests.admin.disk_copies import copy_disks, roll_back_disks
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import NAMES, SHAPE, start_small_network
from tests.admin.test_high_water_marks import list_key_pairs, rotate_keys
from tests.admin.test_proxy_set_recovery import update_proxy_set
from tests.admin.test_proxy_set_update import OLD_IDS

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("remedies"), 1) as network:
        network.publish_round()
        yield network


def find_problem(network, key):
    return next((each for each in network.operator.get_status().problems if each.key == key), None)


def follow_remedy(network, key, prefix, *arguments, credentials_path=None):
    """Run the problem's command that starts with `prefix`. `arguments` replace its placeholders."""
    problem = support.wait_until(lambda: find_problem(network, key))
    commands = [*problem.commands, *re.findall("`(.*?)`", problem.remedy)]
    command = next(command for command in commands if command.startswith(f"petrel {prefix}"))
    words = [word for word in shlex.split(command)[1:] if not word.isupper()]
    path = credentials_path or network.cluster.admin_credentials_path
    return support.run_command(path, *words, *arguments)


def test_backup_ends_the_warning_of_an_old_one(network, tmp_path):
    network.operator.set_settings({"storage.max_backup_age_hours": 20 / 3600})
    follow_remedy(network, "old_backup", "backup create", tmp_path / "backup")
    assert not find_problem(network, "old_backup")


def test_renewal_and_a_restart_end_the_warning_of_a_certificate(network):
    cluster = network.cluster

    def restart_node():
        cluster.kill_node(0)
        cluster.start_node(0)
        cluster.wait_until_ready()

    support.run_command("", "cluster", "renew-certificates", cluster.directory, "--validity-days=5")
    restart_node()
    follow_remedy(network, "certificate", "cluster renew-certificates", cluster.directory)
    restart_node()
    assert not find_problem(network, "certificate")
    assert network.publish_round()


def test_acceptance_ends_an_alert_and_keeps_the_version(network):
    version = network.publish_round(change=lambda _, values: values[:, ::-1])
    support.wait_for_histories(network.cluster)
    follow_remedy(network, "teacher_alert", "teacher accept")
    assert not find_problem(network, "teacher_alert")
    assert network.operator.get_status().latest_version == version


def test_enrolment_lets_a_round_close_with_its_saved_uploads(network, tmp_path):
    operator = network.operator
    operator.set_settings({"round.min_uploads": 10})
    network.publish_round()
    operator.set_settings({"round.min_uploads": None})
    number = network.upload_round(range(9))[0].round
    follow_remedy(network, "stalled_round", "site add", "late", "--output-directory", tmp_path)
    assert not find_problem(network, "stalled_round")
    predictions = support.create_predictions(SHAPE, 99)
    support.upload_predictions(read_credentials(tmp_path / "late.toml"), predictions)
    support.wait_until(lambda: operator.get_round(number).teacher_version)
    assert operator.get_round(number).upload_count == 10


@pytest.fixture
def new_network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        network.publish_round()
        yield network


def follow_site_remedy(network, site_index, *arguments):
    path = network.directory / f"{network.credentials[site_index].name}.toml"
    option = f"--state-directory={network.directory / f'state-{site_index}'}"
    return follow_remedy(network, *arguments, option, credentials_path=path)


def present_manifest(network, manifest, expected_error):
    with pytest.raises(ProblemError, match=expected_error):
        network.operator.transport.send_request("POST", "/v1/teachers/seen", json=manifest)


def test_dry_run_keeps_a_fork_and_the_acknowledgement_ends_it(new_network):
    network = new_network
    copy_disks(network.cluster)
    network.publish_round()
    [lost] = network.operator.list_teachers(1)
    roll_back_disks(network.cluster)
    present_manifest(network, lost, "history_forked")
    follow_remedy(network, "fork", "teacher acknowledge-fork")
    assert find_problem(network, "fork")
    run_operator_command(network, "teacher", "acknowledge-fork")
    assert not find_problem(network, "fork")
    assert network.publish_round() > lost.version


def test_dismissal_ends_an_unconfirmed_fork_without_privacy_loss(new_network):
    network = new_network
    rotate_keys(network)
    network.publish_round()
    forged = replace(network.operator.list_teachers(1)[0], version=9)
    forged = sign_document(forged, list_key_pairs(network)[0].private_key)
    network.publish_round()
    present_manifest(network, forged, "no current key")
    follow_remedy(network, "unconfirmed_fork", "teacher dismiss-fork")
    assert not find_problem(network, "unconfirmed_fork")
    network.publish_round()
    assert not network.operator.list_teachers(1)[0].privacy.lost_history_rho


def test_confirmation_ends_the_pause_of_a_restore_and_keeps_its_uploads(new_network):
    network = new_network
    create_backup(network)
    restore_backup(network, should_resume=False)
    number = network.upload_round()[0].round
    follow_remedy(network, "pause", "round resume")
    assert not find_problem(network, "pause")
    assert network.close_round(number)


def test_upload_on_the_new_proxy_set_ends_the_notice_of_outdated_sites(new_network):
    network = new_network
    update_proxy_set(network, [*OLD_IDS[:-1], "image-0009999"])
    network.publish_round()
    for index in range(len(network.credentials)):
        output = follow_site_remedy(network, index, "outdated_sites", "proxy-set export")
        set_id = re.search(r"--proxy-set-id (\w+)", output)[1]
        [receipt] = network.upload_round([index], proxy_set_id=set_id)
    assert not find_problem(network, "outdated_sites")
    support.wait_until(lambda: network.operator.get_round(receipt.round).teacher_version)
    assert network.operator.list_teachers(1)[0].coverage == [1, 1]


def test_enrolment_ends_the_gap_of_a_small_roster(new_network, tmp_path):
    network, operator = new_network, new_network.operator
    operator.approve_findings([*NAMES[3:], "absent"], ["finding-00"])
    assert find_problem(network, "roster:roster")
    names = [f"added-{index}" for index in range(3)]
    follow_remedy(network, "roster:roster", "site add", *names, "--output-directory", tmp_path)
    assert not find_problem(network, "roster:roster")
    for seed, name in enumerate(names, 100):
        predictions = support.create_predictions(SHAPE, seed)
        support.upload_predictions(read_credentials(tmp_path / f"{name}.toml"), predictions)
    network.publish_round()
    assert all(operator.list_teachers(1)[0].coverage)


def test_site_commands_explain_ignored_votes(new_network, tmp_path):
    network, predictions = new_network, support.create_predictions(SHAPE, 99)
    predictions[:, 1] = 0.3
    np.save(path := tmp_path / "predictions.npy", predictions)
    for _ in range(3):
        network.publish_round(change=lambda index, values: values if index else predictions)
        support.wait_for_histories(network.cluster)
    output = follow_site_remedy(network, 0, "ignored_sites", "report")
    assert "on finding-01. The scores do not vary" in output
    output = follow_site_remedy(network, 0, "ignored_sites", "validate", path)
    assert "'finding-01' is constant" in output
    network.publish_round()
    assert not find_problem(network, "ignored_sites")


def test_waiting_ends_the_notice_of_repairs(tmp_path):
    with start_small_network(tmp_path, 3) as network:
        cluster = network.cluster
        network.publish_round()
        run_operator_command(network, "status", "--wait=120")
        cluster.kill_node(2)
        [path] = cluster.get_data_directory(2).glob("blobs/residuals-*")
        expected = path.read_bytes()
        path.unlink()
        path.mkdir()  # The repair fails until this is removed.
        cluster.start_node(2)
        [command] = support.wait_until(lambda: find_problem(network, "repairs")).commands
        path.rmdir()
        run_operator_command(network, *shlex.split(command)[1:])
        assert path.read_bytes() == expected


def test_acknowledgement_ends_an_unconfirmed_fork_and_charges_its_privacy_loss(new_network):
    network = new_network
    rotate_keys(network)
    network.publish_round()
    network.publish_round()
    lost = replace(network.operator.list_teachers(2)[0], version=9)
    lost = sign_document(lost, list_key_pairs(network)[0].private_key)
    present_manifest(network, lost, "no current key")
    follow_remedy(network, "unconfirmed_fork", "teacher acknowledge-fork")
    assert find_problem(network, "unconfirmed_fork")
    run_operator_command(network, "teacher", "acknowledge-fork")
    assert not find_problem(network, "unconfirmed_fork")
    assert network.publish_round() > lost.version
    assert network.operator.list_teachers(1)[0].privacy.lost_history_rho
