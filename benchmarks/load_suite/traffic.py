"""When each site uploads, and over which link."""

import math
import random
from dataclasses import dataclass

SITE_LINK_MBIT_PER_SECOND = (10,) * 2 + (25,) * 4 + (100,) * 11 + (1000,) * 3
"""Each entry is the link of 5% of the sites, in both directions."""
DEADLINE_MARGIN_SECONDS = 5.0
BUSY_REQUEST_FACTOR = 10


@dataclass(frozen=True)
class Traffic:
    """The default is a burst: every site sends at once, as fast as the cluster reads."""

    spread_seconds: float = 0
    """Uploads start at uniformly random times within this period."""
    burst_rounds: int = 0
    """The rounds up to this number ignore `spread_seconds`, to reach later versions sooner."""
    rush_seconds: float = 0
    """If positive, uploads are timed to end within this period before the deadline's margin."""
    site_links: bool = False
    """Each site has one of SITE_LINK_MBIT_PER_SECOND, the same in every round."""
    round_trip_ms: float = 0
    """An emulated distance to the nodes."""
    stalled_fraction: float = 0
    """These sites send half of their body, then nothing."""
    busy_fraction: float = 0
    """These sites make their upload and their download BUSY_REQUEST_FACTOR times."""


@dataclass(frozen=True)
class SiteSchedule:
    start_time: float
    bytes_per_second: float
    is_stalled: bool
    is_busy: bool
    expects_receipt: bool
    """False if the site stalls, or its link cannot carry the body before the deadline."""


def schedule_sites(
    traffic: Traffic, body_sizes: list[int], round_number: int, start_time: float, deadline: float
) -> list[SiteSchedule]:
    """Return one schedule per site; every load process computes the same list.

    `deadline` is infinite unless it closes the round.
    """
    site_count, generator = len(body_sizes), random.Random(round_number)
    shuffled_indices = generator.sample(range(site_count), site_count)
    stalled_indices = set(shuffled_indices[: round(traffic.stalled_fraction * site_count)])
    busy_indices = set(shuffled_indices[::-1][: round(traffic.busy_fraction * site_count)])
    latest_end_time = deadline - DEADLINE_MARGIN_SECONDS
    spread_seconds = traffic.spread_seconds if round_number > traffic.burst_rounds else 0
    rates = _assign_link_rates(site_count) if traffic.site_links else [math.inf] * site_count
    schedules = []
    for site_index, (body_size, bytes_per_second) in enumerate(zip(body_sizes, rates, strict=True)):
        transfer_seconds = body_size / bytes_per_second
        site_start_time = start_time + generator.uniform(0, spread_seconds)
        if traffic.rush_seconds:
            end_time = latest_end_time - generator.uniform(0, traffic.rush_seconds)
            site_start_time = max(start_time, end_time - transfer_seconds)
        is_stalled = site_index in stalled_indices
        is_too_slow = traffic.site_links and site_start_time + transfer_seconds > latest_end_time
        schedules.append(
            SiteSchedule(
                site_start_time,
                bytes_per_second,
                is_stalled,
                is_busy=site_index in busy_indices,
                expects_receipt=not (is_stalled or is_too_slow),
            )
        )
    return schedules


def _assign_link_rates(site_count: int) -> list[float]:
    """Return bytes per second by site index."""
    ranks = random.Random(0).sample(range(site_count), site_count)
    choice_count = len(SITE_LINK_MBIT_PER_SECOND)
    return [
        SITE_LINK_MBIT_PER_SECOND[rank * choice_count // site_count] * 1e6 / 8 for rank in ranks
    ]
