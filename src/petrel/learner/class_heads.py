"""Expresses a distribution over classes by binary heads, so one recipe trains every label type.

A categorical task has one head per class against the rest, and normalizes their probabilities.
In an ordinal task, head k is P(class >= k | class >= k - 1), which is 1 for the first. A linear
head can follow that, but not the probability of a middle class, which rises and then falls.
"""

import numpy as np
from scipy.special import log_expit, softmax

from petrel.learner.recipe import HeadTrainer, Matrix, has_enough_labels, iterate_blocks
from petrel.protocol.codes import Codes, decode_codes, encode_by_finding
from petrel.protocol.label_types import MULTILABEL, LabelType

MIN_CONDITION_PROBABILITY = 0.1
"""A teacher's conditional probability is mostly noise if its condition is less likely."""


def create_trainer(
    features: Matrix,
    labels: Matrix,
    proxy_sample: Matrix,
    min_class_count: int,
    label_type: LabelType,
) -> tuple[HeadTrainer, Matrix]:
    """Also return the mask of the columns on which the site has enough `labels` to vote."""
    is_voted = has_enough_labels(labels, min_class_count)
    trainer = HeadTrainer(
        features, encode_head_labels(labels, label_type), proxy_sample, min_class_count
    )
    if label_type != MULTILABEL:  # The probability of any class needs every head.
        trainer.has_enough_labels[:] = is_voted.any()
    return trainer, is_voted


def encode_head_labels(labels: Matrix, label_type: LabelType) -> Matrix:
    """Return each head's target for `labels` [image, class], or NaN where it has none."""
    if label_type != "ordinal":
        return labels
    tails = np.cumsum(labels[:, ::-1], axis=1, dtype=np.float32)[:, ::-1]
    conditions = np.column_stack([tails[:, 0], tails[:, :-1]])
    return np.asarray(tails / np.where(conditions < MIN_CONDITION_PROBABILITY, np.nan, conditions))


def encode_head_codes(codes: Codes, label_type: LabelType) -> Codes:
    """Like `encode_head_labels`, for a teacher's codes."""
    if label_type != "ordinal":
        return codes
    blocks = (decode_codes(codes[rows]) for rows in iterate_blocks(len(codes)))
    return np.vstack([encode_by_finding(encode_head_labels(b, label_type)).T for b in blocks])


def build_class_weights(class_count: int, label_type: LabelType) -> tuple[Matrix, Matrix]:
    """Return A and B [head, class], for softmax(log(sigmoid(logits)) @ A + logits @ B)."""
    if label_type == "ordinal":
        shifted_identity = np.eye(class_count, k=-1, dtype=np.float32)
        return np.triu(np.ones_like(shifted_identity), k=-1), -shifted_identity
    identity = np.eye(class_count, dtype=np.float32)
    return identity, np.zeros_like(identity)


def compute_distributions(logits: Matrix, label_type: LabelType) -> Matrix:
    """Return [image, class] for the heads' `logits`. A NaN is a missing head, as in an export."""
    log_weights, logit_weights = build_class_weights(logits.shape[1], label_type)
    known = np.nan_to_num(logits)
    distributions = softmax(log_expit(known) @ log_weights + known @ logit_weights, axis=1)
    return np.where(np.isnan(logits).all(axis=1, keepdims=True), np.nan, distributions)
