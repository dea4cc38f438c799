"""A fragment store returns the bytes that were appended for an extent, or nothing."""

import os
import pickle
import random
from pathlib import Path

import pytest

from petrel.protocol.errors import ApiError, ErrorCode
from petrel.storage import fragment_log
from petrel.storage.fragment_index import ENTRY_SIZE
from petrel.storage.fragment_log import FragmentLog, build_runs
from petrel.storage.fragment_migration import migrate_attempt_files
from petrel.storage.fragment_store import (
    RECORD_HEADER_SIZE,
    AttemptKey,
    Extent,
    FragmentStore,
    build_header,
)
from tests.storage.fragments import list_attempts, write_fragments

NAME, OTHER = AttemptKey(1, "a" * 32), AttemptKey(1, "b" * 32)
FRAGMENT_SIZE = 48
RECORD_SIZE = RECORD_HEADER_SIZE + FRAGMENT_SIZE
FRAGMENTS = {
    Extent(index * RECORD_SIZE, FRAGMENT_SIZE): random.Random(index).randbytes(FRAGMENT_SIZE)
    for index in range(3)
}
EXTENTS = list(FRAGMENTS)


def list_writes(name, extents=EXTENTS):
    return [(name, extent.offset, FRAGMENTS[extent]) for extent in extents]


@pytest.fixture
def store(tmp_path):
    return FragmentStore(tmp_path)


@pytest.fixture
def log(store):
    log = FragmentLog(store)
    log.append_runs(build_runs(list_writes(NAME) + list_writes(OTHER)))
    return log


@pytest.fixture
def path(log, tmp_path):
    [path] = tmp_path.glob("1/*.log")
    return path


def check_only_damaged_extents_are_missing(store, damaged, name=NAME):
    assert store.find_damaged_extents({name: EXTENTS}).get(name, []) == damaged
    for extent, fragment in FRAGMENTS.items():
        assert store.read_fragment(name, extent) == (None if extent in damaged else fragment)


def test_store_reads_what_other_writers_append_in_any_order(store, tmp_path):
    for count, extent in reversed(list(enumerate(EXTENTS))):
        assert store.find_unwritten_extents({NAME: EXTENTS}) == {NAME: EXTENTS[: count + 1]}
        write_fragments(FragmentStore(tmp_path), list_writes(NAME, [extent]))
        check_only_damaged_extents_are_missing(store, EXTENTS[:count])
    assert store.find_unwritten_extents({NAME: EXTENTS}) == {}


def test_jobs_of_one_process_share_a_store(store):
    assert pickle.loads(pickle.dumps(store)) is pickle.loads(pickle.dumps(store))


def test_one_append_takes_more_runs_than_one_system_call(store):
    names = [AttemptKey(1, str(index)) for index in range(fragment_log.MAX_BUFFERS_PER_WRITE)]
    write_fragments(store, [write for name in names for write in list_writes(name)])
    assert store.find_damaged_extents(dict.fromkeys(names, EXTENTS)) == {}


def flip_each_byte(path, size):
    content = path.read_bytes()
    with path.open("r+b", buffering=0) as file:
        for offset, byte in enumerate(content[:size]):
            file.seek(0)
            file.write(content[:offset] + bytes([byte ^ 1 << offset % 8]))
            yield offset


