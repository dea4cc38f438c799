"""When each site uploads, and how fast."""

import math
import random
from dataclasses import dataclass

MIN_LINK_BITS_PER_SECOND = 4e6
MAX_LINK_BITS_PER_SECOND = 1e9
DEADLINE_MARGIN_SECONDS = 5.0
BUSY_REPEAT_COUNT = 10


@dataclass(frozen=True)
class Traffic:
    """The default is a burst: every site sends at once, as fast as the cluster reads."""

    spread_seconds: float = 0
    """Uploads start at uniformly random times within this period."""
    burst_rounds: int = 0
    """The rounds up to this number ignore `spread_seconds`, to reach later versions sooner."""
    rush_seconds: float = 0
    """If positive, uploads are timed to end within this period before the deadline's margin."""
    limit_uplinks: bool = False
    """Uplink rates are log-uniform between the minimum and the maximum."""
    limit_downlinks: bool = False
    """Likewise, for SDK sites."""
    round_trip_ms: float = 0
    """An emulated distance to the nodes, for SDK sites."""
    distilling: bool = False
    """Predictions change from round to round as distilling sites' do."""
    stalled_fraction: float = 0
    """These sites send half of their body, then nothing."""
    busy_fraction: float = 0
    """These sites repeat their upload and their download BUSY_REPEAT_COUNT times."""


@dataclass(frozen=True)
class SiteSchedule:
    site_index: int
    start_time: float
    bytes_per_second: float
    downlink_bytes_per_second: float
    is_stalled: bool
    is_busy: bool
    expects_receipt: bool
    """False if the site stalls, or its uplink cannot carry the body before the deadline."""


def schedule_sites(
    traffic: Traffic,
    site_count: int,
    body_size: int,
    round_number: int,
    start_time: float,
    deadline: float,
) -> list[SiteSchedule]:
    """Return one schedule per site; every load machine computes the same list."""
    generator = random.Random(round_number)
    shuffled_indices = generator.sample(range(site_count), site_count)
    stalled_indices = set(shuffled_indices[: round(traffic.stalled_fraction * site_count)])
    busy_indices = set(shuffled_indices[::-1][: round(traffic.busy_fraction * site_count)])
    latest_end_time = deadline - DEADLINE_MARGIN_SECONDS
    spread_seconds = traffic.spread_seconds if round_number > traffic.burst_rounds else 0
    schedules = []
    for site_index in range(site_count):
        bytes_per_second = _draw_link_rate(generator) if traffic.limit_uplinks else math.inf
        transfer_seconds = body_size / bytes_per_second
        site_start_time = start_time + generator.uniform(0, spread_seconds)
        if traffic.rush_seconds:
            end_time = latest_end_time - generator.uniform(0, traffic.rush_seconds)
            site_start_time = max(start_time, end_time - transfer_seconds)
        is_stalled = site_index in stalled_indices
        is_too_slow = traffic.limit_uplinks and site_start_time + transfer_seconds > latest_end_time
        schedules.append(
            SiteSchedule(
                site_index,
                site_start_time,
                bytes_per_second,
                _draw_link_rate(generator) if traffic.limit_downlinks else math.inf,
                is_stalled,
                is_busy=site_index in busy_indices,
                expects_receipt=not (is_stalled or is_too_slow),
            )
        )
    return schedules


def _draw_link_rate(generator: random.Random) -> float:
    ratio = MAX_LINK_BITS_PER_SECOND / MIN_LINK_BITS_PER_SECOND
    return MIN_LINK_BITS_PER_SECOND * math.pow(ratio, generator.random()) / 8
