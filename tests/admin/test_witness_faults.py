"""A configured witness either works or fails the status, and its requests delay nothing else."""

import json
import shutil
import signal
import subprocess
import sys
import time

import msgspec
import pytest
from msgspec.structs import replace

from petrel.protocol.messages import Manifest
from petrel.protocol.signatures import sign_document
from petrel.server.config import ConfigError, NodeDirectory, read_secrets
from petrel.server.witness_bucket import WitnessBucket
from petrel.storage.buckets import Bucket
from tests.admin.disk_copies import copy_disks, roll_back_disks, roll_back_without_evidence
from tests.admin.operator_support import wait_until
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.task_network import TaskNetwork
from tests.admin.test_object_storage import configure_witness, server, store  # noqa: F401
from tests.admin.test_proxy_set_recovery import update_proxy_set
from tests.admin.test_proxy_set_update import OLD_IDS
from tests.expected_failures import expect_failure, require_setup
from tests.object_store import ACCESS_KEY, BUCKET, SECRET_KEY

pytestmark = pytest.mark.slow

HUNG_REQUESTS_CODE = """
import asyncio, pathlib, sys, threading, uvloop
from petrel.server.config import NodeDirectory
from petrel.server.witness_bucket import WitnessBucket

async def run_beside_hung_requests():
    bucket, barrier = WitnessBucket(NodeDirectory(pathlib.Path(sys.argv[1]))), threading.Barrier(33)
    def hang(_):
        barrier.wait()
        threading.Event().wait()
    requests = [asyncio.create_task(bucket.run_request(hang)) for _ in range(32)]
    await asyncio.sleep(0)
    await asyncio.to_thread(barrier.wait)

uvloop.run(run_beside_hung_requests())
"""

FAST_CLOCK_CODE = """
import sys, time
from petrel.cli.main import main

get_time = time.time
time.time = lambda: get_time() + 86400
if __name__ == "__main__":
    main(sys.argv[sys.argv.index("petrel") + 1 :])
"""


@pytest.fixture
def network(store, tmp_path):  # noqa: F811
    with start_small_network(tmp_path, 1) as network:
        configure_witness(network.cluster)
        yield network


def wait_for_manifest(object_store, network, task):
    name = f"{network.operator.get_status().cluster_id}/{task}.json"
    wait_until(lambda: name in object_store.list_objects("witness"))


def test_status_fails_until_the_credentials_arrive(store, network, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "aws"))
    copy_disks(network.cluster)
    network.publish_round()
    wait_until(lambda: "locate credentials" in str(network.operator.get_status().problems))
    assert "cannot use the witness" in run_operator_command(network, "status", exit_code=1)

    (tmp_path / "aws").write_text(
        f"[default]\naws_access_key_id={ACCESS_KEY}\naws_secret_access_key={SECRET_KEY}\n"
    )
    run_operator_command(network, "status", "--wait", 120)
    wait_for_manifest(store, network, "default")


def test_witness_reveals_a_lost_task_once(store, network):  # noqa: F811
    """The first fork takes the round numbers far ahead of the clock."""
    arguments = "--declare", "--yes", "--last-lost-version", 10**9
    run_operator_command(network, "teacher", "acknowledge-fork", *arguments)
    copy_disks(network.cluster)
    with TaskNetwork(network, "chest") as chest:
        chest.publish_round()
        wait_for_manifest(store, network, "chest")

    roll_back_disks(network.cluster)

    assert wait_until(lambda: network.operator.get_status().fork).reporter == "the witness"
    output = run_operator_command(network, "teacher", "dismiss-fork", exit_code=1)
    assert "the lost task 'chest'" in output
    run_operator_command(network, "teacher", "acknowledge-fork", "--yes")
    copy_disks(network.cluster)
    run_operator_command(network, "status", "--wait", 120)


