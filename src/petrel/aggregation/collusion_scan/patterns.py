"""Vote patterns: how far each site is from the other sites on an image, on a common scale."""

from dataclasses import dataclass

import numpy as np

from petrel.aggregation._scan_patterns import fill_patterns_or_scores
from petrel.aggregation.clipped_sums import VARIANTS
from petrel.aggregation.levels import Floats, Mask
from petrel.protocol.codes import NAN_CODE, Codes

MIN_IMAGE_DEVIATION = 0.25
"""Relative to a typical image. It keeps near-unanimous images from being magnified."""
MAX_PATTERN = 2.5
"""In standard deviations."""
MIN_CORRELATION = 0.2
EPSILON = 1e-6


@dataclass(frozen=True)
class Calibration:
    """Arrays are [site, 1]. A site's calibrated vote is gain * code + offset."""

    gains: Floats
    offsets: Floats
    inverse_deviations: Floats
    weights: Floats
    """[site], for an image's mean. Sites that are noisier than the median site weigh less."""

    def compute_patterns(self, votes: Codes, variant: str = VARIANTS[0]) -> tuple[Floats, Mask]:
        """Return the patterns of `votes` [site, image], and which are votes; abstentions are 0.

        A pattern is a vote's distance from the image's mean, over the deviations of both its site
        and its image.
        """
        output = np.empty(votes.shape, np.float32)
        fill_patterns_or_scores(*self.build_kernel_arguments(votes, variant), output)
        return output, np.not_equal(votes, NAN_CODE, order="C")

    def build_kernel_arguments(
        self, votes: Codes, variant: str
    ) -> tuple[int, Codes, Floats, float, float]:
        sites = np.column_stack([self.gains, self.offsets, self.inverse_deviations, self.weights])
        votes, sites = np.ascontiguousarray(votes), sites.astype(np.float32)
        return VARIANTS.index(variant), votes, sites, MIN_IMAGE_DEVIATION, MAX_PATTERN


def fit_calibration(sample: Codes) -> Calibration:
    """Regress each site of `sample` [site, image] on the mean of the calibrated votes."""
    mask = (sample != NAN_CODE).astype(np.float32)
    shares = mask / np.maximum(mask.sum(axis=1, keepdims=True), 1)
    codes = sample * mask
    code_means = (shares * codes).sum(axis=1, keepdims=True)
    centered = codes - code_means
    centered *= mask
    weighted = shares * centered
    values = np.multiply(weighted, centered, out=centered)
    variances = values.sum(axis=1, keepdims=True) + 1
    gains, offsets = np.ones_like(variances), np.zeros_like(variances)
    weights = gains[:, 0]
    for _ in range(3):
        np.multiply(gains, codes, out=values)
        values += offsets
        values *= mask
        reference = (weights @ values / (weights @ mask + EPSILON))[:, None]
        level = reference.mean()
        reference -= level
        reference_means = shares @ reference
        reference_variances = shares @ np.square(reference) - np.square(reference_means) + 1
        covariances = weighted @ reference
        min_covariances = MIN_CORRELATION * np.sqrt(variances * reference_variances)
        gains = reference_variances / np.maximum(covariances, min_covariances)
        errors = gains * (gains * variances - 2 * covariances) + reference_variances
        # Without the floor, a site that copies the consensus would be magnified without bound.
        errors = np.maximum(errors, max(float(np.quantile(errors, 0.25)), 1))
        offsets = level + reference_means - gains * code_means
        weights = np.minimum(np.median(errors) / errors[:, 0], 1)
    return Calibration(gains, offsets, errors**-0.5, weights)


def sum_squares(matrix: Floats) -> Floats:
    """Return the squared norm of each column."""
    return np.asarray(np.einsum("ij,ij->j", matrix, matrix))
