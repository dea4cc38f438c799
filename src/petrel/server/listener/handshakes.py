"""The CPU time of TLS handshakes, which come before any client is known."""

import ssl
import time
from contextvars import ContextVar

from petrel.server.listener.token_bucket import TokenBucket

# For creating and closing the transport, and a first request. The handshake itself is timed:
# its cost depends on the key, OpenSSL and the group.
CONNECTION_SECONDS = 1e-3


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
