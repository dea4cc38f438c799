"""The noisy test that a cell near its quorum, or a stale one, must pass before it is trusted.

If nearly half of a cell's votes are faulty, noise can lead the bisection to their side. A center's
*support* is the number of votes that are at most a radius below it, or above it, whichever is less.
It is at most the fault budget if the center is further than that outside the honest votes, and
nearly the vote count if the votes agree. One vote changes it by at most 1.

The radius follows only the votes' deviation. The window also grows with the distance between the
centers and the votes, which is what the test must detect.

One test is too noisy for a cell with few votes, so its *evidence* accumulates over tests of one
center. A test replaces another pass over the cell, so it adds no privacy loss.
"""

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.clipped_sums import ClippedSums, Integers, Voters, compute_clipped_sums
from petrel.aggregation.state import round_centers
from petrel.aggregation.statistics import FindingParameters
from petrel.aggregation.windows import get_bounds
from petrel.protocol.codes import Codes
from petrel.protocol.noise_schedule import SIGMA

RADIUS_WIDTHS = 3
"""With 2, too many positives fail, because honest votes on them disagree the most."""
MAX_RADIUS = 49
"""In codes. Three of the widest windows cover nearly all codes, so every center would pass."""
RAW_MARGIN = 14
"""In codes. The uncalibrated votes must also support a center, because a calibration can be wrong
for an image. They scatter more, by the sites' biases."""
FIRST_TEST_COUNTS = 4, 1
"""In a first release of a cell without a label, and in a restart. The first cell has a quorum, and
so never restarts: three of its tests use passes that the ledger has reserved for a restart."""
EVIDENCE_UNIT, EVIDENCE_DRIFT, PASSING_EVIDENCE = SIGMA // 2, 3, 7
"""A test adds its noisy surplus of support over the fault budget, minus the drift. Noise alone
passes about once in 1,000,000 tests: under 1% in a year of hourly rounds."""
MOVING_RETEST_RADIUS = 18
"""In codes. A retested center may be approaching the votes from a value that faulty sites chose,
and is then trusted as soon as it is within the radius."""
RETEST_MARGIN, WIDE_RETEST_DEFICIT = 10, 18
"""In codes. Once the sample's centers are at rest, a retest's radius is one width plus the first,
or RADIUS_WIDTHS minus the second if that is more. On a small roster, nearly every vote must be
within it, however widely the honest votes scatter."""
RETEST_PERIOD = 2
"""In rounds. The other rounds update the center, so that it can reach the honest votes. A cell with
evidence is tested in every round instead, so that all of its evidence is about one center."""


def add_evidence(evidence: Integers, released: NDArray[np.int64]) -> Integers:
    """Return the CUSUM statistic after a test that has `released` these noisy surpluses."""
    sums = evidence + (released // EVIDENCE_UNIT - EVIDENCE_DRIFT) * (evidence < PASSING_EVIDENCE)
    return np.asarray(sums.clip(0, PASSING_EVIDENCE), np.int32)


def get_support_radius(finding: FindingParameters, is_retest: bool) -> int:
    """Return the radius in codes."""
    width, max_radius = finding.support_width or finding.window.width, MAX_RADIUS
    if is_retest and finding.window.width > width + 1:
        max_radius = MOVING_RETEST_RADIUS
    elif is_retest:
        radius = max(width + RETEST_MARGIN, RADIUS_WIDTHS * width - WIDE_RETEST_DEFICIT)
        max_radius = min(max(radius, MOVING_RETEST_RADIUS), MAX_RADIUS)
    return min(RADIUS_WIDTHS * width, max_radius)


def get_raw_radius(radius: int) -> int:
    """Return the radius of the uncalibrated votes, if that of the calibrated ones is `radius`."""
    return min(radius + RAW_MARGIN, MAX_RADIUS)


def get_unlimited_radius(finding: FindingParameters) -> int:
    """Return the radius in codes within which the sites without a limit must support a center."""
    return finding.window.width * 2 // 3


def count_support(
    votes: Codes, tables: Codes, voters: Voters, centers: Integers, radius: int
) -> Integers:
    """Return the noiseless support of `centers` [image] among `votes` [site, image]."""
    bounds = get_bounds(round_centers(centers), radius, radius)
    sums = ClippedSums(*compute_clipped_sums(votes, tables, voters, *bounds))
    return np.asarray(sums.vote_counts - np.maximum(sums.below_counts, sums.above_counts))
