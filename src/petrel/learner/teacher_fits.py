"""Choosing between a new fit of the teacher and an earlier one that had far more labels.

Repeated fits on the same few images converge to their noise, however each one is regularized.
journal/bugs/head-overfits-few-proxy-images.md has the measurements.
"""

from typing import NamedTuple

import numpy as np

from petrel.learner.class_heads import fit_teacher_heads, get_target_decoder
from petrel.learner.recipe import (
    COMPONENT_COUNT,
    FULL_FIT_LABEL_COUNT,
    MIN_TEACHER_LABEL_COUNT,
    Matrix,
    iterate_blocks,
    sample_rows,
)
from petrel.protocol.codes import NAN_CODE, Codes
from petrel.protocol.label_types import LabelType


class TeacherFit(NamedTuple):
    head: Matrix
    residual_variances: Matrix
    """[finding], in squared logits, when the head was fitted. NaN if it had few labels."""


def update_teacher_fit(
    previous: TeacherFit,
    features: Matrix,
    sample_features: Matrix,
    codes: Codes,
    label_type: LabelType,
    unreadable_count: int,
) -> TeacherFit:
    """`features` and `codes` are of the readable images, and `sample_features` of `sample_rows`.

    A finding has few labels if most are missing and under FULL_FIT_LABEL_COUNT remain. It then
    keeps the weights of `previous` until the teacher's change exceeds the error of a new fit.
    """
    withheld_counts = np.count_nonzero(codes == NAN_CODE, axis=0)
    head = fit_teacher_heads(
        features, codes, label_type, previous.head, withheld_counts, unreadable_count
    )
    label_counts = len(codes) - withheld_counts
    has_few_labels = label_counts < np.minimum(
        FULL_FIT_LABEL_COUNT, withheld_counts + unreadable_count
    )
    sample_codes = codes[sample_rows(len(codes))]
    variances = _measure_residuals(sample_features, sample_codes, label_type, head)[2]
    variances[has_few_labels] = np.nan
    is_candidate = has_few_labels & ~np.isnan(previous.residual_variances)
    if is_candidate.any():
        rows = np.flatnonzero((codes[:, is_candidate] != NAN_CODE).any(axis=1))
        weights, means, current_variances = _measure_residuals(
            features[rows], codes[rows], label_type, previous.head
        )
        # A fit of p weights on n labels reproduces about p / n of the residual variance.
        max_ratios = 1 + COMPONENT_COUNT / weights.clip(min=COMPONENT_COUNT)
        is_confirmed = current_variances <= max_ratios * previous.residual_variances
        is_measured = weights >= MIN_TEACHER_LABEL_COUNT
        is_kept = is_candidate & (is_confirmed | ~is_measured)
        head[:, is_kept] = previous.head[:, is_kept]
        head[-1] += np.where(is_kept & is_measured, means, 0)
        variances[is_kept] = previous.residual_variances[is_kept]
    return TeacherFit(head, variances)


def _measure_residuals(
    features: Matrix, codes: Codes, label_type: LabelType, head: Matrix
) -> tuple[Matrix, Matrix, Matrix]:
    """Return the labels' total weight, and their residuals' mean and variance, each [finding]."""
    sums = np.zeros((3, codes.shape[1]))
    for rows in iterate_blocks(len(codes)):
        logits, weights = get_target_decoder(label_type)(codes[rows])
        residuals = logits - features[rows] @ head.astype(np.float32)
        weighted = weights * residuals
        sums += [each.sum(axis=0) for each in (weights, weighted, weighted * residuals)]
    means, mean_squares = sums[1:] / np.where(sums[0] > 0, sums[0], np.nan)
    return sums[0], means, mean_squares - means**2
