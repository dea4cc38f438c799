"""How the sites of one finding deviate together on ordinary images: a factor model of the sample.

Sites that share an architecture or a backbone err together on every image, and whitening removes
that. What remains of a concentrated attack is one direction along which some images lie far out.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.collusion_scan.patterns import (
    EPSILON,
    Calibration,
    fit_calibration,
    sum_squares,
)
from petrel.aggregation.levels import Floats, Mask
from petrel.protocol.codes import Codes

FACTOR_COUNT = 64
MIN_SITES_PER_FACTOR = 4
RIDGE = 0.05
WHITENING_ITERATION_COUNT = 3
EXTREME_GROUP_COUNT = 2
SAMPLE_GROUP_COUNT = 30


@dataclass(frozen=True)
class Whitening:
    """Scales each site, and then shrinks the orthonormal `factors` [site, factor]."""

    scales: Floats
    factors: Floats
    shrinkages: Floats

    def apply(self, patterns: Floats) -> Floats:
        """Whiten `patterns` [site, image]."""
        whitened = patterns * self.scales
        whitened -= self.factors @ (self.shrinkages * (self.factors.T @ whitened))
        return whitened

    def compute_directions(self, is_member: Mask) -> Floats:
        """Return the unit vectors along which the groups `is_member` [site, group] move."""
        members = is_member.astype(np.float32)
        return normalize_columns(self.apply(members - members.mean(axis=0)))


@dataclass(frozen=True)
class ScanModel:
    """Describes only the uploads in `rows`. It is as confidential as they are."""

    rows: NDArray[np.intp]
    group_size: int
    """The largest group that one search can name."""
    calibration: Calibration
    whitening: Whitening
    directions: Floats
    """[site, group]: groups that stand out in the sample, which may well be honest."""

    def whiten_votes(self, votes: Codes) -> tuple[Floats, Floats]:
        """Return the patterns of `votes` [site, image], and the whitened patterns."""
        patterns, mask = self.calibration.compute_patterns(votes)
        whitened = self.whitening.apply(patterns)
        whitened *= mask
        return patterns, whitened


def fit_model(
    sample: Codes, rows: NDArray[np.intp], group_size: int, generator: np.random.Generator
) -> ScanModel:
    """Fit the model to `sample` [site of `rows`, image], in time linear in the sites."""
    calibration = fit_calibration(sample)
    whitening = _fit_whitening(*calibration.compute_patterns(sample), generator)
    directions = whitening.compute_directions(_find_groups(whitening, group_size, generator))
    return ScanModel(rows, group_size, calibration, whitening, directions)


def normalize_columns(vectors: Floats) -> Floats:
    return np.asarray(vectors / np.sqrt(sum_squares(vectors) + EPSILON))


def mark_largest(loadings: Floats, count: int) -> Mask:
    """Mark the `count` largest values of each column."""
    return np.asarray(loadings >= np.partition(loadings, -count, axis=0)[-count])


def _fit_whitening(patterns: Floats, mask: Mask, generator: np.random.Generator) -> Whitening:
    """Alternate subspace iteration with estimates of each site's unexplained variance.

    It overwrites `patterns`.
    """
    site_count, image_count = patterns.shape
    factor_count = min(FACTOR_COUNT, site_count // MIN_SITES_PER_FACTOR, image_count)
    vote_counts = np.maximum(mask.sum(axis=1, dtype=np.float32), 1)
    scales = np.ones((site_count, 1), np.float32)
    scores = generator.standard_normal((factor_count, image_count), np.float32)
    scratch, has_all_votes = np.empty_like(patterns), mask.all()
    for iteration in range(WHITENING_ITERATION_COUNT):
        scaled = np.multiply(patterns, scales, out=scratch)
        for _ in range(2):
            factors = np.linalg.qr(scaled @ scores.T)[0]
            scores = factors.T @ scaled
        variances, rotation = np.linalg.eigh(scores @ scores.T / image_count)
        factors, scores = factors @ rotation, rotation.T @ scores
        variances = np.maximum(variances, 1)[:, None]
        whitening = Whitening(scales, factors, 1 - variances**-0.5)
        if iteration == 0:
            # Attacked images in the sample must not turn the attack into a factor.
            leverages = sum_squares(scores * variances**-0.5) + EPSILON
            weights = np.minimum(np.median(leverages) / leverages, 1)
            weights /= np.sqrt(np.square(weights).mean())
            patterns *= weights
            scores *= weights
        if iteration == WHITENING_ITERATION_COUNT - 1:
            break
        residuals = np.matmul(factors / scales, scores, out=scratch)
        np.subtract(patterns, residuals, out=residuals)
        if not has_all_votes:
            residuals *= mask
        unexplained_shares = np.maximum(1 - sum_squares(factors.T), 0.1)
        errors = sum_squares(residuals.T) / vote_counts / np.square(unexplained_shares)
        scales = (errors[:, None] + RIDGE) ** -0.5
    return whitening


def _find_groups(whitening: Whitening, group_size: int, generator: np.random.Generator) -> Mask:
    """Return [site, group]: the least and most predictable sites, and groups that move together.

    Colluders that hide a shift in noise, copy the consensus or share an error are such groups.
    """
    factors = whitening.factors
    weighted = factors * (1 - np.square(1 - whitening.shrinkages.T))
    self_similarities = (weighted * factors).sum(axis=1, keepdims=True)
    seed_sites = generator.permutation(len(factors))[:SAMPLE_GROUP_COUNT]
    is_member = np.arange(len(factors))[:, None] == seed_sites
    for _ in range(4):
        members = is_member.astype(np.float32)
        similarities = weighted @ (factors.T @ members) - self_similarities * members
        is_member = mark_largest(similarities, group_size)
    extremes = mark_largest(np.hstack([-whitening.scales, whitening.scales]), group_size)
    return np.hstack([extremes, is_member])
