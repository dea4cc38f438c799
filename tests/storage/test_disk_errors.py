"""No disk error deletes a file or stops other deletions, and other programs' files stay."""

import errno
import os

import pytest

from petrel.protocol.errors import ApiError
from petrel.storage.data_directory import DataDirectory, DataDirectoryError
from petrel.storage.fragment_store import AttemptKey, Extent, FragmentStore

NAME, EXTENT = AttemptKey(1, "attempt"), Extent(0, 7)


@pytest.fixture
def store(tmp_path):
    store = FragmentStore(tmp_path)
    store.write_fragments([(NAME, 0, b"content")])
    assert store.sync_file(NAME, [EXTENT]) == []
    return store


@pytest.mark.parametrize("error_number", [errno.EIO, errno.ENOSPC, errno.EACCES])
@pytest.mark.parametrize("calls", ["open", "pread preadv", "fdatasync", "fsync"])
def test_transient_error_acknowledges_nothing_and_keeps_the_file(
    store, monkeypatch, calls, error_number
):
    def raise_error(*_):
        raise OSError(error_number, os.strerror(error_number))

    with monkeypatch.context() as patch:
        for call in calls.split():
            patch.setattr(os, call, raise_error)
        try:
            is_acknowledged = store.sync_file(NAME, [EXTENT]) == []
        except ApiError:
            is_acknowledged = False
    assert not is_acknowledged
    assert store.read_fragment(NAME, EXTENT) == b"content"
    assert store.sync_file(NAME, [EXTENT]) == []


def test_incomplete_replacement_keeps_the_old_file(store):
    store.write_replacement([(NAME, 100, b"another")])
    with pytest.raises(ApiError, match="cannot be read back"):
        store.commit_replacement(NAME, [EXTENT, Extent(100, 7)])
    assert store.read_fragment(NAME, EXTENT) == b"content"
    assert store.list_files() == {NAME}


def test_undeletable_file_is_named_and_stops_no_other_deletion(store, tmp_path):
    (tmp_path / "1" / "undeletable").mkdir()
    undeletable, later = AttemptKey(1, "undeletable"), AttemptKey(2, "later")
    store.write_fragments([(later, 0, b"content")])
    with pytest.raises(ApiError) as error:
        store.delete_files([undeletable, NAME, later], open_round=3)
    assert store.list_files() == {undeletable}
    assert not (tmp_path / "2").exists()
    assert "1/undeletable" in error.value.detail


@pytest.mark.parametrize(
    "name", ["tmp/job/results.csv", "etcd/member/wal/0.wal", "fragments/1/scan", "restore-plan"]
)
def test_directory_of_another_program_is_refused_unchanged(tmp_path, name):
    (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / name).write_text("user data")
    paths = set(tmp_path.rglob("*"))
    with pytest.raises(DataDirectoryError, match="not a node's data directory"):
        DataDirectory(tmp_path)
    assert set(tmp_path.rglob("*")) == paths


def test_start_deletes_only_generated_names(tmp_path):
    (tmp_path / "lost+found").mkdir()
    (tmp_path / "etcd" / "lost+found").mkdir(parents=True)
    user_paths = [tmp_path / "restored-scans.csv", tmp_path / "tmp" / "tmp12345678"]
    data = DataDirectory(tmp_path)
    data.computed_blobs.write_blob("codes", 1, b"content")
    temporary_path = tmp_path / data.blobs.create_writer().file.name
    for path in [*user_paths, temporary_path]:
        path.write_text("content")
    data.close()

    DataDirectory(tmp_path).close()
    file_paths = {path for path in tmp_path.rglob("*") if path.is_file()}
    assert file_paths == {tmp_path / "format-1", *user_paths}


def test_directory_of_a_node_opens_without_its_marker(tmp_path):
    data = DataDirectory(tmp_path)
    name = data.blobs.write_blob("codes", 1, b"content")
    data.close()
    (tmp_path / "etcd").mkdir()
    (tmp_path / "format-1").rename(tmp_path / "etcd" / "voter.json")
    assert DataDirectory(tmp_path).blobs.list_blobs() == {name}
