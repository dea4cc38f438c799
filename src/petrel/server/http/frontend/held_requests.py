"""Long polls, which wait in the worker, so that the node keeps no state for them."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress

from cachetools import TTLCache

from petrel.server.http.frontend.messages import Answer, Hold, RequestHead, Response

# Timeouts are rounded up, so that the polls of an interval end in one shared request.
MAX_ROUNDING_FRACTION = 0.05
MAX_ROUNDING_SECONDS = 1.0
# The repetitions of those polls arrive within a round trip, and start in one shared request.
REPETITION_SECONDS = 0.5
MAX_EXPIRED_TARGET_COUNT = 256


class HeldRequests:
    def __init__(self) -> None:
        self._releases = defaultdict[str, asyncio.Event](asyncio.Event)
        """By topic. Each is set once."""
        self._release_count = self._confirmed_read_count = 0
        self._expired_targets: TTLCache[str, tuple[asyncio.Event, float]] = TTLCache(
            MAX_EXPIRED_TARGET_COUNT, REPETITION_SECONDS
        )
        """The release of each recently expired poll, and until when its repetitions wait."""

    def release_requests(self, topic: str, confirmed_read_count: int = 0) -> None:
        self._release_count += 1
        self._confirmed_read_count = confirmed_read_count
        if release := self._releases.pop(topic, None):
            release.set()

    async def fetch_response(
        self, head: RequestHead, forward_request: Callable[[RequestHead], Awaitable[Answer]]
    ) -> Response | None:
        """Forward `head`, and again after each Hold. Raises the ApiError of `forward_request`."""
        arrived_at = time.monotonic()
        if expired := self._expired_targets.get(head.target):
            await _wait_for_release(*expired)
        while True:
            release_count = self._release_count
            if not isinstance(answer := await forward_request(head), Hold):
                return answer
            step_seconds = min(MAX_ROUNDING_SECONDS, MAX_ROUNDING_FRACTION * answer.seconds)
            expires_at = arrived_at + answer.seconds
            expires_at += step_seconds and step_seconds - math.fmod(expires_at, step_seconds)
            # A release during the call may concern this answer.
            if release_count == self._release_count:
                release = self._releases[answer.topic]
                await _wait_for_release(release, expires_at)
                if not release.is_set():
                    answer = answer._replace(is_expired=True)
                    repeated_at = expires_at + min(step_seconds, REPETITION_SECONDS)
                    self._expired_targets[head.target] = release, repeated_at
            has_read = not answer.is_expired and answer.read_count < self._confirmed_read_count
            head = head._replace(hold=answer._replace(has_read=has_read))


async def _wait_for_release(release: asyncio.Event, timeout_at: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_at - time.monotonic()):
            await release.wait()
