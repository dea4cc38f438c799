"""This node's view of its peers. The view affects scheduling, not safety.

Each pair of nodes exchanges statuses once per interval, whichever asks first, and at once after
a change. Two nodes whose statuses name different node lists then exchange those.
"""

import asyncio
import errno
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, KeysView, Sequence
from contextlib import ExitStack, contextmanager, suppress

import structlog
from msgspec.structs import replace

from petrel.protocol.errors import ApiError, UnavailableError
from petrel.rpc import handshake
from petrel.rpc.addresses import NodeAddress, PeerCertificates
from petrel.rpc.connection import Connection
from petrel.rpc.failure_detector import (
    ConnectionQuery,
    FailureDetector,
    SilentPeerError,
)
from petrel.rpc.loop_lag import LoopLag
from petrel.rpc.methods import (
    EXCHANGE_NODE_LIST,
    EXCHANGE_STATUS,
    PROBE_BULK_CONNECTION,
    LinkQuality,
    NodeStatus,
)
from petrel.rpc.node_list import NodeList, NodeRegistry
from petrel.rpc.slow_links import LinkMeter
from petrel.rpc.tasks import spawn_task
from petrel.rpc.transport import PeerTransport

SAMPLE_INTERVAL_SECONDS = 0.25
# Lengthens the intervals on large clusters, where the requests would take a tenth of a core.
MAX_STATUS_REQUESTS_PER_SECOND = 40
REQUESTER_PREFERENCE_FACTOR = 1.25
"""The higher index of a pair waits this much longer, so that their requests do not cross."""
UPGRADE_POLL_SECONDS = 0.02
MIN_RISE_SECONDS = 0.006
"""A delayed ACK raises the kernel's average round-trip time by at most 40 ms / 8."""
DRIFT_SECONDS = 0.01
"""The most by which a peer's clock offset rises from one status to the next."""

logger = structlog.get_logger()


