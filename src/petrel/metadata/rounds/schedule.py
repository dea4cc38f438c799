"""When a round's window begins and ends. Every function is pure.

A round accepts uploads from the previous close. Its window begins at a multiple of
`round.period_seconds` since the Unix epoch, so nothing that delays one round shifts another.
"""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

from msgspec.structs import replace

from petrel.metadata.records import Round
from petrel.protocol.settings import MAX_DURATION_SECONDS, RoundSettings

EPOCH = datetime.fromtimestamp(0, UTC)
CLOCK_TOLERANCE = timedelta(seconds=30)
"""A recorded time further ahead than this was written by a wrong clock, and is not waited for."""
ARRIVAL_GRACE = timedelta(seconds=0.25)
"""For a request that has reached a node at the deadline, but has no upload session yet."""
FAILOVER_TIME = timedelta(seconds=10)
"""The time in which the SDK gives up an unresponsive node and reaches another."""
RETRY_TIME = timedelta(seconds=60)
"""The time in which a site fails over once, and sends a full-size body again at 4 Mbit/s."""
MAX_RETRY_EXTENSION_COUNT = 10
"""Without it, outages that are under RETRY_TIME apart would keep the deadline from passing."""
MIN_EXTENSION = timedelta(seconds=0.25)
"""Two observations of one outage differ by less, and must not each rewrite the round."""


@dataclass(frozen=True)
class Observation:
    """What a majority of the nodes reported at or after `now`, on the clock that they agree on."""

    now: datetime
    recovered_at: datetime | None = EPOCH
    """The end of the last outage; None while the cluster refuses uploads."""
    outage_duration: timedelta = timedelta(0)
    upload_delay: timedelta = timedelta(0)
    """The longest time for which the cluster has delayed an upload that is still in progress."""
    oldest_body_at: datetime | None = None
    """The earliest arrival of a complete body that awaits its commit."""
    silent_nodes: frozenset[int] = frozenset()
    node_lost_at: datetime = EPOCH
    """The last time at which any node stopped serving."""


def get_window(settings: RoundSettings) -> timedelta:
    return timedelta(seconds=settings.window_seconds)


def plan_window(
    previous: Round | None, settings: RoundSettings, now: datetime
) -> tuple[datetime, datetime]:
    """Return the start and the deadline of the window of a round that opens at `now`.

    The first round's window begins at once. A later round takes a window that has already begun
    only if `previous` began before it, and at least half of it remains.
    """
    period, window = timedelta(seconds=settings.period_seconds), get_window(settings)
    start = now
    if previous is not None and period:
        start -= (now - EPOCH) % period
        if start <= previous.window_start or now - start > window / 2:
            start += period
    return start, start + window


def update_window(
    round_: Round, previous: Round | None, next_settings: RoundSettings, observation: Observation
) -> Round:
    """Return the open round with the window that it should have now. Idempotent.

    Until its window begins, it takes the period and the window of `next_settings`.
    """
    now, settings = observation.now, round_.settings.round
    if not round_.has_window_begun(now):
        settings = replace(
            settings,
            period_seconds=next_settings.period_seconds,
            window_seconds=next_settings.window_seconds,
        )
    if settings != round_.settings.round or round_.opened_at > now + CLOCK_TOLERANCE:
        start, deadline = plan_window(previous, settings, now)
        return replace(
            round_,
            opened_at=min(round_.opened_at, now),
            settings=replace(round_.settings, round=settings),
            scheduled_at=start,
            deadline=deadline,
            last_outage_end=None,
            retry_extension_count=0,
        )
    latest_deadline = max(round_.window_start, now) + get_window(settings)
    if round_.deadline > latest_deadline + CLOCK_TOLERANCE:
        return replace(round_, deadline=latest_deadline, last_outage_end=now)
    return _extend_for_outage(round_, observation)


def is_deadline_final(round_: Round, observation: Observation, gateways: set[int]) -> bool:
    """Whether the deadline has passed for every upload. `gateways` have live or lost attempts.

    An upload's own deadline is later by the time for which the cluster has delayed it. A slow or
    stalled sender gains nothing, so it cannot hold the round open.
    """
    if observation.recovered_at is None:
        return False
    oldest_body_at = observation.oldest_body_at
    if oldest_body_at is not None and oldest_body_at <= round_.deadline + ARRIVAL_GRACE:
        return False
    delay = observation.upload_delay
    if gateways & observation.silent_nodes:
        # The close may already have been waiting for the attempt when its gateway was lost.
        loss_delay = max(observation.node_lost_at - round_.deadline, timedelta(0))
        delay = loss_delay + RETRY_TIME + max(delay - FAILOVER_TIME, timedelta(0))
    extension = min(delay, get_window(round_.settings.round))
    return observation.now >= round_.deadline + ARRIVAL_GRACE + extension


def _extend_for_outage(round_: Round, observation: Observation) -> Round:
    """Give back the lost part of the window, and time to retry; at most a window from recovery.

    After MAX_RETRY_EXTENSION_COUNT outages that needed time to retry, give back only the lost time.
    """
    recovered_at, start = observation.recovered_at, round_.last_outage_end or round_.window_start
    if recovered_at is None or recovered_at <= start:
        return round_
    latest_deadline = recovered_at + get_window(round_.settings.round)
    lost_time = min(observation.outage_duration, recovered_at - start)
    # After a restart the duration is unknown. Nodes that restart in a loop may have served.
    is_unknown = observation.outage_duration.total_seconds() >= MAX_DURATION_SECONDS
    deadline = min(round_.deadline + lost_time - is_unknown * RETRY_TIME, latest_deadline)
    retry_deadline = max(round_.deadline + lost_time, recovered_at + max(lost_time, RETRY_TIME))
    retry_deadline, count = min(retry_deadline, latest_deadline), round_.retry_extension_count
    if retry_deadline > deadline and count < MAX_RETRY_EXTENSION_COUNT:
        deadline, count = retry_deadline, count + 1
    if deadline > round_.deadline + MIN_EXTENSION:
        return replace(
            round_, deadline=deadline, last_outage_end=recovered_at, retry_extension_count=count
        )
    # Otherwise the next restart would count from an earlier one.
    is_restart_past_limit = is_unknown and count >= MAX_RETRY_EXTENSION_COUNT
    if is_restart_past_limit and recovered_at > start + MIN_EXTENSION:
        return replace(round_, last_outage_end=recovered_at)
    return round_
