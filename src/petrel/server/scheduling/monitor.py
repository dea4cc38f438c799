"""Exchanges schedule reports with the other nodes, and keeps the clock that they agree on."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, datetime, timedelta

from petrel.etcd.store import READ_TIMEOUT_SECONDS
from petrel.metadata.records import Round
from petrel.metadata.rounds.schedule import (
    ARRIVAL_GRACE,
    CLOCK_TOLERANCE,
    EPOCH,
    FAILOVER_TIME,
    RETRY_TIME,
    Observation,
    get_window,
)
from petrel.protocol.errors import UnavailableError
from petrel.rpc.methods import Empty
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut
from petrel.server.loops import sleep_until_tick
from petrel.server.methods.nodes import GET_SCHEDULE_REPORT, ScheduleReport
from petrel.server.processes.supervisor import WorkerHealth
from petrel.server.recent_maximum import RecentMaximum
from petrel.server.scheduling.reports import (
    MAX_SILENT_FAILOVER_COUNT,
    MIN_OUTAGE_SECONDS,
    UNKNOWN_SECONDS,
    ReceivedReport,
    ServiceHistory,
    find_faulty_nodes,
    merge_reports,
    select_clock_offset,
)
from petrel.server.upload.messages import UploadActivity
from petrel.server.upload.session import MAX_SENDER_PAUSE_SECONDS

COORDINATOR_POLL_SECONDS = 1.0
POLL_SECONDS = 5.0
QUIET_POLL_FACTOR = 8
FREQUENT_POLL_DURATION_SECONDS = 6.0
LATE_REPORT_SECONDS = 0.25
MIN_FAULT_SECONDS = READ_TIMEOUT_SECONDS - 1
"""A longer interruption of a node's service is about to fail the requests that it holds."""
WORKER_SILENCE_MARGIN_SECONDS = 0.5
"""A byte worker may have been silent for this long before the ping that it has not answered."""


