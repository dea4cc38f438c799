"""How well scores rank the positives above the negatives."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


def compute_ranking_scores(scores: NDArray[Any], truth: NDArray[np.float64]) -> tuple[float, float]:
    """Return the AUROC and the average precision. `truth` has labels, or their probabilities."""
    tie_groups = np.unique(-scores, return_inverse=True)[1]
    positives, negatives = np.bincount(tie_groups, truth), np.bincount(tie_groups, 1 - truth)
    true_positives = positives.cumsum()
    auroc = (true_positives - positives / 2) @ negatives / (positives.sum() * negatives.sum())
    precisions = true_positives / (true_positives + negatives.cumsum())
    return float(auroc), float(precisions @ positives / positives.sum())


def compute_auroc_change_error(
    left: NDArray[Any], right: NDArray[Any], is_positive: NDArray[np.bool_]
) -> float:
    """Return DeLong's standard error of the difference of two AUROCs on the same cases."""
    variance = 0.0
    for is_member in (is_positive, ~is_positive):
        shares = [_compute_lower_shares(s[is_member], s[~is_member]) for s in (left, right)]
        variance += (shares[0] - shares[1]).var() / max(is_member.sum() - 1, 1)
    return float(np.sqrt(variance))


def _compute_lower_shares(scores: NDArray[Any], others: NDArray[Any]) -> NDArray[np.float64]:
    """Return the share of `others` below each score; a tie counts as half."""
    others = np.sort(others)
    counts = others.searchsorted(scores, "left") + others.searchsorted(scores, "right")
    return counts / (2 * len(others))
