"""The second cached copy of each shard, in the simulated cluster."""

import asyncio
from collections import Counter

import pytest

from petrel.aggregation import Aggregator
from petrel.metadata import records
from petrel.metadata.cluster import migrations
from petrel.placement.geometry import Geometry
from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.server.fragments.preparer import list_standby_shards, rank_slices, split_sequences
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.fragments.tiles import TileReader
from petrel.server.health import NodeHealth
from petrel.server.round_plans import RoundPlan
from tests.server.test_simulated_cluster import (
    MAX_VIRTUAL_SECONDS,
    SETTINGS,
    SHAPE,
    SITE_COUNT,
    Scenario,
    create_predictions,
    run_scenario,
)

pytestmark = pytest.mark.usefixtures("collect_simulated_nodes")

OWNER = 1
STANDBY_BY_SHARD = {0: 1, 1: 2, 2: 3}


def is_slice_on_disk(node, upload, shard):
    if not upload.layout.has_slice(node.core.peers.node_index, shard):
        return False
    stripe, _ = upload.layout.locate_slice(shard)
    return node.core.fragments.store.read_fragment(upload.name, stripe.extent) is not None


def count_local_slices(node, shard):
    """A slice that the node's disk has, as a full copy or a data fragment, needs no cached copy."""
    snapshot, cached = node.core.store.snapshot, node.core.slice_cache.get_offsets(1, shard)
    round_, planner = snapshot.get(records.ROUNDS, 1), node.uploads.preparers[0]._planner
    return sum(
        upload.attempt_id in cached
        or is_slice_on_disk(node, planner.describe_upload(round_, upload), shard)
        for upload in snapshot.get_all(records.UPLOADS.select_round(1)).values()
    )


class OwnerLoss(Scenario):
    """An owner is cut off just before the last upload closes the round."""

    async def run(self):
        async with asyncio.timeout(MAX_VIRTUAL_SECONDS), asyncio.TaskGroup() as group:
            tasks = self.cluster.start_nodes(group)
            await self.upload_all_sites_but_one()
            self.standby_counts = [
                count_local_slices(self.cluster.nodes[standby], shard)
                for shard, standby in STANDBY_BY_SHARD.items()
            ]
            self.cluster.cut_off_nodes = {OWNER}
            await self.upload_site(0)
            labels = await self.read_labels(1)
            for task in tasks:
                task.cancel()
        return labels

    async def upload_all_sites_but_one(self):
        while not migrations.is_current(self.cluster.etcd.snapshot):
            await asyncio.sleep(1)
        await self.call_with_retries(self.enrol_sites)
        await asyncio.gather(*map(self.upload_site, range(1, SITE_COUNT)))
        await asyncio.sleep(120)

    async def upload_site(self, site_index):
        await self.call_with_retries(lambda node: self.send_upload(node, site_index, 0))


@pytest.mark.parametrize("has_memory", [True, False])
def test_standby_caches_a_shard_if_memory_allows_and_the_teacher_is_equal(
    tmp_path, monkeypatch, has_memory
):
    original, cached_counts = TileReader.cache_slices, Counter()

    async def cache_slices(reader, keys, *takeover_arguments):
        if takeover_arguments:  # Only the preparer's calls count.
            return await original(reader, keys, *takeover_arguments)
        other_nodes = set(reader._peers.statuses) - {reader.node_index}
        has_fit = await original(reader, keys)
        for upload, index, _ in keys:
            is_shard = index != upload.layout.geometry.sample_slice_index
            if is_shard and upload.layout.placement.get_owner(index) in other_nodes:
                cached_counts[index, reader.node_index] += 1
        return has_fit

    monkeypatch.setattr(TileReader, "cache_slices", cache_slices)
    # A node that loses etcd for a moment would have its shards cached by its successors instead.
    monkeypatch.setattr(NodeHealth, "_get_outage_reason", lambda health: None)
    if not has_memory:
        monkeypatch.setattr(SliceCache, "get_capacity", lambda cache, round_number: 1000)
    scenario, labels = run_scenario(0, tmp_path, OwnerLoss)
    if has_memory:
        assert scenario.standby_counts == [SITE_COUNT - 1] * len(STANDBY_BY_SHARD)
    # These counts omit slices that were cached while the owner's status was missing.
    assert bool(cached_counts) == has_memory
    assert cached_counts.keys() <= STANDBY_BY_SHARD.items()
    assert all(count <= SITE_COUNT for count in cached_counts.values())
    secret = bytes.fromhex(scenario.cluster.nodes[0].core.directory.secrets.cluster_secret)
    aggregator = Aggregator(SITE_COUNT, *SHAPE, settings=SETTINGS.aggregation, secret=secret)
    predictions = {index: create_predictions(index, 0) for index in range(SITE_COUNT)}
    assert labels.tobytes() == aggregator.combine_round(predictions).tobytes()


@pytest.mark.parametrize("node_count", [1, 2, 9])
def test_each_shard_has_one_standby_which_is_its_owners_successor(node_count):
    placement, nodes = Placement(create_first_membership(node_count)), set(range(node_count))
    plan = RoundPlan(Geometry(123, 1, 1, 16), placement, None, None)
    pairs = [(shard, node) for node in nodes for shard in list_standby_shards(plan, node)]
    assert sorted(pairs) == [
        (shard, placement.get_assignee(shard, nodes - {shard % node_count}))
        for shard in range(123 if node_count > 1 else 0)
    ]


def test_absent_owners_shards_rank_first_and_standby_shards_need_memory_for_all():
    geometry = Geometry(600, 1, 100, 16)
    plan = RoundPlan(geometry, Placement(create_first_membership(3)), None, None)
    size = geometry.sample_size + 4 * geometry.max_slice_size
    assert rank_slices(plan, 0, [0, 1, 2], size) == [6, 0, 3, 4, 2]
    assert rank_slices(plan, 0, [0, 1, 2], size - 1) == [6, 0, 3]
    assert rank_slices(plan, 0, [0, 2], size) == [6, 4, 0, 3, 2]


def test_remote_and_local_slices_are_cached_concurrently_only_if_all_fit():
    geometry = Geometry(600, 1, 100, 16)
    plan = RoundPlan(geometry, Placement(create_first_membership(3)), None, None)
    size, indices = geometry.sample_size + 4 * geometry.max_slice_size, [6, 4, 0, 3, 2]
    assert split_sequences(plan, 0, [0, 2], indices, size) == [[6, 0, 3], [4], [2]]
    assert split_sequences(plan, 0, [0, 2], indices, size - 1) == [indices, [], []]
