"""Detects a calibration that separates votes on which the sites agreed.

A site's bias is one number, but sites that differ on their negatives may agree on other images.
Removing the biases then splits those votes into groups, and faulty sites choose between the groups.
"""

import numpy as np

from petrel.aggregation.clipped_sums import ClippedSums, compute_clipped_sums
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import Floats, round_to_codes
from petrel.aggregation.site_tables import TAIL_LOGIT
from petrel.aggregation.state import round_centers
from petrel.aggregation.windows import SampledVotes, get_bounds
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, MIN_LOGIT

AGREEMENT_RADIUS, MIN_AGREEING_SHARE = 16, 0.75
"""The sites agree on an image if this share of its votes is within the radius of their median."""
MAX_DISPLACED_SHARE = 0.15
"""With 15% faulty votes, this reaches the share that moves a center in the most skewed window."""
LOWER_TAIL_CODE, UPPER_TAIL_CODE = (
    round((logit - MIN_LOGIT) * CODES_PER_LOGIT) for logit in (-TAIL_LOGIT, TAIL_LOGIT)
)


def detect_overcorrection(inputs: RoundInputs, calibrated: SampledVotes, levels: Floats) -> bool:
    """Return whether `calibrated.tables` displace agreeing votes on a sampled image with a quorum.

    `levels` [site, level] are uncalibrated. A displacement within a tail does not count.
    """
    votes, voters = calibrated.votes, calibrated.voters
    if len(voters.rows) < inputs.trusted_vote_counts[0]:
        return False
    [quorum] = inputs.get_cell_quorums([len(voters.rows)])
    raw_tables = round_to_codes((levels - MIN_LOGIT) * np.float32(CODES_PER_LOGIT))
    medians = round_centers(SampledVotes(votes, raw_tables, voters).medians)
    lower_bounds, upper_bounds = get_bounds(medians, AGREEMENT_RADIUS, AGREEMENT_RADIUS)
    raw = ClippedSums(*compute_clipped_sums(votes, raw_tables, voters, lower_bounds, upper_bounds))
    agreeing_counts = raw.vote_counts - raw.below_counts - raw.above_counts
    has_agreement = agreeing_counts >= MIN_AGREEING_SHARE * raw.vote_counts

    lower_bounds = lower_bounds.clip(max=UPPER_TAIL_CODE)
    upper_bounds = upper_bounds.clip(min=LOWER_TAIL_CODE)
    lower_bounds[medians < LOWER_TAIL_CODE], upper_bounds[medians > UPPER_TAIL_CODE] = 0, MAX_CODE
    sums = ClippedSums(
        *compute_clipped_sums(votes, calibrated.tables, voters, lower_bounds, upper_bounds)
    )
    displaced_counts = np.maximum(
        sums.below_counts - raw.below_counts, sums.above_counts - raw.above_counts
    )
    is_displaced = displaced_counts > MAX_DISPLACED_SHARE * raw.vote_counts
    return bool((has_agreement & is_displaced & (raw.vote_counts >= quorum)).any())
