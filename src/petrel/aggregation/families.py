"""Finds the *families* of a finding: minorities whose errors set them sharply apart from the rest.

Colluders can hide from the collusion scan only by also erring together on ordinary images, and
that makes them a family here. So does an honest shared backbone. Membership is therefore no
evidence of misconduct: it changes no weight, and only limits the families' pull on one cell.
"""

from math import sqrt

import numpy as np

from petrel.aggregation.groups import whiten_cosines
from petrel.aggregation.levels import Doubles, Floats, Mask

MIN_SEPARATION, SMALL_NETWORK_MARGIN = 5.5, 40
"""In standard deviations of the other sites: 7.1 with 600 sites, and 10.7 with 60. Among few sites,
chance separates groups further, and a limit on an honest family costs more."""
SITES_PER_RIDGE = 600
MIN_FAMILY_SIZE = 4
SIZE_DIVISORS = (1, 2, 4)
MAX_CANDIDATE_COUNT = 96
FIXED_SIZE_STEP_COUNT, FREE_SIZE_STEP_COUNT = 10, 3
"""With 3 fixed steps, weak families lose their candidates to the honest sites' structure."""
MAX_MEMBERS_PER_FAULT = 2


def find_family_members(cosines: Doubles, max_size: int) -> Mask:
    """Return [site]. `cosines` [site, site] are those of the residuals; they are overwritten.

    A family has at most `max_size` sites. The most separated ones count first.
    """
    is_member, separations = _refine_candidates(whiten_cosines(cosines, SITES_PER_RIDGE), max_size)
    sizes = is_member.sum(axis=1)
    separations *= sizes >= max(MIN_FAMILY_SIZE, max_size // 8)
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
    sizes = np.maximum(max_size // np.resize(SIZE_DIVISORS, len(is_member)), MIN_FAMILY_SIZE)
    for step in range(FIXED_SIZE_STEP_COUNT + FREE_SIZE_STEP_COUNT):
        loadings = (is_member.astype(np.float32) @ similarities).astype(np.float64)
        loadings -= is_member.mean(axis=1, keepdims=True) * totals
        ordered = np.sort(loadings, axis=1)
        thresholds = ordered[np.arange(len(sizes)), -sizes - 1]
        if step >= FIXED_SIZE_STEP_COUNT:
            midpoints = (_compute_means(loadings, is_member) + ordered[:, site_count // 2]) / 2
            thresholds = np.maximum(midpoints, ordered[:, -max_size - 1])
        is_member = loadings > thresholds[:, None]
    loadings -= _compute_means(loadings, ~is_member)[:, None]
    variances = np.maximum(_compute_means(np.square(loadings), ~is_member), 1)
    return is_member, _compute_means(loadings, is_member) / np.sqrt(variances)


def _compute_means(values: Doubles, is_included: Mask) -> Doubles:
    return np.asarray((values * is_included).sum(axis=1) / is_included.sum(axis=1).clip(min=1))
