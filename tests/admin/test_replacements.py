"""The version that a retraction publishes."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from petrel.server.config import NodeDirectory
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.test_lost_privacy import NOISE, set_noise


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("replacements"), 3) as network:
        network.publish_round()
        yield network


def test_second_retraction_of_a_version_covers_the_versions_since_the_first(network):
    for _ in range(2):
        last_version = network.publish_round()
        for _ in range(2):
            output = run_operator_command(network, "teacher", "retract", 1, "--reason=test")

        with network.create_client() as client:
            teacher = client.get_latest_teacher()
        assert teacher.version == last_version + 1 and np.isnan(teacher.labels).all()
        assert f"Versions 1 to {last_version} are retracted" in output


def test_replacement_has_the_settings_of_its_labels(network):
    network.publish_round()
    [restored] = network.operator.list_teachers(1)
    set_noise(network, 2 * restored.privacy_settings[NOISE])

    replacement = network.operator.retract_teachers(network.publish_round(), "test")

    assert replacement.privacy_settings == restored.privacy_settings


def test_retraction_of_a_replacement_names_the_command_that_withdraws_its_labels(network):
    source_version = network.publish_round()
    command = ["teacher", "retract", "--reason=test"]
    assert "same labels" not in run_operator_command(network, *command, network.publish_round())

    output = run_operator_command(network, *command, source_version + 2)

    assert "same labels" in output and f"teacher retract {source_version} " in output


def reserve_memory_for_cache(cluster):
    """Restart node 0 without any memory besides its cache."""
    node = NodeDirectory(cluster.get_node_directory(0))
    config = replace(node.config, cache_mib=2**30)
    (node.path / "node.toml").write_bytes(msgspec.toml.encode(config))
    cluster.kill_node(0)
    cluster.start_node(0)
    cluster.wait_until_ready()


@pytest.mark.slow
def test_retraction_succeeds_if_every_node_has_little_memory(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        for _ in range(2):
            network.publish_round()
        reserve_memory_for_cache(network.cluster)

        run_operator_command(network, "teacher", "retract", 2, "--reason=test")

        assert network.operator.list_teachers(1)[0].find_retraction(2).restored_version == 1
