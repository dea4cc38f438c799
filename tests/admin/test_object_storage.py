"""Backups and the witness in a real S3-compatible server."""

import json
import shutil
import signal

import click
import numpy as np
import pytest

from petrel import Client
from petrel.client.operator import OperatorClient, backup_directory
from petrel.protocol.errors import PetrelError
from petrel.provisioning.backup_bucket import BucketStorage
from petrel.storage.buckets import Bucket
from tests.admin.disk_copies import (
    copy_disks,
    lose_every_disk,
    roll_back_disks,
    start_restored_nodes,
)
from tests.admin.operator_support import (
    create_predictions,
    run_command,
    run_json_command,
    wait_for_histories,
    wait_until,
)
from tests.admin.small_network import SHAPE, start_small_network
from tests.object_store import BUCKET, READER_ACCESS_KEY, run_object_store


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with run_object_store(tmp_path_factory.mktemp("object-store")) as server:
        yield server


@pytest.fixture
def store(server, monkeypatch):
    for name, value in server.variables.items():
        monkeypatch.setenv(name, value)
    return server


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("network"), 1) as network:
        network.publish_round()
        wait_for_histories(network.cluster)
        yield network


def run_backup(network, action, prefix, *arguments, exit_code=0):
    command = [network.cluster.admin_credentials_path, "backup", action, f"s3://{BUCKET}/{prefix}"]
    if exit_code:
        return run_command(*command, *arguments, exit_code=exit_code)
    return run_json_command(*command, *arguments)


def test_cluster_is_restored_from_a_bucket_after_a_key_rotation(store, tmp_path, monkeypatch):
    with start_small_network(tmp_path, 3) as network:
        cluster = network.cluster
        network.publish_round()
        run_backup(network, "create", "a b/restore")
        run_command(cluster.admin_credentials_path, "cluster", "rotate-keys", cluster.directory)
        network.publish_round()
        version = network.publish_round()
        with network.create_client(0) as client:
            saved = client.get_teacher(version)
        run_backup(network, "create", "a b/restore/")
        lose_every_disk(network)
        shutil.copytree(cluster.directory, tmp_path / "copy")

        first = run_backup(network, "restore", "a b/restore", tmp_path / "copy", "--yes")
        assert "petrel-restores.json" in store.list_objects("a b/restore")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", READER_ACCESS_KEY)
        run_backup(network, "verify", "a b/restore")
        second = run_backup(network, "restore", "a b/restore", cluster.directory, "--yes")
        start_restored_nodes(network)

        assert second["next_version"] > first["next_version"] > version
        with network.create_client(1) as client:
            assert np.array_equal(client.get_teacher(version).codes, saved.codes)


def test_backup_copies_only_new_and_damaged_files_and_keeps_foreign_ones(store, network):
    assert run_backup(network, "create", "repair")["copied_bytes"] > 0
    assert run_backup(network, "create", "repair")["copied_bytes"] == 0
    [codes_key] = [key for key in store.list_objects("repair") if key.startswith("files/codes-")]
    superseded_key = f"files/state-0-{'0' * 64}"
    for key in (codes_key, superseded_key, "files/notes.txt"):
        store.client.put_object(Bucket=BUCKET, Key=f"repair/{key}", Body=b"other content")
    assert codes_key in run_backup(network, "verify", "repair", exit_code=1)

    result = run_backup(network, "create", "repair")

    assert result["repaired_files"] == [codes_key.removeprefix("files/")]
    keys = store.list_objects("repair")
    assert "files/notes.txt" in keys and superseded_key not in keys
    run_backup(network, "verify", "repair")


def test_backup_interrupted_at_any_write_leaves_the_previous_one_whole(store, network, monkeypatch):
    previous_version = run_backup(network, "create", "interrupted")["latest_version"]
    version = network.publish_round()
    put_object, written_keys = Bucket._put_object, []

    def put_once_and_abort(bucket, key, content, **conditions):
        etag = put_object(bucket, key, content, **conditions)
        if key in written_keys:
            return etag
        written_keys.append(key)
        raise click.Abort

    monkeypatch.setattr(Bucket, "_put_object", put_once_and_abort)
    while "checks.json" not in written_keys:
        run_backup(network, "create", "interrupted", exit_code=1)
        expected = version if "index.json" in written_keys else previous_version
        assert run_backup(network, "verify", "interrupted")["latest_version"] == expected
    assert any(key.startswith("files/") for key in written_keys)


def test_older_of_two_concurrent_backups_neither_commits_nor_deletes(store, network, monkeypatch):
    run_backup(network, "create", "concurrent")
    network.publish_round()
    download_file, versions = backup_directory.download_file, []

    def download_and_back_up_again(*arguments):
        content = download_file(*arguments)
        monkeypatch.setattr(backup_directory, "download_file", download_file)
        network.publish_round()
        versions.append(run_backup(network, "create", "concurrent")["latest_version"])
        return content

    monkeypatch.setattr(backup_directory, "download_file", download_and_back_up_again)

    assert "another backup changed" in run_backup(network, "create", "concurrent", exit_code=1)
    assert [run_backup(network, "verify", "concurrent")["latest_version"]] == versions