class ScheduleMonitor:
    def __init__(
        self,
        peers: Peers,
        measure_activity: Callable[[], Awaitable[UploadActivity]],
        is_serving: Callable[[], bool],
        get_stall_seconds: Callable[[], float] = lambda: 0,
        report_outage: Callable[[float], None] = lambda _: None,
        list_rounds: Callable[[], Sequence[Round]] = lambda: (),
        ping_workers: Callable[[], Awaitable[WorkerHealth]] | None = None,
        is_upload_finished: Callable[[str, int], bool] = lambda _site, _round: False,
    ) -> None:
        """`report_outage` takes the monotonic start of this node's outage, once that has ended."""
        self._list_rounds = list_rounds
        self._ping_workers = ping_workers
        self._is_upload_finished = is_upload_finished
        self._report_outage = report_outage
        self._peers = peers
        self._measure_activity = measure_activity
        self._is_serving = is_serving
        self._get_stall_seconds = get_stall_seconds
        self._history = ServiceHistory()
        self._queue_delay = RecentMaximum(MAX_SENDER_PAUSE_SECONDS)
        self._reports: dict[int, ReceivedReport] = {}
        self._polled_at = -UNKNOWN_SECONDS
        self._polled_state: tuple[list[int], float] = ([], -math.inf)
        self._node_lost_at = -math.inf
        self._failed_at = -math.inf
        self._own_clock_offset = 0.0
        self._is_frequent_until = 0.0
        self._should_poll = asyncio.Event()
        self._clock_offset: float | None = None
        self._fork_clock_offset = math.inf
        self._clock_jumped_at: float | None = None

    def get_time(self) -> datetime:
        """Return the agreed time: this node's own, unless the others contradict it."""
        return self._apply_clock_offset(self._clock_offset)

    async def fetch_fork_time(self) -> datetime:
        """Like `get_time`, but starting from the later of two median clocks.

        A fork is often found before the first poll, and an early date would understate its loss.
        Raises UnavailableError.
        """
        if not self._reports:
            await self.observe_cluster()
        return self._apply_clock_offset(self._fork_clock_offset)

    def _apply_clock_offset(self, clock_offset: float | None) -> datetime:
        now = time.time()
        if clock_offset is not None:
            agreed = time.monotonic() + clock_offset
            now = now if abs(now - agreed) < ARRIVAL_GRACE.total_seconds() else agreed
        return datetime.fromtimestamp(now, UTC)

    async def run(self) -> None:
        await asyncio.gather(self._sample_service(), self._poll_nodes())

    def estimate_observation(self) -> Observation | None:
        """Extrapolate the last reports. That shows which step may be due, but justifies none."""
        return self._merge_reports(time.monotonic()) if self._reports else None

    async def observe_cluster(self) -> Observation:
        """Ask every node. Raises UnavailableError unless a majority answers."""
        peers, started_at = self._peers, time.monotonic()
        voters = peers.registry.node_list.voters
        calls = FanOut({index: self._request_report(index) for index in voters & {*peers.statuses}})
        if not await calls.wait_until(lambda: len(calls.results) > len(voters) / 2):
            raise UnavailableError("fewer than a majority of the nodes report their clocks")
        await calls.wait_for_all(LATE_REPORT_SECONDS)
        self._reports, self._polled_at = dict(calls.results), started_at
        previous = self._clock_offset
        self._clock_offset = select_clock_offset(
            self._reports.values(), previous, self._get_min_clock_offset()
        )
        self._fork_clock_offset = select_clock_offset(
            self._reports.values(), self._fork_clock_offset
        )
        if previous is not None and abs(self._clock_offset - previous) > MIN_OUTAGE_SECONDS:
            self._clock_jumped_at = started_at
        return self._merge_reports(started_at)

    def _get_min_clock_offset(self) -> float:
        """The newest round opened on the agreed clock. The mirror has none until it is loaded."""
        if not (rounds := self._list_rounds()):
            return -math.inf
        return (rounds[-1].opened_at - CLOCK_TOLERANCE).timestamp() - time.monotonic()

    def _merge_reports(self, now: float) -> Observation:
        assert self._clock_offset is not None
        # A node that has restarted answers before it knows which attempts it has lost.
        serving = {i for i, r in self._reports.items() if r.report.serving_seconds is not None}
        # A removed node can leave live attempts behind.
        silent_nodes = frozenset(range(len(self._peers.registry.node_list.states))) - serving
        observation = merge_reports(
            self._reports.values(), silent_nodes, self._clock_offset, self._clock_jumped_at, now
        )
        node_lost_time = max(self._node_lost_at + self._clock_offset, 0)
        delay = observation.upload_delay
        if self._has_awaited_retries():
            # A delay counts from the deadline, so only this one lasts until the retry's timeout.
            delay = max(delay, timedelta(seconds=UNKNOWN_SECONDS))
        return replace(
            observation,
            upload_delay=delay + FAILOVER_TIME * self._count_failovers(observation.now, now),
            node_lost_at=datetime.fromtimestamp(node_lost_time, UTC),
        )

    def _has_awaited_retries(self) -> bool:
        return any(
            not self._is_upload_finished(site_name, retries.round_number)
            for entry in self._reports.values()
            if (retries := entry.report.awaited_retries)
            for site_name in retries.site_names
        )

    def _count_failovers(self, agreed_time: datetime, now: float) -> int:
        """Return at how many nodes one site may have waited without an attempt that shows it.

        A site's waits add up, whatever their causes. The failure of a majority is an outage.
        """
        voters, rounds = self._peers.registry.node_list.voters, self._list_rounds()
        round_age = agreed_time - (rounds[-1].opened_at if rounds else EPOCH)
        silent_nodes = voters - {*self._reports, *self._peers.refusing_nodes}
        faulty_nodes = find_faulty_nodes(self._reports, round_age.total_seconds(), now)
        count = min(len(silent_nodes), MAX_SILENT_FAILOVER_COUNT) + len(faulty_nodes)
        return min(count, max(1, len(voters) // 2))

    def record_queue_delay(self, delay_seconds: float) -> None:
        """Count a socket's wait for its handshake until its upload, if it has one, has begun."""
        self._queue_delay.add_value(delay_seconds, time.monotonic())

    def record_upload_delay(self, delay_seconds: float) -> None:
        """Count the wait of the oldest queued upload.

        Shortly after the loss of a node, its site may have waited there for an unknown time.
        """
        queued_at = time.monotonic() - delay_seconds
        may_have_moved = queued_at < self._node_lost_at + RETRY_TIME.total_seconds()
        self.record_queue_delay(UNKNOWN_SECONDS if may_have_moved else delay_seconds)

    def poll_frequently(self) -> None:
        self._is_frequent_until = time.monotonic() + FREQUENT_POLL_DURATION_SECONDS

    def _is_poll_due(self, now: float) -> bool:
        """Reports change little, except around an outage, a step of a clock or the deadline."""
        clock_offset, nodes = time.time() - now, self._peers.list_operational_nodes()
        state = (nodes, self._history.recovered_at)
        if not set(nodes).issuperset(self._polled_state[0]):
            self._node_lost_at = now
        if state != self._polled_state or abs(clock_offset - self._own_clock_offset) > 1:
            self._polled_state, self._own_clock_offset = state, clock_offset
            self.poll_frequently()
        is_coordinator = self._peers.get_coordinator() == self._peers.node_index
        interval_seconds = COORDINATOR_POLL_SECONDS if is_coordinator else POLL_SECONDS
        if now > self._is_frequent_until:
            interval_seconds *= QUIET_POLL_FACTOR
        return now - self._polled_at >= interval_seconds

    async def _poll_nodes(self) -> None:
        while True:
            await self._should_poll.wait()
            with suppress(UnavailableError):
                await self.observe_cluster()
            self._should_poll.clear()

    async def _sample_service(self) -> None:
        while True:
            await sleep_until_tick()
            now = time.monotonic()
            self._record_sample(now)
            if self._is_poll_due(now):
                self._should_poll.set()

    def _record_sample(self, now: float) -> bool:
        """Return whether the node serves. It has done so only until etcd stopped answering it."""
        stall_seconds = self._get_stall_seconds()
        if stall_seconds <= READ_TIMEOUT_SECONDS:
            # A request that waits for the check of its token has no attempt yet.
            self._queue_delay.add_value(stall_seconds, now)
        history, recovered_at = self._history, self._history.recovered_at
        is_serving = self._is_serving() and stall_seconds <= MIN_OUTAGE_SECONDS
        gap_seconds = history.get_gap_seconds(now)
        # A node that has not served for RETRY_TIME refuses requests at once, unless it was paused.
        is_recent = is_serving or gap_seconds < RETRY_TIME.total_seconds()
        if gap_seconds > MIN_FAULT_SECONDS and is_recent:
            self._failed_at = now
        if not is_serving:
            return False
        history.record_service(now - stall_seconds)
        if 0 < recovered_at < history.recovered_at:
            self._report_outage(history.recovered_at - history.outage_seconds)
            delay_seconds = min(history.outage_seconds, FAILOVER_TIME.total_seconds())
            self._queue_delay.add_value(delay_seconds, now)
        return True

    async def _request_report(self, node_index: int) -> ReceivedReport:
        report = await self._peers.call(node_index, GET_SCHEDULE_REPORT, Empty())
        return ReceivedReport(report, time.monotonic())

    async def create_report(self, _: Empty) -> ScheduleReport:
        self._record_sample(time.monotonic())  # The end of an outage adds to the activity.
        activity, workers = await asyncio.gather(self._measure_activity(), self._check_workers())
        now, history = time.monotonic(), self._history
        is_serving = self._record_sample(now)
        failed_at = max(self._failed_at, workers.failed_at)
        return ScheduleReport(
            time.time(),
            now - history.recovered_at if is_serving else None,
            history.outage_seconds,
            max(
                self._queue_delay.get_value(now),
                min(activity.max_wait_seconds or 0, UNKNOWN_SECONDS),
                now - workers.silent_since + WORKER_SILENCE_MARGIN_SECONDS,
            ),
            None if activity.oldest_body_at is None else now - activity.oldest_body_at,
            None if failed_at == -math.inf else now - failed_at,
            activity.max_wait_seconds is not None or activity.awaited_retries is not None,
            activity.awaited_retries,
        )

    async def _check_workers(self) -> WorkerHealth:
        """A request in a hung worker has no attempt. Pings wake idle workers, so they are rare."""
        if self._ping_workers and (rounds := self._list_rounds()):
            lateness = self.get_time() - rounds[-1].deadline
            if -FAILOVER_TIME < lateness < get_window(rounds[-1].settings.round) + ARRIVAL_GRACE:
                return await self._ping_workers()
        return WorkerHealth()
