"""Lowers the weight of minorities of sites that pull the teacher in a direction of their own.

Honest sites differ from each other along many directions, but along each one they form a
continuum. Colluders, and honest sites with a shared model, form a cluster apart from the rest.
The two kinds cannot be told apart, so a group is not removed: it keeps as much weight as leaves
its pull harmless.
"""

from math import sqrt

import numpy as np

from petrel.aggregation.levels import Doubles, Floats

MIN_SEPARATION = 4
"""Distance of a group from the other sites, in standard deviations of those sites."""
HARMLESS_PULL = 0.12
"""The root mean square of a group's mean clipped residual, in window widths."""
PULL_EXPONENT = 2
UNIFORM_IMPORTANCE = 0.125
"""Added to every image, in mean importances, so that no image is free for colluders."""
SITES_PER_RIDGE = 75
REFINEMENT_COUNT = 2
MAX_CANDIDATE_COUNT = 150
SIMILARITY_STEPS = 2**12
MEMBERSHIP_STEPS = 16
MAX_EXACT_FLOAT32 = 2**24
MAX_DIRECT_INVERSE_SIZE = 80


def compute_group_weights(residuals: Floats, importances: Doubles, group_size: int) -> Doubles:
    """Return a factor up to 1 for each site. `group_size` is the likely number of colluders.

    `residuals` [site, image] are clipped, in window widths, and 0 for an abstention; they are
    overwritten. A vote reaches the teacher only through them, so no influence can hide from this.
    """
    if not 2 <= group_size <= len(residuals) // 3:
        return np.ones(len(residuals))
    products = _compute_products(residuals, importances)
    norms = np.sqrt(np.maximum(products.diagonal(), 1))
    similarities = _whiten_cosines(products / np.outer(norms, norms))
    memberships, separations = _find_groups(similarities, group_size)
    members = np.rint(memberships * MEMBERSHIP_STEPS)
    squares = ((members @ products) * members).sum(axis=1) / MAX_EXACT_FLOAT32
    pulls = np.sqrt(squares) / np.maximum(members.sum(axis=1), 1)
    harms = (pulls / HARMLESS_PULL) ** PULL_EXPONENT
    evidence = np.square(memberships * (separations[:, None] / MIN_SEPARATION))
    return np.asarray(1 / np.minimum(evidence, harms[:, None]).max(axis=0).clip(min=1))


def _compute_products(residuals: Floats, importances: Doubles) -> Doubles:
    """Return [site, site]: the weighted mean product of residuals, times MAX_EXACT_FLOAT32.

    Residuals are below 1, so every partial sum is an integer that float32 represents exactly.
    """
    weights = importances + UNIFORM_IMPORTANCE * importances.mean()
    residuals *= np.sqrt(weights * (MAX_EXACT_FLOAT32 / weights.sum())).astype(np.float32)
    np.rint(residuals, out=residuals)
    return (residuals @ residuals.T).astype(np.float64)


def _whiten_cosines(cosines: Doubles) -> Floats:
    """Return integer similarities in which every strong direction has about the same weight.

    Without whitening, colluders hide by also moving along a direction in which honest sites vary
    widely. Rounding removes the last bits of the inverse, which depend on the CPU.
    """
    ridge = len(cosines) / SITES_PER_RIDGE
    cosines[np.diag_indices_from(cosines)] += ridge
    inverse = _invert_positive_definite(cosines)
    inverse *= -ridge * SIMILARITY_STEPS
    whitened: Floats = np.rint(inverse, out=inverse).astype(np.float32)
    np.fill_diagonal(whitened, 0)
    return whitened


def _invert_positive_definite(matrix: Doubles) -> Doubles:
    """Invert by blocks. Matrix products make this twice as fast as `inv` at 600 rows."""
    if len(matrix) <= MAX_DIRECT_INVERSE_SIZE:
        return np.asarray(np.linalg.inv(matrix), np.float64)
    half = len(matrix) // 2
    first_inverse = _invert_positive_definite(matrix[:half, :half])
    solution = first_inverse @ matrix[:half, half:]
    last = _invert_positive_definite(matrix[half:, half:] - matrix[half:, :half] @ solution)
    corner = -solution @ last
    return np.block([[first_inverse - corner @ solution.T, corner], [corner.T, last]])


def _find_groups(similarities: Floats, group_size: int) -> tuple[Doubles, Doubles]:
    """Return memberships from 0 to 1 [candidate group, site], and each candidate's separation."""
    site_count = len(similarities)
    # Each row of loadings projects all sites on one candidate group, first a single site.
    loadings = similarities[:: -(-site_count // MAX_CANDIDATE_COUNT)]
    # Colluders that mask a shift with independent noise resemble no site much, each other included.
    norms = np.einsum("ij,ij->i", similarities, similarities, dtype=np.float64)
    noisy_rows = np.argsort(norms, kind="stable")[:group_size]
    loadings = np.vstack([loadings, similarities[noisy_rows].sum(axis=0)])
    for _ in range(REFINEMENT_COUNT):
        thresholds = np.partition(loadings, -group_size, axis=1)[:, -group_size, None]
        loadings = (loadings >= thresholds).astype(np.float32) @ similarities
    ordered = np.sort(loadings, axis=1).astype(np.float64)
    medians = ordered[:, site_count // 2, None]
    distances = np.maximum(ordered[:, -group_size:].mean(axis=1, keepdims=True) - medians, 1)
    others = ordered[:, : -min(group_size + round(sqrt(2 * group_size)), site_count // 2)]
    memberships = ((loadings - medians) * (2 / distances) - 0.5).clip(0, 1)
    return memberships, distances[:, 0] / np.maximum(others.std(axis=1), 1)
