"""A prune does not overtake the check of a version for alerts."""

from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from petrel.etcd.client import KeyChange
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.records import (
    HISTORY_FILES,
    LOST_RETRACTIONS,
    HistoryFile,
    LostRetraction,
    TeacherQuality,
)
from petrel.metadata.teachers import history
from petrel.metadata.teachers.retention import require_known_retractions
from petrel.protocol.errors import ConflictError, UnavailableError
from petrel.protocol.operator.history import VersionSummary
from petrel.server.blobs.pruning import find_prune_limit


def create_snapshot(table, name, record):
    transaction = Transaction(Snapshot())
    transaction.put(table, name, record)
    [(key, value)] = transaction.writes.items()
    return Snapshot().apply_changes([KeyChange(key=key, value=value, revision=1)])


@pytest.mark.parametrize(("latest_version", "expected_limit"), [(3, 3), (4, 3), (19, 3), (30, 14)])
async def test_last_checked_version_stays_unless_the_history_is_stuck(
    latest_version, expected_limit
):
    async def list_last_manifests(snapshot, count, before):
        return [SimpleNamespace(version=number) for number in range(1, latest_version + 1)][-count:]

    snapshot = create_snapshot(HISTORY_FILES, history.BASELINE_FILE, HistoryFile(3, "", 3))
    archive = SimpleNamespace(list_last_manifests=list_last_manifests)
    assert (await find_prune_limit(archive, snapshot)).version == expected_limit


def test_prune_is_repeated_if_a_retraction_became_pending_after_its_check():
    snapshot = create_snapshot(LOST_RETRACTIONS, "confirmed", LostRetraction(4, 6, "site", True))
    require_known_retractions(Transaction(snapshot), snapshot)
    with pytest.raises(UnavailableError, match="version 4"):
        require_known_retractions(Transaction(snapshot), Snapshot())


def test_alert_is_dated_again_after_a_prune():
    summary = VersionSummary(9, 9, datetime.now(UTC), None, None, None, 1, 1, None, [])
    quality = TeacherQuality(summary, [])
    snapshot = create_snapshot(records.FIRST_KEPT_VERSION, "", 5)
    history.record_versions(Transaction(snapshot), {}, quality, 5)
    with pytest.raises(ConflictError, match="version 4 was pruned"):
        history.record_versions(Transaction(snapshot), {}, quality, 4)
