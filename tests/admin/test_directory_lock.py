"""Commands that change one cluster directory exclude each other, and none drops or reuses a key."""

import json
import subprocess
import sys
from contextlib import ExitStack, suppress

import msgspec
import pytest

from petrel.client.errors import TransportError
from petrel.client.operator import OperatorClient
from petrel.files.locks import lock_file
from petrel.provisioning import key_files
from petrel.server.config import ConfigError, KeyPair, read_secrets
from tests.admin.operator_support import run_command, run_json_command
from tests.admin.small_network import start_small_network

WAITING_MESSAGE = "Waiting for another command"


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("lock"), 1) as network:
        yield network.cluster


@pytest.fixture
def cluster(shared_cluster):
    """No rotation is pending."""
    operator = shared_cluster.operator
    operator.abandon_round(operator.get_current_round().round)
    return shared_cluster


def get_rotation_command(cluster):
    return cluster.admin_credentials_path, "cluster", "rotate-keys", cluster.directory


def read_public_keys(cluster):
    return [pair.public_key for pair in read_secrets(cluster.get_node_directory(0)).pairs]


def start_command(cleanup, *arguments):
    command = [sys.executable, "-m", "petrel", *map(str, arguments)]
    process = subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    )
    cleanup.enter_context(process)
    cleanup.callback(process.kill)
    return process


def test_concurrent_rotations_keep_the_key_in_use(cluster, monkeypatch):
    """The second command starts after the first has read secrets.toml, and before it writes."""
    stage_key, processes = OperatorClient.stage_key, []

    def stage_and_start_another(client, staging):
        if staging.new_key:
            processes.append(start_command(cleanup, *get_rotation_command(cluster)[1:]))
            processes[0].stderr.readline()  # It has ended, or waits for the lock.
        return stage_key(client, staging)

    monkeypatch.setattr(OperatorClient, "stage_key", stage_and_start_another)
    with ExitStack() as cleanup:
        with suppress(AssertionError):  # Either command may be the one that is refused.
            run_command(*get_rotation_command(cluster))
        processes[0].wait()

    used_keys = [each.signing_key.public_key for each in cluster.operator.list_key_generations()]
    assert len(used_keys) > 1 and set(used_keys) <= set(read_public_keys(cluster))


@pytest.mark.parametrize(
    "command",
    [
        "cluster renew-certificates {directory}",
        "cluster install-certificate {directory} --node 0 --certificate {admin} --key {admin}",
        "node add {directory}",
        "operator recover {directory}",
        "teacher acknowledge-fork --credentials {admin}",
        "backup restore {directory} {directory}",
    ],
    ids=lambda command: command.split()[1],
)
def test_command_waits_for_the_lock(cluster, command):
    arguments = command.format(directory=cluster.directory, admin=cluster.admin_credentials_path)
    with lock_file(cluster.directory / ".petrel-lock"), ExitStack() as cleanup:
        assert WAITING_MESSAGE in start_command(cleanup, *arguments.split()).stderr.readline()


def test_secrets_without_an_existing_generation_are_not_written(cluster):
    run_command(*get_rotation_command(cluster))
    secrets = read_secrets(cluster.get_node_directory(0))
    rotations = [*secrets.rotations[:-1], KeyPair.generate()]

    with pytest.raises(ConfigError, match=secrets.rotations[-1].public_key):
        key_files.write_secrets(
            cluster.directory, msgspec.structs.replace(secrets, rotations=rotations)
        )

    assert read_secrets(cluster.get_node_directory(0)) == secrets


def test_second_rotation_in_a_round_is_refused_and_its_remedy_works(cluster):
    first_round = run_json_command(*get_rotation_command(cluster))["first_round"]
    leaked_keys = read_public_keys(cluster)

    output = run_command(*get_rotation_command(cluster), exit_code=1)

    assert "no keys were generated" in output and f"round abandon {first_round - 1}" in output
    cluster.operator.abandon_round(first_round - 1)
    assert run_json_command(*get_rotation_command(cluster))["public_key"] not in leaked_keys


def interrupt_rotation(cluster, is_committed):
    """Return the public key that the interrupted command has generated."""
    rotate_keys = OperatorClient.rotate_keys

    def lose_response(client, generation):
        if is_committed:
            rotate_keys(client, generation)
        raise TransportError("no endpoint answered")

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(OperatorClient, "rotate_keys", lose_response)
        run_command(*get_rotation_command(cluster), exit_code=1)
    return read_public_keys(cluster)[-1]


@pytest.mark.parametrize("is_committed", [False, True])
def test_repetition_finishes_an_interrupted_rotation_and_says_so(cluster, is_committed):
    public_key = interrupt_rotation(cluster, is_committed)

    output = run_command(*get_rotation_command(cluster))

    assert public_key in output and "This finished the rotation of" in output


def test_keys_of_an_old_unfinished_rotation_are_not_used(cluster):
    public_key = interrupt_rotation(cluster, is_committed=False)
    record = {"public_key": public_key, "generated_at": "2020-01-01T00:00:00Z"}
    record["round_number"] = cluster.operator.get_current_round().round
    (cluster.directory / "unfinished-rotation.json").write_text(json.dumps(record))

    assert run_json_command(*get_rotation_command(cluster))["public_key"] != public_key
    assert public_key in read_public_keys(cluster)


@pytest.mark.parametrize("options", [[], ["--continue"]])
def test_later_round_uses_staged_keys_only_on_request(cluster, options):
    staged_key = interrupt_rotation(cluster, is_committed=False)
    cluster.operator.abandon_round(cluster.operator.get_current_round().round)

    public_key = run_json_command(*get_rotation_command(cluster), *options)["public_key"]

    assert (public_key == staged_key) == bool(options)
