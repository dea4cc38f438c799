"""Read-ahead starts once a fragment has come from the disk, and only then."""

import os

import pytest

from petrel.storage import fragment_store
from petrel.storage.fragment_store import AttemptKey, Extent, FragmentStore
from tests.storage.fragments import write_fragments


@pytest.mark.parametrize(("cached_count", "expected_indices"), [(0, [1, 2, 3]), (2, [3]), (5, [])])
def test_fragments_after_the_first_cold_one_are_requested_in_advance(
    tmp_path, monkeypatch, cached_count, expected_indices
):
    store = FragmentStore(tmp_path)
    fragments = [(AttemptKey(1, f"attempt-{i}"), Extent(4096 * i, 2**17)) for i in range(5)]
    contents = [os.urandom(2**17) for _ in range(4)]  # The last fragment is absent.
    pairs = zip(fragments, contents, strict=False)
    write_fragments(store, [(name, extent.offset, content) for (name, extent), content in pairs])
    results, requests = [], []
    # Whether a read counts as block input depends on the test's file system.
    monkeypatch.setattr(
        fragment_store, "_get_read_block_count", lambda: max(0, len(results) - cached_count)
    )
    monkeypatch.setattr(
        os, "posix_fadvise", lambda _, offset, size, advice: requests.append((offset, advice))
    )

    for result in store.read_fragments(fragments):
        results.append(result)

    assert results == [*contents, None]
    run_size = 2**17 + fragment_store.RUN_ALIGNMENT
    assert requests == [(run_size * index, os.POSIX_FADV_WILLNEED) for index in expected_indices]
