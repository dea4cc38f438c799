"""Gives a finding's labels the level and the scale of the sites' own votes.

Sites distill from every teacher. If their private labels are a share e of their loss, a bias b of
one round therefore moves the teacher by b / e, so a bias of 0.01 logits matters. The window, the
weights and faulty sites each cause a larger one. This step measures the result of all of them on
the sample, and returns the map of codes that cancels it.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from petrel.aggregation.calibration import Calibration, interpolate_by_convergence
from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.levels import Doubles, Floats, Mask, compute_probabilities, solve_level
from petrel.aggregation.site_rows import count_selected, multiply_exactly
from petrel.aggregation.state import (
    CENTERS_PER_LOGIT,
    State,
    get_centers,
    get_teacher_codes,
    select_corrected_cells,
)
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, MIN_LOGIT, NAN_CODE, Codes

GAIN_RANGE = (0.8, 1.25)
"""Limits the effect of faulty sites that have moved the sample's centers."""
OUTLIER_DEVIATIONS = 3.5
"""A site whose level is this far from the typical one has no influence on it."""
HALF_RANGE_DEVIATIONS = 1.25
"""The length of the shortest range that holds half of a normal sample."""
MAX_LEVEL_LOSS = 0.25
"""In logits, in either direction. Overconfident sites overstate a rare finding by more, and the
linear estimate diverges if the positives are near a probability of 1."""
MIN_CORRECTION_SHARE = 1 / 2
ROUNDING_BIAS_LOGITS, ROUNDING_SLOPE = -0.0065, 0.998
"""4-bit votes round ties down, and their upper levels are further apart."""
MIN_BIASED_DEVIATION_CODES = 2.4
"""Scores that deviate by less have a range below `votes.MIN_WIDE_RANGE`, which has no ties."""
MAX_LABEL_VARIANCE = 0.04
"""In squared logits. Labels that differ from the consensus by more than this lag a real change."""
PUBLICATION_BIAS_LOGITS = 0.5 / CENTERS_PER_LOGIT
"""The deadband reaches one unit of a center further below a published code than above it."""
PROBABILITY_ONE = 2**30


