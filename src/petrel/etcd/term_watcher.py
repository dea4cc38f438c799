"""Ending the requests that a lost leader will never answer, as soon as it has a successor.

A follower forwards a write to its leader, and never sends it again. Without this, the caller
would wait for its whole timeout.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress

from petrel.etcd.errors import EtcdError

SLOW_REQUEST_SECONDS = 0.7
"""No election starts sooner after the leader's last heartbeat."""
POLL_INTERVAL_SECONDS = 0.1


class TermWatcher:
    def __init__(self, fetch_term: Callable[[], Awaitable[int]]) -> None:
        self._fetch_term = fetch_term
        self._term: int | None = None
        self._slow_requests: dict[asyncio.Timeout, int] = {}
        """The term that was known when each began."""
        self._poller: asyncio.Task[None] | None = None

    def record_term(self, term: int) -> None:
        self._term = term
        for timeout, request_term in self._slow_requests.items():
            if request_term < term and not timeout.expired():
                timeout.reschedule(0)

    def close(self) -> None:
        if self._poller is not None:
            self._poller.cancel()

    @asynccontextmanager
    async def abort_after_election(self, method: str) -> AsyncIterator[None]:
        """Raise EtcdError if the block is slow and a later term has a leader."""
        try:
            async with asyncio.timeout(None) as timeout:
                timer = asyncio.get_running_loop().call_later(
                    SLOW_REQUEST_SECONDS, self._watch_request, timeout, self._term
                )
                try:
                    yield
                finally:
                    timer.cancel()
                    self._slow_requests.pop(timeout, None)
        except TimeoutError:
            raise EtcdError(f"etcd {method} was sent before the election of a leader") from None

    def _watch_request(self, timeout: asyncio.Timeout, term: int | None) -> None:
        if term is not None:
            self._slow_requests[timeout] = term
            if self._poller is None or self._poller.done():
                self._poller = asyncio.create_task(self._poll_term())

    async def _poll_term(self) -> None:
        while self._slow_requests:
            with suppress(EtcdError):
                self.record_term(await self._fetch_term())
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
