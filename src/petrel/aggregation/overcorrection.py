"""Detects a calibration that separates votes on which the sites agreed.

A site's bias is one number, but sites that differ on their negatives may agree on other images.
Removing the biases then splits those votes into groups, and faulty sites choose between the groups.
"""

from dataclasses import replace

import numpy as np

from petrel.aggregation.clipped_sums import ClippedSums, compute_clipped_sums
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import Floats, Mask, round_to_codes
from petrel.aggregation.site_tables import TAIL_LOGIT
from petrel.aggregation.state import round_centers
from petrel.aggregation.windows import SampledVotes, Window, get_bounds
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, MIN_LOGIT

AGREEMENT_WINDOW, MIN_AGREEING_SHARE = Window(16, 16), 0.75
"""The sites agree on an image if this share of its votes is in the window around their median."""
MAX_DISPLACED_SHARE = 0.15
"""With 15% faulty votes, this reaches the share that moves a center in the most skewed window."""
LOWER_TAIL_CODE, UPPER_TAIL_CODE = (
    round((logit - MIN_LOGIT) * CODES_PER_LOGIT) for logit in (-TAIL_LOGIT, TAIL_LOGIT)
)


def detect_overcorrection(
    inputs: RoundInputs, calibrated: SampledVotes, limited: SampledVotes, levels: Floats
) -> bool:
    """Return whether the `limited` tables displace votes on fewer images than the `calibrated` do.

    The reference is an image's uncalibrated `levels` [site, level] if they agree, and otherwise its
    calibrated votes. So a few images with a fallback score do not restore the sites' real biases.
    """
    voter_count = len(calibrated.voters.rows)
    if voter_count < inputs.trusted_vote_counts[0]:
        return False
    [quorum] = inputs.get_cell_quorums([voter_count])
    raw_tables = round_to_codes((levels - MIN_LOGIT) * np.float32(CODES_PER_LOGIT))
    raw = replace(calibrated, tables=raw_tables)
    sums = raw.compute_sums(raw.medians, AGREEMENT_WINDOW)
    agreeing_counts = sums.vote_counts - sums.below_counts - sums.above_counts
    has_agreement = agreeing_counts >= MIN_AGREEING_SHARE * sums.vote_counts
    has_quorum = sums.vote_counts >= quorum

    is_overcorrected = has_quorum & has_agreement & _find_displaced_images(raw, calibrated)
    if not is_overcorrected.any():
        return False
    is_undercorrected = has_quorum & ~has_agreement & _find_displaced_images(calibrated, limited)
    return bool(is_overcorrected.sum() > is_undercorrected.sum())


def _find_displaced_images(reference: SampledVotes, changed: SampledVotes) -> Mask:
    """Return [image]: over MAX_DISPLACED_SHARE of the votes leave the window of `reference` on one
    side. A displacement within a tail does not count.
    """
    medians = round_centers(reference.medians)
    lower_bounds, upper_bounds = get_bounds(medians, *AGREEMENT_WINDOW)
    lower_bounds = lower_bounds.clip(max=UPPER_TAIL_CODE)
    upper_bounds = upper_bounds.clip(min=LOWER_TAIL_CODE)
    lower_bounds[medians < LOWER_TAIL_CODE], upper_bounds[medians > UPPER_TAIL_CODE] = 0, MAX_CODE
    bounds = lower_bounds, upper_bounds
    before, after = (
        ClippedSums(*compute_clipped_sums(sample.votes, sample.tables, sample.voters, *bounds))
        for sample in (reference, changed)
    )
    displaced_counts = np.maximum(
        after.below_counts - before.below_counts, after.above_counts - before.above_counts
    )
    return np.asarray(displaced_counts > MAX_DISPLACED_SHARE * before.vote_counts)
