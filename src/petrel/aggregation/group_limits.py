"""The limit on the joint residual sum of correlated groups and of those that the scan has found.

The limit is a 1-Lipschitz function of that sum, and otherwise reads only weights and abstentions,
so it does not raise the sensitivity.
"""

from collections.abc import Callable, Sequence

import numpy as np

from petrel.aggregation.clipped_sums import ClippedSums, Integers, Voters
from petrel.aggregation.statistics import FindingVoters

LIMIT_DIVISOR = 40
"""The limited sites move the mean clipped vote by at most the window's width over this. That shifts
a label about half as far as the faulty sites can shift a median."""


def sum_with_limits(
    sum_rows: Callable[[Sequence[Voters]], Integers],
    voters: Sequence[FindingVoters],
    widths: Integers,
) -> Integers:
    """Keep the joint residual sum up to its limit, and take it to 0 from there to twice the limit.

    `sum_rows` takes each finding's rows. It returns the fields of ClippedSums
    [field, finding, image], the first being the residual sum. `widths` are in codes.
    """
    fields = sum_rows([finding.unlimited for finding in voters])
    if not any(len(finding.limited.rows) for finding in voters):
        return fields
    fields += (limited_fields := sum_rows([finding.limited for finding in voters]))
    totals, limited = ClippedSums(*fields), ClippedSums(*limited_fields)
    limits, sizes = widths * totals.total_weights // LIMIT_DIVISOR, np.abs(limited.weighted_sums)
    removed = np.minimum(2 * (sizes - limits), sizes).clip(min=0)
    # Sites that have most of a cell's votes are all that is known about it.
    is_minority = 2 * limited.vote_counts < totals.vote_counts
    fields[0] -= is_minority * np.sign(limited.weighted_sums) * removed
    return fields
