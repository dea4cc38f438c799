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
