"""The changes between two snapshots, against a comparison of all their records."""

import random

import pytest

from petrel.etcd import table_versions
from petrel.etcd.client import KeyChange
from petrel.etcd.transaction import Snapshot, Table

TABLE = Table("numbers", int, "task")
NAMES = [f"Name-{index}" for index in range(8)]


@pytest.mark.parametrize("task", ["default", "other"])
def test_changes_and_name_index_equal_a_full_scan_also_across_branches(monkeypatch, task):
    monkeypatch.setattr(table_versions, "MIN_CHANGE_LOG_LENGTH", 20)
    rng, snapshots = random.Random(0), [Snapshot().select_task(task)]
    for revision in range(1, 1000):
        parent = snapshots[-1] if rng.random() < 0.9 else rng.choice(snapshots[-5:])
        snapshot = parent.apply_changes(
            KeyChange(parent.get_prefix(TABLE) + name, rng.choice([None, b"0", b"1"]), revision)
            for name in rng.choices(NAMES, k=rng.randrange(4))
        )
        snapshots.append(snapshot)
        for previous in (snapshots[0], parent, rng.choice(snapshots[-10:])):
            assert snapshot.get_changes(TABLE, previous) == {
                name: snapshot.get(TABLE, name)
                for name in NAMES
                if snapshot.get_revision(TABLE, name) != previous.get_revision(TABLE, name)
            }
        expected_index = {name.lower(): name for name in snapshot.get_all(TABLE)}
        assert snapshot.get_name_index(TABLE, str.lower) == expected_index
