"""Deciding that this node gets much less CPU time than a quorum of its peers.

The verdict only moves work to them. journal/slow-cpus.md explains the thresholds.
"""

import math
from collections.abc import Collection

from petrel.rpc.methods import CpuSupply, NodeStatus
from petrel.server.cpu_meter import CpuUsage

MIN_SLOWDOWN_FACTOR = 2
MIN_LOADED_FRACTION = 0.5
"""Of the available cores. A node that uses this much during a round is short of them."""
MIN_PEER_FRACTION = 0.25
"""Of a peer's cores. If competitors leave no node an idle core, the figures show only demand."""
LOADED_CONFIRMATION_SECONDS = 1.0
IDLE_CONFIRMATION_SECONDS = 4.0
MIN_HOLD_SECONDS = 60
DOWNLOAD_HOLD_SECONDS = 30
"""From the end of a round's publication."""
MAX_HOLD_SECONDS = 900
NODES_PER_SLOW_NODE = 6
TIE_SECONDS = 5
"""Verdicts that begin this close together may not have seen each other's statuses."""


class SlowCpuDetector:
    """Pure state. A relieved node may look healthy, so the verdict holds until the round's end.

    It also outlasts an outage. While the others need the node, `Peers.list_fit_nodes` includes it.
    """

    def __init__(self, node_index: int, core_count: int) -> None:
        self.is_slow = False
        self.peer_cores = 0.0
        """The available cores that a quorum of the peers has at least, or 0 without one."""
        self._node_index = node_index
        self._core_count = core_count
        self._short_since = math.inf
        self._confirmed_at = -math.inf
        self._held_until = -math.inf
        self._started_at = -math.inf
        self._earlier_nodes: set[int] = set()
        """The peers that had the verdict when this node's began, at `_started_at`."""

    def update_state(
        self,
        own: CpuSupply,
        usage: CpuUsage,
        peers: Collection[NodeStatus],
        voter_count: int,
        is_round_active: bool,
        now: float,
    ) -> None:
        """`peers` has the other voters that can do this node's work."""
        quorum_size, available = voter_count // 2 + 1, usage.available_cores
        fit_peers = [status for status in peers if status.is_fit]
        # Nodes that draw on the same CPUs cannot relieve each other.
        cores = sorted(
            cpu.available_cores
            for cpu in (status.cpu for status in fit_peers)
            if cpu.pool_id != own.pool_id
            and cpu.available_cores >= MIN_PEER_FRACTION * cpu.core_count
        )
        self.peer_cores = cores[-quorum_size] if len(cores) >= quorum_size else 0
        is_loaded = is_round_active and usage.used_cores >= MIN_LOADED_FRACTION * available
        # A smaller machine that has its own cores is slow only once it needs more.
        is_short = is_loaded or MIN_SLOWDOWN_FACTOR * available < self._core_count
        is_short &= MIN_SLOWDOWN_FACTOR * available < self.peer_cores
        self._short_since = min(self._short_since, now) if is_short else math.inf
        delay_seconds = LOADED_CONFIRMATION_SECONDS if is_loaded else IDLE_CONFIRMATION_SECONDS
        if is_confirmed := now >= self._short_since + delay_seconds:
            self._confirmed_at, self._held_until = now, now + MIN_HOLD_SECONDS
        elif self.is_slow and is_round_active:
            held_until = min(now + DOWNLOAD_HOLD_SECONDS, self._confirmed_at + MAX_HOLD_SECONDS)
            self._held_until = max(self._held_until, held_until)
        slow_nodes = {status.node_index for status in peers if status.has_slow_cpu}
        if not self.is_slow:
            self._started_at, self._earlier_nodes = now, slow_nodes
        max_slow_count = max(1, voter_count // NODES_PER_SLOW_NODE)
        self.is_slow = (
            is_confirmed or (self.is_slow and now < self._held_until)
        ) and self._count_preceding_verdicts(slow_nodes, now) < max_slow_count

    def _count_preceding_verdicts(self, slow_nodes: set[int], now: float) -> int:
        """The lower index wins a tie. An older verdict never yields, as each move costs data."""
        if now >= self._started_at + TIE_SECONDS:
            return 0
        return sum(node in self._earlier_nodes or node < self._node_index for node in slow_nodes)