@pytest.mark.parametrize(("writer_index", "expected"), [(0, "is missing"), (1, "another backup")])
def test_missing_file_is_attributed_to_another_backup_only_if_one_has_committed(
    store, writer_index, expected
):
    storages = [BucketStorage(f"s3://{BUCKET}/attribution-{writer_index}") for _ in range(2)]

    def commit_and_miss_file():
        with storages[0].exclude_other_writers("index"):
            storages[writer_index].write_file("index", b"new")
            raise backup_directory.BackupError("a file is missing")

    with pytest.raises(backup_directory.BackupError, match=expected):
        commit_and_miss_file()


def test_refusal_of_the_store_is_not_taken_for_damage(store, network, monkeypatch):
    store.client.put_object(Bucket=BUCKET, Key="foreign/scans/1.png", Body=b"")
    assert "neither empty nor a backup" in run_backup(network, "create", "foreign", exit_code=1)
    assert list(store.list_objects("foreign")) == ["scans/1.png"]
    assert "is no backup" in run_backup(network, "verify", "absent", exit_code=1)
    run_backup(network, "create", "refused")
    read_object = Bucket.read_object

    def read_files_with_a_wrong_secret(bucket, key):
        return read_object(refused_bucket if key.startswith("files/") else bucket, key)

    with monkeypatch.context() as patch:
        patch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
        refused_bucket = Bucket(f"s3://{BUCKET}/refused")
    monkeypatch.setattr(Bucket, "read_object", read_files_with_a_wrong_secret)

    output = run_backup(network, "verify", "refused", exit_code=1)

    assert "SignatureDoesNotMatch" in output and "damaged" not in output


def configure_witness(cluster):
    """Nodes use it from their next start."""
    for index in range(cluster.node_count):
        path = cluster.get_node_directory(index) / "node.toml"
        path.write_text(f'witness_url = "s3://{BUCKET}/witness"\n{path.read_text()}')


def test_witness_reveals_snapshots_of_whole_machines_and_its_outage_stops_no_round(store, tmp_path):
    with start_small_network(tmp_path, 3) as network:
        cluster, admin_path = network.cluster, network.cluster.admin_credentials_path
        key = f"{network.operator.get_status().cluster_id}/default.json"

        def wait_for_witness(version):
            wait_until(lambda: key in store.list_objects("witness"))
            bucket = Bucket(f"s3://{BUCKET}/witness")
            wait_until(lambda: json.loads(bucket.read_object(key)[0])["version"] == version)

        configure_witness(cluster)
        network.publish_round()
        store.process.send_signal(signal.SIGSTOP)
        try:
            copy_disks(cluster)
            lost_version = network.publish_round()
        finally:
            store.process.send_signal(signal.SIGCONT)
        wait_for_witness(lost_version)
        assert network.operator.get_status().fork is None

        roll_back_disks(cluster)

        fork = wait_until(lambda: network.operator.get_status().fork)
        assert (fork.reporter, fork.seen_version) == ("the witness", lost_version)
        wait_for_witness(lost_version)
        run_command(admin_path, "teacher", "acknowledge-fork", "--yes")
        run_command(admin_path, "round", "resume", "--confirm-repeated")
        version = network.publish_round()
        assert version > lost_version + 1000
        wait_for_witness(version)
        assert network.operator.get_status().fork is None


def test_witness_stops_uploads_after_a_rollback_to_before_a_key_rotation(store, tmp_path):
    with start_small_network(tmp_path, 1) as network:
        cluster, admin_path = network.cluster, network.cluster.admin_credentials_path
        name = f"{network.operator.get_status().cluster_id}/default.key.json"
        secrets_path = cluster.get_node_directory(0) / "secrets.toml"
        configure_witness(cluster)
        network.publish_round()
        copy_disks(cluster)
        retired_secrets = secrets_path.read_bytes()
        run_command(admin_path, "cluster", "rotate-keys", cluster.directory)
        wait_until(lambda: name in store.list_objects("witness"))
        lost_key = network.operator.list_key_generations()[-1].signing_key.public_key

        cluster.kill_node(0)
        secrets_path.write_bytes(retired_secrets)
        roll_back_disks(cluster)

        # A new client has only the first key, so it is no evidence itself.
        with OperatorClient.from_credentials(admin_path) as operator:
            fork = wait_until(lambda: operator.get_status().fork)
        assert (fork.reporter, fork.lost_key) == ("the witness", lost_key)
        site = Client(network.credentials[0], state_directory=tmp_path / "new", retry_seconds=0)
        with site, pytest.raises(PetrelError, match="lack its newest keys"):
            site.upload_predictions(create_predictions(SHAPE, 0), proxy_set_id=network.first_set_id)

        run_command(admin_path, "teacher", "acknowledge-fork", "--yes")
        run_command(admin_path, "round", "resume", "--confirm-repeated")
        network.publish_round()
        assert network.operator.get_status().fork is None
