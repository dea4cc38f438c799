"""One log line per version on the downloads that this node served.

It counts requests. Each adds the file's whole size, also if it has a range or is abandoned.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime

import structlog

from petrel.protocol.messages import Manifest

IDLE_SECONDS = 2.0

logger = structlog.get_logger()


class DownloadLog:
    """Covers the newest version's downloads until none has run for IDLE_SECONDS."""

    def __init__(self) -> None:
        self._version = 0
        self._burst: _Burst | None = None

    @contextmanager
    def record_downloads(self, manifest: Manifest, site_count: int, size: int) -> Iterator[None]:
        if manifest.version > self._version:
            self._version, self._burst = manifest.version, _Burst(manifest)
        burst = self._burst
        if burst is None or burst.is_logged or manifest.version < self._version:
            yield
            return
        burst.start_downloads(site_count, size)
        try:
            yield
        finally:
            burst.end_downloads(site_count)


class _Burst:
    """Its times are seconds since `published_at`, and so include the offset of two clocks."""

    def __init__(self, manifest: Manifest) -> None:
        self.is_logged = False
        self._manifest = manifest
        self._site_count = self._active_count = self._byte_count = 0
        self._first_start_seconds = self._last_start_seconds = self._get_age_seconds()
        self._timer: asyncio.TimerHandle | None = None

    def start_downloads(self, site_count: int, size: int) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._last_start_seconds = self._get_age_seconds()
        self._site_count += site_count
        self._active_count += site_count
        self._byte_count += site_count * size

    def end_downloads(self, site_count: int) -> None:
        self._active_count -= site_count
        if not self._active_count:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(IDLE_SECONDS, self._write_line, self._get_age_seconds())

    def _get_age_seconds(self) -> float:
        return round((datetime.now(UTC) - self._manifest.published_at).total_seconds(), 3)

    def _write_line(self, end_seconds: float) -> None:
        self.is_logged = True
        logger.info(
            "teacher served",
            version=self._manifest.version,
            site_count=self._site_count,
            byte_count=self._byte_count,
            first_start_seconds=self._first_start_seconds,
            last_start_seconds=self._last_start_seconds,
            end_seconds=end_seconds,
        )