@dataclass(frozen=True)
class Aligner:
    """`votes` [site, image] are the counted sites', with evenly spaced uncalibrated `levels`."""

    votes: Codes
    levels: Floats
    mean_probabilities: Doubles
    parent_state: State
    calibration: Calibration
    has_4_bits: bool
    fault_budget: int

    @cached_property
    def _has_voted(self) -> Mask:
        return np.asarray(self.votes != NAN_CODE)

    def fit_map(self, centers: Integers, is_covered: Mask) -> tuple[float, float, bool]:
        """Return the gain and the offset that align the resting `centers` [image], in codes, and
        whether the offset includes a level correction.

        Only the `is_covered` images count. The last bits of the result depend on the CPU;
        the calibration's float32 values drop them.
        """
        if not self.calibration.needs_alignment:
            return 1, 0, False
        sharpening = self.calibration.sharpening
        importances = self.calibration.importances * is_covered
        pivot = round(importances @ centers / importances.sum())
        positions = (centers - pivot).astype(np.float64)
        level, slope = self._fit_typical_site(positions, importances)
        if self.has_4_bits and self.calibration.score_deviation > MIN_BIASED_DEVIATION_CODES:
            level, slope = level - ROUNDING_BIAS_LOGITS, slope / ROUNDING_SLOPE
        slope = np.clip(slope, *np.divide(GAIN_RANGE, sharpening * CENTERS_PER_LOGIT))

        logits = level + slope * positions
        level_loss = interpolate_by_convergence(
            self.calibration.deviation, 0, self._estimate_level_loss(logits)
        )
        slope *= sharpening
        level, corrected_level = (
            solve_level(
                slope * positions[is_covered],
                compute_probabilities(logits[is_covered] + offset).mean(),
            )
            for offset in (0, level_loss)
        )
        correction = corrected_level - level

        biases = importances * self._estimate_label_biases(level + slope * positions, importances)
        level -= biases.sum() / importances.sum()
        slope -= (biases * positions).sum() / max(importances @ positions**2, 1)
        correction = self._limit_correction(correction, level + slope * positions, importances)
        level += correction - MIN_LOGIT - slope * pivot
        return slope * CENTERS_PER_LOGIT, level * CODES_PER_LOGIT, correction != 0

    def _limit_correction(self, correction: float, logits: Doubles, importances: Doubles) -> float:
        """Return the part of the level `correction` of the uncorrected `logits` that is safe.

        Distillation would multiply it. So after a first release it only holds the parent's level,
        and it ends for good once the votes have covered half of it.
        """
        weights = importances * (self.parent_state != 0)
        if not weights.any():
            return correction
        if (
            correction == 0
            or 2 * weights @ select_corrected_cells(self.parent_state) < weights.sum()
        ):
            return 0
        parent_logits = MIN_LOGIT + get_centers(self.parent_state) / CENTERS_PER_LOGIT
        share = float(np.average(parent_logits - logits, weights=weights)) / correction
        return correction * min(share, 1) * (share > MIN_CORRECTION_SHARE)

    def _fit_typical_site(self, positions: Doubles, importances: Doubles) -> tuple[float, float]:
        """Regress each site's logits on `positions`; return the typical intercept and slope.

        The consensus is the instrument, so that a few centers that faulty sites have moved far
        have no leverage on the slope. The slopes get a trimmed mean: their mode would amplify a
        feature that some sites lack, which sets those sites further apart. The typical votes, and
        not a site's slope, relate the images that it scored to all images.
        """
        has_voted = self._has_voted
        weights = np.stack([importances, importances * self.calibration.consensus], axis=1)
        columns = np.hstack([weights, weights * positions[:, None]])
        totals, consensus_sums, sums, products = multiply_exactly(has_voted, columns).T
        abstained = weights.sum(axis=0)[:, None] - np.stack([totals, consensus_sums])
        vote_sums, vote_products = multiply_exactly(self.votes, weights).T - NAN_CODE * abstained
        means, vote_means = np.array([sums, vote_sums]) / totals.clip(min=1)
        covariances = (products - consensus_sums * means).clip(min=1)
        slopes = (vote_products - consensus_sums * vote_means) / covariances
        spacings = (self.levels[:, MAX_CODE].astype(np.float64) - self.levels[:, 0]) / MAX_CODE
        mean_position = importances @ positions / importances.sum()
        intercepts = self.levels[:, 0] + spacings * (vote_means - slopes * mean_position)
        typical_votes = importances * self.calibration.typical_votes
        typical_means = multiply_exactly(has_voted, typical_votes) / totals.clip(min=1)
        intercepts -= (typical_means - typical_votes.sum() / importances.sum()) / CENTERS_PER_LOGIT
        intercepts, slopes = intercepts[totals > 0], (spacings * slopes)[totals > 0]
        trimmed_count = min(self.fault_budget, (len(slopes) - 1) // 2)
        slopes = np.sort(slopes)[trimmed_count : len(slopes) - trimmed_count]
        return _compute_biweight_mean(intercepts), slopes.mean()

    def _estimate_level_loss(self, logits: Doubles) -> float:
        """Return how far the consensus `logits` understate the sites' level, in logits.

        Votes that scatter around the consensus have a higher mean probability than it has. That
        gap is real if each site knows only a part of the signal, and an artifact if the sites are
        merely noisy.
        """
        probabilities, has_voted = compute_probabilities(logits), self._has_voted
        expected_sums = multiply_exactly(has_voted, np.ceil(probabilities * PROBABILITY_ONE))
        actual_sums = self.mean_probabilities * count_selected(has_voted) * PROBABILITY_ONE
        gap = _compute_biweight_mean(np.log(actual_sums.clip(min=1) / expected_sums.clip(min=1)))
        gap /= np.average(1 - probabilities, weights=probabilities)
        return float(np.clip(gap, -MAX_LEVEL_LOSS, MAX_LEVEL_LOSS))

    def _estimate_label_biases(self, logits: Doubles, importances: Doubles) -> Doubles:
        """Return how far above `logits` [image] a site ends up that fits their noisy labels."""
        codes = get_teacher_codes(self.parent_state, include_provisional=True)
        weights, variance = importances * (codes != NAN_CODE), 0.0
        if weights.any():
            errors = codes / CODES_PER_LOGIT - logits
            errors -= np.average(errors, weights=weights)
            variance = min(np.average(errors**2, weights=weights), MAX_LABEL_VARIANCE)
        return variance * (1 / 2 - compute_probabilities(logits)) + PUBLICATION_BIAS_LOGITS


def _compute_biweight_mean(values: Doubles) -> float:
    """Start from the shortest range with a majority of `values`, which outliers cannot move."""
    ordered, count = np.sort(values), len(values) // 2
    lengths = ordered[count:] - ordered[: len(values) - count]
    mean = ordered[lengths.argmin()] + lengths.min() / 2
    deviation = max(lengths.min() / HALF_RANGE_DEVIATIONS, 1e-9)
    for _ in range(6):
        closeness = 1 - np.square((ordered - mean) / (OUTLIER_DEVIATIONS * deviation))
        mean = np.average(ordered, weights=np.square(closeness.clip(min=0)))
    return float(mean)
