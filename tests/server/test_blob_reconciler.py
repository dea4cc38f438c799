"""Scanning and scrubbing on a node that reaches no peer, with a real blob store."""

import gc
import tracemalloc
from types import SimpleNamespace

import pytest
from structlog.testing import capture_logs

from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.publication import ROUNDS_PER_ARCHIVE_PAGE, get_page_index
from petrel.placement.membership import create_first_membership
from petrel.server.blobs import reconciler
from petrel.server.blobs.archive import CACHED_PAGE_COUNT, Archive
from petrel.server.blobs.reconciler import BlobReconciler
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.epoch import StorageEpoch
from petrel.storage.blob_store import BlobName, BlobStore
from tests.expected_failures import expect_failure
from tests.server.isolated_node import create_isolated_peers, run_metadata_store


class IsolatedNode:
    def __init__(self, directory, store):
        self.store = store
        self.blob_store = BlobStore(directory / "blobs", directory)
        self.epoch = StorageEpoch(0, store)
        peers, membership = create_isolated_peers(directory, 3), create_first_membership(3)
        blobs = ReplicatedBlobs(peers, self.blob_store, self.epoch, lambda: membership)
        self.reconciler = BlobReconciler(store, blobs, Archive(store, blobs), self.epoch)

    async def add_reference(self, name):
        await self.store.run_transaction(
            Transaction.put, records.STATISTICS, name.round_number, name.sha256
        )


@pytest.fixture
async def node(tmp_path):
    async with run_metadata_store() as store:
        yield IsolatedNode(tmp_path, store)


async def test_repairs_are_pending_until_the_first_scan(node):
    assert node.reconciler.repair_backlog > 0
    await node.reconciler.reconcile_blobs()
    assert node.reconciler.repair_backlog == 0


async def test_unrecoverable_blob_does_not_stop_the_scrub_of_the_others(node, tmp_path):
    names = [node.blob_store.write_blob("statistics", number, b"content") for number in (1, 2)]
    for name in [*names, BlobName("statistics", 3, "0" * 64)]:
        await node.add_reference(name)
    await node.reconciler.reconcile_blobs()
    (tmp_path / "blobs" / str(names[0])).write_bytes(b"contend")

    previous_epoch = node.epoch.value
    with capture_logs() as events:
        await node.reconciler.scrub_blobs()
    losses = [event["data"] for event in events if event["event"] == "stored data lost"]
    assert losses == [str(names[0])]
    await node.reconciler.reconcile_blobs()
    assert node.epoch.value == previous_epoch + 1
    assert node.reconciler.repair_backlog == 2

    node.blob_store.write_blob("statistics", 1, b"content")
    await node.reconciler.reconcile_blobs()
    assert node.reconciler.repair_backlog == 1


async def test_scans_decode_only_changed_pages_and_still_apply_the_retention(node, monkeypatch):
    read_rounds, sha256 = [], "0" * 64

    async def read_page(archive, pointer):
        read_rounds.append(number := pointer.last_round)
        manifest = SimpleNamespace(
            version=number,
            round=number,
            codes_sha256=sha256,
            patch_sha256=None,
            provisional_sha256=None,
        )
        archived = SimpleNamespace(round=SimpleNamespace(number=number), receipts_sha256=sha256)
        version = SimpleNamespace(manifest=manifest, has_codes=True)
        return records.ArchivePage(records.FORMAT_VERSION, [archived], [], [version])

    async def put_record(*arguments):
        await node.store.run_transaction(Transaction.put, *arguments)

    async def put_pointer(number):
        pointer = records.ArchivePointer(number, number, sha256)
        await put_record(records.ARCHIVE, get_page_index(number), pointer)

    async def list_round_numbers(kind):
        names = await node.reconciler.list_referenced_blobs(await node.store.read_snapshot())
        return sorted(name.round_number for name in names if name.kind == kind)

    monkeypatch.setattr(Archive, "read_page", read_page)
    numbers = [1 + index * ROUNDS_PER_ARCHIVE_PAGE for index in range(2 * CACHED_PAGE_COUNT)]
    for number in numbers:
        await put_pointer(number)
    assert await list_round_numbers("codes") == numbers
    await put_pointer(numbers[-1] + 1)
    await put_record(records.FIRST_KEPT_VERSION, "", numbers[2])
    assert await list_round_numbers("codes") == [*numbers[2:-1], numbers[-1] + 1]
    assert await list_round_numbers("receipts") == [*numbers[:-1], numbers[-1] + 1]
    assert read_rounds == [*numbers, numbers[-1] + 1]


@pytest.mark.parametrize(("seconds_per_blob", "expected_seconds"), [(1, 60), (100, 200)])
async def test_periodic_scan_finds_a_deleted_blob(
    node, monkeypatch, seconds_per_blob, expected_seconds
):
    async def scan_at(now):
        monkeypatch.setattr(reconciler, "time", SimpleNamespace(monotonic=lambda: now))
        await node.reconciler.reconcile_blobs()
        return node.reconciler.repair_backlog

    monkeypatch.setattr(reconciler, "SCAN_INTERVAL_SECONDS_PER_BLOB", seconds_per_blob)
    names = [node.blob_store.write_blob("statistics", number, b"content") for number in (1, 2)]
    for name in names:
        await node.add_reference(name)
    assert await scan_at(0) == 0
    node.blob_store.delete_blob(names[0])
    assert await scan_at(expected_seconds - 1) == 0
    assert await scan_at(expected_seconds) == 1


async def test_undeletable_blob_stops_neither_other_deletions_nor_the_scan(
    node, tmp_path, monkeypatch
):
    async def list_no_blobs(_):
        return []

    monkeypatch.setattr(node.reconciler, "list_referenced_blobs", list_no_blobs)
    pointer = records.ArchivePointer(9, 9, "0" * 64)
    await node.store.run_transaction(Transaction.put, records.ARCHIVE, 0, pointer)
    for number in range(1, 10):
        node.blob_store.write_blob("statistics", number, b"content")
    undeletable = BlobName("statistics", 5, "0" * 64)
    (tmp_path / "blobs" / str(undeletable)).mkdir()

    await node.reconciler.reconcile_blobs()
    assert node.blob_store.list_blobs() == {undeletable}
    assert node.reconciler.repair_backlog == 0


@expect_failure("the reconciler keeps the name of every archived blob in memory")
async def test_memory_does_not_grow_with_the_archive(node, monkeypatch):
    async def read_page(archive, pointer):
        archived = [
            SimpleNamespace(round=SimpleNamespace(number=number), receipts_sha256=f"{number:064x}")
            for number in range(
                pointer.last_round, pointer.last_round - ROUNDS_PER_ARCHIVE_PAGE, -1
            )
        ]
        return records.ArchivePage(records.FORMAT_VERSION, archived, [], [])

    monkeypatch.setattr(Archive, "read_page", read_page)
    round_count = 40 * ROUNDS_PER_ARCHIVE_PAGE
    for number in range(round_count, 0, -ROUNDS_PER_ARCHIVE_PAGE):
        pointer, index = records.ArchivePointer(number, number, "0" * 64), get_page_index(number)
        await node.store.run_transaction(Transaction.put, records.ARCHIVE, index, pointer)
    snapshot = await node.store.read_snapshot()

    tracemalloc.start()
    try:
        await node.reconciler.list_referenced_blobs(snapshot)
        gc.collect()
        retained_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    assert retained_bytes < 16 * round_count
