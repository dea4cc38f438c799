"""Each problem of the status ends once its commands are run as shown."""

import re
import shlex

import pytest

from petrel.protocol.credentials import read_credentials
from tests.admin import operator_support as support
from tests.admin.small_network import SHAPE, start_small_network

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
