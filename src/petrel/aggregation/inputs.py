"""The public inputs of a round's aggregation, and the counts that follow from the fault budget."""

from dataclasses import dataclass
from fractions import Fraction
from math import ceil, comb, isqrt

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.release import get_quorum
from petrel.protocol.aggregation_settings import AggregationSettings

ALGORITHM_VERSION = 2
COMPATIBLE_ALGORITHM_VERSIONS = (1, 2)
"""Versions whose rounds this release can finish. They differ only in how they derive the site
statistics, which are recorded once per round, and the audit's exclusions."""
BUDGET_CONFIDENCE = Fraction(999, 1000)
MIN_INFORMED_SHARE = 0.55
RESERVE_MARGIN = 6


@dataclass(frozen=True)
class RoundInputs:
    """What the close of a round fixes. Rows are the sites with an upload, by ascending index."""

    round_number: int
    settings: AggregationSettings
    site_indices: list[int]
    may_vote: NDArray[np.bool_]
    """[site, finding]: the site is on the finding's roster and is not excluded."""
    fault_budgets: list[int]


def compute_fault_budgets(rosters: NDArray[np.bool_], settings: AggregationSettings) -> list[int]:
    """Return each finding's fault budget from the rosters [enrolled site, finding].

    The budget is the 99.9% quantile of the faulty members of a roster that is independent of the
    faults. For a roster of all sites, that is max_faulty_fraction of them, rounded up.
    """
    site_count = len(rosters)
    faulty_count = ceil(Fraction(str(settings.max_faulty_fraction)) * site_count)
    return [
        _compute_hypergeometric_quantile(site_count, faulty_count, member_count)
        for member_count in rosters.sum(axis=0).tolist()
    ]


def get_group_size(permitted_count: int, fault_budget: int, settings: AggregationSettings) -> int:
    """Return the likely number of faulty sites among those that uploaded and may vote.

    Faulty sites are never absent, so the number stays near the budget when honest ones are.
    """
    expected_count = round(settings.max_faulty_fraction * permitted_count)
    return min(fault_budget, max(expected_count, fault_budget - isqrt(2 * fault_budget)))


def get_reserve(
    informed_count: int, permitted_count: int, fault_budget: int, settings: AggregationSettings
) -> int:
    """Return the number of voters to preserve: a quorum even if all faulty ones abstain.

    Where few permitted sites are informed, as for a rare finding without a roster, the faulty
    ones may be close to a majority of them. Withholding is then safer, so nothing is preserved.
    """
    if informed_count < MIN_INFORMED_SHARE * permitted_count:
        return 0
    return get_quorum(fault_budget, settings) + fault_budget + RESERVE_MARGIN


def get_shard_image_count(finding_count: int, settings: AggregationSettings) -> int:
    """Return the number of images in every shard but the last."""
    return max(1, settings.shard_cell_count // finding_count)


def _compute_hypergeometric_quantile(site_count: int, faulty_count: int, member_count: int) -> int:
    """Use exact integers, so that every node derives the same budget."""
    max_count = min(faulty_count, member_count)
    if member_count == site_count:
        return max_count
    honest_count = site_count - faulty_count
    remaining = BUDGET_CONFIDENCE * comb(site_count, member_count)
    for count in range(max_count):
        remaining -= comb(faulty_count, count) * comb(honest_count, member_count - count)
        if remaining <= 0:
            return count
    return max_count
