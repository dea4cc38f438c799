"""A call that waits for an outage to end: spacing its requests, and telling the user."""

import logging
import random
import time

FIRST_REPORT_SECONDS = 3
REPORT_INTERVAL_SECONDS = 60
IMMEDIATE_RETRY_COUNT = 3
"""Enough to leave a region that has lost the quorum."""
MIN_PAUSE_SECONDS = 0.2
MAX_PAUSE_SECONDS = 3.0
PAUSE_FRACTION = 0.5
"""Of the outage's duration so far."""

logger = logging.getLogger(__name__)


class OutageBackoff:
    """Limits a call's request rate over all endpoints, each of which also has its own backoff.

    Only a 5xx answer counts. An endpoint that gives none does no work for the request.
    """

    def __init__(self) -> None:
        self.retry_at = 0.0
        self._refusal_count = 0
        self._first_refusal_at: float | None = None

    def record_failure(self, status: int | None, requested_at: float) -> None:
        if status is None or status < 500:
            return
        self._refusal_count += 1
        self._first_refusal_at = self._first_refusal_at or time.monotonic()
        if self._refusal_count > IMMEDIATE_RETRY_COUNT:
            seconds = PAUSE_FRACTION * (requested_at - self._first_refusal_at)
            seconds = min(max(seconds, MIN_PAUSE_SECONDS), MAX_PAUSE_SECONDS)
            self.retry_at = requested_at + seconds * random.uniform(0.5, 1)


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
