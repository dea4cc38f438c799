"""Scanning and scrubbing on a node that reaches no peer, with a real blob store."""

import asyncio
import gc
import tracemalloc
from types import SimpleNamespace

import pytest
from structlog.testing import capture_logs

from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.teachers.publication import ROUNDS_PER_ARCHIVE_PAGE, get_page_index
from petrel.placement.membership import create_first_membership
from petrel.protocol.errors import UnavailableError
from petrel.server.blobs import reconciler
from petrel.server.blobs.archive import CACHED_PAGE_COUNT, Archive
from petrel.server.blobs.reconciler import BlobReconciler
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.epoch import StorageEpoch
from petrel.storage.blob_store import BlobName, BlobStore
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


@pytest.mark.parametrize("is_deleted_before_hashing", [True, False])
async def test_deletion_during_a_scrub_is_no_loss(node, monkeypatch, is_deleted_before_hashing):
    """After the hashing, the scrub marks the deleted blob as verified, and a later read fails."""
    name = node.blob_store.write_blob("statistics", 1, b"content")
    blobs, loop = node.reconciler._blobs, asyncio.get_running_loop()
    method_name = "scrub_blob" if is_deleted_before_hashing else "_mark_verified"
    method = getattr(node.blob_store, method_name)

    def call_after_deletion(*arguments):
        asyncio.run_coroutine_threadsafe(blobs.delete_blob(name), loop).result()
        return method(*arguments)

    monkeypatch.setattr(node.blob_store, method_name, call_after_deletion)
    with capture_logs() as events, pytest.raises(UnavailableError, match="no reachable node"):
        await blobs.scrub_blob(name)
        await blobs.read_range(name)
    assert events == []


async def test_confirmation_for_a_node_change_reads_a_blob_that_was_verified_before(node, tmp_path):
    name = node.blob_store.write_blob("statistics", 1, b"content")
    await node.add_reference(name)
    await node.reconciler.ensure_referenced_blobs(node.store.snapshot)
    (tmp_path / "blobs" / str(name)).write_bytes(b"contend")

    with pytest.raises(UnavailableError, match="no reachable node"):
        await node.reconciler.ensure_referenced_blobs(node.store.snapshot)


async def test_scans_decode_only_changed_pages_and_still_apply_the_retention(
    node, tmp_path, monkeypatch
):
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

    def create_files(number):
        for kind in ("index", "receipts", "codes"):
            (tmp_path / "blobs" / str(BlobName(kind, number, sha256))).touch()

    async def scan_blobs():
        """Return the last rounds of the decoded pages."""
        read_rounds.clear()
        await node.reconciler.reconcile_blobs()
        # A scan decodes a page at most once for its checksums and once for its blob names.
        assert all(read_rounds.count(number) <= 2 for number in read_rounds)
        return sorted(set(read_rounds))

    def list_round_numbers(kind):
        return sorted(n.round_number for n in node.blob_store.list_blobs() if n.kind == kind)

    monkeypatch.setattr(Archive, "read_page", read_page)
    monkeypatch.setattr(reconciler, "MIN_SCAN_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(reconciler, "SCAN_INTERVAL_SECONDS_PER_BLOB", 0)
    numbers = [1 + index * ROUNDS_PER_ARCHIVE_PAGE for index in range(2 * CACHED_PAGE_COUNT)]
    for number in numbers:
        await put_pointer(number)
        create_files(number)
    assert await scan_blobs() == numbers
    assert await scan_blobs() == []
    assert list_round_numbers("codes") == numbers

    await put_pointer(last_number := numbers[-1] + 1)
    create_files(last_number)
    await put_record(records.FIRST_KEPT_VERSION, "", numbers[2])
    assert await scan_blobs() == [*numbers[:3], last_number]
    assert list_round_numbers("codes") == [*numbers[2:-1], last_number]
    assert list_round_numbers("receipts") == [*numbers[:-1], last_number]
    assert node.reconciler.repair_backlog == 0

    node.blob_store.delete_blob(BlobName("receipts", numbers[4], sha256))
    assert await scan_blobs() == read_rounds == [numbers[4]]
    assert node.reconciler.repair_backlog == 1

    async def fail_to_read(archive, pointer):
        raise UnavailableError("the page is unavailable")

    monkeypatch.setattr(Archive, "read_page", fail_to_read)
    names = node.blob_store.list_blobs()
    await scan_blobs()
    assert (node.blob_store.list_blobs(), node.reconciler.repair_backlog) == (names, 1)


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
    async def read_page(archive, pointer):
        return records.ArchivePage(records.FORMAT_VERSION, [], [])

    monkeypatch.setattr(Archive, "read_page", read_page)
    page_name = node.blob_store.write_blob("index", 9, b"page")
    pointer = records.ArchivePointer(9, 9, page_name.sha256)
    await node.store.run_transaction(Transaction.put, records.ARCHIVE, 0, pointer)
    for number in range(1, 10):
        node.blob_store.write_blob("statistics", number, b"content")
    undeletable = BlobName("statistics", 5, "0" * 64)
    (tmp_path / "blobs" / str(undeletable)).mkdir()

    await node.reconciler.reconcile_blobs()
    assert node.blob_store.list_blobs() == {undeletable, page_name}
    assert node.reconciler.repair_backlog == 0


async def test_memory_does_not_grow_with_the_archive(node, tmp_path, monkeypatch):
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
    other = IsolatedNode(tmp_path, node.store).reconciler
    for name in await other.list_referenced_blobs(snapshot):
        (tmp_path / "blobs" / str(name)).touch()
    await other.reconcile_blobs()  # It fills the interpreter's own caches.

    tracemalloc.start()
    try:
        await node.reconciler.reconcile_blobs()
        await node.reconciler.list_referenced_blobs(snapshot)
        await asyncio.sleep(0)  # The event loop still holds the result that woke this task.
        gc.collect()
        retained_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    assert retained_bytes < 16 * round_count
