"""The consensus of the sites on a sample, and each site's linear relation to it.

Sums over images add integers that float64 represents exactly, so their order does not matter and
every CPU computes the same result.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from petrel.protocol.codes import MAX_CODE, NAN_CODE, Codes, get_decoding_table

Doubles = NDArray[np.float64]
Floats = NDArray[np.float32]
Mask = NDArray[np.bool_]

STEPS_PER_DEVIATION = 256
MISSING_SCORE = 2**15 - 1
MAX_IMPORTANCE = 1024


@dataclass(frozen=True)
class ConsensusFit:
    """Site i's code on image j is about intercepts[i] + slopes[i] * reference[j]."""

    reference: Doubles
    intercepts: Doubles
    slopes: Doubles
    scales: Doubles
    """A site's standard deviation divided by that of the reference, on the images it voted on."""

    @property
    def correlations(self) -> Doubles:
        return self.slopes / self.scales

    def compute_importances(self, is_included: Mask) -> Doubles:
        """Return an integer per image, proportional to p (1 - p) at the typical site's p.

        A change of a logit matters little where p is near 0 or 1.
        """
        intercept = np.median(self.intercepts[is_included])
        codes = np.rint(intercept + np.median(self.scales[is_included]) * self.reference)
        table = get_decoding_table().astype(np.float64)
        probabilities = table[codes.clip(0, MAX_CODE).astype(np.intp)]
        variances = probabilities * (1 - probabilities)
        return np.asarray(np.ceil(variances / variances.max() * MAX_IMPORTANCE))


class Sample:
    """One finding's votes [site, image] on the sampled images, with each site's moments."""

    def __init__(self, codes: Codes) -> None:
        self.codes = codes
        self.has_voted: Mask = codes != NAN_CODE
        self.vote_counts = self.has_voted.sum(axis=1, dtype=np.uint16)
        self._voted = self.has_voted.astype(np.float64)
        self._values = (codes * self.has_voted).astype(np.float64)
        self._divisors = np.maximum(self.vote_counts, 1)
        self.means: Doubles = self._values.sum(axis=1) / self._divisors
        squares = np.einsum("ij,ij->i", self._values, self._values) / self._divisors
        self.deviations: Doubles = np.sqrt(np.maximum(squares - self.means**2, 1e-6))

    def fit_consensus(self, is_included: Mask) -> ConsensusFit:
        """Regress every site on the median standard score of the included sites."""
        reference = self._compute_median_scores(is_included)
        means = self._voted @ reference / self._divisors
        variances = np.maximum(self._voted @ reference**2 / self._divisors - means**2, 1e-6)
        slopes = (self._values @ reference / self._divisors - self.means * means) / variances
        scales = self.deviations / np.sqrt(variances)
        return ConsensusFit(reference, self.means - slopes * means, slopes, scales)

    def compute_residuals(self, fit: ConsensusFit, rows: NDArray[np.intp]) -> Floats:
        """Return each vote's distance from the site's regression line; 0 for an abstention.

        The unit is the site's root mean square distance.
        """
        variances = self.deviations[rows] ** 2 * (1 - fit.correlations[rows] ** 2)
        residuals = np.outer(-fit.slopes[rows].astype(np.float32), fit.reference.astype(np.float32))
        residuals -= fit.intercepts[rows, None].astype(np.float32)
        residuals += self.codes[rows]
        residuals *= self.has_voted[rows]
        residuals /= np.sqrt(np.maximum(variances, 1e-6)).astype(np.float32)[:, None]
        return residuals

    def count_image_votes(self, is_included: Mask) -> NDArray[np.intp]:
        """Return the number of included sites that vote on each image."""
        return np.asarray(self.has_voted[is_included].sum(axis=0, dtype=np.uint16), np.intp)

    @cached_property
    def _scores(self) -> NDArray[np.int16]:
        """[image, site]: standard scores; MISSING_SCORE for an abstention."""
        tables = (np.arange(256) - self.means[:, None]) / self.deviations[:, None]
        tables = np.rint(tables.clip(-100, 100) * STEPS_PER_DEVIATION).astype(np.int16)
        tables[:, NAN_CODE] = MISSING_SCORE
        scores = np.empty(self.codes.shape, np.int16)
        for output, table, codes in zip(scores, tables, self.codes, strict=True):
            table.take(codes, out=output, mode="wrap")
        return np.ascontiguousarray(scores.T)

    def _compute_median_scores(self, is_included: Mask) -> Doubles:
        floors = np.where(is_included, -MISSING_SCORE, MISSING_SCORE).astype(np.int16)
        ordered = np.maximum(self._scores, floors)
        ordered.sort(axis=1)
        counts = self.count_image_votes(is_included)
        middle = np.take_along_axis(ordered, np.stack([(counts - 1) // 2, counts // 2], 1), axis=1)
        return np.asarray(middle.sum(axis=1, dtype=np.float64) * (counts > 0))
