"""No disk error deletes a file or stops other deletions, and other programs' files stay."""

import errno
import os
from contextlib import contextmanager, suppress

import pytest

from petrel.protocol.errors import ApiError
from petrel.storage.data_directory import DataDirectory, DataDirectoryError
from petrel.storage.fragment_log import FragmentLog, build_runs
from petrel.storage.fragment_store import AttemptKey, Extent, FragmentStore
from tests.storage.fragments import list_attempts, write_fragments

NAME, EXTENT = AttemptKey(1, "attempt"), Extent(0, 7)
ERROR_NUMBERS = [errno.EIO, errno.ENOSPC, errno.EACCES]


@pytest.fixture
def store(tmp_path):
    store = FragmentStore(tmp_path)
    write_fragments(store, [(NAME, 0, b"content")])
    assert not store.find_damaged_extents({NAME: [EXTENT]})
    return store


@contextmanager
def fail_calls(calls, error_number):
    def raise_error(*_):
        raise OSError(error_number, os.strerror(error_number))

    with pytest.MonkeyPatch.context() as patch:
        for call in calls.split():
            patch.setattr(os, call, raise_error)
        yield


@pytest.mark.parametrize("error_number", ERROR_NUMBERS)
@pytest.mark.parametrize("calls", ["open", "pread preadv", "fdatasync", "listdir"])
def test_transient_error_verifies_nothing_and_keeps_the_log(store, calls, error_number):
    is_verified = False
    with fail_calls(calls, error_number), suppress(ApiError):
        is_verified = not store.find_damaged_extents({NAME: [EXTENT]})
    assert not is_verified
    assert store.read_fragment(NAME, EXTENT) == b"content"
    assert not store.find_damaged_extents({NAME: [EXTENT]})


@pytest.mark.parametrize("error_number", ERROR_NUMBERS)
@pytest.mark.parametrize("calls", ["open", "writev", "fdatasync"])
def test_failed_append_ends_its_segment_and_keeps_the_earlier_runs(tmp_path, calls, error_number):
    store, later = FragmentStore(tmp_path), AttemptKey(1, "later")
    log = FragmentLog(store)
    log.append_runs(build_runs([(NAME, 0, b"content")]))
    for _ in range(3):
        with pytest.raises(ApiError), fail_calls(calls, error_number):
            log.append_runs(build_runs([(AttemptKey(1, "failed"), 0, b"content")]))
    log.append_runs(build_runs([(later, 0, b"content")]))
    assert list_attempts(store) == {NAME, later}
    assert not store.find_damaged_extents({NAME: [EXTENT], later: [EXTENT]})
    assert len(list(tmp_path.glob("1/*.log"))) == 2


def test_first_append_needs_the_sync_of_its_directory(store):
    with pytest.raises(ApiError), fail_calls("fsync", errno.EIO):
        write_fragments(store, [(AttemptKey(2, "failed"), 0, b"content")])
    assert list_attempts(store) == {NAME}


def test_undeletable_file_is_named_and_stops_no_other_deletion(store, tmp_path):
    (tmp_path / "1" / "undeletable").mkdir()
    later = AttemptKey(2, "later")
    write_fragments(store, [(later, 0, b"content")])
    with pytest.raises(ApiError) as error:
        store.delete_rounds([NAME.round_key, later.round_key])
    assert set(tmp_path.rglob("*")) == {tmp_path / "1", tmp_path / "1" / "undeletable"}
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
