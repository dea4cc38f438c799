"""The collusion filter: finds minorities of sites that deviate in a direction of their own.

Honest sites differ from each other along many directions, but along each one they form a
continuum. Colluders, and honest sites with a shared defect, form a cluster apart from the rest.
The filter removes either kind, so a removal is no evidence of misconduct.
"""

from math import isqrt

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.consensus import Doubles, Floats, Mask

MIN_SEPARATION = 4
"""Distance of a group from the other sites, in standard deviations of those sites."""
UNANIMOUS_COSINE = 0.75
"""Median cosine of the residuals within a group that honest model families rarely reach."""
SITES_PER_RIDGE = 75
REFINEMENT_COUNT = 2
MAX_CANDIDATE_COUNT = 150
SIMILARITY_STEPS = 2**12
UNIFORM_WEIGHT = 0.125
"""Added to every image, in mean importances, so that no image is free for colluders."""
MAX_RESIDUAL = 2
MAX_EXACT_FLOAT32 = 2**24
MAX_DIRECT_INVERSE_SIZE = 80


def find_separated_sites(
    residuals: Floats,
    importances: Doubles,
    group_sizes: tuple[int, int],
    max_counts: tuple[int, int],
) -> Mask:
    """Flag sites, group by group, from their `residuals` [site, image].

    `group_sizes` holds the likely and the largest number of colluders. `max_counts` limits the
    flagged sites: the first for any group, the second for a nearly unanimous one.
    """
    is_flagged = np.zeros(len(residuals), dtype=np.bool_)
    min_count = group_sizes[0] // 3 + 1
    if group_sizes[0] < 2 or max(max_counts) < min_count:
        return is_flagged
    cosines = _compute_residual_cosines(residuals, importances)
    similarities = _whiten_cosines(cosines)
    while max(max_counts) - is_flagged.sum() >= min_count:
        rows = np.flatnonzero(~is_flagged)
        members = rows[_find_group(similarities[rows].take(rows, axis=1), *group_sizes)]
        if not len(members):
            break
        is_unanimous = np.median(cosines[members][:, members]) >= UNANIMOUS_COSINE
        max_count = max(max_counts) if is_unanimous else max_counts[0]
        remaining_count = max_count - int(is_flagged.sum())
        if remaining_count < min_count:
            break
        is_flagged[members[:remaining_count]] = True
    return is_flagged


def _compute_residual_cosines(residuals: Floats, importances: Doubles) -> Doubles:
    """Return [site, site]: the mean of the cosines of the residuals' signs and of their sizes.

    Colluders can make either one uncorrelated and still move the result.
    """
    weights = importances + UNIFORM_WEIGHT * importances.mean()
    # Keeps a sum of one product per image exact in float32, so every CPU gets the same cosines.
    max_amplitude = isqrt(MAX_EXACT_FLOAT32 // len(weights))
    amplitudes = np.ceil(np.sqrt(weights / weights.max()) * max_amplitude).astype(np.float32)
    signs = np.sign(residuals)
    signs *= amplitudes
    sizes = residuals.clip(-MAX_RESIDUAL, MAX_RESIDUAL)
    sizes *= amplitudes / MAX_RESIDUAL
    return (_compute_cosines(signs) + _compute_cosines(np.rint(sizes, out=sizes))) / 2


def _compute_cosines(vectors: Floats) -> Doubles:
    products = (vectors @ vectors.T).astype(np.float64)
    norms = np.sqrt(np.maximum(products.diagonal(), 1))
    products /= np.outer(norms, norms)
    return products


def _whiten_cosines(cosines: Doubles) -> Floats:
    """Return integer similarities in which every strong direction has about the same weight.

    Without whitening, colluders hide by also moving along a direction in which honest sites vary
    widely. Rounding removes the last bits of the inverse, which depend on the CPU.
    """
    ridge = len(cosines) / SITES_PER_RIDGE
    inverse = _invert_positive_definite(cosines + ridge * np.eye(len(cosines)))
    whitened: Floats = np.rint(inverse * (-ridge * SIMILARITY_STEPS)).astype(np.float32)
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


def _find_group(similarities: Floats, group_size: int, max_size: int) -> NDArray[np.intp]:
    """Return the members of the best separated group, most typical first; empty if none."""
    # Each row of loadings projects all sites on one candidate group, first a single site.
    loadings = similarities[:: -(-len(similarities) // MAX_CANDIDATE_COUNT)]
    # Colluders that mask a shift with independent noise resemble no site much, each other included.
    norms = np.einsum("ij,ij->i", similarities, similarities, dtype=np.float64)
    noisy_rows = np.argsort(norms, kind="stable")[:group_size]
    loadings = np.vstack([loadings, similarities[noisy_rows].sum(axis=0)])
    for _ in range(REFINEMENT_COUNT):
        thresholds = np.partition(loadings, -group_size, axis=1)[:, -group_size, None]
        loadings = (loadings >= thresholds).astype(np.float32) @ similarities
    ordered = np.sort(loadings, axis=1).astype(np.float64)
    centers, others = ordered[:, ordered.shape[1] // 2], ordered[:, :-max_size]
    distances = ordered[:, -group_size:].mean(axis=1) - centers
    variances = np.square(others).mean(axis=1) - others.mean(axis=1) ** 2
    separations = distances / np.sqrt(np.maximum(variances, 1))
    best = separations.argmax()
    if separations[best] < MIN_SEPARATION:
        return np.empty(0, dtype=np.intp)
    members = np.argsort(-loadings[best], kind="stable")[: max(max_size, group_size * 6 // 5)]
    is_member: Mask = loadings[best, members] > centers[best] + distances[best] / 2
    return members[is_member]
