"""Lowers the weight of minorities of sites that move the teacher in a direction of their own.

Honest sites differ from each other along many directions, but along each one they form a
continuum. Colluders, and honest sites with a shared model, form a cluster apart from the rest.
The two kinds cannot be told apart, so a group is never removed, and a lower weight is no evidence
of misconduct.
"""

from math import sqrt

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.group_search import sum_member_rows
from petrel.aggregation.levels import Doubles, Floats

MIN_SEPARATION = 4
"""Distance of a group from the other sites, in standard deviations of those sites."""
SUBGROUP_COUNTS = (1, 2, 4)
"""Colluders that split up, with noises that cancel, resemble no group of their full size."""
MIN_SUBGROUP_SIZE = 6
SITES_PER_RIDGE = 75
REFINEMENT_COUNT = 2
MAX_CANDIDATE_COUNT = 60
SIMILARITY_STEPS = 2**12
MAX_DIRECT_INVERSE_SIZE = 24


def compute_group_factors(cosines: Doubles, group_size: int) -> Doubles:
    """Return a factor up to 1 for each site. `group_size` is the likely number of colluders.

    `cosines` [site, site] are those of the sites' residuals; they are overwritten. A smaller
    group does less harm, so it must be further apart to lose weight.
    """
    similarities = whiten_cosines(cosines, SITES_PER_RIDGE)
    # Colluders that mask a shift with independent noise resemble no site much, each other included.
    norms = np.einsum("ij,ij->i", similarities, similarities, dtype=np.float64)
    noisy_rows, evidence = np.argsort(norms, kind="stable"), np.ones(len(cosines))
    for size in {max(group_size // n, min(group_size, MIN_SUBGROUP_SIZE)) for n in SUBGROUP_COUNTS}:
        memberships, separations = _find_groups(similarities, noisy_rows[:size])
        site_separations = (memberships * separations[:, None]).max(axis=0)
        evidence = np.maximum(
            evidence, (site_separations / MIN_SEPARATION) ** 2 * size / group_size
        )
    return 1 / evidence


def whiten_cosines(cosines: Doubles, sites_per_ridge: int) -> Floats:
    """Return integer similarities in which every strong direction has about the same weight.

    Without whitening, colluders hide by also moving along a direction in which honest sites vary
    widely. Rounding removes the last bits of the inverse, which depend on the CPU.
    """
    ridge = len(cosines) / sites_per_ridge
    cosines[np.diag_indices_from(cosines)] += ridge
    inverse = _invert_positive_definite(cosines)
    inverse *= -ridge * SIMILARITY_STEPS
    whitened: Floats = np.rint(inverse, out=inverse).astype(np.float32)
    np.fill_diagonal(whitened, 0)
    return whitened


def _invert_positive_definite(matrix: Doubles) -> Doubles:
    """Invert by blocks, in place. Matrix products make this faster than `inv` and than `potri`."""
    if len(matrix) <= MAX_DIRECT_INVERSE_SIZE:
        matrix[:] = np.linalg.inv(matrix)
        return matrix
    half = len(matrix) // 2
    first, corner, last = matrix[:half, :half], matrix[:half, half:], matrix[half:, half:]
    solution = -(_invert_positive_definite(first) @ corner)
    last += corner.T @ solution
    np.matmul(solution, _invert_positive_definite(last), out=corner)
    first += corner @ solution.T
    matrix[half:, :half] = corner.T
    return matrix


def _find_groups(similarities: Floats, noisy_rows: NDArray[np.intp]) -> tuple[Doubles, Doubles]:
    """Return memberships from 0 to 1 [candidate group, site], and each candidate's separation.

    Every candidate has the size of `noisy_rows`, which are the start of one.
    """
    site_count, group_size = len(similarities), len(noisy_rows)
    # Each row of loadings projects all sites on one candidate group, first a single site.
    loadings = similarities[:: -(-site_count // MAX_CANDIDATE_COUNT)]
    loadings = np.vstack([loadings, similarities[noisy_rows].sum(axis=0)])
    for _ in range(REFINEMENT_COUNT):
        thresholds = np.partition(loadings, -group_size, axis=1)[:, -group_size, None]
        loadings = sum_member_rows(loadings >= thresholds, similarities)
    ordered = np.sort(loadings, axis=1).astype(np.float64)
    medians = ordered[:, site_count // 2, None]
    distances = np.maximum(ordered[:, -group_size:].mean(axis=1, keepdims=True) - medians, 1)
    others = ordered[:, : -min(group_size + round(sqrt(2 * group_size)), site_count // 2)]
    memberships = ((loadings - medians) * (2 / distances) - 0.5).clip(0, 1)
    return memberships, distances[:, 0] / np.maximum(others.std(axis=1), 1)
