"""Deciding that one peer has failed. That closes its connections, and fails every call to it.

A peer's kernel acknowledges TCP segments however busy its process is. Repeated retransmission
timeouts therefore show a lost machine within a second, without suspecting a saturated one. A
process that is paused or hung is found later, by the timeout of the status exchange.

A burst of uploads can delay or drop the packets of the control connection for seconds. Neither
signal then counts while the peer acknowledges fragments (journal/simultaneous-burst.md). A burst
also makes a peer's event loop late, which is no failure while its byte workers still reply.

While this node's own link is loaded, that link is the likeliest cause of lost packets. They then
do not count, and neither does a status timeout while other nodes still hear from the peer.

A node that lacks CPU time is late in all its processes. Each status therefore carries the lag of
its sender's event loop, and the timeout grows with the lag of either node.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

import structlog

from petrel.protocol.errors import ApiError, UnavailableError
from petrel.protocol.tcp_info import TcpInfo
from petrel.rpc.client import PeerClient, PeerTimeoutError
from petrel.rpc.connection import Connection
from petrel.rpc.methods import EXCHANGE_STATUS, PROBE_BULK_CONNECTION, Empty, NodeStatus
from petrel.rpc.tasks import spawn_task

MAX_RETRANSMISSION_COUNT = 2
"""Consecutive timeouts. The kernel adapts each to the round-trip time; two take at least 0.6 s."""
MIN_SILENCE_SECONDS = 0.5
MAX_ACK_AGE_SECONDS = 1.0
"""At a status timeout. It is shorter than that timeout by more than a round trip."""
MAX_CONGESTION_SECONDS = 10.0
"""A control connection that stalls alone for this long is replaced."""
MAX_REPLY_AGE_SECONDS = 1.5
"""At a status timeout, so the reply is younger than the request."""
MAX_LATENESS_SECONDS = 5.0
"""After this time, a main process counts as hung even if its byte workers reply."""
LAG_FACTOR = 4
"""A reply takes two iterations of the peer's loop, and its next lag may be twice its recent one."""
CHECK_INTERVAL_SECONDS = 0.1
LATE_REPLY_SECONDS = 0.02
BULK_PROBE_INTERVAL_SECONDS = 2.0
IDLE_BULK_PROBE_INTERVAL_SECONDS = 30.0

ConnectionQuery = Callable[[int, Callable[[TcpInfo], bool]], Awaitable[bool]]
"""Returns whether any fragment connection to a node meets a condition."""

logger = structlog.get_logger()


class SilentPeerError(UnavailableError):
    """No bytes followed a request within its timeout."""


