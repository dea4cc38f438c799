"""The shards of an unfit or returned owner move to standbys, which cache them during the burst."""

import asyncio
from collections import Counter
from unittest.mock import Mock

import pytest

from petrel.aggregation import Aggregator
from petrel.metadata.cluster import migrations
from petrel.metadata.teachers.collusion_scans import find_active_round
from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.protocol.errors import UnavailableError
from petrel.rpc.client import PeerClient
from petrel.rpc.peers import Peers
from petrel.server.byte_workers.worker import ByteWorker, NodeView
from petrel.server.fragments.tiles import TileReader
from petrel.server.health import NodeHealth
from petrel.server.node_load import NodeLoad
from petrel.server.publishing import dispatch, job_scheduler
from petrel.server.publishing.round_jobs import RoundJobs
from petrel.server.upload.holders import select_omitted_holders
from tests.metadata.member_cluster import create_peer_certificates
from tests.server.test_peers import create_status
from tests.server.test_simulated_cluster import (
    MAX_VIRTUAL_SECONDS,
    SETTINGS,
    SHAPE,
    SITE_COUNT,
    create_predictions,
    run_scenario,
)
from tests.server.test_standby import STANDBY_BY_SHARD, OwnerLoss

UNFIT_NODE, NODES, SHARDS = 1, list(range(5)), range(20)
FIT_NODES = [node for node in NODES if node != UNFIT_NODE]
PLACEMENT = Placement(create_first_membership(len(NODES)), shard_count=len(SHARDS))
MOVED_SHARDS = PLACEMENT.list_shards(UNFIT_NODE, len(SHARDS))


class Burst(OwnerLoss):
    """Counts the cached rows of an open round, by node and shard."""

    async def run(self):
        async with asyncio.timeout(MAX_VIRTUAL_SECONDS), asyncio.TaskGroup() as group:
            tasks = self.cluster.start_nodes(group)
            await self.upload_all_sites_but_one()
            caches = [node.core.slice_cache for node in self.cluster.nodes]
            counts = {
                (index, shard): len(cache.get_offsets(1, shard))
                for index, cache in enumerate(caches)
                for shard in STANDBY_BY_SHARD
            }
            for task in tasks:
                task.cancel()
        return {pair: count for pair, count in counts.items() if count}


@pytest.mark.usefixtures("collect_simulated_nodes")
def test_only_assigned_shards_are_cached_while_uploads_wait(tmp_path, monkeypatch):
    def list_fit_nodes(peers):
        return FIT_NODES

    monkeypatch.setattr(NodeLoad, "has_upload_backlog", True)
    monkeypatch.setattr(NodeHealth, "_get_outage_reason", lambda health: None)
    monkeypatch.setattr(Peers, "list_fit_nodes", list_fit_nodes)
    _, counts = run_scenario(0, tmp_path, Burst)
    expected_pairs = [(0, 0), (STANDBY_BY_SHARD[UNFIT_NODE], UNFIT_NODE), (2, 2)]
    assert counts == dict.fromkeys(expected_pairs, SITE_COUNT - 1)


class OwnerReturn(OwnerLoss):
    """The owner misses the first uploads, and returns before the last two."""

    async def run(self):
        async with asyncio.timeout(MAX_VIRTUAL_SECONDS), asyncio.TaskGroup() as group:
            tasks = self.cluster.start_nodes(group)
            while not migrations.is_current(self.cluster.etcd.snapshot):
                await asyncio.sleep(1)
            await self.call_with_retries(self.enrol_sites)
            for site_index in range(SITE_COUNT):
                self.cluster.cut_off_nodes = {UNFIT_NODE} if site_index < SITE_COUNT - 2 else set()
                await asyncio.sleep(10)
                await self.upload_site(site_index)
            labels = await self.read_labels(1)
            while find_active_round(self.cluster.etcd.snapshot):
                await asyncio.sleep(1)
            for task in tasks:
                task.cancel()
        return labels


