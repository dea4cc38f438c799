"""The TLS connections of one worker, and which of them gives way when a bound is reached."""

import time
from collections import Counter
from collections.abc import Callable
from typing import Protocol

from petrel.server.listener.cpu_accounts import CpuScheduler
from petrel.server.listener.pools import Evictable, FairPool
from petrel.server.listener.token_bucket import TokenBucket

ANONYMOUS = ""

# Handshakes that lead to no valid token get this much of a busy event loop.
HANDSHAKE_CPU_FRACTION = 0.15
# Sites wait behind a flood of new connections, so a short one is served, not queued.
HANDSHAKE_BURST_SECONDS = 1.5
# Each holds up to 128 KiB. If all stall, their eviction still admits 340 handshakes per second.
MIN_ANONYMOUS_LIMIT = 1024
# Beyond that limit, these slots admit the hosts that have few anonymous connections.
ANONYMOUS_RESERVE_COUNT = 128
MAX_RESERVE_COUNT_PER_HOST = 4
# Two round trips of a slow link. A younger connection is never evicted for a new one.
AUTHENTICATION_GRACE_SECONDS = 3.0
# An upload or download, and a liveness probe or a retry.
RESERVED_COUNT_PER_CLIENT = 2
SHARED_COUNT = 64
# A connection that moves bulk data buffers up to 1 MiB.
RESERVED_BULK_COUNT_PER_CLIENT = 1
SHARED_BULK_COUNT = 16


class Registered(Evictable, Protocol):
    expires_at: float
    source_host: str

    def abort(self) -> None:
        """Close the connection, and call `remove_connection` before returning."""


class ConnectionRegistry:
    """`count_own_sites` returns this worker's part of the enrolled sites."""

    def __init__(self, scheduler: CpuScheduler, count_own_sites: Callable[[], int]) -> None:
        self.scheduler = scheduler
        self._count_own_sites = count_own_sites
        self.handshake_time = TokenBucket(HANDSHAKE_BURST_SECONDS, HANDSHAKE_CPU_FRACTION)
        self.connections: set[Registered] = set()
        self._anonymous_since: dict[Registered, float] = {}
        self._anonymous_host_counts = Counter[str]()
        self._authenticated = FairPool[Registered](RESERVED_COUNT_PER_CLIENT, SHARED_COUNT)
        self._bulk = FairPool[Registered](RESERVED_BULK_COUNT_PER_CLIENT, SHARED_BULK_COUNT)

    @property
    def bulk_count(self) -> int:
        return len(self._bulk)

    def add_connection(self, connection: Registered) -> None:
        self.connections.add(connection)
        self.assign_client(connection, ANONYMOUS)

    def remove_connection(self, connection: Registered) -> None:
        """Idempotent."""
        self.connections.discard(connection)
        self._discard_anonymous(connection)
        self._authenticated.discard_member(connection)
        self._bulk.discard_member(connection)

    def assign_client(self, connection: Registered, client: str) -> None:
        """A reverse proxy reuses connections, so each belongs to its latest request's client."""
        if connection not in self.connections:
            return
        if connection in self._bulk:
            self.require_bulk_slot(connection, client)
        if client == ANONYMOUS:
            self._authenticated.discard_member(connection)
            self._add_anonymous(connection)
        else:
            self._discard_anonymous(connection)
            if evicted := self._authenticated.add_member(client, connection):
                evicted.abort()

    def require_bulk_slot(self, connection: Registered, client: str) -> None:
        if connection in self.connections and (
            evicted := self._bulk.add_member(client, connection)
        ):
            evicted.abort()

    def request_bulk_slot(self, connection: Registered, client: str) -> bool:
        """Return whether `connection` now has a slot. Evicts no other."""
        if connection not in self._bulk and self._bulk.has_free_slot(client):
            self.require_bulk_slot(connection, client)
        return connection in self._bulk

    def has_handshake_time(self) -> bool:
        if not self.scheduler.loop_load.is_busy:
            # There is nothing to protect, and the deficit may be that of slow sites.
            self.handshake_time.charge(min(0, self.handshake_time.get_level()))
        return self.handshake_time.get_level() >= 0

    def free_anonymous_slot(self, host: str) -> bool:
        """Return whether `host` has a slot, after evicting stale connections as necessary."""
        while not self._has_free_slot(host):
            if (stale := self._find_stale_anonymous()) is None:
                return False
            stale.abort()
        return True

    def evict_unused_connection(self) -> bool:
        """Abort one that serves no authenticated request; return whether there was any."""
        unused = self._find_stale_anonymous() or min(
            (c for c in self.connections if c.is_idle and c in self._authenticated),
            key=lambda connection: connection.expires_at,
            default=None,
        )
        if unused is not None:
            unused.abort()
        return unused is not None

    def abort_expired_connections(self) -> None:
        now = time.monotonic()
        for connection in [c for c in self.connections if c.expires_at < now]:
            connection.abort()

    def _add_anonymous(self, connection: Registered) -> None:
        if connection not in self._anonymous_since:
            if not self._has_free_slot(connection.source_host):
                next(iter(self._anonymous_since)).abort()
            self._anonymous_since[connection] = time.monotonic()
            self._anonymous_host_counts[connection.source_host] += 1

    def _discard_anonymous(self, connection: Registered) -> None:
        if self._anonymous_since.pop(connection, None) is not None:
            self._anonymous_host_counts[host := connection.source_host] -= 1
            if not self._anonymous_host_counts[host]:
                del self._anonymous_host_counts[host]

    def _has_free_slot(self, host: str) -> bool:
        may_use_reserve = self._anonymous_host_counts[host] < MAX_RESERVE_COUNT_PER_HOST
        limit = self._get_anonymous_limit() + ANONYMOUS_RESERVE_COUNT * may_use_reserve
        return len(self._anonymous_since) < limit

    def _get_anonymous_limit(self) -> int:
        """All sites may connect at once, however slow their handshakes, and evict no other."""
        return max(MIN_ANONYMOUS_LIMIT, RESERVED_COUNT_PER_CLIENT * self._count_own_sites())

    def _find_stale_anonymous(self) -> Registered | None:
        for connection, anonymous_since in self._anonymous_since.items():
            is_stale = anonymous_since < time.monotonic() - AUTHENTICATION_GRACE_SECONDS
            return connection if is_stale else None
        return None
