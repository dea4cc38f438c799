"""A node's report for the schedule, and the merging of reports. Times are passed in."""

import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from statistics import median_high, median_low

from petrel.metadata.rounds.schedule import Observation
from petrel.protocol.settings import MAX_DURATION_SECONDS
from petrel.server.methods.nodes import ScheduleReport

MIN_OUTAGE_SECONDS = 2.0
"""Shorter interruptions, such as an etcd election, only delay the uploads in progress."""
UNKNOWN_SECONDS = float(MAX_DURATION_SECONDS)
"""No window is longer."""


@dataclass(frozen=True)
class ReceivedReport:
    report: ScheduleReport
    received_at: float
    """On the receiver's monotonic clock."""


class ServiceHistory:
    """One node's last outage. A time without samples, such as a pause, is an outage too."""

    def __init__(self) -> None:
        self.recovered_at = 0.0
        self.outage_seconds = UNKNOWN_SECONDS
        self._served_at = -UNKNOWN_SECONDS

    def record_service(self, now: float) -> None:
        if (gap_seconds := now - self._served_at) > MIN_OUTAGE_SECONDS:
            if self._served_at - self.recovered_at < MIN_OUTAGE_SECONDS:
                # The coordinator may have had no time to extend the deadline for the last outage.
                gap_seconds = min(now - self.recovered_at + self.outage_seconds, UNKNOWN_SECONDS)
            self.recovered_at, self.outage_seconds = now, gap_seconds
        self._served_at = max(self._served_at, now)


def select_clock_offset(
    reports: Iterable[ReceivedReport], previous: float | None, min_offset: float = -math.inf
) -> float:
    """Return the median of (a node's wall clock - the receiver's monotonic clock).

    With an even number of reports, the median nearest to `previous` is chosen, so that one of
    two clocks cannot move the result. Without `previous`, it is the lower one. A choice below
    `min_offset` precedes a time that the nodes have agreed on, so the higher median replaces it.
    """
    offsets = [entry.report.unix_time - entry.received_at for entry in reports]
    low, high = median_low(offsets), median_high(offsets)
    offset = low if previous is None else min(max(previous, low), high)
    return high if offset < min_offset <= high else offset


def merge_reports(
    reports: Collection[ReceivedReport],
    silent_nodes: frozenset[int],
    clock_offset: float,
    clock_jumped_at: float | None,
    now: float,
) -> Observation:
    """Return the cluster's state at the monotonic time `now`.

    The cluster has had no outage for as long as any node has had none. A jump of the agreed clock
    takes time from the sites as an outage does.
    """

    def get_time(monotonic_time: float) -> datetime:
        return datetime.fromtimestamp(monotonic_time + clock_offset, UTC)

    outages, body_times = [], []
    for entry in reports:
        report = entry.report
        if report.serving_seconds is not None:
            outages.append((entry.received_at - report.serving_seconds, report.outage_seconds))
        if report.oldest_body_seconds is not None:
            body_times.append(get_time(entry.received_at - report.oldest_body_seconds))
    recovered_at, outage_seconds = min(outages, default=(None, 0.0))
    if recovered_at is not None and clock_jumped_at is not None and clock_jumped_at > recovered_at:
        recovered_at, outage_seconds = clock_jumped_at, UNKNOWN_SECONDS
    return Observation(
        get_time(now),
        None if recovered_at is None else get_time(recovered_at),
        timedelta(seconds=outage_seconds),
        timedelta(seconds=max(entry.report.upload_delay_seconds for entry in reports)),
        min(body_times, default=None),
        silent_nodes,
    )
