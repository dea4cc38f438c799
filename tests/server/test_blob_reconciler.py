"""Scrubbing on a node that reaches no peer, with a real blob store."""

import asyncio
from types import SimpleNamespace

import pytest

from petrel.etcd.client import KeyChange
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.server.blobs.reconciler import BlobReconciler
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.storage.blob_store import BlobName, BlobStore


class IsolatedNode:
    def __init__(self, directory):
        self.losses = []
        self.snapshot = Snapshot()
        self.blob_store = BlobStore(directory / "blobs", directory)
        peers = SimpleNamespace(
            node_index=0, statuses={}, is_suspended=None, register_exchange=lambda *_: None
        )
        epoch = SimpleNamespace(
            value=1, report_loss=self.losses.append, increment_if_due=lambda: asyncio.sleep(0)
        )
        store = SimpleNamespace(
            snapshot=self.snapshot, read_snapshot=lambda: asyncio.sleep(0, self.snapshot)
        )
        self.keeper = BlobReconciler(
            store, ReplicatedBlobs(peers, self.blob_store, epoch, None), None, epoch
        )

    def add_reference(self, name):
        key = f"{records.STATISTICS.prefix}{name.round_number}"
        self.snapshot.apply_changes([KeyChange(key, f'"{name.sha256}"'.encode(), 1)])


@pytest.fixture
def node(tmp_path):
    return IsolatedNode(tmp_path)


async def test_repairs_are_pending_until_the_first_scan(node):
    assert node.keeper.repair_backlog > 0
    await node.keeper.reconcile_blobs()
    assert node.keeper.repair_backlog == 0


async def test_unrecoverable_blob_does_not_stop_the_scrub_of_the_others(node, tmp_path):
    names = [node.blob_store.write_blob("statistics", number, b"content") for number in (1, 2)]
    for name in [*names, BlobName("statistics", 3, "0" * 64)]:
        node.add_reference(name)
    await node.keeper.reconcile_blobs()
    (tmp_path / "blobs" / str(names[0])).write_bytes(b"contend")

    await node.keeper.scrub_blobs()
    assert node.losses == [str(names[0])]
    await node.keeper.reconcile_blobs()
    assert node.keeper.repair_backlog == 2

    node.blob_store.write_blob("statistics", 1, b"content")
    await node.keeper.reconcile_blobs()
    assert node.keeper.repair_backlog == 1
