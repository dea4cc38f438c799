"""Decides, before the close, which uploads count toward `round.min_uploads`.

An upload is compared with each other upload, not with their consensus. A further upload therefore
never makes one fail, and faulty sites within the budget cannot pass by agreeing with each other.
"""

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.inputs import MIN_VOTE_SHARE
from petrel.protocol.codes import NAN_CODE, Codes

MIN_PAIR_CORRELATION = 0.1
MAX_PAIR_THRESHOLD = 0.7
"""Honest uploads must still pass on a sample that is too small to exclude chance."""
CHANCE_DEVIATIONS = 4.5
ROWS_PER_BATCH = 256


def screen_finding(
    codes: Codes, min_peer_count: int, min_vote_shares: NDArray[np.float64] | float = MIN_VOTE_SHARE
) -> NDArray[np.bool_]:
    """Return whether each row of `codes` [site, image] passes.

    It passes if its votes vary, and correlate beyond chance with `min_peer_count` other rows.
    """
    has_voted = codes != NAN_CODE
    has_voted &= (has_voted.mean(axis=1) >= min_vote_shares)[:, None]
    scores = _normalize_votes(codes, has_voted)
    deviations = has_voted.sum(axis=1, dtype=np.float32).clip(min=1) ** -0.5
    skewnesses = (scores * scores * scores).sum(axis=1) / deviations
    has_passed = np.zeros(len(codes), np.bool_)
    for start in range(0, len(codes), ROWS_PER_BATCH):
        rows = slice(start, start + ROWS_PER_BATCH)
        thresholds = _compute_thresholds(
            np.minimum.outer(deviations[rows], deviations), np.outer(skewnesses[rows], skewnesses)
        )
        # Votes that vary correlate with themselves.
        has_passed[rows] = (scores[rows] @ scores.T >= thresholds).sum(axis=1) > min_peer_count
    return has_passed


def _compute_thresholds(
    deviations: NDArray[np.float32], skewness_products: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Return the correlations that independent votes with these moments almost never reach.

    `deviations` are those of a chance correlation. On a rare finding one shared positive gives a
    large one, so the quantile has the Cornish-Fisher term for the skewness.
    """
    skewnesses = (skewness_products * deviations).clip(min=0)
    quantiles = CHANCE_DEVIATIONS + skewnesses * (CHANCE_DEVIATIONS**2 - 1) / 6
    thresholds: NDArray[np.float32] = np.tanh(quantiles * deviations)
    return thresholds.clip(MIN_PAIR_CORRELATION, MAX_PAIR_THRESHOLD)


def _normalize_votes(codes: Codes, has_voted: NDArray[np.bool_]) -> NDArray[np.float32]:
    """Return rows with mean 0 and norm 1. Abstentions and constant rows become 0."""
    scores: NDArray[np.float32] = (codes * has_voted).astype(np.float32)
    scores -= scores.sum(axis=1, keepdims=True) / np.maximum(has_voted.sum(1, keepdims=True), 1)
    scores *= has_voted
    scores /= np.maximum(np.linalg.norm(scores, axis=1, keepdims=True), 1e-3)
    return scores
