"""Vote patterns: how far each site is from the other sites on an image, on a common scale."""

from dataclasses import dataclass

import numpy as np

from petrel.aggregation._scan_patterns import fill_patterns
from petrel.aggregation.clipped_sums import Voters, compute_clipped_sums
from petrel.aggregation.levels import Floats
from petrel.protocol.codes import MAX_CODE, NAN_CODE, Codes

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

    def compute_patterns(self, votes: Codes) -> tuple[Floats, Floats]:
        """Return the patterns and the 0-or-1 mask of the votes [site, image]; abstentions are 0.

        A pattern is a vote's distance from the image's mean, over the deviations of both its site
        and its image.
        """
        sites = np.column_stack([self.gains, self.offsets, self.inverse_deviations, self.weights])
        votes, output = np.ascontiguousarray(votes), np.empty((2, *votes.shape), np.float32)
        fill_patterns(votes, sites.astype(np.float32), MIN_IMAGE_DEVIATION, MAX_PATTERN, output)
        return output[0], output[1]


def fit_calibration(sample: Codes) -> Calibration:
    """Regress each site of `sample` [site, image] on the mean of the calibrated votes."""
    mask = (sample != NAN_CODE).astype(np.float32)
    shares = mask / np.maximum(mask.sum(axis=1, keepdims=True), 1)
    codes = sample * mask
    code_means = (shares * codes).sum(axis=1, keepdims=True)
    centered = (codes - code_means) * mask
    variances = (shares * centered * centered).sum(axis=1, keepdims=True) + 1
    gains, offsets = np.ones_like(variances), np.zeros_like(variances)
    weights = gains[:, 0]
    for _ in range(3):
        values = (gains * codes + offsets) * mask
        reference = (weights @ values / (weights @ mask + EPSILON))[:, None]
        level = reference.mean()
        reference -= level
        reference_means = shares @ reference
        reference_variances = shares @ np.square(reference) - np.square(reference_means) + 1
        covariances = (shares * centered) @ reference
        min_covariances = MIN_CORRELATION * np.sqrt(variances * reference_variances)
        gains = reference_variances / np.maximum(covariances, min_covariances)
        errors = gains * (gains * variances - 2 * covariances) + reference_variances
        # Without the floor, a site that copies the consensus would be magnified without bound.
        errors = np.maximum(errors, max(float(np.quantile(errors, 0.25)), 1))
        offsets = level + reference_means - gains * code_means
        weights = np.minimum(np.median(errors) / errors[:, 0], 1)
    return Calibration(gains, offsets, errors**-0.5, weights)


def compute_deviations(votes: Codes) -> Floats:
    """Return the standard deviation of each image's `votes` [site, image], in codes.

    The kernel is four times as fast as NumPy here. It sums a square as two digits of base 255.
    """
    codes, voters = np.arange(NAN_CODE), Voters.from_weights(np.ones(len(votes), np.int32))
    bounds = np.full((2, votes.shape[1]), [[0], [MAX_CODE]], np.uint8)
    tables = np.full((3, len(votes), NAN_CODE + 1), NAN_CODE, np.uint8)
    tables[..., :NAN_CODE] = np.array([codes, *np.divmod(codes**2, NAN_CODE)])[:, None]
    fields = np.array([compute_clipped_sums(votes, table, voters, *bounds) for table in tables])
    means, high_digits, low_digits = fields[:, 0] / fields[:, 1].clip(min=1)
    return np.asarray(np.sqrt((NAN_CODE * high_digits + low_digits - means**2).clip(min=0)))


def sum_squares(matrix: Floats) -> Floats:
    """Return the squared norm of each column."""
    return np.asarray(np.einsum("ij,ij->j", matrix, matrix))
