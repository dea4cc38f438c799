"""The linearizable reads by which every node notices an outage of etcd during a round's window.

A node that sends etcd nothing would report that there was no outage. But a read costs a message to
every voter, so the nodes take turns, and the first whose read stalls has all others read too.
"""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime

from petrel.etcd.store import MetadataStore
from petrel.protocol.errors import UnavailableError
from petrel.rpc.methods import Empty
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import spawn_task
from petrel.server.loops import TICK_SECONDS, sleep_until_tick
from petrel.server.methods.nodes import REPORT_STALL

MIN_SLOT_COUNT = 2
MAX_SMALL_CLUSTER_SIZE = 3
"""Up to this size, each node always reads in one of MIN_SLOT_COUNT ticks."""
# Above a read across regions, which takes two round trips.
MIN_STALL_SECONDS = 0.3
ALERT_SECONDS = 5.0
"""For how long all nodes read as in a small cluster, after a stall or a change of the peers."""


class QuorumProbe:
    """`get_time` is the agreed clock. A wrong one only makes the turns uneven."""

    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        is_window_active: Callable[[], bool],
        get_time: Callable[[], datetime],
    ) -> None:
        self._peers = peers
        self._store = store
        self._is_window_active = is_window_active
        self._get_time = get_time
        self._nodes: list[int] = []
        self._alerted_until = self._reported_at = -math.inf
        self._last_turn = 0
        self._read: asyncio.Task[None] | None = None

    async def run(self) -> None:
        self._peers.register_call(REPORT_STALL, self._handle_stall)
        while True:
            await sleep_until_tick()
            self.probe_if_due(time.monotonic())

    def probe_if_due(self, now: float) -> None:
        nodes, own_index = self._peers.list_operational_nodes(), self._peers.node_index
        if nodes != self._nodes:
            self._nodes, self._alerted_until = nodes, now + ALERT_SECONDS
        is_stalled = self._store.stall_seconds > MIN_STALL_SECONDS
        if is_stalled and now > self._reported_at + ALERT_SECONDS and self._is_window_active():
            self._reported_at = now
            if len(nodes) > MAX_SMALL_CLUSTER_SIZE:
                for node_index in nodes:
                    spawn_task(self._peers.call(node_index, REPORT_STALL, Empty()))
        is_rotating = len(nodes) > MAX_SMALL_CLUSTER_SIZE and now >= self._alerted_until
        slot = sum(index < own_index for index in nodes)
        tick = round(self._get_time().timestamp() / TICK_SECONDS)
        turn = (tick - slot) // (len(nodes) if is_rotating else MIN_SLOT_COUNT)
        if turn != self._last_turn:
            self._last_turn = turn
            self._start_read()

    async def _handle_stall(self, _: Empty) -> Empty:
        self._reported_at = time.monotonic()
        self._alerted_until = self._reported_at + ALERT_SECONDS
        self._start_read()
        return Empty()

    def _start_read(self) -> None:
        is_pending = self._read is not None and not self._read.done()
        is_recent = self._store.read_age_seconds < TICK_SECONDS
        if not is_pending and not is_recent and self._is_window_active():
            self._read = spawn_task(self._read_snapshot())

    async def _read_snapshot(self) -> None:
        with suppress(UnavailableError):
            await self._store.read_snapshot()
