"""The key index's runs, against a dictionary."""

import random

import pytest

from petrel.storage import key_runs


def find_round(run, digest):
    start, stop = key_runs.get_search_range(digest, len(run) // key_runs.ENTRY_DTYPE.itemsize)
    return key_runs.find_round(run[start:stop], digest)


@pytest.mark.parametrize("max_entry_count", [3000, key_runs.MAX_ENTRY_COUNT])
def test_merged_runs_find_every_digest_and_no_other(monkeypatch, max_entry_count):
    monkeypatch.setattr(key_runs, "MAX_ENTRY_COUNT", max_entry_count)
    generator, runs, expected = random.Random(0), [], {}
    for round_number in range(1, 301):
        entry_count = generator.choice([0, 1, 40, 200])
        entries = [(generator.randbytes(12).hex(), round_number) for _ in range(entry_count)]
        expected.update(entries)
        entry_counts = [len(run) // key_runs.ENTRY_DTYPE.itemsize for run in runs]
        kept_count = len(runs) - key_runs.count_runs_to_merge(entry_counts, entry_count)
        runs[kept_count:] = [key_runs.create_run(entries, runs[kept_count:])]
        assert len(runs) <= 9 + 2 * len(expected) / max_entry_count
        assert len(runs[-1]) <= max_entry_count * key_runs.ENTRY_DTYPE.itemsize
    for digest in generator.sample(sorted(expected), 1000):
        assert [found for run in runs if (found := find_round(run, digest))] == [expected[digest]]
        assert not any(find_round(run, generator.randbytes(12).hex()) for run in runs)


def test_digests_with_zero_bytes_and_extreme_values_are_distinct():
    digests = ["00" * 12, "00" * 11 + "01", "01" + "00" * 11, "ff" * 12]
    run = key_runs.create_run((digest, index + 1) for index, digest in enumerate(digests))
    assert [find_round(run, digest) for digest in digests] == [1, 2, 3, 4]
