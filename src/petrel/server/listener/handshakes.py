"""The CPU time of TLS handshakes, which come before any client is known."""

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

    def release(self) -> None:
        self.add_cpu_time(-self.charged_seconds)
