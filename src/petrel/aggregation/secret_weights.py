"""Secret factors of the sites' weights, which hide that one site is absent or has changed.

An absence moves the teacher along that site's deviation from the others. The factors move it
along every other site's deviation too, at every time scale, so no window of versions averages
them away. A site has the same factor on all findings, as it has the same absences.
"""

from math import sqrt

import numpy as np

from petrel.aggregation.keys import draw_integers
from petrel.aggregation.levels import Doubles

PERIODS = (1, 4, 16, 64, 256, 1024, 4096, 16384)
"""In rounds. A factor sums one random term per period, each redrawn at the site's own phase."""
MIN_FACTOR = 0.1
MASKING_SITE_COUNT = 150
"""With n voters, the factors span sqrt(this / n) of the range from 0 to 1."""
TERM_BITS = 16


def draw_secret_factors(
    secret: bytes, round_number: int, site_indices: list[int], voter_count: int
) -> Doubles:
    """Return a factor up to 1 for each site. More voters mask each other with a smaller range."""
    count = max(site_indices) + 1
    total = np.zeros(count)
    for period in PERIODS:
        phases = draw_integers(secret, "weight phase", period, count) % period
        epoch, position = divmod(round_number, period)
        current, following = (
            draw_integers(secret, f"weight {period}", index, count) >> 64 - TERM_BITS
            for index in (epoch, epoch + 1)
        )
        total += np.where(phases < period - position, current, following) / 2**TERM_BITS - 0.5
    scores = total[site_indices] * sqrt(12 / len(PERIODS))
    span = min(sqrt(MASKING_SITE_COUNT / voter_count), 1 - MIN_FACTOR)
    return np.asarray(1 - span * (0.5 + scores / 2).clip(0, 1))