def test_flipped_bit_in_a_log_loses_only_its_record(store, path):
    for offset in flip_each_byte(path, len(EXTENTS) * RECORD_SIZE):
        check_only_damaged_extents_are_missing(store, [EXTENTS[offset // RECORD_SIZE]])


def test_flipped_bit_in_an_index_loses_only_its_run(store, path, tmp_path):
    check_only_damaged_extents_are_missing(store, [])
    for _ in flip_each_byte(path.with_suffix(".index"), ENTRY_SIZE):
        check_only_damaged_extents_are_missing(FragmentStore(tmp_path), EXTENTS)
        check_only_damaged_extents_are_missing(FragmentStore(tmp_path), [], OTHER)
        # A process that has loaded the entry must find the damage too.
        assert store.find_damaged_extents({NAME: EXTENTS, OTHER: EXTENTS}) == {NAME: EXTENTS}


def test_truncation_at_any_size_loses_the_records_past_it(store, path):
    with path.open("r+b") as file:
        for size in reversed(range(len(EXTENTS) * RECORD_SIZE)):
            file.truncate(size)
            check_only_damaged_extents_are_missing(store, EXTENTS[size // RECORD_SIZE :])


def test_record_at_another_offset_is_missing(store, path):
    path.write_bytes(path.read_bytes()[:RECORD_SIZE] * len(EXTENTS))
    check_only_damaged_extents_are_missing(store, EXTENTS[1:])


def test_records_of_another_attempt_are_missing(store, path):
    path.write_bytes(path.read_bytes()[path.stat().st_size // 2 :])
    check_only_damaged_extents_are_missing(store, EXTENTS)


def test_appended_copy_replaces_a_damaged_record(store, path, tmp_path):
    next(flip_each_byte(path, 1))
    check_only_damaged_extents_are_missing(store, EXTENTS[:1])
    write_fragments(store, list_writes(NAME, EXTENTS[:1]))
    check_only_damaged_extents_are_missing(store, [])
    check_only_damaged_extents_are_missing(FragmentStore(tmp_path), [])


@pytest.mark.parametrize("suffix", [".log", ".index"])
@pytest.mark.parametrize("lose_content", [Path.unlink, lambda path: path.write_bytes(b"")])
def test_append_after_the_loss_of_a_file_is_readable(store, log, path, suffix, lose_content):
    check_only_damaged_extents_are_missing(store, [])
    lose_content(path.with_suffix(suffix))
    log.append_runs(build_runs(list_writes(NAME, EXTENTS[2:])))
    check_only_damaged_extents_are_missing(store, EXTENTS[:2])


def test_vanished_segment_is_reported_once(store, path):
    write_fragments(store, list_writes(kept := AttemptKey(1, "kept")))
    assert store.load_index(NAME.round_key).take_lost_attempts() == set()
    path.unlink()
    for expected in ({NAME.attempt_id, OTHER.attempt_id}, set()):
        assert store.load_index(NAME.round_key).take_lost_attempts() == expected
    assert list_attempts(store) == {kept}


def test_deleted_attempt_frees_its_blocks_and_keeps_its_neighbours(store, log, path):
    aborted, later = AttemptKey(1, "aborted"), AttemptKey(1, "later")
    log.append_runs(build_runs([(aborted, 0, bytes(2**20 + 1)), *list_writes(later)]))
    assert aborted in list_attempts(store)
    store.delete_attempts(aborted.round_key, [aborted.attempt_id])
    assert 512 * path.stat().st_blocks < 2**16
    assert list_attempts(store) == {NAME, OTHER, later}
    assert store.find_damaged_extents(dict.fromkeys([NAME, OTHER, later], EXTENTS)) == {}


def test_deleted_round_leaves_other_rounds_and_tasks(store, log, tmp_path):
    kept = {NAME._replace(round_number=2), NAME._replace(task="ecg-1")}
    log.append_runs(build_runs(write for name in kept for write in list_writes(name)))
    store.delete_rounds([NAME.round_key])
    assert list_attempts(store) == kept
    assert {directory.name for directory in tmp_path.iterdir()} == {"2", "ecg-1.1"}


def test_write_into_the_disk_reserve_is_refused(store, log, monkeypatch):
    monkeypatch.setattr(fragment_log, "get_usable_bytes", lambda path: 0)
    with pytest.raises(ApiError) as refusal:
        log.append_runs(build_runs([(AttemptKey(1, "refused"), 0, b"fragment")]))
    assert refusal.value.code is ErrorCode.INSUFFICIENT_STORAGE
    assert list_attempts(store) == {NAME, OTHER}


def test_released_files_are_migrated_also_after_an_interruption(store, tmp_path):
    (directory := tmp_path / "1").mkdir()
    for name, extents in [(NAME, EXTENTS), (OTHER, EXTENTS[::2])]:
        with (directory / name.attempt_id).open("wb") as file:
            for _, offset, fragment in list_writes(name, extents):
                file.seek(offset)
                file.write(build_header(name, offset, fragment) + fragment)
    (directory / f"{NAME.attempt_id}.index").write_bytes(b"torn")
    for _ in range(2):
        migrate_attempt_files(store)
        check_only_damaged_extents_are_missing(store, [])
        check_only_damaged_extents_are_missing(store, EXTENTS[1:2], OTHER)
    assert sorted(path.suffix for path in directory.iterdir()) == [".index"] * 2 + [".log"] * 2


def overwrite_first_byte(path):
    modification_time = path.stat().st_mtime_ns
    while path.stat().st_mtime_ns == modification_time:  # The kernel's clock is coarse.
        with path.open("r+b") as file:
            file.write(b"\xff")


@pytest.mark.parametrize("suffix", [".log", ".index"])
@pytest.mark.parametrize(
    "damage_file", [Path.unlink, lambda path: path.write_bytes(b""), overwrite_first_byte]
)
def test_generation_changes_with_any_damage_between_two_appends(log, path, suffix, damage_file):
    def append_run():
        return log.append_runs(build_runs(list_writes(NAME)))

    generation = append_run()
    assert append_run() == generation
    damage_file(path.with_suffix(suffix))
    assert generation != append_run() == append_run()


def test_truncated_log_is_a_loss_and_its_runs_are_unwritten(store, path):
    extents = dict.fromkeys([NAME, OTHER], EXTENTS)
    assert store.find_unwritten_extents(extents) == {}
    os.truncate(path, path.stat().st_size // 2 + RECORD_SIZE)
    assert store.find_unwritten_extents(extents) == {OTHER: EXTENTS}
    assert OTHER.attempt_id in store.load_index(NAME.round_key).take_lost_attempts()
    assert store.load_index(NAME.round_key).take_lost_attempts() == set()


@pytest.mark.parametrize("tail", [b"torn", bytes(3 * ENTRY_SIZE), b"\xff" * (ENTRY_SIZE + 1)])
def test_torn_tails_lose_no_synced_run(path, tmp_path, tail):
    for torn_path in (path, path.with_suffix(".index")):
        torn_path.write_bytes(torn_path.read_bytes() + tail)
    write_fragments(store := FragmentStore(tmp_path), list_writes(later := AttemptKey(1, "later")))
    assert list_attempts(store) == {NAME, OTHER, later}
    assert store.find_damaged_extents(dict.fromkeys([NAME, OTHER, later], EXTENTS)) == {}


def test_empty_released_file_can_be_deleted(store, tmp_path):
    (tmp_path / "1").mkdir()
    (tmp_path / "1" / NAME.attempt_id).touch()
    migrate_attempt_files(store)
    assert list_attempts(store) == {NAME}
    store.delete_attempts(NAME.round_key, [NAME.attempt_id])
    assert list_attempts(store) == set()
