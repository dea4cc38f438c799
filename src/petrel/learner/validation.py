"""Selecting patients for validation, and scoring a model on their images."""

import hashlib
from collections.abc import Iterable, Sequence
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from petrel.learner.recipe import Matrix

VALIDATION_SHARE = 0.2
RESAMPLE_COUNT = 200


def select_validation_rows(patient_ids: Iterable[str]) -> NDArray[np.bool_]:
    """Return the part of each new patient, which depends on the ID alone."""
    hashes = [int.from_bytes(hashlib.sha256(each.encode()).digest()[:4]) for each in patient_ids]
    return np.array(hashes) < VALIDATION_SHARE * 2**32


def has_both_classes(labels: Matrix) -> Matrix:
    """Return the mask of the findings that have an AUROC."""
    return np.asarray((labels == 0).any(axis=0) & (labels == 1).any(axis=0))


def compute_resampled_aurocs(scores: Matrix, labels: Matrix, patient_ids: Sequence[str]) -> Matrix:
    """Return the mean AUROC of the findings that have both classes, and then its resamples.

    The Bayesian bootstrap gives each patient a positive weight, so no resample loses a class. Its
    seed is fixed, so the resamples of two models are paired. Without such a finding, all are 0.5.
    """
    patients, patient_indices = np.unique(patient_ids, return_inverse=True)
    weights = np.random.default_rng(0).exponential(size=(len(patients), 1 + RESAMPLE_COUNT))
    weights[:, 0] = 1
    aurocs = [
        _compute_weighted_aurocs(np.nan_to_num(column), truth, weights, patient_indices)
        for column, truth in compress(
            zip(scores.T, labels.T, strict=True), has_both_classes(labels)
        )
    ]
    return np.mean(aurocs, axis=0) if aurocs else np.full(1 + RESAMPLE_COUNT, 0.5)


def _compute_weighted_aurocs(
    scores: Matrix, labels: Matrix, weights: Matrix, patient_indices: Matrix
) -> Matrix:
    order = scores.argsort()
    negatives, positives = (order[labels[order] == label] for label in (0, 1))
    totals = np.cumulative_sum(weights[patient_indices[negatives]], axis=0, include_initial=True)
    lower = totals[scores[negatives].searchsorted(scores[positives], "left")]
    lower_or_tied = totals[scores[negatives].searchsorted(scores[positives], "right")]
    shares = (lower + lower_or_tied) / (2 * totals[-1])
    return np.asarray(np.average(shares, axis=0, weights=weights[patient_indices[positives]]))
