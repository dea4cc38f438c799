"""The history of versions across its pages, and its hold on archival."""

from datetime import UTC, datetime

import pytest

from petrel.etcd.client import KeyChange
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.records import HISTORY_FILES, HistoryFile
from petrel.metadata.teachers import history
from petrel.protocol.operator.history import VersionHistory
from petrel.protocol.settings import Settings
from petrel.server.history.versions import VERSIONS_PER_PAGE
from tests.admin.operator_support import wait_for_histories
from tests.admin.small_network import start_small_network


def test_any_range_of_versions_is_listed_across_pages(tmp_path):
    version_count = VERSIONS_PER_PAGE + 3
    with start_small_network(tmp_path, 1) as network:
        operator = network.operator
        network.publish_round()
        network.publish_round()
        for version in range(2, version_count):
            operator.retract_teachers(version, "each retraction publishes a version")
        wait_for_histories(network.cluster)

        summaries = operator.get_version_history(5000).versions
        assert [summary.version for summary in summaries] == list(range(1, version_count + 1))
        for count, before in [(5, version_count), (3, VERSIONS_PER_PAGE), (9, 4), (1, 1)]:
            query = {"count": count, "before": before}
            response = operator.transport.send_request(
                "GET", "/v1/admin/history/versions", query=query
            )
            assert response.decode(VersionHistory).versions == summaries[: before - 1][-count:]


@pytest.mark.parametrize(
    ("round_count", "last_recorded_round", "is_archivable"),
    [(2, 0, False), (2, 1, True), (history.MAX_HELD_ROUND_COUNT + 1, 0, True)],
)
def test_archival_waits_for_the_history_of_sites_unless_that_is_stuck(
    round_count, last_recorded_round, is_archivable
):
    now, changes = datetime.now(UTC), Transaction(Snapshot())
    for number in range(1, round_count + 1):
        round_ = records.Round(
            number, now, Settings(), 2, 3, now, state="published", is_scan_finished=True
        )
        changes.put(records.ROUNDS, number, round_)
    file = HistoryFile(1, "", last_recorded_round)
    changes.put(HISTORY_FILES, history.SITES_FILE, file)
    snapshot = Snapshot().apply_changes(KeyChange(*item, 1) for item in changes.writes.items())

    assert (history.find_archivable_round(snapshot) is not None) == is_archivable
