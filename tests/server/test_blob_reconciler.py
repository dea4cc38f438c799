"""Scrubbing on a node that reaches no peer, with a real blob store."""

import pytest
from structlog.testing import capture_logs

from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.placement.membership import create_first_membership
from petrel.server.blobs.archive import Archive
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
