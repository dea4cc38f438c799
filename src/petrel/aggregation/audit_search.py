"""Searches vote patterns for a group of sites that moves together on few images.

Sites that share a defect deviate together on ordinary images too, and whitening removes that.
What remains of a concentrated attack is one direction along which some images lie far out.
Vectors are rounded to integers, so that their float32 products are exact on every CPU.
"""

from math import sqrt
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.consensus import Doubles, Floats, Mask

MAX_GROUP_COUNT = 3
CANDIDATE_COUNTS = (768, 64, 64, 16, 16)
"""The best candidates that enter each step of the search."""
VECTOR_NORM = 1024
MIN_SEPARATION = 6
"""Distance of a group at the threshold from the other sites, in their standard deviations.

Honest sites also disagree on unusual images, but their loadings form a continuum.
"""


class Group(NamedTuple):
    distance: float
    members: NDArray[np.intp]


class GroupSearch:
    """`patterns` is [image, site]. `group_sizes` holds the likely and the largest group size."""

    def __init__(
        self, patterns: NDArray[np.int8], whitening: Doubles, group_sizes: tuple[int, int]
    ) -> None:
        self._whitening = whitening
        self._group_size, self._max_group_size = group_sizes
        self._vectors = _normalize(patterns.astype(np.float32) @ whitening.astype(np.float32))

    def find_groups(self, evidence_count: int, threshold: float) -> list[Group]:
        """Return groups with `evidence_count` images beyond `threshold`."""
        vectors = self._vectors
        groups: list[Group] = []
        for _ in range(MAX_GROUP_COUNT):
            if len(vectors) <= 2 * evidence_count:
                break
            candidates = vectors[: CANDIDATE_COUNTS[0]]
            distances, loadings = self._find_direction(vectors, candidates, evidence_count)
            distance = float(np.sort(distances)[-evidence_count])
            if distance <= threshold:
                break
            groups += self._select_separated_group(distance, loadings, threshold)
            vectors = vectors[distances < threshold / 2]
        return groups

    def find_noisy_group(self, evidence_count: int, threshold: float) -> list[Group]:
        """Like `find_groups`, from one candidate: the sites that the others predict worst.

        Colluders that mask a shift with independent noise are those sites. A single candidate
        overfits less than hundreds, so `threshold` can be lower.
        """
        if len(self._vectors) <= 2 * evidence_count:
            return []
        ranks = np.argsort(np.argsort(self._whitening.diagonal(), kind="stable"))
        candidate = self._compute_directions(ranks[None] < self._group_size)
        distances, loadings = self._find_direction(self._vectors, candidate, evidence_count)
        distance = float(np.sort(distances)[-evidence_count])
        if distance <= threshold:
            return []
        return self._select_separated_group(distance, loadings, threshold)

    def _select_separated_group(
        self, distance: float, loadings: Doubles, threshold: float
    ) -> list[Group]:
        ranked = np.argsort(-loadings, kind="stable")
        core = loadings[ranked[: self._group_size // 2]]
        others = loadings[ranked[self._max_group_size :]]
        separation = (core.mean() - np.median(loadings)) / (others.std() + 1)
        if separation * distance < MIN_SEPARATION * threshold:
            return []
        return [Group(distance, ranked[: self._mark_members(loadings[None]).sum()])]

    def _find_direction(
        self, vectors: Floats, directions: Floats, evidence_count: int
    ) -> tuple[Floats, Doubles]:
        """Return each image's distance along the best group, and each site's loading on it.

        `directions` are the candidates. A step takes the images that lie farthest out along a
        candidate, and then the sites that deviate most on those images.
        """
        loadings = directions.astype(np.float64)
        for step, candidate_count in enumerate((*CANDIDATE_COUNTS[1:], 1)):
            projections = directions @ vectors.T
            distances = np.abs(projections)
            largest = np.partition(distances, -2 * evidence_count, axis=1)[:, -2 * evidence_count :]
            ordered = np.sort(largest, axis=1)
            best = np.argsort(-ordered[:, -evidence_count], kind="stable")[:candidate_count]
            if step == len(CANDIDATE_COUNTS) - 1:
                break
            loadings = np.array(
                [
                    _sum_outliers(vectors, projections[row], ordered[row, -2 * evidence_count])
                    for row in best
                ]
            )
            loadings -= loadings.mean(axis=1, keepdims=True)
            # The sign is arbitrary; orient each candidate so that its minority is positive.
            loadings *= np.sign((loadings * loadings * loadings).sum(axis=1, keepdims=True))
            directions = self._compute_directions(self._mark_members(loadings))
        return distances[best[0]] * (sqrt(vectors.shape[1]) / VECTOR_NORM**2), loadings[best[0]]

    def _compute_directions(self, is_member: Mask) -> Floats:
        contrasts = is_member * is_member.shape[1] - is_member.sum(axis=1, keepdims=True)
        return _normalize(contrasts @ self._whitening)

    def _mark_members(self, loadings: Doubles) -> Mask:
        """Mark in each row the sites that are closer to the group's core than to the median."""
        ordered = np.sort(loadings, axis=1)
        cores = ordered[:, -(self._group_size // 2) :].mean(axis=1)
        midpoints = (cores + ordered[:, ordered.shape[1] // 2]) / 2
        return np.asarray(
            loadings > np.maximum(midpoints, ordered[:, -self._max_group_size - 1])[:, None]
        )


def _sum_outliers(vectors: Floats, projections: Floats, min_distance: float) -> Doubles:
    indices = np.flatnonzero(np.abs(projections) >= min_distance)
    weights = projections[indices].astype(np.float64)
    return np.asarray(np.rint(weights * np.abs(weights) / VECTOR_NORM**2) @ vectors[indices])


def _normalize(vectors: Floats | Doubles) -> Floats:
    norms = np.sqrt(np.einsum("ij,ij->i", vectors, vectors, dtype=np.float64))[:, None]
    scales = (VECTOR_NORM / np.maximum(norms, 1)).astype(np.float32)
    return np.asarray(np.rint(vectors * scales), dtype=np.float32)
