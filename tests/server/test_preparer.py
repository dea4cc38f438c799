"""The order in which a node caches the slices of its own shards."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from petrel.placement.geometry import Geometry
from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.server.fragments import preparer
from petrel.server.fragments.slice_jobs import SliceKey
from petrel.server.round_plans import RoundPlan, StoredUpload
from petrel.storage.fragment_store import AttemptKey
from petrel.storage.layout import get_layout
from tests.expected_failures import expect_failure

NODES = list(range(5))
PLAN = RoundPlan(Geometry(500, 1, 100, 16), Placement(create_first_membership(5)), None, None)


class Node:
    """Node 0, which owns one shard. It is no holder of an upload whose name starts with "r"."""

    def __init__(self, monkeypatch, upload_names, written_names):
        self.now, self.shard_index, self.batches, self.cached_names = 0, 0, [], set()
        self.written_names, self.round = set(written_names), Mock(awaits_publication=False)
        monkeypatch.setattr(preparer, "BATCH_SLICE_COUNT", 2)
        monkeypatch.setattr(preparer, "time", SimpleNamespace(monotonic=lambda: self.now))
        monkeypatch.setattr(preparer.SlicePreparer, "_select_round", lambda _: self.round)
        self.round.membership, store = PLAN.placement.membership, Mock()
        store.snapshot.count_records.return_value = len(upload_names)
        store.snapshot.derive_value.return_value = set(NODES)
        store.snapshot.get.return_value, self.round.number = None, 1
        store.snapshot.get_changes.side_effect = [{n: n for n in upload_names}, *[{}] * 9]
        peers = Mock(node_index=0, list_fit_nodes=NODES.copy, list_operational_nodes=NODES.copy)
        planner = Mock(get_plan=lambda _: PLAN, describe_upload=self.describe_upload)
        cache = AsyncMock(get_capacity=lambda _: 2**30)
        load = Mock(is_busy=True, has_upload_backlog=False)
        self.preparer = preparer.SlicePreparer(0, peers, store, planner, self, cache, load)

    def describe_upload(self, round_, name):
        holders = NODES[1:] if name.startswith("r") else NODES
        layout = get_layout(PLAN.geometry, PLAN.placement, tuple(holders), 2)
        return StoredUpload(AttemptKey(1, name), layout, None)

    def list_uncached_slices(self, uploads, slice_indices, is_remote_only):
        uncached = [each for each in uploads if each.name.attempt_id not in self.cached_names]
        index = self.shard_index
        return [SliceKey(upload, index) for upload in uncached if index in slice_indices]

    async def cache_local_slices(self, keys):
        return self.record_batch("disk", {key.upload.name.attempt_id for key in keys})

    async def cache_slices(self, keys):
        return self.record_batch("network", {key.upload.name.attempt_id for key in keys})

    cache_assigned_slices = cache_slices

    def record_batch(self, source, names):
        self.batches.append((source, *sorted(names)))
        self.cached_names |= names & self.written_names if source == "disk" else names
        return True


async def test_no_read_from_the_disk_waits_for_the_network(monkeypatch):
    node = Node(monkeypatch, ["r1", "a", "r2", "b", "r3", "c"], "abc")
    await node.preparer.prepare_slices()
    assert node.batches == [
        ("disk", "a", "b"),
        ("disk", "c"),
        ("network", "r1", "r2"),
        ("network", "r3"),
    ]
    assert not node.preparer.has_postponed_slices()


@pytest.mark.parametrize("is_closed", [False, True])
async def test_slice_of_a_late_write_is_fetched_only_after_a_delay_or_the_close(
    monkeypatch, is_closed
):
    node = Node(monkeypatch, "abc", "a")
    await node.preparer.prepare_slices()
    node.written_names.add("b")
    await node.preparer.prepare_slices()
    assert node.cached_names == {"a", "b"} and node.preparer.has_postponed_slices()
    node.round.awaits_publication = is_closed
    node.now = 0 if is_closed else preparer.LATE_WRITE_SECONDS
    await node.preparer.prepare_slices()
    assert [batch for batch in node.batches if batch[0] == "network"] == [("network", "c")]
    assert not node.preparer.has_postponed_slices()


@pytest.mark.parametrize(
    "is_busy",
    [False, pytest.param(True, marks=expect_failure("standby shards wait until no upload does"))],
)
async def test_standby_has_its_shard_before_the_close(monkeypatch, is_busy):
    node = Node(monkeypatch, ["r1", "r2"], [])
    [shard_index] = preparer.list_standby_shards(PLAN, 0)
    node.shard_index, node.preparer._load.is_busy = shard_index, is_busy
    node.preparer._sequence_index = preparer.SEQUENCE_COUNT - 1
    await node.preparer.prepare_slices()
    assert node.cached_names == {"r1", "r2"}
