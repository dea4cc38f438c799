"""The large files that one worker is sending, and ending some early if its node is behind.

A client that sends MOVABLE_HEADER continues an incomplete response on another node, with a range.
The kernel still delivers what it has accepted, so nothing but a part of a TLS record is repeated.
"""

import asyncio
import statistics
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Protocol

from petrel.protocol.errors import ApiError
from petrel.rpc.tasks import spawn_task
from petrel.server.http.frontend.send_window import SendWindow

MIN_DOWNLOAD_COUNT = 8
"""Fewer downloads have no send window. None moves while fewer clients wait for the node."""
MIN_SIZE = 2**19
"""Smaller responses do not count, and a smaller remainder does not move."""
MIN_SENT_BYTES = 2**16
"""Before a move. A client takes a response that ends before the file's first byte as a failure."""
MEASUREMENT_SECONDS = 0.5
SETTLING_SECONDS = 0.9
"""The first measurement after a download's start, or after a move, finds too low a rate."""


class BacklogReporter(Protocol):
    """The method of `DownloadBalancer` that a worker calls."""

    async def report_backlog(self, seconds: float, can_move: bool) -> float: ...


class _Download:
    def __init__(
        self, window: SendWindow, size: int, move: Callable[[], None] | None, client: str | None
    ) -> None:
        self.move = move
        self.client = client or self
        self.is_receiver_limited = False
        """Whether the client's reads limited the rate for most of the last measurement."""
        self.started_at = self._measured_at = time.monotonic()
        self.sent_bytes, self.remaining_bytes = 0, size
        self._window = window
        self._byte_count = window.count_acknowledged_bytes()
        self._limited_seconds = window.get_receiver_limited_seconds()

    def estimate_remaining_seconds(self) -> float:
        """Assume the higher of the rates since the start and since the previous call."""
        now, byte_count = time.monotonic(), self._window.count_acknowledged_bytes()
        new_bytes, seconds = byte_count - self._byte_count, now - self._measured_at
        self._byte_count, self._measured_at = byte_count, now
        limited_seconds = self._window.get_receiver_limited_seconds()
        self.is_receiver_limited = limited_seconds - self._limited_seconds > seconds / 2
        self._limited_seconds = limited_seconds
        self.sent_bytes += new_bytes
        self.remaining_bytes = max(0, self.remaining_bytes - new_bytes)
        mean_rate = self.sent_bytes / max(now - self.started_at, 1e-3)
        return self.remaining_bytes / max(mean_rate, new_bytes / max(seconds, 1e-3), 1)

    def can_move(self) -> bool:
        is_settled = time.monotonic() >= self.started_at + SETTLING_SECONDS
        is_in_progress = self.sent_bytes >= MIN_SENT_BYTES and self.remaining_bytes >= MIN_SIZE
        is_movable = self.move is not None and not self.is_receiver_limited
        return is_movable and is_settled and is_in_progress


class Downloads:
    def __init__(self, balancer: BacklogReporter) -> None:
        self._balancer = balancer
        self._downloads: set[_Download] = set()
        self._monitor: asyncio.Task[None] | None = None
        self._next_move_at = 0.0

    @contextmanager
    def register_download(
        self,
        window: SendWindow,
        size: int,
        move: Callable[[], None] | None,
        client: str | None = None,
    ) -> Iterator[Callable[[], None]]:
        """Yield the function to call before each write. `move` ends the response, if permitted."""
        download = _Download(window, size, move, client)
        if size >= MIN_SIZE:
            self._downloads.add(download)
        if self._is_contended and (self._monitor is None or self._monitor.done()):
            self._monitor = spawn_task(self._monitor_downloads())
        try:
            yield lambda: window.update_limit() if self._is_contended else window.remove_limit()
        finally:
            self._downloads.discard(download)
            window.remove_limit()

    @property
    def _is_contended(self) -> bool:
        return len(self._downloads) >= MIN_DOWNLOAD_COUNT

    async def _monitor_downloads(self) -> None:
        while self._is_contended:
            await asyncio.sleep(MEASUREMENT_SECONDS)
            with suppress(ApiError):
                await self._balance_downloads()

    async def _balance_downloads(self) -> None:
        """Each client counts once, so the median ignores the few that have a slow link.

        A download that waits for its reader is no backlog of the node, and a move cannot help it.
        """
        estimates = {each: each.estimate_remaining_seconds() for each in self._downloads}
        waiting = [each for each in estimates if not each.is_receiver_limited]
        seconds = {each.client: estimates[each] for each in waiting}.values()
        can_move = len(seconds) >= MIN_DOWNLOAD_COUNT and time.monotonic() >= self._next_move_at
        fraction = await self._balancer.report_backlog(
            statistics.median(seconds or [0]), can_move and bool(self._list_movable_downloads())
        )
        for download in self._list_movable_downloads()[: round(fraction * len(waiting))]:
            assert download.move is not None
            download.move()
            self._next_move_at = time.monotonic() + SETTLING_SECONDS

    def _list_movable_downloads(self) -> list[_Download]:
        """Those that are ahead come first. Their faster links can make up for the pause."""
        movable = filter(_Download.can_move, self._downloads)
        return sorted(movable, key=lambda each: each.remaining_bytes)
