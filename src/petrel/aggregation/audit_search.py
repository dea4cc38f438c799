"""Searches vote patterns for a group of sites that moves together on few images.

Sites that share a defect deviate together on ordinary images too, and whitening removes that.
What remains of a concentrated attack is one direction along which some images lie far out.
Vectors are rounded to integers, so that their float32 products are exact on every CPU.
"""

from math import sqrt
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.audit_summary import BLOCK_IMAGE_COUNT
from petrel.aggregation.levels import Doubles, Floats, Mask

MAX_GROUP_COUNT = 3
CANDIDATE_COUNTS = (768, 64, 64, 16, 16)
"""The best candidates that enter each step of the search."""
BLOCK_CANDIDATE_COUNT = 128
VECTOR_NORM = 1024
MIN_SEPARATION = 6
"""Distance of a group at the threshold from the other sites, in their standard deviations.

Honest sites also disagree on unusual images, but their loadings form a continuum.
"""

Indices = NDArray[np.intp]


class Group(NamedTuple):
    distance: float
    members: Indices


class GroupSearch:
    """`patterns` is [image, site]. `group_sizes` holds the likely and the largest group size."""

    def __init__(
        self, patterns: NDArray[np.int8], whitening: Doubles, group_sizes: tuple[int, int]
    ) -> None:
        self._whitening = whitening
        self._group_size, self._max_group_size = group_sizes
        self._vectors = np.empty(patterns.shape, np.float32)
        matrix = whitening.astype(np.float32)
        for start in range(0, len(patterns), BLOCK_IMAGE_COUNT):
            block = slice(start, start + BLOCK_IMAGE_COUNT)
            self._vectors[block] = _normalize(patterns[block].astype(np.float32) @ matrix)

    def find_groups(self, evidence_count: int, threshold: float) -> list[Group]:
        """Return groups with `evidence_count` images beyond `threshold`."""
        images = np.arange(len(self._vectors))
        groups: list[Group] = []
        for _ in range(MAX_GROUP_COUNT):
            if len(images) <= 2 * evidence_count:
                break
            candidates = self._vectors[images[: CANDIDATE_COUNTS[0]]]
            distances, loadings = self._find_direction(images, candidates, evidence_count)
            distance = float(np.sort(distances)[-evidence_count])
            if distance <= threshold:
                break
            groups += self._select_separated_group(distance, loadings, threshold)
            images = images[distances < threshold / 2]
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
        images = np.arange(len(self._vectors))
        distances, loadings = self._find_direction(images, candidate, evidence_count)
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
        self, images: Indices, directions: Floats, evidence_count: int
    ) -> tuple[Floats, Doubles]:
        """Return the distance of each of `images` along the best group, and each site's loading.

        `directions` are the candidates. A step takes the images that lie farthest out along a
        candidate, and then the sites that deviate most on those images.
        """
        for candidate_count in CANDIDATE_COUNTS[1:]:
            best = self._rank_candidates(images, directions, evidence_count)[:candidate_count]
            loadings = np.array(
                [
                    self._sum_outliers(images, projections, 2 * evidence_count)
                    for projections in self._project_images(images, directions[best])
                ]
            )
            loadings -= loadings.mean(axis=1, keepdims=True)
            # The sign is arbitrary; orient each candidate so that its minority is positive.
            loadings *= np.sign((loadings * loadings * loadings).sum(axis=1, keepdims=True))
            directions = self._compute_directions(self._mark_members(loadings))
        best = self._rank_candidates(images, directions, evidence_count)[:1]
        [distances] = np.abs(self._project_images(images, directions[best]))
        return distances * (sqrt(directions.shape[1]) / VECTOR_NORM**2), loadings[best[0]]

    def _project_images(self, images: Indices, directions: Floats) -> Floats:
        """Return [direction, image]."""
        projections = directions @ self._vectors.T
        return projections if len(images) == len(self._vectors) else projections[:, images]

    def _rank_candidates(self, images: Indices, directions: Floats, evidence_count: int) -> Indices:
        """Order the candidates by the distance that `evidence_count` images reach along them."""
        scores = np.empty(len(directions), np.float32)
        for start in range(0, len(directions), BLOCK_CANDIDATE_COUNT):
            block = slice(start, start + BLOCK_CANDIDATE_COUNT)
            distances = self._project_images(images, directions[block])
            np.abs(distances, out=distances).partition(-evidence_count, axis=1)
            scores[block] = distances[:, -evidence_count]
        return np.argsort(-scores, kind="stable")

    def _sum_outliers(self, images: Indices, projections: Floats, outlier_count: int) -> Doubles:
        distances = np.abs(projections)
        indices = np.flatnonzero(
            distances >= np.partition(distances, -outlier_count)[-outlier_count]
        )
        weights = projections[indices].astype(np.float64)
        vectors = self._vectors[images[indices]]
        return np.asarray(np.rint(weights * np.abs(weights) / VECTOR_NORM**2) @ vectors)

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


def _normalize(vectors: Floats | Doubles) -> Floats:
    norms = np.sqrt(np.einsum("ij,ij->i", vectors, vectors, dtype=np.float64))[:, None]
    scales = (VECTOR_NORM / np.maximum(norms, 1)).astype(np.float32)
    return np.asarray(np.rint(vectors * scales), dtype=np.float32)
