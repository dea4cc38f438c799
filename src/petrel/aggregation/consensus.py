"""The consensus of the sites on the secret sample, and each site's linear relation to it.

Matrix products add only integers that their type represents exactly, and NumPy's sums have a fixed
order, so every CPU computes the same result.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.clipped_sums import Integers, Voters
from petrel.aggregation.levels import (
    Doubles,
    Floats,
    Mask,
    apply_tables,
    build_tables,
    compute_probabilities,
)
from petrel.aggregation.site_rows import count_codes, count_votes, list_row_blocks, multiply_exactly
from petrel.aggregation.state import CENTER_BITS
from petrel.aggregation.windows import SampledVotes, Window
from petrel.protocol.codes import (
    MAX_CODE,
    NAN_CODE,
    Codes,
)

MEAN_SCORE = MAX_CODE // 2
SCORES_PER_DEVIATION = 20
CONSENSUS_WINDOW = Window(8, 8)
MIN_DEVIATION_LOGITS = 1e-5
SELF_CORRELATION_MARGIN = 2
"""One of n independent voters correlates with their consensus at up to about 1 / sqrt(n)."""
MIN_Z_SCORE = 3
"""In standard errors. The consensus of a few weak sites is noisy, so any clear relation counts."""


@dataclass(frozen=True)
class ConsensusFit:
    """A site's logits are about intercept + scale * correlation * consensus."""

    consensus: Doubles
    intercepts: Doubles
    correlations: Doubles
    scales: Doubles
    """A site's standard deviation divided by that of the consensus, on the images it voted on."""
    deviation: float
    """That of the consensus, on the images that the typical site voted on."""


class StandardScores:
    """One finding's sampled votes, as codes with the same mean and deviation for every site."""

    def __init__(self, votes: Codes, levels: Floats) -> None:
        """`votes` is [site, image], and `levels` is [site, level]."""
        parts = [_describe_sites(votes[rows], levels[rows]) for rows in list_row_blocks(len(votes))]
        self.tables = np.concatenate([tables for tables, _ in parts])
        (
            vote_counts,
            self.deviations,
            self.mean_probabilities,
            self.max_probabilities,
            self._gains,
            self._offsets,
            *self._score_moments,
        ) = np.hstack([summary for _, summary in parts])
        self.vote_shares, self._divisors = vote_counts / votes.shape[1], vote_counts.clip(min=1)
        self._votes, self.codes = votes, apply_tables(self.tables, votes)
        self._has_abstained = self.codes == NAN_CODE

    def locate_consensus(self, votes: Codes, weights: NDArray[np.integer]) -> Integers:
        """Return a robust mean of the standard scores of `votes` [site, image], as centers."""
        sampled = SampledVotes(votes, self.tables, Voters.from_weights(weights))
        return sampled.locate_centers(CONSENSUS_WINDOW)

    def fit_consensus(self, weights: NDArray[np.integer]) -> ConsensusFit:
        """Regress every site on the consensus with these `weights`."""
        centers = self.locate_consensus(self._votes, weights)
        consensus = centers.astype(np.float64) - (MEAN_SCORE << CENTER_BITS)
        consensus[count_votes(self.codes, weights > 0) == 0] = 0
        powers = np.stack([consensus, consensus**2], axis=1)
        abstained = multiply_exactly(self._has_abstained, powers)
        means, squares = (powers.sum(axis=0) - abstained).T / self._divisors
        products = multiply_exactly(self.codes, consensus) - NAN_CODE * abstained[:, 0]
        deviations = np.sqrt(np.maximum(squares - means**2, 1))
        score_means, score_deviations = self._score_moments
        score_deviations = np.maximum(score_deviations, 1)
        covariances = products / self._divisors - score_means * means
        correlations = covariances / (deviations * score_deviations)
        scales = score_deviations / self._gains / deviations
        intercepts = (score_means - self._offsets) / self._gains - scales * correlations * means
        deviation = float(np.median(deviations[weights > 0])) if weights.any() else 1
        return ConsensusFit(consensus, intercepts, correlations, scales, deviation)

    def find_self_correlated_sites(
        self, correlations: Doubles, weights: NDArray[np.int64], min_correlation: float
    ) -> Mask:
        """Return the sites that reach `min_correlation` only through their own `weights`.

        `correlations` are with the consensus of `weights`. A site whose own part in it could
        explain that is compared with the others' consensus. A large network has no such site.
        """
        weight_norm = np.sqrt((np.square(weights) * self.vote_shares).sum())
        is_ambiguous = correlations * weight_norm < SELF_CORRELATION_MARGIN * weights
        is_self_correlated = np.zeros(len(weights), np.bool_)
        if np.count_nonzero(weights) > 1:
            for row in np.flatnonzero(is_ambiguous & (correlations >= min_correlation)):
                correlation, image_count = self._correlate_with_others(int(row), weights)
                is_significant = correlation * np.sqrt(image_count) >= MIN_Z_SCORE
                is_self_correlated[row] = correlation < min_correlation and not is_significant
        return is_self_correlated

    def _correlate_with_others(self, row: int, weights: NDArray[np.int64]) -> tuple[float, int]:
        """Return the correlation, and the count of images that `row` shares with other voters."""
        weights = weights * (np.arange(len(weights)) != row)
        has_voted = ~self._has_abstained
        is_shared = has_voted[row] & has_voted[weights > 0].any(axis=0)
        centers = self.locate_consensus(self._votes, weights)
        pairs = np.stack([self.codes[row], centers]).astype(np.int64)[:, is_shared]
        sums, image_count = pairs.sum(axis=1), pairs.shape[1]
        covariances = (image_count * (pairs @ pairs.T) - np.outer(sums, sums)).astype(np.float64)
        return covariances[0, 1] / max(np.sqrt(covariances.diagonal().prod()), 1), image_count


def _describe_sites(votes: Codes, levels: Floats) -> tuple[Codes, Doubles]:
    """Return the tables of standard scores, and the fields [field, site] of StandardScores."""
    level_count, is_level = levels.shape[1], ~np.isnan(levels)
    counts = (count_codes(votes)[:, :level_count] * is_level).astype(np.float64)
    vote_counts, logits = counts.sum(axis=1), np.where(is_level, levels, 0).astype(np.float64)
    shares = counts / vote_counts.clip(min=1)[:, None]
    means, deviations = _compute_moments(shares, logits)
    gains = SCORES_PER_DEVIATION / deviations.clip(min=MIN_DEVIATION_LOGITS)
    offsets = MEAN_SCORE - gains * means
    tables, probabilities = build_tables(levels, gains, offsets), compute_probabilities(logits)
    summary = (
        vote_counts,
        deviations,
        (counts * probabilities).sum(axis=1) / vote_counts.clip(min=1),
        (probabilities * (counts > 0)).max(axis=1),
        gains,
        offsets,
        # These differ from MEAN_SCORE and SCORES_PER_DEVIATION by the tables' clipping.
        *_compute_moments(shares, tables[:, :level_count].astype(np.float64)),
    )
    return tables, np.stack(summary)


def _compute_moments(shares: Doubles, values: Doubles) -> tuple[Doubles, Doubles]:
    means = (shares * values).sum(axis=1)
    return means, np.sqrt((shares * np.square(values - means[:, None])).sum(axis=1))
