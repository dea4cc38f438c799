"""Findings go to fit nodes, and idle standbys relieve a slow owner."""

import asyncio
from collections import Counter
from functools import partial
from unittest.mock import Mock

import pytest

from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.protocol.errors import UnavailableError
from petrel.server.fragments.tiles import select_complete_holders
from petrel.server.publishing import dispatch, job_scheduler
from petrel.server.publishing.publisher import Publisher
from petrel.server.publishing.round_jobs import RoundJobs
from petrel.server.publishing.workspace import RoundWorkspace

NODES, FINDINGS, SLOW_NODE = list(range(5)), range(20), 3
PLACEMENT = Placement(create_first_membership(len(NODES))).findings


@pytest.fixture(autouse=True)
def disable_takeovers(monkeypatch):
    """Only a standby can then relieve an owner."""
    monkeypatch.setattr(job_scheduler, "TAKEOVER_DELAY_SECONDS", 3600)


def create_workspace(core_count, holders=NODES):
    """Half of the uploads are on `holders`, and the others on every node."""
    workspace = Mock(finding_placement=PLACEMENT, is_urgent=True, **{"closed.uploads": range(20)})
    workspace.complete_holders = select_complete_holders(Counter([tuple(holders), tuple(NODES)]))
    workspace.select_finding_nodes = partial(RoundWorkspace.select_finding_nodes, workspace)
    workspace.budget.core_count, workspace.plan.geometry.finding_count = core_count, len(FINDINGS)
    return workspace


async def collect_analyses(fit_nodes, core_count, stalled_node=None, holders=NODES):
    """Return the node that supplied each finding, and the (node, finding) pairs of all calls."""
    calls = []

    async def call(node_index, method, request):
        calls.append((node_index, request.finding_index))
        await (asyncio.Future() if node_index == stalled_node else asyncio.sleep(0))

    peers = Mock(call=call, list_fit_nodes=lambda: fit_nodes, list_operational_nodes=lambda: NODES)
    publisher = Publisher(Mock(), peers, *[Mock()] * 8)
    async with asyncio.timeout(60):
        workspace = create_workspace(core_count, holders)
        sources, _ = await publisher._collect_analyses(workspace, 1, {})
    return [source.node_index for source in sources], calls


@pytest.mark.parametrize("core_count", [1, 4])
async def test_standbys_take_the_waiting_and_running_findings_of_a_slow_owner(core_count):
    nodes, calls = await collect_analyses(NODES, core_count, SLOW_NODE)
    slow_findings = PLACEMENT.list_shards(SLOW_NODE, len(FINDINGS))
    assert [nodes[i] for i in slow_findings] == list(map(PLACEMENT.get_standby, slow_findings))
    assert sum(node == SLOW_NODE for node, _ in calls) == core_count


async def test_results_that_exist_already_are_not_computed_again(monkeypatch):
    monkeypatch.setattr(dispatch, "STANDBY_DELAY_SECONDS", 3600)

    async def run_job(node_index, index):
        calls.append((node_index, index))
        for _ in range(10 * node_index):
            await asyncio.sleep(0)

    calls = []
    await dispatch.dispatch_findings(NODES, create_workspace(2), FINDINGS, 2, run_job)
    assert sorted(calls) == sorted((PLACEMENT.get_owner(index), index) for index in FINDINGS)


async def test_nodes_that_lack_samples_replace_the_only_one_that_has_them():
    holder = PLACEMENT.get_owner(0)
    workspace = create_workspace(1, holders=[holder])
    workspace.plan.geometry.finding_count = 1

    async def run_job(node_index, index):
        if node_index == holder:
            raise UnavailableError("a worker process of the node has ended")
        return node_index

    assert workspace.select_finding_nodes(NODES) == [holder]
    assert (await dispatch.dispatch_findings(NODES, workspace, [0], 1, run_job))[0] != holder


def test_node_that_lacks_samples_keeps_findings_whose_standbys_lack_them_too():
    assert create_workspace(4, holders=[0, 1, 2]).select_finding_nodes(NODES) == NODES


@pytest.mark.parametrize("is_fit", [False, True])
async def test_node_that_is_unfit_or_lacks_samples_is_sent_no_finding_and_starts_none(is_fit):
    other_nodes = [node for node in NODES if node != SLOW_NODE]
    fit_nodes, holders = (NODES, other_nodes) if is_fit else (other_nodes, NODES)
    _, calls = await collect_analyses(fit_nodes, 4, holders=holders)
    assert {node for node, _ in calls} == set(other_nodes)

    own_findings = {}
    for node in NODES:
        jobs = RoundJobs(Mock(node_index=node, list_fit_nodes=lambda: fit_nodes), *[Mock()] * 6)
        requests = jobs.list_own_analyses(create_workspace(4, holders), 1)
        own_findings[node] = [request.finding_index for request in requests]
    assert own_findings[SLOW_NODE] == []
    assert sorted(index for indices in own_findings.values() for index in indices) == list(FINDINGS)
