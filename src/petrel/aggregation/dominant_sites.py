"""Faulty sites are *dominant* if they have nearly half of the votes on some images.

That happens where each honest site scores only some images. They must then be limited, and alone:
a majority has no limit. All of this reads only the secret sample.
journal/bugs/dominant-colluders-escape-their-limit.md has the measurements.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.calibration import Calibration
from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import Doubles, Mask
from petrel.aggregation.site_rows import count_votes
from petrel.aggregation.statistics import Group
from petrel.protocol.codes import NAN_CODE, Codes

MIN_DOMINANT_SHARE, MIN_DOMINATED_IMAGE_SHARE = 0.3, 0.1
HARMLESS_DEVIATION_CODES = 16
"""In its window, dominant faulty sites keep a trusted label within 1.5 logits of the other votes.
In a narrower one, they would keep most labels provisional."""
MAX_SCATTER_RATIO = 2
"""A site is *scattered* beyond this multiple of the median site's scatter."""
HARMFUL_SCATTER_CODES = 32
"""Dominant sites that scatter further make an image type's other voters seem to collude. Those then
keep their weights, and are exempt from the collusion scan's limit if it would make a majority."""


def limit_dominant_sites(
    inputs: RoundInputs,
    votes: Codes,
    center_codes: Integers,
    is_examined: Mask,
    calibration: Calibration,
    sites: NDArray[Any],
) -> Codes:
    """Return the groups of `sites` [site], revised if that limits a dominant minority.

    Colluders with independent errors form no correlated group, so scattered sites are candidates
    too. And the colluders' pull on the centers can make an image type's honest sites a correlated
    group. So if the candidates have a majority of an `is_examined` image's calibrated `votes`
    [site, image], only the fault budget of them is limited: those with the most influence on
    `center_codes` [image], including ties. The collusion scan's limits stay, unless they would
    still make a majority and so lift the limit of dominant sites beyond HARMFUL_SCATTER_CODES.
    """
    groups: Codes = sites["group"]
    budget, is_counted = inputs.fault_budgets[0], sites["prior"] > 0
    max_scatter = max(MAX_SCATTER_RATIO * calibration.deviation, HARMLESS_DEVIATION_CODES)
    is_limited = is_counted & ((groups != Group.NONE) | (calibration.scatters > max_scatter))
    if not is_limited.any() or is_counted.sum() < inputs.trusted_vote_counts[0]:
        return groups
    vote_counts = count_votes(votes, is_counted)[is_examined]
    can_dominate = MIN_DOMINANT_SHARE * vote_counts < budget
    if can_dominate.mean() <= MIN_DOMINATED_IMAGE_SHARE:
        return groups
    rows = np.flatnonzero(is_limited)
    has_voted = votes[rows][:, is_examined] != NAN_CODE
    if (2 * has_voted.sum(axis=0) >= vote_counts).any():
        residuals = (votes[rows][:, is_examined] - center_codes[is_examined]) * has_voted
        influences = _measure_influences(residuals)
        is_influential = influences >= np.sort(influences)[-budget:][0]
        is_scanned = ~is_influential & (groups[rows] == Group.CONCENTRATED)
        is_limited[rows] = is_influential | is_scanned
        has_majority = 2 * has_voted[is_limited[rows]].sum(axis=0) >= vote_counts
        is_harmful = is_influential & (calibration.scatters[rows] > HARMFUL_SCATTER_CODES)
        if has_majority.mean() > MIN_DOMINATED_IMAGE_SHARE and is_dominant(
            has_voted[is_harmful].sum(axis=0), vote_counts
        ):
            groups = np.asarray(np.maximum(groups, Group.CORRELATED.value) * is_limited, np.uint8)
            groups[rows[is_scanned]] = Group.EXEMPT
            return groups
    if not is_dominant(has_voted[is_limited[rows]].sum(axis=0), vote_counts):
        return groups
    return np.asarray(np.maximum(groups, Group.CORRELATED.value) * is_limited, np.uint8)


def _measure_influences(residuals: Integers) -> Doubles:
    """Return [site]: the sum of the positive products of its `residuals` [site, image] with all.

    The errors of a group add up, so its members rank above independent sites with equal errors.
    Negative products would let colluders cancel their rank with opposite errors. The sums are
    integers below 2**53, and so are exact on every CPU.
    """
    values = residuals.astype(np.float64)
    return np.asarray((values @ values.T).clip(min=0).sum(axis=1))


def is_dominant(limited_counts: NDArray[np.int64], vote_counts: NDArray[np.int64]) -> bool:
    """Return whether `limited_counts` [image] are a dominant minority of `vote_counts` [image].

    Colluders can lower their overall share by abstaining, so a share of the images suffices.
    """
    limited_count, vote_count = limited_counts.sum(), vote_counts.sum()
    if 2 * limited_count >= vote_count:
        return False
    is_dominated = MIN_DOMINANT_SHARE * vote_counts < limited_counts
    is_dominated &= 2 * limited_counts < vote_counts
    return bool(
        limited_count > MIN_DOMINANT_SHARE * vote_count
        or is_dominated.mean() > MIN_DOMINATED_IMAGE_SHARE
    )