def test_lost_task_is_revealed_after_a_restore_on_a_fast_clock(store, network, tmp_path):  # noqa: F811
    """The restore gives up one task. The rollback loses another, which has no version."""
    cluster, cluster_id = network.cluster, network.operator.get_status().cluster_id

    def add_task(task):
        run_operator_command(network, "task", "add", task, "--images=300", "--findings=2")
        wait_until(lambda: f"{cluster_id}/{task}.task.json" in store.list_objects("witness"))

    create_backup(network)
    copy_disks(cluster)  # It restarts the node, which then uses the witness.
    add_task("bone")
    cluster.python = tmp_path / "python"
    cluster.python.write_text(f"#!{sys.executable}\n{FAST_CLOCK_CODE}")
    cluster.python.chmod(0o755)
    restore_backup(network)
    cluster.python = sys.executable
    copy_disks(cluster)
    run_operator_command(network, "status", "--wait", 120)
    add_task("chest")

    roll_back_disks(cluster)

    assert wait_until(lambda: network.operator.get_status().fork).lost_task == "chest"


def test_lost_task_of_release_0_5_is_revealed_once(store, network):  # noqa: F811
    """That release stored only the task's manifest."""
    name = f"{network.operator.get_status().cluster_id}/chest.json"
    network.publish_round()
    manifest = replace(network.operator.list_teachers(1)[0], task="chest")
    Bucket(f"s3://{BUCKET}/witness").replace_object(name, msgspec.json.encode(manifest), None)

    copy_disks(network.cluster)

    assert wait_until(lambda: network.operator.get_status().fork).lost_task == "chest"
    run_operator_command(network, "teacher", "acknowledge-fork", "--yes")
    copy_disks(network.cluster)
    run_operator_command(network, "status", "--wait", 120)


def test_hung_requests_block_neither_other_threads_nor_the_exit(network):
    command = [sys.executable, "-c", HUNG_REQUESTS_CODE, network.cluster.get_node_directory(0)]
    subprocess.run(command, check=True, timeout=120)


def test_node_that_cannot_verify_the_keys_of_the_witness_does_not_start(network, tmp_path):
    path = tmp_path / "machine" / "node"
    omitted = shutil.ignore_patterns("data*", "public*.crt")
    shutil.copytree(network.cluster.get_node_directory(0), path, ignore=omitted)
    with pytest.raises(ConfigError, match=r"witness_url needs .*public-ca\.crt"):
        WitnessBucket(NodeDirectory(path))


def test_witness_proves_each_rollback_of_a_task_that_has_not_switched_its_key(store, network):  # noqa: F811
    name = f"{network.operator.get_status().cluster_id}/chest.json"
    bucket = Bucket(f"s3://{BUCKET}/witness")
    with TaskNetwork(network, "chest") as chest:
        chest.publish_round()
        run_operator_command(network, "cluster", "rotate-keys", network.cluster.directory)
        network.publish_round()
        copy_disks(network.cluster)
        chest.publish_round()
        wait_for_manifest(store, network, "chest")
        wait_until(lambda: json.loads(bucket.read_object(name)[0])["version"] == 2)
        for should_acknowledge in (True, False):
            roll_back_disks(network.cluster)
            assert wait_until(lambda: chest.operator.get_status().fork, 60).seen_version == 2
            if not should_acknowledge:
                break
            for task in ("chest", "default"):
                run_operator_command(
                    network, "teacher", "acknowledge-fork", "--yes", "--task", task
                )
            network.cluster.kill_node(0)
            network.cluster.start_node(0)
            run_operator_command(network, "status", "--wait", 120)


def test_round_with_a_pending_update_waits_for_the_witness(store, tmp_path):  # noqa: F811
    with start_small_network(tmp_path, 1, {"round.period_seconds": 0}) as network:
        configure_witness(network.cluster)
        network.upload_round()
        update_proxy_set(network, OLD_IDS[100:])
        copy_disks(network.cluster)
        update_proxy_set(network, OLD_IDS)
        network.close_round(1)
        wait_for_manifest(store, network, "default")

        store.process.send_signal(signal.SIGSTOP)
        try:
            roll_back_disks(network.cluster)
            network.operator.revoke_sites(["absent"])  # Every remaining site has a receipt.
            time.sleep(2)
        finally:
            store.process.send_signal(signal.SIGCONT)

        wait_until(lambda: network.operator.get_status().fork)
        assert network.operator.get_current_round().round == 1


