"""Backups of a running cluster, and restores after the loss of every disk."""

import os
import re
import shutil
import time
from pathlib import Path

import numpy as np
import pytest

from petrel.client.errors import HistoryForkError, NotSavedError, ProblemError
from petrel.protocol.recovery.backups import BackupIndex
from petrel.server.config import read_secrets
from petrel.simulation.local_cluster import ClusterStartError
from tests.admin.disk_copies import lose_every_disk, start_restored_nodes
from tests.admin.operator_support import (
    run_command,
    run_json_command,
    scrape_metrics,
    wait_for_histories,
    wait_until,
)
from tests.admin.small_network import start_small_network
from tests.shell_blocks import REPOSITORY, run_shell_block
from tests.stored_files import copy_without_data


def test_runbook_continues_past_the_lost_history(tmp_path):
    with start_small_network(tmp_path, 3) as network, network.create_client(1) as client:
        cluster, admin_path = network.cluster, network.cluster.admin_credentials_path
        network.publish_round()
        network.operator.abandon_round(2)
        run_shell_block("incidents.md#Backups", 0, tmp_path)
        for _ in range(3):
            network.publish_round()
        [unpublished] = network.upload_round([1])
        saved, receipt = client.get_latest_teacher(), client.get_receipt(1)
        saved_summary = wait_for_histories(cluster)
        run_shell_block("incidents.md#Backups", 0, tmp_path)
        actions = network.list_actions()
        run_command(admin_path, "cluster", "rotate-keys", cluster.directory)
        network.publish_round([0, *range(2, 8)])
        state_digest = network.operator.get_round(6).inputs.parent_state_sha256
        network.publish_round()
        lost = client.get_latest_teacher().manifest
        network.operator.revoke_sites(["site-7"])
        restore = [admin_path, "backup", "restore", tmp_path / "backup", cluster.directory]
        assert "may be newer than the backup" in run_command(*restore, exit_code=1)
        old_disk = lose_every_disk(network)

        run_command(*restore)
        assert "tokens of that time work again" in run_shell_block(
            "incidents.md#Backups", 1, tmp_path
        )
        start_restored_nodes(network)

        assert network.list_actions()[: len(actions)] == actions
        assert network.operator.get_status().pause.actor == "restore"
        assert np.array_equal(network.create_client(2).get_teacher(4).codes, saved.codes)
        assert client.get_receipt(1) == receipt
        assert client.get_receipt(unpublished.round).round_state == "abandoned"
        with pytest.raises(HistoryForkError):
            client.get_latest_teacher()
        with pytest.raises(NotSavedError, match="token"):
            network.upload_round([7])
        network.credentials[7] = network.operator.rotate_site_token("site-7")
        [number] = {receipt.round for receipt in network.upload_round()}
        run_shell_block("incidents.md#Backups", 2, tmp_path)
        network.close_round(number)
        first = client.wait_for_teacher(number, timeout=120).manifest
        assert first.round > lost.round + 1000 and first.version > lost.version + 1000
        assert first.privacy.cumulative_rho > lost.privacy.cumulative_rho
        assert network.operator.get_round(number).inputs.parent_state_sha256 == state_digest
        network.publish_round()
        wait_until(lambda: len(network.operator.get_version_history().versions) == 6)
        summaries = network.operator.get_version_history().versions
        assert summaries[3] == saved_summary and summaries[4].findings[0].change is not None
        wait_until(lambda: network.operator.get_site_histories().sites[0].upload_count == 6)
        assert "All are intact" in run_shell_block("incidents.md#Backups", 0, tmp_path)

        cluster.kill_node(0)
        shutil.rmtree(cluster.get_data_directory(0))
        old_disk.rename(cluster.get_data_directory(0))
        cluster.start_node(0)
        with pytest.raises(ClusterStartError, match="different histories"):
            cluster.wait_until_ready([0])
        shutil.rmtree(cluster.get_data_directory(0))
        cluster.start_node(0)
        run_command(admin_path, "status", "--wait=200")
        network.operator.close()


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("backup"), 1) as network:
        for _ in range(3):
            network.publish_round()
        wait_until(lambda: network.operator.get_round(2).enrolled_count is None)
        wait_for_histories(network.cluster)
        yield network


def test_backup_is_incremental_and_holds_no_secret_or_receipt_in_plaintext(network, tmp_path):
    monitor = tmp_path / "monitor.toml"
    admin_path = network.cluster.admin_credentials_path
    run_command(
        admin_path, *["operator", "add", "monitor", "--read-only", "--output-directory"], tmp_path
    )
    sizes = [
        run_json_command(monitor, "backup", "create", tmp_path / "backup")["copied_bytes"]
        for _ in range(2)
    ]
    assert sizes[0] > 0 and sizes[1] == 0
    content = b"".join(path.read_bytes() for path in tmp_path.glob("backup/**/*-*"))
    content += (tmp_path / "backup/index.json").read_bytes()
    secrets = read_secrets(network.cluster.get_node_directory(0))
    with network.create_client() as client:
        private = [secrets.cluster_secret, secrets.signing_key, client.get_receipt(1).sha256]
    for text in private:
        assert text.encode() not in content and bytes.fromhex(text) not in content