class FailureDetector:
    """Watches one pair of open connections."""

    def __init__(
        self,
        transport: PeerClient,
        node_index: int,
        has_fragment_connection: ConnectionQuery,
        control: Connection,
        bulk: Connection,
        is_link_loaded: Callable[[], bool] = lambda: False,
        get_relayed_contact_time: Callable[[int], float] = lambda _: -math.inf,
        get_loop_lag_seconds: Callable[[int], float] = lambda _: 0,
    ) -> None:
        self.has_lost_packets = False
        """Whether retransmission timeouts, which no load on a process causes, ended the link."""
        self._transport = transport
        self._node_index = node_index
        self._has_fragment_connection = has_fragment_connection
        self._is_link_loaded = is_link_loaded
        self._get_relayed_contact_time = get_relayed_contact_time
        self._get_loop_lag_seconds = get_loop_lag_seconds
        self._control = control
        self._bulk = bulk
        self._bulk_probe: asyncio.Task[None] | None = None
        self._probed_at = time.monotonic()
        self._probed_request_count = 0

    @property
    def is_connected(self) -> bool:
        return self._control.is_open and self._bulk.is_open

    def get_round_trip_seconds(self) -> float:
        return self._control.read_tcp_info().round_trip_seconds

    def get_contact_time(self, status_time: float) -> float:
        """The peer's own requests do not show that a call of this node can be answered."""
        return self._control.received_at if self._control.has_pending_requests else status_time

    async def exchange_status(
        self, own_status: NodeStatus, get_last_contact_time: Callable[[], float]
    ) -> NodeStatus:
        """Return the peer's status. Raises ApiError once the peer has failed."""
        checks: list[asyncio.TimerHandle | asyncio.Task[None]] = []
        # Most exchanges end before the first check, and need no task.
        checks.append(
            asyncio.get_running_loop().call_later(
                MIN_SILENCE_SECONDS,
                lambda: checks.append(spawn_task(self._check_machine(get_last_contact_time))),
            )
        )
        first_started_at = time.monotonic()
        try:
            while True:
                started_at, offset = time.monotonic(), self._control.sent_byte_count
                with suppress(PeerTimeoutError):
                    return await self._transport.call(self._node_index, EXCHANGE_STATUS, own_status)
                # A reply that arrives after its timeout is discarded, but ends the silence.
                silent_seconds = time.monotonic() - max(first_started_at, self._control.received_at)
                if not await self._is_peer_delayed(offset, silent_seconds, get_last_contact_time):
                    await self._require_traffic(self._control, started_at)
        finally:
            for check in checks:
                check.cancel()

    async def _check_machine(self, get_last_contact_time: Callable[[], float]) -> None:
        """After an ACK has explained the retransmissions, only the status timeout decides."""

        def is_suspected() -> bool:
            heard_at = max(get_last_contact_time(), self._bulk.received_at)
            return (
                not self._is_link_loaded()
                and self._control.read_tcp_info().retransmission_count >= MAX_RETRANSMISSION_COUNT
                and time.monotonic() - heard_at > MIN_SILENCE_SECONDS
            )

        while not is_suspected():
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        has_ack = await self._has_fragment_connection(
            self._node_index, lambda info: info.ack_age_seconds < MIN_SILENCE_SECONDS
        )
        if not has_ack and is_suspected():
            self.has_lost_packets = True
            self._control.close()

    async def _is_peer_delayed(
        self, offset: int, silent_seconds: float, get_last_contact_time: Callable[[], float]
    ) -> bool:
        """Return whether a lag, a status or the fragment connections explain a status timeout.

        The kernel of a paused peer would have acknowledged the request at byte `offset`, and its
        processes would send nothing.
        """
        is_in_flight = self._control.read_tcp_info().acknowledged_byte_count <= offset
        is_bounded = silent_seconds < MAX_CONGESTION_SECONDS
        may_be_congested = is_in_flight and is_bounded
        may_be_late = silent_seconds < MAX_LATENESS_SECONDS

        def is_explained() -> bool:
            if silent_seconds < LAG_FACTOR * self._get_loop_lag_seconds(self._node_index):
                return True
            heard_at = self._get_relayed_contact_time(self._node_index)
            if not is_in_flight:  # The link works, so the peer's own requests count too.
                heard_at = max(heard_at, get_last_contact_time())
            is_heard = time.monotonic() - heard_at < MAX_REPLY_AGE_SECONDS
            return is_heard and (self._is_link_loaded() or (may_be_late and not is_in_flight))

        if is_bounded and is_explained():
            return True
        has_traffic = (may_be_congested or may_be_late) and await self._has_fragment_connection(
            self._node_index,
            lambda info: (
                (may_be_congested and info.ack_age_seconds < MAX_ACK_AGE_SECONDS)
                or (may_be_late and info.data_age_seconds < MAX_REPLY_AGE_SECONDS)
            ),
        )
        # A node that has stalled read the statuses that waited only during that query.
        return has_traffic or (is_bounded and is_explained())

    def probe_bulk_connection_if_due(self) -> None:
        """Close the bulk connection if it stalls while the other one still answers."""
        bulk = self._bulk
        is_used = bulk.has_pending_requests or bulk.request_count != self._probed_request_count
        interval = BULK_PROBE_INTERVAL_SECONDS if is_used else IDLE_BULK_PROBE_INTERVAL_SECONDS
        is_probing = self._bulk_probe is not None and not self._bulk_probe.done()
        if not is_probing and time.monotonic() > self._probed_at + interval:
            self._probed_at, self._probed_request_count = time.monotonic(), bulk.request_count + 1
            self._bulk_probe = spawn_task(self._probe_bulk_connection())

    async def _probe_bulk_connection(self) -> None:
        started_at = time.monotonic()
        try:
            with suppress(PeerTimeoutError):
                await self._transport.call(self._node_index, PROBE_BULK_CONNECTION, Empty())
            await self._require_traffic(self._bulk, started_at)
        except ApiError:
            if self._bulk.is_open:
                logger.warning("bulk connection stalled", peer=self._node_index)
                self._bulk.close()

    async def _require_traffic(self, connection: Connection, started_at: float) -> None:
        if connection.received_at < started_at:
            # If this node stalled, its timers fire before it reads the replies that wait.
            await asyncio.sleep(LATE_REPLY_SECONDS)
        if connection.received_at < started_at:
            raise SilentPeerError(f"node {self._node_index} is silent")
