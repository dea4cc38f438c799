"""A node reports a repair only for an upload that it has found incomplete."""

import time
from unittest.mock import Mock

import pytest

from petrel.server.fragments.reconciler import FragmentReconciler
from petrel.storage.fragment_store import AttemptKey

NAME = AttemptKey(1, "attempt")


@pytest.mark.parametrize(
    ("is_missing", "is_needed", "expected_backlog"),
    [(False, True, 0), (True, True, 1), (True, False, 0)],
    ids=["written", "late", "deleted_during_the_check"],
)
async def test_new_upload_counts_only_after_its_check(is_missing, is_needed, expected_backlog):
    local, backlogs = Mock(), []
    reconciler = FragmentReconciler(0, Mock(), Mock(), Mock(), local, Mock())
    reconciler._has_scanned, reconciler._unwritten = True, {NAME: float("inf")}
    reconciler._list_extents = Mock(return_value=[0])
    reconciler._find_upload = Mock(return_value=is_needed)

    def find_unwritten_extents(extents):
        backlogs.append(reconciler.repair_backlog)
        return extents if is_missing else {}

    local.store.find_unwritten_extents = find_unwritten_extents
    await reconciler._check_new_uploads()

    assert [*backlogs, reconciler.repair_backlog] == [0, expected_backlog]


@pytest.mark.parametrize(
    ("age_seconds", "previous_missing_count", "is_rebuilt"),
    [(10, 1, True), (10, 2, False), (100, 2, True)],
    ids=["no_write_arrives", "writes_arrive", "writes_arrive_too_slowly"],
)
async def test_late_upload_is_not_rebuilt_while_its_writes_arrive(
    age_seconds, previous_missing_count, is_rebuilt
):
    local = Mock()
    local.store.find_unwritten_extents = lambda extents: extents
    reconciler = FragmentReconciler(0, Mock(), Mock(), Mock(), local, Mock())
    reconciler._unwritten = {NAME: time.monotonic() - age_seconds}
    reconciler._late = {NAME: previous_missing_count}
    reconciler._list_extents, reconciler._find_upload = Mock(return_value=[0]), Mock()

    await reconciler._check_new_uploads()

    assert (NAME in reconciler._unverified) == is_rebuilt
