"""Finds a finding's *correlated groups*: minorities whose errors set them apart from the rest.

Colluders can hide from the collusion scan only by also erring together on ordinary images, and
that makes them a group here. So does an honest shared backbone. Membership is therefore no
evidence of misconduct: it changes no weight, and only limits the groups' influence on one cell.
"""

from math import sqrt

import numpy as np

from petrel.aggregation.group_search import select_largest, sum_member_rows
from petrel.aggregation.groups import whiten_cosines
from petrel.aggregation.levels import Doubles, Floats, Mask

MIN_SEPARATION, SMALL_NETWORK_MARGIN = 5.5, 40
"""In standard deviations of the other sites: 7.1 with 600 sites, and 10.7 with 60. Among few sites,
chance separates groups further, and a limit on an honest group costs more."""
SITES_PER_RIDGE = 600
MIN_GROUP_SIZE = 4
SIZE_DIVISORS = (1, 2, 4)
MAX_CANDIDATE_COUNT = 96
FIXED_SIZE_STEP_COUNT, FREE_SIZE_STEP_COUNT = 10, 3
"""With 3 fixed steps, weak groups lose their candidates to the honest sites' structure."""
MAX_MEMBERS_PER_FAULT = 2


def find_group_members(cosines: Doubles, max_size: int) -> Mask:
    """Return [site]. `cosines` [site, site] are those of the residuals; they are overwritten.

    A correlated group has at most `max_size` sites. The most separated ones count first.
    """
    is_member, separations = _refine_candidates(whiten_cosines(cosines, SITES_PER_RIDGE), max_size)
    sizes = is_member.sum(axis=1)
    separations *= sizes >= max(MIN_GROUP_SIZE, max_size // 8)
    threshold = MIN_SEPARATION + SMALL_NETWORK_MARGIN / sqrt(len(cosines))
    is_selected = np.zeros(len(cosines), np.bool_)
    for index in np.argsort(-separations, kind="stable")[: (separations > threshold).sum()]:
        union = is_selected | is_member[index]
        is_new = 3 * (is_selected & is_member[index]).sum() < sizes[index]
        if is_new and union.sum() <= MAX_MEMBERS_PER_FAULT * max_size:
            is_selected = union
    return is_selected


def _refine_candidates(similarities: Floats, max_size: int) -> tuple[Mask, Doubles]:
    """Grow single sites into groups [candidate, site]; return them and their separations.

    The similarities are small integers, so the matrix products are exact on every CPU.
    """
    site_count, totals = len(similarities), similarities.sum(axis=0, dtype=np.float64)
    is_member = np.eye(site_count, dtype=np.bool_)[:: -(-site_count // MAX_CANDIDATE_COUNT)]
    sizes = np.maximum(max_size // np.resize(SIZE_DIVISORS, len(is_member)), MIN_GROUP_SIZE)
    for step in range(FIXED_SIZE_STEP_COUNT + FREE_SIZE_STEP_COUNT):
        shares = is_member.sum(axis=1, keepdims=True, dtype=np.uint16) / site_count
        loadings = sum_member_rows(is_member, similarities).astype(np.float64)
        loadings -= shares * totals
        if step < FIXED_SIZE_STEP_COUNT:
            is_member = select_largest(loadings, sizes)
        else:
            medians = np.partition(loadings, site_count // 2, axis=1)[:, site_count // 2]
            midpoints = (_compute_means(loadings, is_member) + medians) / 2
            is_member = select_largest(loadings, np.full_like(sizes, max_size))
            is_member &= loadings > midpoints[:, None]
    loadings -= _compute_means(loadings, ~is_member)[:, None]
    variances = np.maximum(_compute_means(np.square(loadings), ~is_member), 1)
    return is_member, _compute_means(loadings, is_member) / np.sqrt(variances)


def _compute_means(values: Doubles, is_included: Mask) -> Doubles:
    return np.asarray((values * is_included).sum(axis=1) / is_included.sum(axis=1).clip(min=1))
