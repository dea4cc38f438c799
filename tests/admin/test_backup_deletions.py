"""`backup create` deletes nothing that is someone else's, or that the cluster has lost."""

import shutil
from pathlib import Path

import click
import pytest

from petrel.files.atomic_writes import replace_private_file
from tests.admin.disk_copies import lose_every_disk, start_restored_nodes
from tests.admin.operator_support import run_command, wait_for_histories, wait_until
from tests.admin.small_network import start_small_network
from tests.admin.test_cluster_init import read_tree

SUPERSEDED_NAME = f"index-1-{'0' * 64}"


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """The backup `early` has 3 versions, and `late` has 6."""
    directory = tmp_path_factory.mktemp("deletions")
    with start_small_network(directory, 1, {"storage.kept_state_count": 2}) as network:
        for name in ("early", "late"):
            for _ in range(3):
                version = network.publish_round()
            wait_until(lambda n=version - 1: network.operator.get_round(n).enrolled_count is None)
            wait_for_histories(network.cluster)
            create_backup(network, directory / name)
        yield network


def create_backup(network, path, exit_code=0):
    admin_path = network.cluster.admin_credentials_path
    return run_command(admin_path, "backup", "create", path, exit_code=exit_code)


def write_files(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text("content")


def read_backup(directory):
    return {path: content for path, content in read_tree(directory).items() if path.name != ".lock"}


@pytest.mark.parametrize(
    "names",
    [
        ["files/contract.pdf"],
        ["files/2026/scan.png", ".lock"],
        [f"files/{SUPERSEDED_NAME}", "copies/contract.pdf"],
        [f"files/{SUPERSEDED_NAME}", "checks.json"],
        ["files/page.html", "index.json", ".lock"],
    ],
)
def test_directory_with_foreign_files_is_refused_and_unchanged(network, tmp_path, names):
    write_files(tmp_path, *names)
    expected = read_tree(tmp_path)

    create_backup(network, tmp_path, exit_code=1)

    assert read_tree(tmp_path) == expected


def test_foreign_files_inside_a_backup_are_kept(network, tmp_path):
    (tmp_path / "lost+found").mkdir()
    create_backup(network, tmp_path)
    names = ["files/contract.pdf", "files/@eaDir/thumbnail", "copies/cluster.tar.gpg"]
    write_files(tmp_path, *names, f"files/{SUPERSEDED_NAME}")

    create_backup(network, tmp_path)

    assert all((tmp_path / name).exists() for name in names)
    assert not (tmp_path / "files" / SUPERSEDED_NAME).exists()


def test_interrupted_first_backup_is_continued_and_cleaned_up(network, tmp_path):
    names = [f"files/{SUPERSEDED_NAME}", "files/.0123.petrel-tmp", f"copies/{SUPERSEDED_NAME}"]
    write_files(tmp_path, *names, ".lock", ".4567.petrel-tmp")

    create_backup(network, tmp_path)

    assert not any((tmp_path / name).exists() for name in names)


@pytest.mark.parametrize("unwritten_name", ["index.json", "copies/index.json", "checks.json"])
def test_interrupted_first_backup_is_not_reported_as_damaged(
    network, tmp_path, monkeypatch, unwritten_name
):
    def write_file(path, content):
        if path == tmp_path / unwritten_name:
            raise click.Abort
        replace_private_file(path, content)

    monkeypatch.setattr("petrel.client.operator.backup_storage.replace_private_file", write_file)
    create_backup(network, tmp_path, exit_code=1)

    arguments = [network.cluster.admin_credentials_path, "backup", "verify", tmp_path]
    if unwritten_name == "index.json":
        assert "was interrupted" in run_command(*arguments, exit_code=1)
    else:
        run_command(*arguments)


def test_undeletable_file_is_reported_and_stops_no_other_deletion(network, tmp_path, monkeypatch):
    write_files(tmp_path, f"files/{SUPERSEDED_NAME}", f"copies/{SUPERSEDED_NAME}")
    unlink = Path.unlink

    def unlink_or_fail(path, **options):
        if path == tmp_path / "files" / SUPERSEDED_NAME:
            raise PermissionError(f"{path} is immutable")
        unlink(path, **options)

    monkeypatch.setattr(Path, "unlink", unlink_or_fail)

    assert "is immutable" in create_backup(network, tmp_path)
    assert not (tmp_path / "copies" / SUPERSEDED_NAME).exists()


def restore_incomplete_copy(network, tmp_path, pattern):
    copy = shutil.copytree(network.directory / "late", tmp_path / "copy")
    for path in copy.glob(pattern):
        path.write_bytes(b"damaged")
    lose_every_disk(network)
    cluster = network.cluster
    run_command(cluster.admin_credentials_path, "backup", "restore", copy, cluster.directory)
    start_restored_nodes(network)
    return copy


@pytest.mark.parametrize("pattern", ["files/patch-[34]-*", "*/index-*"])
def test_backup_with_files_that_the_cluster_has_lost_is_refused_and_unchanged(
    network, tmp_path, pattern
):
    original = shutil.copytree(network.directory / "late", tmp_path / "original")
    expected = read_backup(original)
    restore_incomplete_copy(network, tmp_path, pattern)

    assert "that the cluster has lost" in create_backup(network, original, exit_code=1)

    assert read_backup(original) == expected


def test_intact_files_of_a_lost_archive_page_are_kept(network, tmp_path):
    copy = restore_incomplete_copy(network, tmp_path, "*/index-*")
    expected = read_backup(copy)

    assert "that the cluster has lost" in create_backup(network, copy, exit_code=1)

    assert read_backup(copy) == expected


def test_damaged_backup_is_extended_after_its_own_restore_and_keeps_the_damaged_files(
    network, tmp_path
):
    copy = restore_incomplete_copy(network, tmp_path, "files/patch-[34]-*")

    create_backup(network, copy)

    assert len(list(copy.glob("files/patch-[34]-*"))) == 2


def test_older_history_is_kept_if_the_cluster_has_lost_its_successor(network, tmp_path):
    older = shutil.copytree(network.directory / "early", tmp_path / "older")
    expected = read_backup(older)
    copy = restore_incomplete_copy(network, tmp_path, "*/history-*")

    assert "that the cluster has lost" in create_backup(network, older, exit_code=1)

    assert read_backup(older) == expected
    for path in (copy, tmp_path / "new") * 2:
        create_backup(network, path)
