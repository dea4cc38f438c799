"""Withholds the labels that saturated votes of vote version 1 leave unknown.

The highest vote of that version stands for any score above its threshold, but its level can be far
below 0.5; likewise the lowest. Withholding reads only each image's range, the site statistics, the
abstentions and the noisy state, so it adds no privacy loss.
"""

from collections.abc import Iterator

import numpy as np

from petrel.aggregation.clipped_sums import ClippedSums, Integers, Voters, compute_clipped_sums
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import Floats, Mask
from petrel.aggregation.state import (
    CENTER_BITS,
    CENTERS_PER_LOGIT,
    MAX_CONVERGED_COUNT,
    State,
    get_centers,
    get_converged_counts,
    mark_saturated_cells,
    round_centers,
    select_saturated_cells,
)
from petrel.aggregation.statistics import SiteStatistics
from petrel.protocol.codes import CODES_PER_LOGIT, MIN_LOGIT, NAN_CODE, Codes
from petrel.protocol.split_rows import RANGE_VOTES, SECOND_RANGE_VOTE, TAIL_LOGIT
from petrel.protocol.votes import ABSTENTION

MAX_CONVERGED_SHIFT = 4 << CENTER_BITS


def _list_capped_ranges(levels: Floats) -> Iterator[tuple[int, range, Mask]]:
    """Yield a direction, the votes of a range, and the rows of `levels` in which it saturates.

    The last of the votes is the saturated one.
    """
    is_split = levels[..., SECOND_RANGE_VOTE] < levels[..., SECOND_RANGE_VOTE - 1]
    for votes in (range(ABSTENTION), *RANGE_VOTES):
        has_range = is_split == (votes in RANGE_VOTES)
        for sign in (1, -1):
            is_capped = has_range & (sign * levels[..., votes[::sign][-1]] < TAIL_LOGIT)
            if is_capped.any():
                yield sign, votes[::sign], is_capped


def build_saturation_tables(levels: Floats, tables: Codes) -> dict[int, Codes]:
    """Return, for each direction that saturates, `tables` in which every other vote abstains."""
    result: dict[int, Codes] = {}
    for sign, (*_, vote), is_capped in _list_capped_ranges(levels):
        output = result.setdefault(sign, np.full_like(tables, NAN_CODE))
        np.copyto(output[..., vote], tables[..., vote], where=is_capped)
    return result


def _build_threshold_tables(levels: Floats, tables: Codes) -> dict[int, Codes]:
    """Return, by direction, tables that map every vote of a saturating range to its threshold.

    Every other vote abstains. So a vote's entry depends on its range, and not on its score.
    """
    result: dict[int, Codes] = {}
    for sign, votes, is_capped in _list_capped_ranges(levels):
        output = result.setdefault(sign, np.full_like(tables, NAN_CODE))
        thresholds = sign * np.ceil(sign * tables[..., votes[-2:]].mean(axis=-1, keepdims=True))
        entries = output[..., min(votes) : max(votes) + 1]
        np.copyto(entries, thresholds.astype(np.uint8), where=is_capped[..., None])
    return result


def withhold_saturated_cells(
    parent: State, state: State, is_unknown: Mask, is_converged: Mask, is_distant: Mask
) -> State:
    """Withhold the `is_unknown` cells, and those of `parent` that have not yet reached the votes.

    Noise makes a distant center `is_converged` in some updates, so a label returns only once those
    outnumber the others by over MAX_CONVERGED_COUNT. A cell without an update keeps its count. A
    center above TAIL_LOGIT returns at once: it is above every saturated level, and cannot be 0.05
    too low.
    """
    counts = (get_converged_counts(parent) + is_converged - is_distant).clip(min=0) * ~is_unknown
    is_pending = select_saturated_cells(parent) & (counts <= MAX_CONVERGED_COUNT)
    is_pending &= get_centers(state) < (TAIL_LOGIT - MIN_LOGIT) * CENTERS_PER_LOGIT
    return mark_saturated_cells(state, is_unknown | is_pending, counts)


def select_unknown_cells(
    state: State,
    was_saturated: Mask,
    inputs: RoundInputs,
    statistics: SiteStatistics,
    votes: Codes,
    levels: Floats | None,
    tables: Codes,
    vote_counts: Integers,
) -> Mask:
    """Return the cells [finding, image] whose center saturates more voters than the fault budget.

    Unless a cell `was_saturated`, those and the faulty sites must also be half of its
    `vote_counts`. With fewer, the other votes keep a center in place, but pull too weakly to show
    that it has reached them. `levels` and `tables` are [site, finding, 16].
    """
    budgets, is_unknown = np.array(inputs.fault_budgets), np.zeros(state.shape, np.bool_)
    if levels is None:
        return is_unknown
    for sign, thresholds in _build_threshold_tables(levels, tables).items():
        is_capped = (statistics.weights > 0) & (thresholds != NAN_CODE).any(axis=2)
        for index in np.flatnonzero(is_capped.sum(axis=0) > budgets):
            codes = round_centers(get_centers(state[index]).clip(min=0)).astype(np.uint8)
            voters = Voters.from_weights(is_capped[:, index].astype(np.int32))
            sums = ClippedSums(
                *compute_clipped_sums(votes[:, index], thresholds[:, index], voters, codes, codes)
            )
            site_counts = sums.vote_counts - (sums.above_counts if sign > 0 else sums.below_counts)
            is_withheld = 2 * (site_counts + budgets[index]) >= vote_counts[index]
            is_withheld |= was_saturated[index]
            is_withheld &= site_counts > budgets[index]
            is_withheld &= sign * (codes / CODES_PER_LOGIT + MIN_LOGIT) < TAIL_LOGIT
            is_unknown[index] |= is_withheld & (state[index] != 0)
    return is_unknown


def select_converged_cells(statistics: SiteStatistics, shifts: Integers) -> Mask:
    """Return the cells whose center is near the votes, so that a saturated label may return.

    `shifts` [finding, image] are the noisy mean clipped distances: one radius for distant votes.
    """
    radii = np.array([finding.window for finding in statistics.findings]).T[..., None]
    lower_limits, upper_limits = np.minimum((radii << CENTER_BITS) // 3, MAX_CONVERGED_SHIFT)
    return np.asarray((shifts >= -lower_limits) & (shifts <= upper_limits))
