"""A node's report for the schedule, and the merging of reports. Times are passed in."""

import math
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from statistics import median_high, median_low

from petrel.metadata.rounds.schedule import FAILOVER_TIME, RETRY_TIME, Observation
from petrel.protocol.settings import MAX_DURATION_SECONDS
from petrel.server.methods.nodes import ScheduleReport

MIN_OUTAGE_SECONDS = 2.0
"""Shorter interruptions, such as an etcd election, only delay the uploads in progress."""
UNKNOWN_SECONDS = float(MAX_DURATION_SECONDS)
"""No window is longer."""
MAX_SILENT_FAILOVER_COUNT = 3
"""The SDK waits at two nodes that do not serve, and then finds a ready one with its probes."""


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

    def get_gap_seconds(self, now: float) -> float:
        """Return the time since the last service, or 0 before the first."""
        return now - self._served_at if self.recovered_at else 0.0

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


def find_faulty_nodes(
    reports: Mapping[int, ReceivedReport], round_age_seconds: float, now: float
) -> set[int]:
    """Return the nodes at which a site of the open round may have lost FAILOVER_TIME.

    That site is on its way to another node, or has an upload that knows nothing of the lost time.
    """
    has_uploads = any(entry.report.has_uploads for entry in reports.values())
    max_age = RETRY_TIME if has_uploads else FAILOVER_TIME
    return {
        index
        for index, entry in reports.items()
        if (age_seconds := entry.report.fault_age_seconds) is not None
        and age_seconds + now - entry.received_at < min(max_age.total_seconds(), round_age_seconds)
    }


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
