"""The collusion filter: finds minorities of sites that deviate in a direction of their own.

Honest sites differ from each other along many directions, but along each one they form a
continuum. Colluders, and honest sites with a shared defect, form a cluster apart from the rest.
The filter removes either kind, so a removal is no evidence of misconduct.
"""

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.consensus import Doubles, Mask

MIN_SEPARATION = 3.5
"""Distance of a group from the other sites, in standard deviations of those sites."""
SITES_PER_RIDGE = 75
REFINEMENT_COUNT = 2
MAX_CANDIDATE_COUNT = 150
SIMILARITY_STEPS = 2**12
UNIFORM_WEIGHT = 0.25
"""Added to every image, in mean importances, so that no image is free for colluders."""
MAX_AMPLITUDE = 31
"""Keeps a sum of 16,384 products exact in float32."""

Floats = NDArray[np.float32]


def find_separated_sites(
    signs: NDArray[np.int8], importances: Doubles, group_sizes: tuple[int, int], max_count: int
) -> Mask:
    """Flag at most `max_count` sites, group by group, from residual `signs` [site, image].

    `group_sizes` holds the likely and the largest number of colluders.
    """
    is_flagged = np.zeros(len(signs), dtype=np.bool_)
    min_count = group_sizes[0] // 3 + 1
    if group_sizes[0] < 2 or max_count < min_count:
        return is_flagged
    similarities = _compute_similarities(signs, importances)
    while (remaining_count := max_count - int(is_flagged.sum())) >= min_count:
        rows = np.flatnonzero(~is_flagged)
        members = _find_group(similarities[rows][:, rows], *group_sizes)[:remaining_count]
        if not len(members):
            break
        is_flagged[rows[members]] = True
    return is_flagged


def _compute_similarities(signs: NDArray[np.int8], importances: Doubles) -> Floats:
    """Return whitened cosine similarities, as integers.

    Whitening gives every strong direction about the same weight. Without it, colluders hide by
    also moving along a direction in which honest sites vary widely. Rounding removes the last
    bits of the inverse, which depend on the CPU.
    """
    weights = importances + UNIFORM_WEIGHT * importances.mean()
    vectors = signs * np.ceil(np.sqrt(weights / weights.max()) * MAX_AMPLITUDE).astype(np.float32)
    products = (vectors @ vectors.T).astype(np.float64)
    norms = np.sqrt(np.maximum(products.diagonal(), 1))
    cosines = products / np.outer(norms, norms)
    ridge = len(signs) / SITES_PER_RIDGE
    inverse = np.linalg.inv(cosines + ridge * np.eye(len(signs)))
    whitened = np.rint(inverse * (-ridge * SIMILARITY_STEPS)).astype(np.float32)
    np.fill_diagonal(whitened, 0)
    return whitened


def _find_group(similarities: Floats, group_size: int, max_size: int) -> NDArray[np.intp]:
    """Return the members of the best separated group, most typical first; empty if none."""
    # Each row of loadings projects all sites on one candidate group, first a single site.
    loadings = similarities[:: -(-len(similarities) // MAX_CANDIDATE_COUNT)]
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
