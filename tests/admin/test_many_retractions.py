"""Version 2 is retracted, and 100 later retractions have displaced it from the manifest."""

import pytest

from tests.admin.operator_support import run_command, wait_for_histories
from tests.admin.small_network import start_small_network

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("retractions"), 1) as network:
        assert [network.publish_round(), network.publish_round()] == [1, 2]
        with network.create_client() as client:
            client.get_latest_teacher()
        assert network.operator.retract_teachers(2, "poisoned").version == 3
        version = network.publish_round(range(1, 8))
        for _ in range(100):
            version = network.operator.retract_teachers(version, "later").version
        yield network


def test_history_still_marks_the_version(network):
    wait_for_histories(network.cluster)
    versions = network.operator.get_version_history(200).versions
    assert [summary.is_retracted for summary in versions[:2]] == [False, True]
    admin_path = network.cluster.admin_credentials_path
    assert "yes: poisoned" in run_command(admin_path, "teacher", "list", "--count=200")


def test_later_retraction_does_not_restore_the_version(network):
    assert network.operator.retract_teachers(3, "last").retractions[-1].restored_version == 1


def test_site_that_fetched_the_version_is_warned(network, caplog):
    with network.create_client() as client:
        client.get_latest_teacher()
        assert "poisoned" in caplog.text
        assert client.get_teacher(2).retraction.reason == "poisoned"
