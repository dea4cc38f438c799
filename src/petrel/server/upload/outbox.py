"""One queue of fragment writes per holder, so that one frame carries the writes of many uploads."""

import asyncio
from collections import defaultdict
from functools import partial

from petrel.protocol.errors import UnavailableError
from petrel.rpc.client import PeerClient, PeerTimeoutError
from petrel.server.group_queue import GroupLimits, GroupQueue
from petrel.server.methods.storage import WRITE_FRAGMENTS, WriteReply
from petrel.storage.fragment_log import RunWrite

# A holder with a late status is kept only while it replies, so its frames must be short.
FRAME_LIMITS = GroupLimits(
    interval_seconds=0.05, sufficient_bytes=2**19, max_group_bytes=2**20, max_running_bytes=2**23
)
# Each frame costs its holder a part of a sync, and only an upload's last one delays its receipt.
MAX_DEFERRAL_SECONDS = 0.5
# Waiting for a holder at this rate costs less than its rebuilds (journal/national-run.md).
MIN_HOLDER_BYTES_PER_SECOND = 40e6
# A dropped holder rebuilds its fragments from k times as many bytes, so a short lag is awaited.
LAG_TIMEOUT_SECONDS = 2.0

Outbox = GroupQueue[list[RunWrite], WriteReply]


class Outboxes(dict[int, Outbox]):
    """By node ID, created on first use."""

    def __init__(self, peers: PeerClient, max_deferred_bytes: int, worker_count: int) -> None:
        self._peers = peers
        self._max_deferred_bytes = max_deferred_bytes
        self._worker_count = worker_count
        self._running_frames = defaultdict[int, list[tuple[int, float]]](list)
        """By node ID, the size of each unanswered frame and the time at which it is overdue."""
        self._deferred_bytes = 0
        self._timer: asyncio.TimerHandle | None = None

    def schedule_writes(self, size: int, is_urgent: bool) -> None:
        """Follows the `defer_item` calls of a batch of `size` bytes.

        All queues start together, so that no holder seems to lag behind the others.
        """
        self._deferred_bytes += size
        if is_urgent or self._deferred_bytes >= self._max_deferred_bytes:
            self._start_writes()
        elif self._timer is None:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(MAX_DEFERRAL_SECONDS, self._start_writes)

    def is_overdue(self, node_index: int) -> bool:
        """Whether the holder is below MIN_HOLDER_BYTES_PER_SECOND, if all workers send it as much.

        In a burst, every worker's backlog is at the slowest holder, however fast that one is.
        """
        now = asyncio.get_running_loop().time()
        return any(overdue_at <= now for _, overdue_at in self._running_frames[node_index])

    def _start_writes(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._deferred_bytes = None, 0
        for outbox in self.values():
            outbox.start_items()

    def __missing__(self, node_index: int) -> Outbox:
        self[node_index] = GroupQueue(partial(self._send_writes, node_index), FRAME_LIMITS)
        return self[node_index]

    async def _send_writes(self, node_index: int, writes: list[list[RunWrite]]) -> WriteReply:
        request = [(run.name, run.offset, run.size) for runs in writes for run in runs]
        payload = [buffer for runs in writes for run in runs for buffer in run.buffers]
        frames, size = self._running_frames[node_index], sum(size for _, _, size in request)
        backlog_bytes = (size + sum(size for size, _ in frames)) * len(self) * self._worker_count
        timeout_seconds = LAG_TIMEOUT_SECONDS + backlog_bytes / MIN_HOLDER_BYTES_PER_SECOND
        frames.append(frame := (size, asyncio.get_running_loop().time() + timeout_seconds))
        try:
            return await self._peers.call(node_index, WRITE_FRAGMENTS, request, payload)
        except PeerTimeoutError:
            raise
        except UnavailableError:
            # A new connection reaches another worker, if the holder's has ended.
            return await self._peers.call(node_index, WRITE_FRAGMENTS, request, payload)
        finally:
            frames.remove(frame)
