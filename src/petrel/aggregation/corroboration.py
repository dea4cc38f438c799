"""Decides, before the close, which uploads count toward `round.min_uploads`.

Identical faulty uploads are a part of the consensus of all sites, and so correlate with it. This
test therefore uses the consensus of those members of a secret panel that more sites corroborate
than may be faulty. Its time is linear in the sites.
"""

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.consensus import StandardScores
from petrel.aggregation.levels import Floats, Mask
from petrel.aggregation.site_rows import list_row_blocks
from petrel.protocol.codes import NAN_CODE, Codes

MIN_PAIR_CORRELATION = 0.1
MAX_PAIR_THRESHOLD = 0.7
"""Honest uploads must still pass on a sample that is too small to exclude chance."""
CHANCE_DEVIATIONS = 4.5
PANEL_SIZE = 64


def find_corroborated_sites(
    scores: StandardScores, rows: NDArray[np.intp], min_peer_count: int, min_correlation: float
) -> Mask:
    """Return [site]. `rows` are the candidates in a secret order, and the first are the panel.

    A member of the panel passes if it correlates beyond chance with `min_peer_count` other
    candidates. So does any other that has `min_correlation` with the consensus of those members.
    """
    has_passed = np.zeros(len(scores.codes), np.bool_)
    panel, panel_deviations, panel_skewnesses = _normalize_votes(scores.codes[rows[:PANEL_SIZE]])
    peer_counts, moments = np.zeros(len(panel), np.int64), np.zeros((2, len(rows)), np.float32)
    for block in list_row_blocks(len(rows)):
        values, deviations, skewnesses = _normalize_votes(scores.codes[rows[block]])
        thresholds = _compute_thresholds(
            np.minimum.outer(deviations, panel_deviations), np.outer(skewnesses, panel_skewnesses)
        )
        peer_counts += (values @ panel.T >= thresholds).sum(axis=0)
        moments[:, block] = deviations, skewnesses
    # Votes that vary correlate with themselves.
    has_passed[rows[:PANEL_SIZE]] = peer_counts > min_peer_count
    if has_passed.any() and len(rows) > PANEL_SIZE:
        fit = scores.fit_consensus(has_passed.astype(np.int64))
        centered = fit.consensus - fit.consensus.mean()
        skewness = float(np.mean(centered**3) / max(centered.std(), 1) ** 3)
        thresholds = _compute_thresholds(moments[0], moments[1] * skewness).clip(min_correlation)
        has_passed[rows[PANEL_SIZE:]] = (fit.correlations[rows] >= thresholds)[PANEL_SIZE:]
    return has_passed


def _compute_thresholds(deviations: Floats, skewness_products: Floats) -> Floats:
    """Return the correlations that independent votes with these moments almost never reach.

    `deviations` are those of a chance correlation. On a rare finding one shared positive gives a
    large one, so the quantile has the Cornish-Fisher term for the skewness.
    """
    skewnesses = (skewness_products * deviations).clip(min=0)
    quantiles = CHANCE_DEVIATIONS + skewnesses * (CHANCE_DEVIATIONS**2 - 1) / 6
    thresholds: Floats = np.tanh(quantiles * deviations)
    return thresholds.clip(MIN_PAIR_CORRELATION, MAX_PAIR_THRESHOLD)


def _normalize_votes(codes: Codes) -> tuple[Floats, Floats, Floats]:
    """Return rows with mean 0 and norm 1, in which abstentions are 0, and each row's deviation of
    a chance correlation and skewness.
    """
    has_voted = (codes != NAN_CODE).astype(np.float32)
    values, counts = codes * has_voted, has_voted.sum(axis=1).clip(min=1)
    values -= (values.sum(axis=1) / counts)[:, None]
    values *= has_voted
    values /= np.maximum(np.sqrt(np.vecdot(values, values)), 1e-3)[:, None]
    return values, counts**-0.5, np.vecdot(values * values, values) * np.sqrt(counts)