def test_witness_proves_the_loss_of_a_version_that_a_retired_key_signed(store, network):  # noqa: F811
    """The old keys sign their last round after the next round has opened."""
    name = f"{network.operator.get_status().cluster_id}/default.json"
    copy_disks(network.cluster)  # It restarts the node, which then uses the witness.
    run_operator_command(network, "cluster", "rotate-keys", network.cluster.directory)
    network.publish_round()
    wait_for_manifest(store, network, "default")
    bucket = Bucket(f"s3://{BUCKET}/witness")
    content, etag = bucket.read_object(name)
    lost = replace(msgspec.json.decode(content, type=Manifest), version=2)
    retired_key = read_secrets(network.cluster.get_node_directory(0)).private_key
    network.cluster.kill_node(0)
    bucket.replace_object(name, msgspec.json.encode(sign_document(lost, retired_key)), etag)
    network.cluster.start_node(0)

    fork = wait_until(lambda: network.operator.get_status().fork, 60)

    assert (fork.seen_version, fork.is_confirmed) == (2, True)
    run_operator_command(network, "teacher", "dismiss-fork", exit_code=1)


@expect_failure("the witness has no record of receipts")
def test_witness_reveals_a_lost_receipt(store, network):  # noqa: F811
    with require_setup():
        copy_disks(network.cluster)  # It restarts the node, which then uses the witness.
        [lost] = network.upload_round([0])
        roll_back_without_evidence(network)
        network.upload_round(range(1, 8))
        network.operator.close_round(lost.round)
        wait_for_manifest(store, network, "default")

    upload_count = network.operator.get_round(lost.round).upload_count
    assert upload_count == 8 or network.operator.get_status().fork


@pytest.mark.parametrize("has_lost_keys", [True, False], ids=["current", "old"])
def test_witness_proves_a_retraction_between_two_lost_rotations(store, network, has_lost_keys):  # noqa: F811
    """The witness has only the third key, and the second has signed its manifest.

    `has_lost_keys` is whether the cluster directory has them at the acknowledgement.
    """
    cluster, name = network.cluster, f"{network.operator.get_status().cluster_id}/default"
    bucket, secrets_path = Bucket(f"s3://{BUCKET}/witness"), cluster.get_node_directory(0)
    secrets_path /= "secrets.toml"

    def read_copy(suffix):
        return json.loads(bucket.read_object(f"{name}{suffix}")[0])

    network.publish_round()
    network.publish_round()
    copy_disks(cluster)
    first_secrets = secrets_path.read_bytes()
    run_operator_command(network, "cluster", "rotate-keys", cluster.directory)
    network.publish_round()
    run_operator_command(network, "teacher", "retract", 2, "--reason", "poisoned", "--yes")
    run_operator_command(network, "cluster", "rotate-keys", cluster.directory)
    lost_key = network.operator.list_key_generations()[-1].signing_key.public_key
    wait_for_manifest(store, network, "default")
    wait_until(lambda: read_copy(".json")["version"] == 4)
    wait_until(lambda: read_copy(".key.json")["public_key"] == lost_key)
    cluster.kill_node(0)
    newest_secrets = secrets_path.read_bytes()
    secrets_path.write_bytes(first_secrets)

    roll_back_disks(cluster)

    wait_until(lambda: (fork := network.operator.get_status().fork) and fork.seen_version == 4, 60)
    if has_lost_keys:
        secrets_path.write_bytes(newest_secrets)
    run_operator_command(network, "teacher", "acknowledge-fork", "--yes")
    assert "retracted version 2" in network.operator.get_status().pause.reason
    assert read_copy(".json")["version"] == 4
