from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest

from petrel.etcd.client import KeyChange
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.placement.membership import create_first_membership
from petrel.protocol.settings import Settings
from petrel.server.config import ProxySetConfig
from petrel.server.fragments.page_cache_warmer import PageCacheWarmer
from petrel.server.round_plans import RoundPlanner
from petrel.storage.encryption import Keyring

OPENED_AT = datetime(2030, 1, 1, tzinfo=UTC)
WINDOW_SECONDS = 600
SITE_COUNT = 10
# Node 1 of 5 owns shards 1 and 6 of the 8, and also reads the sample.
READS_PER_UPLOAD = 3


def create_snapshot(upload_count):
    transaction = Transaction(Snapshot())
    deadline = OPENED_AT + timedelta(seconds=WINDOW_SECONDS)
    transaction.put(
        records.ROUNDS,
        1,
        records.Round(
            1, OPENED_AT, Settings(), 1, 1, 1, deadline, membership=create_first_membership(5)
        ),
    )
    for index in range(SITE_COUNT):
        transaction.put(records.SITES, index, records.Site(index, "", None, 1))
    for index in range(upload_count):
        upload = records.SavedUpload(
            b"", "", OPENED_AT, index, f"attempt-{index}", list(range(5)), 2, ""
        )
        transaction.put(records.UPLOADS.select_round(1), index, upload)
    transaction.snapshot.apply_changes(
        KeyChange(key=key, value=value, revision=1) for key, value in transaction.writes.items()
    )
    return transaction.snapshot


@pytest.mark.parametrize(
    ("upload_count", "elapsed_seconds", "expected_read_count"),
    [
        (5, 300, 0),
        (5, WINDOW_SECONDS - 30, 5 * READS_PER_UPLOAD),
        (9, 300, 9 * READS_PER_UPLOAD),
        (9, 10, 0),
    ],
)
async def test_only_idle_slices_are_read_and_only_near_the_close(
    upload_count, elapsed_seconds, expected_read_count
):
    reads = []
    warmer = PageCacheWarmer(
        1,
        SimpleNamespace(snapshot=create_snapshot(upload_count)),
        RoundPlanner(ProxySetConfig("proxy-set", 2**20, ["a"]), Keyring("cluster", bytes(32))),
        SimpleNamespace(read_fragment=lambda *read: reads.append(read)),
    )
    for seconds in (0, elapsed_seconds, elapsed_seconds + 2):
        await warmer.read_idle_slices(OPENED_AT + timedelta(seconds=seconds))
    assert len(set(reads)) == len(reads) == expected_read_count