class Peers(PeerTransport):
    def __init__(
        self, node_index: int, registry: NodeRegistry, certificates: PeerCertificates
    ) -> None:
        super().__init__(node_index, registry, certificates)
        self.statuses: dict[int, NodeStatus] = {}
        """The last status of each reachable node."""
        self.refusing_nodes: set[int] = set()
        """Those whose last connection attempt failed at once, as with a stopped process."""
        self.has_fragment_connection: ConnectionQuery = lambda *_: asyncio.sleep(0, False)
        """A node replaces it with the function that asks its byte workers."""
        self.is_link_loaded = False
        """Whether this node's own traffic may delay or drop the packets of its connections."""
        self._retained_holders: set[int] = set()
        """Nodes whose status is overdue, but whose byte workers still reply to this node's."""
        self._contact_times: dict[int, float] = {}
        self._clock_offsets: dict[int, float] = {}
        """From each peer's clock to this node's, as its least delayed recent status shows."""
        self._links = LinkMeter()
        self._loop_lag = LoopLag()
        self._subscribers: set[asyncio.Event] = set()
        self._interval_seconds = SAMPLE_INTERVAL_SECONDS
        self._exchange_requests = defaultdict[int, asyncio.Event](asyncio.Event)

    @property
    def _min_interval_seconds(self) -> float:
        return len(self.registry.node_list.present_nodes) / MAX_STATUS_REQUESTS_PER_SECOND

    async def run(
        self,
        bind_host: str,
        get_status: Callable[[], NodeStatus],
        get_interval_seconds: Callable[[], float],
    ) -> None:
        """Serve calls, and exchange `get_status()` with each peer at the given interval."""

        async def answer_status(status: NodeStatus) -> NodeStatus:
            # A node is reachable only once this one has connected to it.
            if status.node_index in self.statuses and status.node_index != self.node_index:
                self._record_status(status)
                if status.round_trip_seconds is not None:
                    self._links.record_round_trip(status.node_index, status.round_trip_seconds)
            return self._create_own_status()

        self.register_call(EXCHANGE_STATUS, answer_status)
        self.register_call(EXCHANGE_NODE_LIST, self._adopt_node_list)
        self.register_call(PROBE_BULK_CONNECTION, lambda request: asyncio.sleep(0, request))
        self._record_status(get_status())
        server = self.start_server(bind_host)
        try:
            await asyncio.gather(
                self._sample_status(get_status, get_interval_seconds), self._monitor_nodes()
            )
        finally:
            server.close()

    @contextmanager
    def subscribe(self, event: asyncio.Event) -> Iterator[None]:
        """Set `event` whenever a node appears, fails or changes its state."""
        self._subscribers.add(event)
        try:
            yield
        finally:
            self._subscribers.discard(event)

    async def wait_for_upgrade(self) -> None:
        """Return once a node of this version serves, or no node of an older version responds."""
        logged_reason = None
        while not self.list_operational_nodes():
            reason = handshake.describe_pending_upgrade(self.protocol_versions)
            has_tried_all = self.registry.node_list.present_nodes <= self.protocol_versions.keys()
            if reason is None and has_tried_all:
                return
            if reason not in (None, logged_reason):
                logger.warning("upgrade pending", reason=reason)
            logged_reason = reason
            await asyncio.sleep(UPGRADE_POLL_SECONDS)

    def get_reachable_addresses(self) -> dict[int, NodeAddress]:
        """Return the nodes to which the byte workers keep their connections."""
        return self._select_addresses([*self.statuses, *self._retained_holders])

    def _select_addresses(self, indices: Iterable[int]) -> dict[int, NodeAddress]:
        """A node with a hung disk gets no fragment connection, so calls on one fail at once."""
        addresses = dict(enumerate(self.registry.node_list.addresses))
        hung_nodes = {index for index, status in self.statuses.items() if status.has_hung_disk}
        return {i: addresses[i] for i in indices if i in addresses and i not in hung_nodes}

    def list_reachable_nodes(self) -> KeysView[int]:
        return self.statuses.keys()

    def list_operational_nodes(self) -> list[int]:
        return sorted(index for index, status in self.statuses.items() if status.is_operational)

    def list_fit_nodes(self) -> list[int]:
        """Return the nodes that get work: the fit ones if they are a majority, else all serving."""
        fit_nodes = sorted(index for index, status in self.statuses.items() if status.is_fit)
        return fit_nodes if len(fit_nodes) >= self.quorum_size else self.list_operational_nodes()

    def list_unfit_nodes(self) -> set[int]:
        """Return the serving nodes whose work the fit ones do."""
        return set(self.list_operational_nodes()).difference(self.list_fit_nodes())

    def list_substitutes(self) -> list[NodeStatus]:
        """Return the other voters that could do this node's work."""
        voters = self.registry.node_list.voters - {self.node_index}
        statuses = (self.statuses[i] for i in self.list_writable_nodes() if i in voters)
        return [status for status in statuses if status.is_ready and not status.has_storage_fault]

    @property
    def quorum_size(self) -> int:
        return len(self.registry.node_list.voters) // 2 + 1

    def get_round_trip_seconds(self) -> dict[int, float]:
        """Return the network's round-trip time to each reachable peer."""
        return {i: s for i, s in self._links.round_trip_seconds.items() if i in self.statuses}

    def get_link_quality(self) -> LinkQuality:
        voters = self.registry.node_list.voters
        return self._links.get_quality(voters, self.quorum_size, time.monotonic())

    def has_slow_link(self, node_index: int) -> bool:
        return node_index in self.statuses and self.statuses[node_index].has_slow_link

    def is_suspended(self, node_index: int) -> bool:
        """Every unfit peer is suspended, unless the whole cluster has stopped serving."""
        status = self.statuses.get(node_index)
        if status is None or status.is_fit or node_index == self.node_index:
            return self.has_lagged(node_index)
        has_quorum = len(self.list_operational_nodes()) >= self.quorum_size
        return status.is_impaired or has_quorum or self.has_lagged(node_index)

    def has_lagged(self, node_index: int) -> bool:
        """Whether this node has suspended the node, whatever its status says."""
        return super().is_suspended(node_index)

    def list_writable_nodes(self) -> list[int]:
        return [i for i in self.list_operational_nodes() if self.statuses[i].usable_bytes > 0]

    def get_coordinator(self) -> int | None:
        """Return the lowest healthy index. Nodes whose views differ may both coordinate.

        Only a ready node reaches enough others to publish, and a close needs a majority's clocks.
        A node that lacks either must not hold the role while the others defer to it.
        """

        def get_rank(index: int) -> tuple[bool, ...]:
            status = self.statuses[index]
            is_able = status.is_ready and status.reaches_majority
            return (
                not is_able,
                not status.is_ready,
                status.has_failed_step,
                not status.is_fit,
                status.usable_bytes == 0,
            )

        return min(self.list_operational_nodes(), key=get_rank, default=None)

    async def _sample_status(
        self, get_status: Callable[[], NodeStatus], get_interval_seconds: Callable[[], float]
    ) -> None:
        while True:
            previous_seconds = self._interval_seconds
            self._interval_seconds = max(get_interval_seconds(), self._min_interval_seconds)
            if self._record_status(get_status()) or self._interval_seconds < previous_seconds:
                for event in self._exchange_requests.values():
                    event.set()
            due_at = time.monotonic() + SAMPLE_INTERVAL_SECONDS
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
            self._loop_lag.record_timer(due_at, time.monotonic())

    async def _monitor_nodes(self) -> None:
        """Run one monitor for each other node of the current list."""
        monitors: dict[int, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                node_list = self.registry.node_list
                for index in node_list.present_nodes - {self.node_index, *monitors}:
                    monitors[index] = group.create_task(self._monitor_node(index))
                for index in monitors.keys() - node_list.present_nodes:
                    monitors.pop(index).cancel()
                    self.statuses.pop(index, None)
                    self.protocol_versions.pop(index, None)
                self._notify_subscribers()
                await self.registry.wait_for_change(node_list)

    async def _adopt_node_list(self, node_list: NodeList) -> NodeList:
        try:
            await self.registry.adopt_list(node_list)
        except OSError as error:
            raise UnavailableError(f"cannot store the node list: {error}") from error
        return self.registry.node_list

    async def _exchange_node_lists(self, node_index: int) -> None:
        with suppress(ApiError):
            reply = await self.call(node_index, EXCHANGE_NODE_LIST, self.registry.node_list)
            await self._adopt_node_list(reply)

    async def _monitor_node(self, node_index: int) -> None:
        while True:
            detector, is_silent = None, False
            try:
                with ExitStack() as cleanup:
                    control, bulk = await self._connect_and_record_refusal(node_index, cleanup)
                    for connection in (control, bulk):
                        connection.report_loss = self._exchange_requests[node_index].set
                    detector = FailureDetector(
                        self,
                        node_index,
                        self.has_fragment_connection,
                        control,
                        bulk,
                        lambda: self.is_link_loaded,
                        self.get_relayed_contact_time,
                        self.get_loop_lag_seconds,
                    )
                    reason = await self._exchange_statuses(node_index, detector)
            except SilentPeerError:
                reason, is_silent = "status timeout", True
            except (ApiError, OSError) as error:
                reason = str(error)
            except Exception:
                reason = "unexpected error"
                # Every node has the same node list, so an error that ended one would end all.
                logger.exception("task failed", peer=node_index)
            if self.statuses.pop(node_index, None):
                has_lost_packets = detector is not None and detector.has_lost_packets
                reason = "retransmission timeouts" if has_lost_packets else reason
                logger.warning("peer unreachable", peer=node_index, reason=reason)
                if is_silent and node_index not in self._retained_holders:
                    self._retained_holders.add(node_index)
                    spawn_task(self._retain_holder(node_index))
                self._links.record_disconnection(
                    node_index,
                    has_lost_packets,
                    len(self.registry.node_list.voters) - self.quorum_size,
                    time.monotonic(),
                )
                self._notify_subscribers()
            await asyncio.sleep(max(SAMPLE_INTERVAL_SECONDS, self._min_interval_seconds))

    async def _retain_holder(self, node_index: int) -> None:
        """Let the uploads in flight continue while only the node's main process is late."""
        try:
            while node_index not in self.statuses and await self.has_fragment_connection(
                node_index, lambda info: info.data_age_seconds < EXCHANGE_STATUS.timeout_seconds
            ):
                await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
        finally:
            self._retained_holders.remove(node_index)
            self._notify_subscribers()

    async def _connect_and_record_refusal(
        self, node_index: int, cleanup: ExitStack
    ) -> Sequence[Connection]:
        is_refused = False
        try:
            return await self.connect_node(node_index, cleanup)
        except OSError as error:
            is_refused = not isinstance(error, TimeoutError) and error.errno != errno.EHOSTUNREACH
            raise
        finally:
            if is_refused:
                self.refusing_nodes.add(node_index)
            else:
                self.refusing_nodes.discard(node_index)

    async def _exchange_statuses(self, node_index: int, detector: FailureDetector) -> str:
        """Return the reason or raise ApiError once the node has failed.

        Also return once either end's link becomes slow, or its disk hangs. That fails the pending
        calls, which go to other nodes, and discards the bytes that congest the link.
        """
        is_requested = self._exchange_requests[node_index]
        is_requested.set()
        factor = 1 if self.node_index < node_index else REQUESTER_PREFERENCE_FACTOR
        was_withdrawn, is_rising, previous_seconds = True, False, math.inf
        while detector.is_connected:
            if node_index in self.statuses:
                peer, own = self.statuses[node_index], self.statuses[self.node_index]
                if (cause := peer.withdrawal_cause or own.withdrawal_cause) and not was_withdrawn:
                    return cause
                was_withdrawn = cause is not None
            detector.probe_bulk_connection_if_due()
            contact_time = detector.get_contact_time(self._contact_times.get(node_index, 0))
            unresponsive_seconds = time.monotonic() - contact_time
            interval = self._min_interval_seconds if is_rising else factor * self._interval_seconds
            remaining_seconds = interval - unresponsive_seconds
            if remaining_seconds > 0 and not is_requested.is_set():
                with suppress(TimeoutError):
                    async with asyncio.timeout(remaining_seconds):
                        await is_requested.wait()
                continue
            is_requested.clear()
            started_at, own = time.monotonic(), self._create_own_status()
            status = await detector.exchange_status(
                replace(own, round_trip_seconds=self._links.round_trip_seconds.get(node_index)),
                lambda: self._contact_times.get(node_index, 0),
            )
            # The kernel's average excludes a busy process, but needs about ten samples to rise.
            seconds = min(time.monotonic() - started_at, detector.get_round_trip_seconds())
            is_rising, previous_seconds = seconds > previous_seconds + MIN_RISE_SECONDS, seconds
            if status.node_list_version != self.registry.node_list.version:
                spawn_task(self._exchange_node_lists(node_index))
            if status.node_index != node_index:
                logger.error("wrong peer", expected=node_index, actual=status.node_index)
                return "wrong peer"
            if detector.is_connected:
                self._links.record_round_trip(node_index, seconds)
            self._record_status(status)
        return "connection closed"

    def _create_own_status(self) -> NodeStatus:
        times = {i: status.sent_at for i, status in self.statuses.items() if i != self.node_index}
        own = self.statuses[self.node_index]
        return replace(
            own,
            sent_at=time.monotonic(),
            peer_sent_times=times,
            loop_lag_seconds=self._loop_lag.get_seconds(),
        )

    def get_loop_lag_seconds(self, node_index: int) -> float:
        """Return the lag of that node's event loop or of this one's, whichever is larger."""
        status = self.statuses.get(node_index)
        return max(self._loop_lag.get_seconds(), status.loop_lag_seconds if status else 0)

    def get_relayed_contact_time(self, node_index: int) -> float:
        """Return when the node last sent a status that reached a third node, on this node's clock.

        A time of arrival would not do: a congested third node hears a dead one seconds later.
        """
        times = (s.peer_sent_times.get(node_index, -math.inf) for s in self.statuses.values())
        return max(times) + self._clock_offsets.get(node_index, -math.inf)

    def _record_status(self, status: NodeStatus) -> bool:
        """Return whether the view has changed."""
        previous = self.statuses.get(status.node_index)
        self.statuses[status.node_index] = status
        self._contact_times[status.node_index] = now = time.monotonic()
        offset = (
            math.inf if previous is None else self._clock_offsets.get(status.node_index, math.inf)
        )
        self._clock_offsets[status.node_index] = min(now - status.sent_at, offset + DRIFT_SECONDS)
        if has_changed := previous is None or not previous.is_equivalent(status):
            self._notify_subscribers()
        return has_changed

    def _notify_subscribers(self) -> None:
        self.set_reachable_nodes(self._select_addresses(self.statuses))
        for event in self._subscribers:
            event.set()
