"""Secret factors of the sites' weights, which hide that one site is absent or has changed.

An absence moves the teacher along that site's deviation from the others. So each round downweights
a secret set of sites, which moves the teacher in the same way. The set changes at every time scale,
so a longer window of versions averages little of it away. journal/privacy.md has the alternatives.
"""

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.keys import draw_integers
from petrel.aggregation.levels import Doubles
from petrel.aggregation.statistics import MAX_WEIGHT

PERIODS = (1, 5, 25, 125, 625, 3125)
"""In rounds. A site's score sums one random term per period, each redrawn at its own phase."""
MASKING_SITE_COUNT = 40
"""The downweighting changes the teacher about as much as this many sites' absences, in variance."""
MIN_DOWNWEIGHTED_SHARE = 1 / 8
"""In a large network, a smaller set would change too little over long windows."""
DOWNWEIGHTED_FACTOR = 1 / MAX_WEIGHT
TERM_BITS = 32


def draw_secret_factors(secret: bytes, round_number: int, site_indices: list[int]) -> Doubles:
    """Return 1 or DOWNWEIGHTED_FACTOR for each of the sites that count on a finding.

    Scores do not depend on the finding: a reader could average independent ones over findings.
    """
    scores = _draw_scores(secret, round_number, max(site_indices) + 1)[site_indices]
    factors = np.ones(len(site_indices))
    factors[np.argsort(scores, kind="stable")[: get_downweighted_count(len(site_indices))]] = (
        DOWNWEIGHTED_FACTOR
    )
    return factors


def get_downweighted_count(site_count: int) -> int:
    """At most half. Fewer than MASKING_SITE_COUNT sites cannot spare enough to hide one."""
    count = site_count * min(site_count, MASKING_SITE_COUNT) // (site_count + MASKING_SITE_COUNT)
    return max(count, int(MIN_DOWNWEIGHTED_SHARE * site_count))


def _draw_scores(secret: bytes, round_number: int, site_count: int) -> NDArray[np.uint64]:
    scores = np.zeros(site_count, np.uint64)
    for period in PERIODS:
        phases = draw_integers(secret, "weight phase", period, site_count) % period
        epoch, position = divmod(round_number, period)
        current, following = (
            draw_integers(secret, f"weight {period}", index, site_count) >> 64 - TERM_BITS
            for index in (epoch, epoch + 1)
        )
        scores += np.where(phases < period - position, current, following)
    return scores
