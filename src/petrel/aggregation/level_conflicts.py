"""Finds disagreements on a finding's level that the uploads cannot settle.

Each side has clearly more sites than the fault budget, so faulty sites alone cause none.
"""

from math import ceil

import numpy as np

from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.levels import Doubles, Mask
from petrel.aggregation.shared_images import SharedImages
from petrel.aggregation.site_rows import count_selected, multiply_exactly
from petrel.protocol.codes import CODES_PER_LOGIT, NAN_CODE, Codes, get_decoding_table

MIN_SITES_PER_FAULT = 1.5
MAX_SIZE_DIFFERENCE_PER_FAULT = 2 / 3
"""A clearer majority sets the level. With a larger limit, colluders who join a biased minority
could have the finding withheld."""
MIN_GROUP_GAP_LOGITS = 2
"""Between the nearest members of the two groups."""
MIN_PROBABILITY_DIFFERENCE = 0.05
"""Groups that differ only on clear negatives give the same labels."""
MAX_CONTRADICTION_SHARE = 1 / 4
"""Groups differ only in their confidence if the images that they put on different sides of 0.5 are
fewer than this share of their common positives, and of their common negatives."""
MAX_TYPE_COUNT, MIN_TYPE_SHARE, MIN_TYPE_VOTE_COUNT = 16, 1 / 32, 16
MIN_TYPE_BIAS_LOGITS = 1.5


def has_opposed_groups(shared: SharedImages, biases: Doubles, fault_budget: int) -> bool:
    """Return whether the counted sites' `biases` form two distant groups of about equal size.

    The median bias is then that of either group, and a few absences switch it.
    """
    order = np.argsort(biases, kind="stable")
    size = ceil((len(order) - ceil(MAX_SIZE_DIFFERENCE_PER_FAULT * fault_budget)) / 2)
    size = max(size, _get_min_group_size(fault_budget))
    if (
        2 * size > len(order)
        or biases[order[-size]] - biases[order[size - 1]] < MIN_GROUP_GAP_LOGITS
    ):
        return False
    codes = np.array([shared.locate_group_medians(part) for part in (order[:size], order[-size:])])
    is_shared = (codes != NAN_CODE).all(axis=0)
    codes = codes[:, is_shared]
    lower, upper = get_decoding_table()[codes].astype(np.float64)
    if _have_equal_classes(lower > 1 / 2, upper > 1 / 2):
        return False
    # An image counts as far as even the lower group deems it positive, and the upper one negative.
    weights = lower * (1 - upper) * ~shared.is_fallback[is_shared]
    is_opposed = codes[1] - codes[0] > MIN_GROUP_GAP_LOGITS * CODES_PER_LOGIT
    is_opposed &= upper - lower > MIN_PROBABILITY_DIFFERENCE
    return bool(2 * weights[is_opposed].sum() > weights.sum())


def has_image_type_bias(
    votes: Codes, center_codes: Integers, is_covered: Mask, fault_budget: int
) -> bool:
    """Return whether the sites that score an image type and other images contradict its level.

    `votes` [site, image] are the counted sites' calibrated codes. A type is the set of images that
    one site scored; the sites that split the `is_covered` images most evenly define the types.
    """
    has_voted = (votes != NAN_CODE) & is_covered
    imbalances = np.abs(count_selected(has_voted) / is_covered.sum() - 1 / 2)
    rows = np.argsort(imbalances, kind="stable")[:MAX_TYPE_COUNT]
    is_of_type = has_voted[rows[imbalances[rows] <= 1 / 2 - MIN_TYPE_SHARE]].T
    if not is_of_type.size:
        return False
    means = []
    for columns in np.array([is_of_type, ~is_of_type], np.float64):
        counts = multiply_exactly(has_voted, columns)
        sums = multiply_exactly(votes * has_voted, columns)
        sums -= multiply_exactly(has_voted, columns * center_codes[:, None])
        means.append(sums / np.where(counts >= MIN_TYPE_VOTE_COUNT, counts, np.nan))
    biases = (means[0] - means[1]) / CODES_PER_LOGIT
    site_counts = [(sign * biases > MIN_TYPE_BIAS_LOGITS).sum(axis=0) for sign in (1, -1)]
    return bool(np.max(site_counts) >= _get_min_group_size(fault_budget))


def _have_equal_classes(is_first_positive: Mask, is_second_positive: Mask) -> bool:
    """Return whether two groups separate the same positives [image] from the same negatives."""
    counts = np.bincount(is_first_positive.astype(np.intp) + is_second_positive, minlength=3)
    negative_count, contradiction_count, positive_count = counts.tolist()
    return bool(contradiction_count < MAX_CONTRADICTION_SHARE * min(negative_count, positive_count))


def _get_min_group_size(fault_budget: int) -> int:
    return int(MIN_SITES_PER_FAULT * fault_budget) + 1
