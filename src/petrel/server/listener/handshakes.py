"""The CPU time of TLS handshakes, which come before any client is known."""

import ssl
import time
from contextvars import ContextVar

from petrel.server.listener.token_bucket import TokenBucket

# For handshakes that lead to no valid token. The others are refunded.
HANDSHAKE_CPU_FRACTION = 0.15
# Sites wait behind a flood of new connections, so a short one is served, not queued.
HANDSHAKE_BURST_SECONDS = 3.0
# Below this use of the event loop there is nothing to protect, and sites may just be slow.
IDLE_CPU_FRACTION = 0.6
IDLE_INTERVAL_SECONDS = 0.5
# For creating and closing the transport, and a first request. The handshake itself is timed:
# its cost depends on the key, OpenSSL and the group.
CONNECTION_SECONDS = 1e-3


class HandshakeBudget(TokenBucket):
    def __init__(self) -> None:
        super().__init__(HANDSHAKE_BURST_SECONDS, HANDSHAKE_CPU_FRACTION)
        self._thread_seconds = time.thread_time()
        self._checked_at = time.monotonic()

    def is_available(self) -> bool:
        """The time that the event loop's thread has had to spare is added to the budget."""
        now, thread_seconds = time.monotonic(), time.thread_time()
        if (elapsed_seconds := now - self._checked_at) > IDLE_INTERVAL_SECONDS:
            used_seconds = thread_seconds - self._thread_seconds
            self._checked_at, self._thread_seconds = now, thread_seconds
            spare_seconds = IDLE_CPU_FRACTION * elapsed_seconds - used_seconds
            self.charge(-max(0, spare_seconds))
        return self.get_level() > 0


class HandshakeCost:
    """What one connection has taken from `budget` before its first valid token."""

    def __init__(self, budget: TokenBucket) -> None:
        self.charged_seconds = 0.0
        self._budget = budget
        self.add_cpu_time(CONNECTION_SECONDS)

    def add_cpu_time(self, cpu_seconds: float) -> None:
        self._budget.charge(cpu_seconds)
        self.charged_seconds += cpu_seconds

    def refund(self) -> None:
        self.add_cpu_time(-self.charged_seconds)


CURRENT_HANDSHAKE = ContextVar[HandshakeCost]("current_handshake")
"""A transport's callbacks run in the context of the task that created it."""


class TimedSslObject(ssl.SSLObject):
    """The `sslobject_class` of the public port's TLS context."""

    def do_handshake(self) -> None:
        started_at = time.thread_time()
        try:
            super().do_handshake()
        finally:
            CURRENT_HANDSHAKE.get().add_cpu_time(time.thread_time() - started_at)
