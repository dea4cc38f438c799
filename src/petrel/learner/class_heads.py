"""Expresses a distribution over classes by binary heads, so one recipe trains every label type.

A categorical task has one head per class against the rest, and normalizes their probabilities.
In an ordinal task, head k is P(class >= k | class >= k - 1), which is 1 for the first. A linear
head can follow that, but not the probability of a middle class, which rises and then falls.
"""

import numpy as np
from scipy.special import log_expit, softmax

from petrel.learner import recipe
from petrel.learner.recipe import HeadTrainer, Matrix, Variances, has_enough_labels
from petrel.protocol.codes import MAX_LOGIT, Codes, decode_codes
from petrel.protocol.label_types import MULTILABEL, LabelType


class OrdinalTrainer(HeadTrainer):
    """Each head's origin is the mean of the private images that meet its condition.

    The recipe's priors nearly fix a logit at the origin. A high grade's images are far from the
    proxy set's mean, so with that origin, a head could correct its threshold only by its slope.
    """

    def __init__(
        self, features: Matrix, labels: Matrix, proxy_sample: Matrix, min_class_count: int = 1
    ) -> None:
        has_target = ~np.isnan(labels)
        has_target[:, :2] = False  # These heads have no condition.
        self._origins = features.T @ (has_target / has_target.sum(axis=0).clip(min=1))
        self._origins[-1] = 0
        super().__init__(features, labels, proxy_sample, min_class_count)

    def _fit_private_head(self, prior_head: Matrix, variances: Variances) -> Matrix:
        priors = _move_origins(prior_head, self._origins)
        columns = [
            recipe.fit_private_head(
                self._features - origin, self._labels[:, [index]], priors[:, [index]], variances
            )
            for index, origin in enumerate(self._origins.T)
        ]
        return _move_origins(np.hstack(columns), -self._origins)

    def _shrink_head(self, head: Matrix) -> Matrix:
        shrunk = super()._shrink_head(_move_origins(head, self._origins))
        return _move_origins(shrunk, -self._origins)


def _move_origins(head: Matrix, origins: Matrix) -> Matrix:
    """Return the head that has the same logits on the features minus `origins` [feature, head]."""
    return np.vstack([head[:-1], head[-1] + (origins * head).sum(axis=0)])


def create_trainer(
    features: Matrix,
    labels: Matrix,
    proxy_sample: Matrix,
    min_class_count: int,
    label_type: LabelType,
) -> tuple[HeadTrainer, Matrix]:
    """Also return the mask of the columns on which the site has enough `labels` to vote."""
    is_voted = has_enough_labels(labels, min_class_count)
    trainer = (OrdinalTrainer if label_type == "ordinal" else HeadTrainer)(
        features, encode_head_labels(labels, label_type), proxy_sample, min_class_count
    )
    if label_type != MULTILABEL:  # The probability of any class needs every head.
        trainer.has_enough_labels[:] = is_voted.any()
    return trainer, is_voted


def encode_head_labels(labels: Matrix, label_type: LabelType) -> Matrix:
    """Return each head's target for `labels` [image, class], or NaN where it has none."""
    if label_type != "ordinal":
        return labels
    tails, conditions = _compute_tails(labels)
    return np.asarray(tails / np.where(conditions > 0, conditions, np.nan))


def fit_teacher_heads(
    proxy_features: Matrix,
    codes: Codes,
    label_type: LabelType,
    previous_head: Matrix | None = None,
    withheld_counts: Matrix | None = None,
    unreadable_count: int = 0,
) -> Matrix:
    """Like `recipe.fit_teacher_head`, for any label type."""
    decode = _decode_ordinal_targets if label_type == "ordinal" else recipe.decode_targets
    return recipe.fit_teacher_head(
        proxy_features, codes, previous_head, withheld_counts, decode, unreadable_count
    )


def _decode_ordinal_targets(codes: Codes) -> tuple[Matrix, Matrix]:
    """Return each head's logits, and the probabilities of its condition as their weights.

    The logits exceed MAX_LOGIT on higher grades. A limit would flatten the heads in every round.
    """
    labels = decode_codes(codes).astype(np.float32)
    tails, conditions = _compute_tails(labels)
    logits = np.full_like(labels, MAX_LOGIT)
    logits[:, 1:] = np.log(tails[:, 1:] / labels[:, :-1])
    return np.nan_to_num(logits), np.nan_to_num(conditions / tails[:, :1])


def _compute_tails(labels: Matrix) -> tuple[Matrix, Matrix]:
    """Return P(class >= k) and P(class >= k - 1), each [image, k]."""
    tails = np.cumsum(labels[:, ::-1], axis=1, dtype=np.float32)[:, ::-1]
    return tails, np.column_stack([tails[:, 0], tails[:, :-1]])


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
