"""How much noise each pass over a cell's votes gets. The rule and its accountant both read this.

The noise always has the scale SIGMA. A sum is first rescaled so that one vote changes it by at
most an integer *sensitivity*, so a pass costs exactly (sensitivity / SIGMA)^2 / 2 in zCDP.
"""

from fractions import Fraction

from petrel.protocol.aggregation_settings import AggregationSettings

SIGMA = 1024
MAX_SENSITIVITY = 2**20
"""Settings that ask for less noise than this gives get this much."""
BASE_VOTE_COUNT = 40
"""Up to this many votes, a sum has the configured noise."""
MAX_VOTE_COUNT = 480
"""From BASE_VOTE_COUNT to this many votes, the noise on their mean is constant."""
FIRST_RELEASE_PASS_COUNT = 10
MAX_FIRST_RELEASE_COUNT = 2
"""A cell has one first release as provisional, and one as trusted."""
FIRST_RELEASE_PRECISION = 4
EARLY_PRECISION = 8
EARLY_VERSION_COUNT = 3


def get_update_precision(version: int) -> int:
    """The first versions get less noise, so that they can correct the first release quickly."""
    return EARLY_PRECISION if version <= EARLY_VERSION_COUNT else 1


def compute_sensitivity(settings: AggregationSettings, precision: int, vote_count: int) -> int:
    """Return the sensitivity of a pass. It never rises with `vote_count`.

    `precision` divides the noise, but never below the configured one.
    """
    base = SIGMA * 2 * Fraction(settings.clip_radius_logits) / Fraction(settings.noise_sigma_logits)
    base_count = BASE_VOTE_COUNT * precision
    ratio = Fraction(base_count, max(min(vote_count, MAX_VOTE_COUNT), base_count))
    return min(max(int(base * ratio), 1), MAX_SENSITIVITY)
