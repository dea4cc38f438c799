"""A fragment store returns the bytes that were written at an extent, or nothing."""

import random

import pytest

from petrel.protocol.errors import ApiError, ErrorCode
from petrel.storage import fragment_store
from petrel.storage.fragment_store import RECORD_HEADER_SIZE, AttemptKey, Extent, FragmentStore

NAME = AttemptKey(1, "attempt")
FRAGMENT_SIZE = 48
RECORD_SIZE = RECORD_HEADER_SIZE + FRAGMENT_SIZE
FRAGMENTS = {
    Extent(index * RECORD_SIZE, FRAGMENT_SIZE): random.Random(index).randbytes(FRAGMENT_SIZE)
    for index in range(3)
}
EXTENTS = list(FRAGMENTS)


@pytest.fixture
def store(tmp_path):
    store = FragmentStore(tmp_path)
    store.write_fragments((NAME, extent.offset, FRAGMENTS[extent]) for extent in EXTENTS[::-1])
    return store


@pytest.fixture
def path(store, tmp_path):
    return tmp_path / "1" / "attempt"


def check_only_damaged_extents_are_missing(store, damaged):
    assert store.sync_file(NAME, EXTENTS) == damaged
    for extent, fragment in FRAGMENTS.items():
        assert store.read_fragment(NAME, extent) == (None if extent in damaged else fragment)


def test_fragments_written_in_any_order_are_read_by_a_new_store(store, tmp_path):
    check_only_damaged_extents_are_missing(FragmentStore(tmp_path), [])


def test_flipped_bit_in_any_byte_loses_only_its_record(store, path):
    content = path.read_bytes()
    with path.open("r+b", buffering=0) as file:
        for offset, byte in enumerate(content):
            file.seek(0)
            file.write(content[:offset] + bytes([byte ^ 1 << offset % 8]))
            check_only_damaged_extents_are_missing(store, [EXTENTS[offset // RECORD_SIZE]])


def test_truncation_at_any_size_loses_the_records_past_it(store, path):
    with path.open("r+b") as file:
        for size in reversed(range(len(EXTENTS) * RECORD_SIZE)):
            file.truncate(size)
            check_only_damaged_extents_are_missing(store, EXTENTS[size // RECORD_SIZE :])


def test_record_at_another_offset_is_missing(store, path):
    path.write_bytes(path.read_bytes()[:RECORD_SIZE] * len(EXTENTS))
    check_only_damaged_extents_are_missing(store, EXTENTS[1:])


def test_file_of_another_attempt_is_missing(store, path):
    path.rename(path.with_name("other"))
    assert store.sync_file(AttemptKey(1, "other"), EXTENTS) == EXTENTS


def test_sync_reports_the_writes_before_a_deletion_as_missing(store, path):
    path.unlink()
    check_only_damaged_extents_are_missing(store, EXTENTS)
    store.write_fragments([(NAME, EXTENTS[2].offset, FRAGMENTS[EXTENTS[2]])])
    check_only_damaged_extents_are_missing(store, EXTENTS[:2])


def test_deletion_keeps_other_files_and_the_directory_of_the_open_round(store, tmp_path):
    kept, *deleted = [AttemptKey(number, "other") for number in (1, 2, 3)]
    store.write_fragments((name, 0, b"fragment") for name in [kept, *deleted])
    store.delete_files([NAME, NAME, *deleted], open_round=3)
    assert store.list_files() == {kept}
    assert {directory.name for directory in tmp_path.iterdir()} == {"1", "3"}


def test_write_into_the_disk_reserve_is_refused(store, monkeypatch):
    monkeypatch.setattr(fragment_store, "get_usable_bytes", lambda path: 0)
    with pytest.raises(ApiError) as refusal:
        store.write_fragments([(AttemptKey(1, "other"), 0, b"fragment")])
    assert refusal.value.code is ErrorCode.INSUFFICIENT_STORAGE
    assert store.list_files() == {NAME}
