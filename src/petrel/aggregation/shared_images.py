"""Compares each site's uncalibrated votes with the other votes on the same images.

A site's own mean and deviation also depend on which images it abstains on. Only its differences
from the sites that scored the same images show its bias, so sites that share no image never change
each other's level or scale.
"""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.clipped_sums import Integers, Voters
from petrel.aggregation.consensus import MIN_DEVIATION_LOGITS
from petrel.aggregation.coverage import Coverage, supports_level, supports_scale
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import Doubles, Floats, Mask, build_raw_tables
from petrel.aggregation.site_rows import (
    compute_voter_medians,
    count_codes,
    count_selected,
    count_votes,
    multiply_exactly,
)
from petrel.aggregation.state import CENTERS_PER_LOGIT, round_centers
from petrel.aggregation.windows import SampledVotes, Window
from petrel.protocol.codes import MAX_CODE, MIN_LOGIT, NAN_CODE, Codes

MEDIAN_WINDOW = Window(2, 2)
AGREEMENT_WINDOW, MIN_AGREEING_SHARE = Window(16, 16), 0.75
"""The sites agree on an image if this share of its votes is in the window around their median."""
FALLBACK_RADIUS = 3
"""In codes. The rounding of 4-bit votes scatters the medians of one score by up to this much."""
MIN_DISPUTED_SHARE = 1 / 32
"""A smaller share of images without agreement is too few to measure the biases."""
MIN_DISPUTED_POSITIVE_COUNT, MAX_NEGATIVE_CODE = 8, 127
"""This many of those images must have a median above that code, which is logit -3."""
MAX_FAULTY_AGREEMENT_GAIN = 0.15
"""Removing only the faulty sites' biases can make this share of the votes agree."""
RATIO_UNIT = 2**16


def _count_agreeing_votes(sampled: SampledVotes, medians: Integers) -> Integers:
    sums = sampled.compute_sums(medians, AGREEMENT_WINDOW)
    return np.asarray(sums.vote_counts - sums.below_counts - sums.above_counts)


def _select_fallback_images(medians: Integers, has_agreement: Mask, is_covered: Mask) -> Mask:
    """Return the images with a shared fallback score, which would hide the sites' biases.

    Most images on which the sites agree must have that median. The sites must differ on most other
    images, and not only on clear negatives, whose biases change no probability.
    """
    codes, is_candidate = round_centers(medians), has_agreement & is_covered
    counts = np.bincount(codes[is_candidate], minlength=MAX_CODE + 1)
    mode = np.convolve(counts, np.ones(2 * FALLBACK_RADIUS + 1, np.int64), "same").argmax()
    is_fallback = is_candidate & (np.abs(codes - mode) <= FALLBACK_RADIUS)
    disputed_codes = codes[is_covered & ~has_agreement]
    hides_biases = (
        (is_candidate & ~is_fallback).sum() < min(is_fallback.sum(), len(disputed_codes))
        and len(disputed_codes) >= MIN_DISPUTED_SHARE * is_covered.sum()
        and (disputed_codes > MAX_NEGATIVE_CODE).sum() >= MIN_DISPUTED_POSITIVE_COUNT
    )
    return np.asarray(is_fallback & hides_biases)


