"""Stopping a running member that a recovery has left behind.

A node that was declared lost may only have been cut off. Its member then has an earlier etcd
cluster ID, so it reaches no other, and only its next start compares its log with the cluster's.
"""

import asyncio
import random
import time
from contextlib import suppress

import structlog

from petrel.etcd.supervisor import messages
from petrel.etcd.supervisor.branches import is_branch
from petrel.etcd.supervisor.messages import SupervisorPeers
from petrel.placement.membership import get_fault_tolerance
from petrel.rpc.methods import Empty

# Longer than an election, and shorter than any outage in which an operator declares a node lost.
MAX_LEADERLESS_SECONDS = 5.0
CHECK_INTERVAL_SECONDS = 10.0

logger = structlog.get_logger()


class TimelineGuard:
    """`timeline` is the one in which the member started."""

    def __init__(self, timeline: tuple[int, str], peers: SupervisorPeers) -> None:
        self._timeline = timeline
        self._peers = peers
        self._has_leader = False
        self._confirmed_at = time.monotonic()
        self._needs_confirmation = asyncio.Event()

    @property
    def is_confirmed(self) -> bool:
        """False after a time without a leader, until f other nodes report the same timeline."""
        return time.monotonic() < self._confirmed_at + MAX_LEADERLESS_SECONDS

    def record_probe(self, has_leader: bool) -> None:
        self._has_leader = has_leader
        if has_leader and self.is_confirmed:
            self._confirmed_at = time.monotonic()
        elif has_leader:
            self._needs_confirmation.set()

    async def wait_for_newer_timeline(self) -> None:
        """Return once a serving node reports a timeline that began without this member."""
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(CHECK_INTERVAL_SECONDS):
                    await self._needs_confirmation.wait()
            self._needs_confirmation.clear()
            node_indices = self._peers.other_indices
            if self.is_confirmed or not self._has_leader:
                node_indices = random.sample(node_indices, min(1, len(node_indices)))
            if await self._compare_timelines(node_indices):
                return

    async def _compare_timelines(self, node_indices: list[int]) -> bool:
        """Return whether a node serves a newer timeline. Any f others include one that knows it."""
        had_leader = self._has_leader
        missing_count = get_fault_tolerance(self._peers.node_count)
        async with self._peers.stream_replies(
            node_indices, messages.GET_STATUS, Empty()
        ) as replies:
            async for node_index, status in replies:
                is_newer = status.is_serving and status.timeline > self._timeline
                if is_newer and await self._has_current_history(node_index):
                    logger.warning("etcd timeline outdated", newer_node_index=node_index)
                    return True
                missing_count -= status.timeline == self._timeline
                if missing_count <= 0:
                    break
        if had_leader and missing_count <= 0:
            self._confirmed_at = time.monotonic()
        return False

    async def _has_current_history(self, node_index: int) -> bool:
        history = await self._peers.send_request(node_index, messages.GET_HISTORY, Empty())
        return history is not None and not is_branch(history, self._peers.registry.node_list)