@pytest.mark.usefixtures("collect_simulated_nodes")
def test_owner_that_returns_in_a_burst_fetches_no_rows(tmp_path, monkeypatch):
    original, fetched_counts = TileReader._fetch_slices, Counter()

    async def fetch_slices(reader, memory, slices, *arguments, **options):
        keys = [key for key in slices.values() if key.slice_index == UNFIT_NODE]
        fetched_counts.update(reader.node_index for _ in keys)
        await original(reader, memory, slices, *arguments, **options)

    def get_outage_reason(health):
        peers = health._peers
        return "cut off" if peers.node_index in peers._cluster.cut_off_nodes else None

    monkeypatch.setattr(TileReader, "_fetch_slices", fetch_slices)
    monkeypatch.setattr(NodeLoad, "has_upload_backlog", True)
    monkeypatch.setattr(NodeHealth, "_get_outage_reason", get_outage_reason)
    scenario, labels = run_scenario(0, tmp_path, OwnerReturn)
    assert not fetched_counts[UNFIT_NODE] and fetched_counts[STANDBY_BY_SHARD[UNFIT_NODE]]
    secret = scenario.cluster.nodes[0].core.keyring.get_secret(1)
    aggregator = Aggregator(SITE_COUNT, *SHAPE, settings=SETTINGS.aggregation, secret=secret)
    predictions = {index: create_predictions(index, 0) for index in range(SITE_COUNT)}
    assert labels.tobytes() == aggregator.combine_round(predictions).tobytes()


def create_workspace(cached_shards=()):
    workspace = Mock(is_urgent=False, concurrent_shard_count=len(SHARDS), max_missing_row_count=5)
    workspace.plan.placement, workspace.plan.geometry.shard_count = PLACEMENT, len(SHARDS)
    workspace.has_inputs = workspace.has_most_inputs = cached_shards.__contains__
    workspace.closed.uploads, workspace.complete_holders = range(100), set(FIT_NODES)
    workspace.closed.round = Mock(number=1, state="published")
    return workspace


async def list_first_nodes(monkeypatch, fit_nodes, count_missing_rows, silent_nodes=()):
    """Return the node that each shard is first given to. There are 100 uploads."""
    monkeypatch.setattr(job_scheduler, "TAKEOVER_DELAY_SECONDS", 3600)
    monkeypatch.setattr(dispatch, "_estimate_decoding_seconds", lambda workspace: 0)
    has_finished = asyncio.Event()
    if not silent_nodes:
        monkeypatch.setattr(dispatch, "ROW_COUNTS_TIMEOUT_SECONDS", 3600)

    async def list_row_counts(node_index, method, request):
        assert request == (1, "published")
        if node_index in silent_nodes:
            await has_finished.wait()
        return [count_missing_rows(node_index, index) for index in SHARDS]

    async def run_job(node_index, shard_index):
        first_nodes.setdefault(shard_index, node_index)

    peers, first_nodes = Mock(call=list_row_counts, list_fit_nodes=lambda: fit_nodes), {}
    await dispatch.dispatch_shards(peers, NODES, create_workspace(), SHARDS, run_job)
    has_finished.set()
    return first_nodes


@pytest.mark.parametrize(
    ("is_owner_fit", "owner_count", "standby_count", "is_moved"),
    [
        pytest.param(False, 0, 0, True, id="unfit: both have them"),
        pytest.param(False, 100, 100, True, id="unfit: neither"),
        pytest.param(False, None, 100, True, id="unfit: silent owner"),
        pytest.param(False, 0, 100, False, id="unfit: only the owner"),
        pytest.param(True, 70, 0, True, id="returned: only the standby"),
        pytest.param(True, 70, 30, True, id="returned: the standby has more"),
        pytest.param(True, 30, 70, False, id="returned: the owner has more"),
        pytest.param(True, 5, 0, False, id="returned: the owner has caught up"),
        pytest.param(True, 100, 100, False, id="returned: neither"),
        pytest.param(True, None, 0, True, id="returned: silent owner"),
    ],
)
async def test_shard_goes_to_the_node_with_most_of_its_rows(
    monkeypatch, is_owner_fit, owner_count, standby_count, is_moved
):
    def count_missing_rows(node_index, shard_index):
        if node_index == UNFIT_NODE:
            return owner_count if shard_index in MOVED_SHARDS else 100
        return standby_count if node_index == PLACEMENT.get_standby(shard_index) else 100

    fit_nodes, silent_nodes = (
        NODES if is_owner_fit else FIT_NODES,
        [UNFIT_NODE] * (owner_count is None),
    )
    first_nodes = await list_first_nodes(monkeypatch, fit_nodes, count_missing_rows, silent_nodes)
    nodes = FIT_NODES if is_moved else NODES
    assert first_nodes == {index: PLACEMENT.get_assignee(index, nodes) for index in SHARDS}


