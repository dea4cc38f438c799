"""Telling the user that a call is waiting for an outage to end."""

import logging
import time

FIRST_REPORT_SECONDS = 3
REPORT_INTERVAL_SECONDS = 60

logger = logging.getLogger(__name__)


class OutageReporter:
    """Create it when a call starts, or last made progress."""

    def __init__(self) -> None:
        self._started_at = time.monotonic()
        self._next_report_at = self._started_at + FIRST_REPORT_SECONDS

    def report_failure(self, error: Exception) -> None:
        """Call it when every endpoint has failed, and the call goes on."""
        if (now := time.monotonic()) >= self._next_report_at:
            self._next_report_at = now + REPORT_INTERVAL_SECONDS
            logger.warning("Still retrying after %.0f s: %s", now - self._started_at, error)
