"""Noticing that this node's disk is much slower than the others', and giving up etcd leadership.

Raft tolerates slow followers. A leader that waits for its disk delays every request, yet it may
still send enough heartbeats to stay the leader.
"""

import asyncio
import contextlib
import math
import os
import statistics
import time
from collections import deque
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import structlog

from petrel.etcd.client import EtcdError
from petrel.etcd.supervisor import messages
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.messages import SupervisorPeers
from petrel.etcd.supervisor.start_rules import get_quorum_size
from petrel.rpc.methods import Empty

PROBE_INTERVAL_SECONDS = 0.5
FAST_DISK_PROBE_INTERVAL_SECONDS = 2.0
SAMPLE_COUNT = 3
MIN_SLOW_SYNC_SECONDS = 0.15
# A burst slows every disk, and moving the leadership would then only drop proposals.
MIN_SLOWDOWN_FACTOR = 4
HANG_TIMEOUT_SECONDS = 15
# etcd gives a request up after 7 s, and a commit can need two syncs.
MAX_USABLE_SYNC_SECONDS = 3

logger = structlog.get_logger()


class ProbeTimes(NamedTuple):
    sync_seconds: float
    longest_call_seconds: float
    """Of `open`, `write` and the sync. A sum would count a busy node's wait for the GIL thrice.

    It is only compared with the peers', because a burst can delay writes on every node.
    """


def find_faster_node(
    node_count: int, own_seconds: float, peer_seconds: Mapping[int, float]
) -> int | None:
    """Return the peer with the fastest disk, if a whole quorum is much faster than this node."""
    faster_indices = [
        index
        for index, seconds in peer_seconds.items()
        if own_seconds > max(MIN_SLOW_SYNC_SECONDS, MIN_SLOWDOWN_FACTOR * seconds)
    ]
    if len(faster_indices) < get_quorum_size(node_count):
        return None
    return min(faster_indices, key=peer_seconds.__getitem__)


class SlowDiskDetector:
    def __init__(self, probe_path: Path, peers: SupervisorPeers) -> None:
        self.is_slow = False
        self._probe_path = probe_path
        self._peers = peers
        self._samples = deque([ProbeTimes(0, 0)] * SAMPLE_COUNT, maxlen=SAMPLE_COUNT)
        self._probe_deadline = math.inf

    def describe_failure(self) -> str | None:
        """Return why no quorum can count on this disk, if that is so."""
        if time.monotonic() > self._probe_deadline:
            return f"a sync has not finished in {HANG_TIMEOUT_SECONDS} s"
        sync_seconds = min(sample.sync_seconds for sample in self._samples)
        if sync_seconds > MAX_USABLE_SYNC_SECONDS and self._peers.other_indices:
            return f"each sync takes over {MAX_USABLE_SYNC_SECONDS} s"
        return None

    def get_sync_seconds(self) -> float:
        """Return the typical duration of a recent probe's longest system call."""
        return statistics.median(sample.longest_call_seconds for sample in self._samples)

    async def run(self, admin: EtcdAdmin) -> None:
        """`admin` is the local member."""
        peers = self._peers
        while True:
            while not peers.other_indices:
                await peers.registry.wait_for_change(peers.registry.node_list)
            is_fast = all(s.longest_call_seconds <= MIN_SLOW_SYNC_SECONDS for s in self._samples)
            await asyncio.sleep(
                FAST_DISK_PROBE_INTERVAL_SECONDS if is_fast else PROBE_INTERVAL_SECONDS
            )
            self._probe_deadline = time.monotonic() + HANG_TIMEOUT_SECONDS
            try:
                with contextlib.suppress(OSError):
                    self._samples.append(await asyncio.to_thread(self._time_sync))
            finally:
                self._probe_deadline = math.inf
            own_seconds, statuses = self.get_sync_seconds(), {}
            if own_seconds > MIN_SLOW_SYNC_SECONDS:
                statuses = await peers.collect_replies(
                    peers.other_indices, messages.GET_STATUS, Empty()
                )
            peer_seconds = {i: s.sync_seconds for i, s in statuses.items() if s.is_serving}
            faster_index = find_faster_node(peers.node_count, own_seconds, peer_seconds)
            if faster_index is not None and not self.is_slow:
                logger.warning("slow disk", sync_seconds=round(own_seconds, 3))
            self.is_slow = faster_index is not None
            if faster_index is not None:
                with contextlib.suppress(EtcdError):
                    await admin.transfer_leadership(faster_index)

    async def measure_sync_seconds(self) -> float:
        """Raises OSError."""
        return (await asyncio.to_thread(self._time_sync)).sync_seconds

    def _time_sync(self) -> ProbeTimes:
        """A frozen file system blocks `open` or `write`, and the sync after its thaw is fast."""
        started_at = time.monotonic()
        descriptor = os.open(self._probe_path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            opened_at = time.monotonic()
            os.write(descriptor, b"\0")
            written_at = time.monotonic()
            os.fdatasync(descriptor)
            sync_seconds = time.monotonic() - written_at
        finally:
            os.close(descriptor)
        longest_seconds = max(opened_at - started_at, written_at - opened_at, sync_seconds)
        return ProbeTimes(sync_seconds, longest_seconds)
