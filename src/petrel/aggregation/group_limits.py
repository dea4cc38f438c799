"""Limits on the joint pull of families, and of the sites that the collusion scan excluded.

Each limit is a 1-Lipschitz function of one group's pull, and otherwise reads only weights and
abstentions. The groups are disjoint, so the limits do not raise the sensitivity of the sum.
"""

from collections.abc import Callable, Sequence

import numpy as np

from petrel.aggregation.clipped_sums import ClippedSums, Integers, Voters
from petrel.aggregation.statistics import FindingVoters

FAMILY_LIMIT_DIVISOR = 40
"""Families move the mean clipped vote by at most the window's width over this. That shifts a label
about half as far as the faulty sites can shift a median."""
EXCLUSION_LIMIT_DIVISOR = 80
"""About twice the standard deviation that 90 independent votes of 600 give the mean."""


def sum_with_limits(
    sum_rows: Callable[[Sequence[Voters]], Integers],
    voters: Sequence[FindingVoters],
    widths: Integers,
) -> Integers:
    """`sum_rows` takes each finding's rows. It returns the fields of ClippedSums
    [field, finding, image], the first being the pull. `widths` is [finding, 1].
    """
    _, unlimited, family_members, excluded = zip(*voters, strict=True)
    fields, groups = sum_rows(unlimited), []
    for members, limit_pulls in ((family_members, _clip_pulls), (excluded, _fold_pulls)):
        if any(len(finding_members.rows) for finding_members in members):
            group_fields = sum_rows(members)
            fields += group_fields
            groups.append((ClippedSums(*group_fields), limit_pulls))
    totals = ClippedSums(*fields)
    for group, limit_pulls in groups:
        limited = limit_pulls(group.weighted_sums, widths * totals.total_weights)
        # A group that has most of a cell's votes is all that is known about it.
        is_minority = 2 * group.vote_counts < totals.vote_counts
        fields[0] += is_minority * (limited - group.weighted_sums)
    return fields


def _clip_pulls(pulls: Integers, pull_ranges: Integers) -> Integers:
    limits = pull_ranges // FAMILY_LIMIT_DIVISOR
    return np.asarray(pulls.clip(-limits, limits))


def _fold_pulls(pulls: Integers, pull_ranges: Integers) -> Integers:
    """Keep a pull up to the limit, and take it to 0 from there to twice the limit."""
    limits, sizes = pull_ranges // EXCLUSION_LIMIT_DIVISOR, np.abs(pulls)
    return np.asarray(np.sign(pulls) * np.minimum(sizes, 2 * limits - sizes).clip(min=0))