class SharedImages:
    """One finding's sample, of which only the images that `coverage.py` selects count."""

    def __init__(
        self, inputs: RoundInputs, votes: Codes, levels: Floats, weights: NDArray[np.int64]
    ) -> None:
        """`inputs` has one finding, and `levels` [site, level] are evenly spaced."""
        tables = build_raw_tables(levels)
        sampled = SampledVotes(votes, tables, Voters.from_weights(weights))
        medians = sampled.locate_centers(MEDIAN_WINDOW)
        vote_counts = count_votes(votes, weights > 0)
        coverage = Coverage.from_vote_counts(
            inputs, vote_counts, int(np.count_nonzero(weights)), prefers_finding_quorum=False
        )
        self.is_covered, self._is_fitted = coverage.is_covered, coverage.is_fitted
        self._agreeing_counts = _count_agreeing_votes(sampled, medians)
        has_agreement = self._agreeing_counts >= MIN_AGREEING_SHARE * vote_counts
        self.is_fallback = _select_fallback_images(medians, has_agreement, self.is_covered)
        self.sampled, self._levels, self._vote_counts = sampled, levels, vote_counts
        self._has_voted = (votes != NAN_CODE) & coverage.is_fitted
        self.is_comparable = supports_level(count_selected(self._has_voted))
        """[site]: it shares enough images to be calibrated."""
        self._votes, self._weights = votes * self._has_voted.view(np.uint8), weights
        self._medians = medians.astype(np.float64)
        self._lowest_levels = levels[:, 0].astype(np.float64)
        self._spacings = (levels[:, MAX_CODE] - self._lowest_levels) / MAX_CODE

    def has_biases_above(self, logit: float, biases: Doubles, importances: Doubles) -> bool:
        """Return whether more votes agree without `biases` [site], on the images above `logit`."""
        tables = build_raw_tables(self._levels - biases.astype(np.float32)[:, None])
        unbiased = replace(self.sampled, tables=tables)
        gains = _count_agreeing_votes(unbiased, unbiased.medians) - self._agreeing_counts
        is_above = self.is_covered & (self._medians > (logit - MIN_LOGIT) * CENTERS_PER_LOGIT)
        weights = importances * (is_above & ~self.is_fallback)
        return bool(weights @ gains > MAX_FAULTY_AGREEMENT_GAIN * (weights @ self._vote_counts))

    def locate_group_medians(self, indices: NDArray[np.intp]) -> Integers:
        """Return [image]: the median code of the counted sites with these `indices` among them.

        It is NAN_CODE unless those sites have over a quarter of a fitted image's votes.
        """
        weights, rows = np.zeros_like(self._weights), np.flatnonzero(self._weights)[indices]
        weights[rows] = 1
        medians = replace(self.sampled, voters=Voters.from_weights(weights)).medians
        has_votes = 4 * self._has_voted[rows].sum(axis=0) > self._vote_counts
        return np.where(has_votes, round_centers(medians), NAN_CODE)

    def compare_levels(self, importances: Doubles) -> tuple[Doubles, Doubles, Doubles]:
        """Return each site's mean logit, the typical site's mean logit on the same images, and the
        typical site's votes [image] as centers. `importances` [image] are positive integer weights.

        The two means are equal for a site that is not `is_comparable`.
        """
        totals = multiply_exactly(self._has_voted, importances).clip(min=1)
        vote_means = multiply_exactly(self._votes, importances) / totals
        levels = self._lowest_levels + self._spacings * vote_means
        median_levels = self._average_images(self._medians, importances)
        biases = np.rint((levels - MIN_LOGIT) * CENTERS_PER_LOGIT - median_levels)
        typical_votes = self._medians + self._compute_voter_medians(biases)
        typical_levels = self._average_images(typical_votes, importances)
        typical_logits = MIN_LOGIT + typical_levels / CENTERS_PER_LOGIT
        return levels, np.where(self.is_comparable, typical_logits, levels), typical_votes

    def compare_scales(self, scatter: float) -> Doubles:
        """Return each site's standard deviation over the typical site's on the same images.

        It is 1 if those images do not support a scale. `scatter` is the typical distance of a vote
        from the median, in logits.
        """
        ones = (~self.is_fallback).astype(np.float64)
        counts, deviations = self._measure_deviations(self._is_fitted & ~self.is_fallback)
        total_deviations = deviations
        if not self._is_fitted.all():
            _, total_deviations = self._measure_deviations(~self.is_fallback)
        variances = self._average_images(self._medians**2, ones)
        variances -= self._average_images(self._medians, ones) ** 2
        ratios = RATIO_UNIT * deviations / np.sqrt(variances / CENTERS_PER_LOGIT**2 + scatter**2)
        typical_ratios = self._average_images(self._compute_voter_medians(np.ceil(ratios)), ones)
        is_supported = supports_scale(counts, deviations, total_deviations)
        return np.where(is_supported, ratios / typical_ratios.clip(min=1), 1)

    def _measure_deviations(self, is_selected: Mask) -> tuple[Doubles, Doubles]:
        """Return [site]: its vote count on the `is_selected` images, and their deviation."""
        histograms = count_codes(self.sampled.votes | ~is_selected * np.uint8(NAN_CODE))
        histograms, codes = histograms[:, :NAN_CODE], np.arange(NAN_CODE, dtype=np.int32)
        counts = histograms.sum(axis=1).astype(np.float64)
        means, squares = (
            np.einsum("ij,j", histograms, codes**power) / counts.clip(min=1) for power in (1, 2)
        )
        deviations = self._spacings * np.sqrt((squares - means**2).clip(min=0))
        return counts, deviations.clip(min=MIN_DEVIATION_LOGITS)

    def _average_images(self, integers: Doubles, importances: Doubles) -> Doubles:
        """Return [site]: the weighted mean of `integers` [image] over the site's images."""
        columns = np.stack([importances, importances * integers], axis=1)
        totals, sums = multiply_exactly(self._has_voted, columns).T
        return np.asarray(sums / totals.clip(min=1))

    def _compute_voter_medians(self, values: Doubles) -> Doubles:
        return compute_voter_medians(values, self._weights, self._has_voted)
