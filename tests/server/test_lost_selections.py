"""A scan's attempt ends as soon as a node with a selection is unreachable."""

import asyncio
from contextlib import contextmanager
from unittest.mock import Mock

import pytest

from petrel.protocol.errors import UnavailableError
from petrel.server.methods.collusion_scan import ScanKey
from petrel.server.publishing import scan_coordinator


class PendingSelection:
    """Node 1 has selected shard 0, and node 0 selects shard 1 once `may_finish` is set."""

    def __init__(self):
        self.reachable_nodes, self.may_finish = {0, 1, 2}, asyncio.Event()
        self.is_pending, self.has_ended = asyncio.Event(), asyncio.Event()
        self.progress = scan_coordinator._Progress(ScanKey(1, 6))

    async def call(self, node_index, method, request):
        pass

    def list_reachable_nodes(self):
        return self.reachable_nodes

    @contextmanager
    def subscribe(self, event):
        self._has_changed = event
        yield

    async def dispatch_shards(self, peers, nodes, workspace, shards, run_job):
        try:
            results = {0: await run_job(1, 0)}
            self.is_pending.set()
            await self.may_finish.wait()
            return results | {1: await run_job(0, 1)}
        finally:
            self.has_ended.set()

    async def lose_node(self, monkeypatch, node_index):
        """Return the task of the selection."""
        monkeypatch.setattr(scan_coordinator, "dispatch_shards", self.dispatch_shards)
        coordinator = scan_coordinator.ScanCoordinator(self, *[Mock()] * 5)
        workspace = Mock(**{"plan.geometry.shard_count": 2})
        selection = coordinator._select_images(workspace, Mock(), [0, 1, 2], self.progress)
        task = asyncio.create_task(selection)
        await self.is_pending.wait()
        self.reachable_nodes.remove(node_index)
        self._has_changed.set()
        return task


async def test_lost_selection_ends_the_attempt_while_other_shards_are_pending(monkeypatch):
    selection = PendingSelection()
    with pytest.raises(UnavailableError, match=r"nodes \[1\] have selections"):
        await (await selection.lose_node(monkeypatch, 1))
    await selection.has_ended.wait()
    assert selection.progress.failed_nodes == {1}


async def test_loss_of_a_node_without_a_selection_does_not_end_the_attempt(monkeypatch):
    selection = PendingSelection()
    task = await selection.lose_node(monkeypatch, 2)
    selection.may_finish.set()
    assert await task == {0: {1}, 1: {0}}
    assert selection.progress.failed_nodes == set()
