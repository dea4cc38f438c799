"""The shards of an unfit owner move to their standbys, which cache them during the burst."""

import asyncio
from unittest.mock import Mock

import pytest

from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.rpc.client import PeerClient
from petrel.rpc.peers import Peers
from petrel.server.byte_workers.worker import ByteWorker, NodeView
from petrel.server.health import NodeHealth
from petrel.server.node_load import NodeLoad
from petrel.server.publishing import dispatch, job_scheduler
from petrel.server.publishing.round_jobs import RoundJobs
from petrel.server.upload.holders import select_omitted_holders
from tests.metadata.member_cluster import create_peer_certificates
from tests.server.test_peers import create_status
from tests.server.test_simulated_cluster import MAX_VIRTUAL_SECONDS, SITE_COUNT, run_scenario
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


def create_workspace(cached_shards=()):
    workspace = Mock(is_urgent=False, concurrent_shard_count=len(SHARDS))
    workspace.plan.placement, workspace.plan.geometry.shard_count = PLACEMENT, len(SHARDS)
    workspace.has_inputs = workspace.has_most_inputs = cached_shards.__contains__
    return workspace


@pytest.mark.parametrize(
    ("owner_shards", "standby_shards", "is_moved"),
    [
        (MOVED_SHARDS, MOVED_SHARDS, True),
        ([], [], True),
        (None, [], True),
        (MOVED_SHARDS, [], False),
    ],
    ids=["both-have-them", "neither", "silent-owner", "only-the-owner"],
)
async def test_unfit_owner_gets_its_shards_only_if_no_standby_has_cached_them(
    monkeypatch, owner_shards, standby_shards, is_moved
):
    monkeypatch.setattr(job_scheduler, "TAKEOVER_DELAY_SECONDS", 3600)
    monkeypatch.setattr(dispatch, "_estimate_decoding_seconds", lambda workspace: 0)
    has_finished = asyncio.Event()
    if owner_shards is not None:
        monkeypatch.setattr(dispatch, "CACHED_SHARDS_TIMEOUT_SECONDS", 3600)

    async def list_cached_shards(node_index, method, round_number):
        if node_index == UNFIT_NODE and owner_shards is None:
            await has_finished.wait()
        return (owner_shards if node_index == UNFIT_NODE else standby_shards) or []

    async def run_job(node_index, shard_index):
        first_nodes.setdefault(shard_index, node_index)

    peers, first_nodes = Mock(call=list_cached_shards, list_fit_nodes=lambda: FIT_NODES), {}
    await dispatch.dispatch_shards(peers, NODES, create_workspace(), SHARDS, run_job)
    has_finished.set()
    nodes = FIT_NODES if is_moved else NODES
    assert first_nodes == {index: PLACEMENT.get_assignee(index, nodes) for index in SHARDS}


def test_nodes_start_moved_shards_without_a_request_only_if_they_have_the_inputs():
    def list_started_shards(node_index, cached_shards):
        peers = Mock(node_index=node_index, list_fit_nodes=lambda: FIT_NODES)
        return RoundJobs(peers, *[Mock()] * 6)._list_own_shards(create_workspace(cached_shards))

    shard_index = MOVED_SHARDS[0]
    standby = PLACEMENT.get_standby(shard_index)
    own_shards = PLACEMENT.list_shards(standby, len(SHARDS))
    assert list_started_shards(UNFIT_NODE, []) == []
    assert list_started_shards(UNFIT_NODE, [shard_index]) == [shard_index]
    assert list_started_shards(standby, []) == own_shards
    assert list_started_shards(standby, [shard_index]) == sorted([shard_index, *own_shards])


@pytest.mark.parametrize(("node_count", "expected"), [(27, {UNFIT_NODE}), (9, set()), (3, set())])
def test_running_uploads_drop_a_slow_holder_only_on_a_large_cluster(node_count, expected):
    statuses = [create_status(i, has_slow_cpu=i == UNFIT_NODE) for i in range(node_count)]
    assert select_omitted_holders(statuses, create_first_membership(node_count)) == expected


async def test_byte_worker_suspends_an_omitted_holder_until_its_view_changes(tmp_path):
    worker = Mock(_view=NodeView(), _peers=PeerClient(0, create_peer_certificates(tmp_path)))
    for omitted_holders in [frozenset([UNFIT_NODE]), frozenset()]:
        await ByteWorker.set_view(worker, NodeView(omitted_holders=omitted_holders))
        assert set(filter(worker._peers.is_suspended, NODES)) == omitted_holders