async def test_each_shard_of_a_returned_owner_is_assigned_by_itself(monkeypatch):
    """One shard is cached by a node that is not its standby, and one by no node."""
    cached_shard, uncached_shard, *_ = MOVED_SHARDS
    expected = {index: PLACEMENT.get_assignee(index, FIT_NODES) for index in SHARDS}
    expected |= {cached_shard: 0, uncached_shard: UNFIT_NODE}
    assert PLACEMENT.get_standby(cached_shard) != 0

    def count_missing_rows(node_index, shard_index):
        return 70 if node_index == UNFIT_NODE else 100 * (node_index != expected[shard_index])

    assert await list_first_nodes(monkeypatch, NODES, count_missing_rows) == expected


async def test_nodes_without_the_rows_replace_the_only_one_that_has_them(monkeypatch):
    monkeypatch.setattr(dispatch, "_estimate_decoding_seconds", lambda workspace: 0)
    workspace = create_workspace()
    workspace.complete_holders = {0}

    async def list_row_counts(node_index, method, request):
        return [20 * (node_index != 0)] * len(SHARDS)

    async def run_job(node_index, shard_index):
        if node_index == 0:
            raise UnavailableError("a worker process of the node has ended")

    peers = Mock(call=list_row_counts, list_fit_nodes=lambda: NODES)
    results = await dispatch.dispatch_shards(peers, NODES, workspace, SHARDS, run_job)
    assert results.keys() == set(SHARDS)


async def test_unfit_node_repeats_no_shard_although_it_has_the_rows(monkeypatch):
    monkeypatch.setattr(dispatch, "_estimate_decoding_seconds", lambda workspace: 0)
    called_nodes = set()

    async def list_row_counts(node_index, method, request):
        return [0] * len(SHARDS)

    async def run_job(node_index, shard_index):
        called_nodes.add(node_index)

    peers = Mock(call=list_row_counts, list_fit_nodes=lambda: FIT_NODES)
    await dispatch.dispatch_shards(peers, NODES, create_workspace(), SHARDS, run_job)
    assert called_nodes == set(FIT_NODES)


def test_nodes_start_shards_without_a_request_only_if_they_have_the_inputs():
    def list_started_shards(node_index, cached_shards):
        peers = Mock(node_index=node_index, list_fit_nodes=lambda: FIT_NODES)
        return RoundJobs(peers, *[Mock()] * 6)._list_own_shards(create_workspace(cached_shards))

    shard_index = MOVED_SHARDS[0]
    standby = PLACEMENT.get_standby(shard_index)
    own_shards = PLACEMENT.list_shards(standby, len(SHARDS))
    assert list_started_shards(UNFIT_NODE, []) == []
    assert list_started_shards(UNFIT_NODE, [shard_index]) == [shard_index]
    assert list_started_shards(standby, []) == []
    assert list_started_shards(standby, own_shards) == own_shards
    assert list_started_shards(standby, SHARDS) == sorted([shard_index, *own_shards])


@pytest.mark.parametrize(
    ("node_count", "expected"), [(27, {UNFIT_NODE}), (9, {UNFIT_NODE}), (7, set()), (3, set())]
)
def test_running_uploads_drop_a_slow_holder_only_on_a_large_cluster(node_count, expected):
    statuses = [create_status(i, has_slow_cpu=i == UNFIT_NODE) for i in range(node_count)]
    assert select_omitted_holders(statuses, create_first_membership(node_count)) == expected


async def test_byte_worker_suspends_an_omitted_holder_until_its_view_changes(tmp_path):
    worker = Mock(_view=NodeView(), _peers=PeerClient(0, create_peer_certificates(tmp_path)))
    for omitted_holders in [frozenset([UNFIT_NODE]), frozenset()]:
        await ByteWorker.set_view(worker, NodeView(omitted_holders=omitted_holders))
        assert set(filter(worker._peers.is_suspended, NODES)) == omitted_holders