def test_file_that_a_later_round_supersedes_is_skipped_without_retries(tmp_path):
    """Retries would let further rounds supersede the files of the next index too, without end."""
    with start_small_network(tmp_path, 1) as network:
        for _ in range(2):
            network.publish_round()
        wait_until(lambda: network.operator.get_round(1).enrolled_count is None)
        transport = network.operator.transport
        index = transport.send_request("POST", "/v1/backup").decode(BackupIndex)
        [page_name] = [name for name in index.files if name.startswith("index-")]
        network.publish_round()
        page_path = network.cluster.get_data_directory(0) / "blobs" / page_name
        wait_until(lambda: not page_path.exists())

        with pytest.raises(ProblemError) as caught:
            transport.send_request("GET", f"/v1/backup/files/{page_name}", retry_seconds=0)

        assert caught.value.status == 404 and not caught.value.is_retryable


def flip_bit(path):
    """Change the content, but neither the size nor the modification time."""
    status, content = path.stat(), bytearray(path.read_bytes())
    content[-2] ^= 1
    path.write_bytes(content)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize("damage", [flip_bit, Path.unlink, lambda path: os.truncate(path, 5)])
@pytest.mark.parametrize(
    "pattern", ["files/codes-*", "files/receipts-*", "index.json", "copies/index-*"]
)
def test_damage_is_found_by_verify_and_repaired_by_a_routine_backup(
    network, tmp_path, pattern, damage
):
    admin_path, backup = network.cluster.admin_credentials_path, tmp_path / "backup"
    run_command(admin_path, "backup", "create", backup)
    damage(path := next(backup.glob(pattern)))
    assert path.name in run_command(admin_path, "backup", "verify", backup, exit_code=1)

    repaired = run_json_command(admin_path, "backup", "create", backup)["repaired_files"]

    assert repaired == ([path.name] if pattern.startswith("files/") else [])
    run_command(admin_path, "backup", "verify", backup)


def test_routine_backups_of_a_long_history_hash_every_file_in_turn(network, tmp_path, monkeypatch):
    monkeypatch.setattr("petrel.client.operator.backup_storage.ROUTINE_CHECK_BYTES", 1)
    command = [network.cluster.admin_credentials_path, "backup", "create", tmp_path]
    file_count = run_json_command(*command)["file_count"]
    flipped, truncated = sorted(tmp_path.glob("files/codes-*"))[:2]
    flip_bit(flipped)
    os.truncate(truncated, 5)

    repairs = [run_json_command(*command)["repaired_files"] for _ in range(file_count)]

    assert truncated.name in repairs[0]
    assert sorted(name for names in repairs for name in names) == [flipped.name, truncated.name]


def test_status_and_metrics_warn_until_a_backup_is_completed(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        cluster, operator = network.cluster, network.operator

        def list_titles():
            return [
                each.title for each in operator.get_status().problems if each.key == "old_backup"
            ]

        def is_overdue():
            return scrape_metrics(cluster, 0)[("petrel_backup_overdue",)]

        assert not list_titles() and not is_overdue()
        operator.set_settings({"storage.max_backup_age_hours": 1e-6})
        operator.transport.send_request("POST", "/v1/backup")  # An interrupted backup.
        assert list_titles()[0].startswith("No backup was made") and is_overdue()
        started_at = time.monotonic()

        run_backup_unit(cluster.admin_credentials_path, tmp_path)

        assert list_titles()[0].startswith("The last backup is")
        age_seconds = scrape_metrics(cluster, 0)[("petrel_backup_age_seconds",)]
        assert 0 < age_seconds < time.monotonic() - started_at
        operator.set_settings({"storage.max_backup_age_hours": 1})
        assert not list_titles() and not is_overdue()


def run_backup_unit(credentials_path, directory):
    """Run the command of the systemd unit, with its paths in `directory`."""
    unit = (REPOSITORY / "deploy/petrel-backup.service").read_text()
    command = re.search(r"^ExecStart=/opt/petrel/bin/petrel (.*)", unit, re.MULTILINE)[1]
    command = command.replace("${CREDENTIALS_DIRECTORY}/backup.toml", str(credentials_path))
    run_command(credentials_path, *command.replace("/var/lib", str(directory)).split())


def test_site_that_a_restore_has_undone_is_enrolled_again_with_its_token(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        admin_path, backup = network.cluster.admin_credentials_path, tmp_path / "backup"
        addition = [admin_path, "site", "add", "late", "--output-directory", tmp_path]
        run_command(admin_path, "backup", "create", backup)
        run_command(*addition)
        site_copy = shutil.copy(tmp_path / "late.toml", tmp_path / "at-site.toml")
        lose_every_disk(network)
        run_command(admin_path, "backup", "restore", backup, network.cluster.directory)
        start_restored_nodes(network)

        assert "--reuse-credentials" in run_command(*addition, exit_code=1)
        run_command(*addition, "--reuse-credentials")

        run_command(site_copy, "check", "--state-directory", tmp_path / "state")


def test_wrong_directories_are_refused_with_their_cause(network, tmp_path):
    admin_path, backup = network.cluster.admin_credentials_path, tmp_path / "backup"
    (tmp_path / "notes.txt").touch()
    assert "neither empty" in run_command(admin_path, "backup", "create", tmp_path, exit_code=1)
    run_command(admin_path, "backup", "create", backup)
    with start_small_network(tmp_path, 1) as other:
        other_path = other.cluster.admin_credentials_path
        assert "another cluster" in run_command(other_path, "backup", "create", backup, exit_code=1)
    restore = [admin_path, "backup", "restore", backup]
    assert "original cluster directory" in run_command(*restore, tmp_path / "cluster", exit_code=1)
    copy = copy_without_data(network.cluster.directory, tmp_path / "copy")
    shutil.copy(tmp_path / "cluster/node-0/secrets.toml", copy / "node-0")
    assert "wrong secret" in run_command(*restore, copy, exit_code=1)
