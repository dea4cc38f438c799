"""Withholds the labels that saturated votes of vote version 1 leave unknown.

The highest vote of that version stands for any score above its threshold, but its level can be far
below 0.5; likewise the lowest. This step reads only the ranges, the site statistics, the
abstentions and the noisy state, so it adds no privacy loss.
"""

import numpy as np

from petrel.aggregation.clipped_sums import ClippedSums, Integers, Voters, compute_clipped_sums
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import Floats, Mask
from petrel.aggregation.state import CENTER_BITS, State, get_teacher_codes, mark_saturated_cells
from petrel.aggregation.statistics import SiteStatistics
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, MIN_LOGIT, NAN_CODE, Codes
from petrel.protocol.votes import ABSTENTION

TAIL_LOGIT = 3
"""A more extreme score differs by under 0.05. Vote version 2 reaches it at both ends."""
OUTER_VOTES = {1: [ABSTENTION - 2, ABSTENTION - 1], -1: [1, 0]}
"""By direction: the last unsaturated vote, and the saturated one."""
MAX_CONVERGED_SHIFT = 4 << CENTER_BITS


def withhold_saturated_cells(
    state: State,
    inputs: RoundInputs,
    statistics: SiteStatistics,
    votes: Codes,
    levels: Floats,
    tables: Codes,
    vote_counts: Integers,
) -> None:
    """Update `state` [finding, image]. `levels` and `tables` are [site, finding, 16].

    A label is withheld if it saturates more of its voters than the fault budget, and they and the
    faulty sites could be half of the cell's `vote_counts`.
    """
    budgets = np.array(inputs.fault_budgets)
    for sign, outer_votes in OUTER_VOTES.items():
        is_capped = (statistics.weights > 0) & (sign * levels[..., outer_votes[1]] < TAIL_LOGIT)
        for index in np.flatnonzero(is_capped.sum(axis=0) > budgets):
            codes = get_teacher_codes(state[index], include_provisional=True).clip(max=MAX_CODE)
            # Every vote of a site maps to its threshold, so only abstentions are read.
            thresholds = sign * np.ceil(sign * tables[:, index, outer_votes].mean(axis=1))
            constants = np.full(tables[:, index].shape, NAN_CODE, np.uint8)
            constants[:, :ABSTENTION] = thresholds[:, None]
            voters = Voters.from_weights(is_capped[:, index].astype(np.int32))
            sums = ClippedSums(
                *compute_clipped_sums(votes[:, index], constants, voters, codes, codes)
            )
            site_counts = sums.vote_counts - (sums.above_counts if sign > 0 else sums.below_counts)
            is_withheld = site_counts > budgets[index]
            is_withheld &= 2 * (site_counts + budgets[index]) >= vote_counts[index]
            is_withheld &= sign * (codes / CODES_PER_LOGIT + MIN_LOGIT) < TAIL_LOGIT
            state[index] = mark_saturated_cells(state[index], is_withheld)


def select_converged_cells(statistics: SiteStatistics, shifts: Integers) -> Mask:
    """Return the cells whose center is near the votes, so that a saturated label may return.

    `shifts` [finding, image] are the noisy mean clipped distances: one radius for distant votes.
    """
    radii = np.array([finding.window for finding in statistics.findings]).T[..., None]
    lower_limits, upper_limits = np.minimum((radii << CENTER_BITS) // 3, MAX_CONVERGED_SHIFT)
    return np.asarray((shifts >= -lower_limits) & (shifts <= upper_limits))
