"""Whether this node's data disk hangs. The other nodes then treat its data as a dead node's.

A timeout alone cannot tell: a burst, or a host that all nodes share, also delays a sync by seconds.
So the disk hangs only if it completes neither a probe nor a fragment write, while the disks of a
quorum of other nodes complete a probe (journal/bugs/hung-disks-stall-the-majority.md).
"""

import asyncio
import fcntl
import math
import os
import tempfile
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from io import FileIO
from pathlib import Path

import structlog

from petrel.protocol.errors import UnavailableError
from petrel.rpc.methods import Empty
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut, spawn_task
from petrel.server.methods.nodes import PROBE_DISK
from petrel.storage.disk import create_reader

# Intervals are counted instead of seconds, so that a pause of the node is not taken for a hang.
INTERVAL_SECONDS = 1.0
SUSPICION_INTERVAL_COUNT = 3
"""One more precedes the verdict. In 4 s, a disk of 150 MB/s syncs 16 workers' largest commits."""
EARLY_CHECK_SECONDS = 0.5
MAX_SILENCE_SECONDS = 10.0
"""By then the node has withdrawn, and the close counts that as a fault."""
HUNG_DISK_REASON = (
    "The node's disk hangs, so the other nodes do its work. It returns once the disk responds."
)

logger = structlog.get_logger()


class HungDiskMonitor:
    """`fetch_commit_time` returns the monotonic time of the node's last synced fragment write."""

    def __init__(
        self, peers: Peers, directory: Path, fetch_commit_time: Callable[[], Awaitable[float]]
    ) -> None:
        self.is_hung = False
        self._peers = peers
        self._directory = directory
        self._fetch_commit_time = fetch_commit_time
        self._file: FileIO | None = None
        self._probe: asyncio.Task[None] | None = None
        self._overtaken_probe: tuple[asyncio.Task[None] | None, float] = None, math.inf

    def get_silence_start(self) -> float:
        """Return the monotonic start of a pending probe that a quorum has overtaken, or inf."""
        probe, started_at = self._overtaken_probe
        is_recent = time.monotonic() < started_at + MAX_SILENCE_SECONDS
        return started_at if probe and not probe.done() and is_recent else math.inf

    async def handle_probe(self, _: Empty) -> Empty:
        if not (await asyncio.wait([self._start_probe()], timeout=PROBE_DISK.timeout_seconds))[0]:
            raise UnavailableError(f"no probe has ended in {PROBE_DISK.timeout_seconds} s")
        return Empty()

    async def check_disk(self) -> None:
        """Return once one probe has ended.

        A slow probe resets `is_hung` only if the other nodes cannot do without this one.
        """
        if len(self._peers.registry.node_list.voters) <= self._peers.quorum_size:
            self.is_hung = False  # The other nodes are no quorum.
            return
        probe, started_at = self._start_probe(), time.monotonic()
        if not self.is_hung:
            spawn_task(self._check_early(probe, started_at))
        if await _wait_for_intervals(probe, SUSPICION_INTERVAL_COUNT):
            if self.is_hung:
                logger.info("disk responds again")
            self.is_hung = False
            return
        while not self.is_hung:
            has_responsive_quorum = await self._probe_other_disks()
            if await _wait_for_intervals(probe, 1):
                return
            idle_seconds = time.monotonic() - max(started_at, await self._fetch_commit_time())
            is_idle = idle_seconds > SUSPICION_INTERVAL_COUNT * INTERVAL_SECONDS
            if has_responsive_quorum and is_idle and not probe.done():
                logger.warning("disk hangs", seconds=round(idle_seconds, 1))
                self.is_hung = True
        await asyncio.shield(probe)
        if not await self._probe_other_disks():
            logger.info("disk responds again")
            self.is_hung = False

    async def _check_early(self, probe: asyncio.Task[None], started_at: float) -> None:
        """A close cannot wait for the verdict to learn that sites may be waiting for this disk."""
        await asyncio.wait([probe], timeout=EARLY_CHECK_SECONDS)
        if not probe.done() and await self._probe_other_disks() and not probe.done():
            self._overtaken_probe = probe, started_at

    async def _probe_other_disks(self) -> bool:
        """Return whether a quorum of the other voters, none of them withdrawn, ends a probe."""
        peers = self._peers
        indices = {index for index, status in peers.statuses.items() if not status.has_hung_disk}
        indices &= peers.registry.node_list.voters - {peers.node_index}
        calls = FanOut({index: peers.call(index, PROBE_DISK, Empty()) for index in indices})
        return await calls.wait_until(lambda: len(calls.results) >= peers.quorum_size)

    def _start_probe(self) -> asyncio.Task[None]:
        """Concurrent callers share a probe, so a hung disk blocks one thread."""
        if self._probe is None or self._probe.done():
            self._probe = spawn_task(asyncio.to_thread(self._sync_probe_file))
        return self._probe

    def _sync_probe_file(self) -> None:
        """Overwrite one byte, and read it from the disk.

        An overwrite needs no journal commit, so it does not wait for other files' data.
        """
        with suppress(OSError):  # `LocalFragments.check_storage` reports errors.
            if self._file is None:
                self._file = tempfile.TemporaryFile(dir=self._directory, buffering=0)  # noqa: SIM115
            descriptor = self._file.fileno()
            fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)  # The previous read has set O_DIRECT.
            os.pwrite(descriptor, b"\0", 0)
            os.fdatasync(descriptor)
            create_reader(descriptor, bypass_cache=True)(1, 0)


async def _wait_for_intervals(probe: asyncio.Task[None], interval_count: int) -> bool:
    """Return whether `probe` has ended within `interval_count` intervals."""
    for _ in range(interval_count):
        if (await asyncio.wait([probe], timeout=INTERVAL_SECONDS))[0]:
            return True
    return False
