"""The training recipe, as pure functions on arrays. journal/learner-recipe.md has its measurements.

A head is an array [feature + 1, finding], whose last row is the intercept. Each round refits the
heads from the teacher and the private labels, so no error accumulates over the rounds. Only where
most labels of a finding are withheld, or their images unreadable, does the previous fit remain.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.linalg import eigh
from scipy.special import expit, logit

from petrel.protocol.codes import CODES_PER_LOGIT, MIN_LOGIT, NAN_CODE, Codes

COMPONENT_COUNT = 256
WHITENING_FLOOR = 0.1
"""Added to each component's variance before whitening, as a share of the total variance."""
UPLOAD_WHITENING_FLOOR = 0.005
"""The upload's prior whitens further: together, the sites can fit components of low variance."""
TEACHER_RIDGE = 1e-4
MIN_TEACHER_LABEL_COUNT = 16
FULL_FIT_LABEL_COUNT = 4 * COMPONENT_COUNT
"""With fewer labels, the previous fit of the teacher stands in for withheld ones."""
MIN_LABEL_COUNT = 5
"""A site abstains on a finding for which fewer training images have a label."""
TEACHER_SHARE = 0.9
"""The factor on the teacher's weights in the upload head."""
LEVEL_ANCHOR_SHARE = 0.3
"""The share of the private-only head in the upload's mean probability."""
# The prior variances of the private residual: (each weight, the intercept).
INITIAL_VARIANCES = (48.0, 4.0)
UPLOAD_VARIANCES = (72.0, 0.05)
DEPLOYED_VARIANCES = (1.5, 0.02)
MAX_SAMPLE_COUNT = 20_000
"""The proxy images from which the projection and the mean probabilities are estimated."""
BLOCK_ROW_COUNT = 8192
MAX_ITERATION_COUNT = 50

Matrix = NDArray[Any]
Variances = tuple[float | Matrix, float]


@dataclass(frozen=True)
class Projection:
    """Maps embeddings to features: partially whitened principal components, and a constant 1."""

    mean: Matrix
    axes: Matrix
    """[embedding, component]; the columns are orthogonal."""

    def project_embeddings(self, embeddings: Matrix) -> Matrix:
        components = (embeddings - self.mean) @ self.axes
        return np.column_stack([components, np.ones(len(components), components.dtype)])

    def expand_head(self, head: Matrix) -> Matrix:
        """Return the head on embeddings that equals `head` on features."""
        weights = self.axes @ head[:-1]
        return np.vstack([weights, head[-1] - self.mean @ weights])

    def reduce_head(self, head: Matrix) -> Matrix:
        """Return the head on features that is closest to `head` on embeddings."""
        weights = self.axes.T @ head[:-1] / np.square(self.axes).sum(axis=0)[:, None]
        return np.vstack([weights, head[-1] + self.mean @ head[:-1]])

    def can_express_head(self, head: Matrix) -> bool:
        """Return whether `reduce_head` loses nothing of `head`."""
        return not _find_missing_axes(self.axes, head).size


def sample_rows(row_count: int) -> NDArray[np.int64]:
    sample_count = min(row_count, MAX_SAMPLE_COUNT)
    return np.sort(np.random.default_rng(0).choice(row_count, sample_count, replace=False))


def fit_projection(
    embeddings: Matrix, component_count: int = COMPONENT_COUNT, kept_head: Matrix | None = None
) -> Projection:
    """The components' variances on `embeddings` add up to 1.

    Up to one more component per finding lets the features express `kept_head` on embeddings.
    """
    mean = embeddings.mean(axis=0, dtype=np.float64).astype(np.float32)
    blocks = (embeddings[rows] - mean for rows in iterate_blocks(len(embeddings)))
    covariance = sum((block.T @ block).astype(np.float64) for block in blocks) / len(embeddings)
    indices = max(len(mean) - component_count, 0), len(mean) - 1
    variances, axes = eigh(covariance, subset_by_index=indices)
    if kept_head is not None:
        added_axes = _find_missing_axes(axes, kept_head)
        axes = np.hstack([axes, added_axes])
        variances = np.append(variances, (covariance @ added_axes * added_axes).sum(axis=0))
    scales = _compute_whitening_scales(variances.clip(0), WHITENING_FLOOR)
    return Projection(mean, (axes * scales).astype(np.float32))


def _find_missing_axes(axes: Matrix, head: Matrix) -> Matrix:
    """Return orthonormal columns that span what the orthogonal `axes` omit of `head`'s weights."""
    weights, axes = np.nan_to_num(head[:-1]), axes / np.linalg.norm(axes, axis=0)
    weights = weights / np.linalg.norm(weights, axis=0).clip(min=1e-12)
    vectors, norms, _ = np.linalg.svd(weights - axes @ (axes.T @ weights), full_matrices=False)
    return np.asarray(vectors[:, norms > 1e-3])


def _compute_whitening_scales(variances: Matrix, floor: float) -> Matrix:
    scales = (variances + floor * (variances.sum() or 1)) ** -0.5
    return np.asarray(scales / (np.sqrt(variances @ scales**2) or 1))


def iterate_blocks(row_count: int) -> Iterator[slice]:
    return (slice(start, start + BLOCK_ROW_COUNT) for start in range(0, row_count, BLOCK_ROW_COUNT))


def decode_targets(codes: Codes) -> tuple[Matrix, Matrix]:
    """Return the logits of `codes`, and their weights in a regression: False if withheld."""
    return codes / np.float32(CODES_PER_LOGIT) + MIN_LOGIT, codes != NAN_CODE


def fit_teacher_head(
    proxy_features: Matrix,
    codes: Codes,
    previous_head: Matrix | None = None,
    withheld_counts: Matrix | None = None,
    decode_targets: Callable[[Codes], tuple[Matrix, Matrix]] = decode_targets,
    unreadable_count: int = 0,
) -> Matrix:
    """Regress the teacher's logits on the features; a row of zeros has no effect.

    A finding with too few published labels keeps its column of `previous_head`, by default NaN.
    That column's logits also count for up to `withheld_counts` [finding] average images, and for
    `unreadable_count` images without a row, whose features may have any direction.
    """
    feature_count, finding_count = proxy_features.shape[1], codes.shape[1]
    total_gram = np.zeros((feature_count, feature_count))
    grams = np.zeros((finding_count, feature_count, feature_count))
    moments = np.zeros((finding_count, feature_count))
    for rows in iterate_blocks(len(codes)):
        features = proxy_features[rows].astype(np.float32)
        logits, weights = decode_targets(codes[rows])
        moments += (logits * weights).T @ features
        complete_gram = features.T @ features
        total_gram += complete_gram
        for gram, column in zip(grams, weights.T, strict=True):
            is_majority = column.mean() > 0.5
            is_minority = column != is_majority
            scales = np.sqrt(np.abs(column[is_minority] - np.float32(is_majority)))
            minority = features[is_minority] * scales[:, None]
            gram += complete_gram - minority.T @ minority if is_majority else minority.T @ minority
    head = (
        np.full(moments.T.shape, np.nan) if previous_head is None else previous_head.astype(float)
    )
    weight_identity = np.diag([1.0] * (feature_count - 1) + [0])
    unreadable_share = unreadable_count / (unreadable_count + len(codes))
    isotropic_gram = weight_identity * (unreadable_share / (feature_count - 1))
    for index, gram in enumerate(grams):
        if (label_count := gram[-1, -1]) < MIN_TEACHER_LABEL_COUNT:
            continue
        penalty = label_count * TEACHER_RIDGE * weight_identity
        if withheld_counts is not None and not np.isnan(head[-1, index]):
            missing_count = withheld_counts[index] + unreadable_count
            prior_count = np.clip(FULL_FIT_LABEL_COUNT - label_count, 0, missing_count)
            prior_gram = prior_count * (total_gram / total_gram[-1, -1] + isotropic_gram)
            gram += prior_gram
            # A penalty around zero would erode, in each round, the weights that no label affects.
            prior_penalty = min(prior_count / label_count, 1) * penalty
            moments[index] += (prior_gram + prior_penalty) @ head[:, index]
        head[:, index] = np.linalg.solve(gram + penalty, moments[index])
    return head


def fit_private_head(
    features: Matrix, labels: Matrix, prior_head: Matrix, variances: Variances
) -> Matrix:
    """Minimize the log loss of the `labels` that are not NaN, with a prior around `prior_head`."""
    scales = np.sqrt(np.append(np.resize(variances[0], len(prior_head) - 1), variances[1]))
    design, basis = features * scales, np.eye(len(scales))
    if len(features) < len(scales):  # The residual lies in the span of the rows.
        basis, triangle = np.linalg.qr(design.T)
        design = triangle.T
    offsets, head = features @ prior_head, prior_head.copy()
    for index, is_known in enumerate(~np.isnan(labels.T)):
        arguments = design[is_known], labels[is_known, index], offsets[is_known, index]
        head[:, index] += scales * (basis @ _fit_logistic_regression(*arguments))
    return head


def _fit_logistic_regression(design: Matrix, labels: Matrix, offsets: Matrix) -> Matrix:
    """Newton's method with step halving, under a standard normal prior."""

    def compute_loss(weights: Matrix) -> float:
        logits = offsets + design @ weights
        return float(np.logaddexp(0, logits).sum() - labels @ logits + weights @ weights / 2)

    weights, identity = np.zeros(design.shape[1]), np.eye(design.shape[1])
    loss = compute_loss(weights)
    for _ in range(MAX_ITERATION_COUNT):
        probabilities = expit(offsets + design @ weights)
        gradient = (probabilities - labels) @ design + weights
        weighted = design * np.sqrt(probabilities * (1 - probabilities))[:, None]
        step = np.linalg.solve(weighted.T @ weighted + identity, gradient)
        if step @ gradient < 1e-4:
            return np.asarray(weights - step)
        while (next_loss := compute_loss(weights - step)) > loss:
            step /= 2
        weights, loss = weights - step, next_loss
    return weights


def _solve_intercept_shifts(logits: Matrix, target_levels: Matrix) -> Matrix:
    """Return the shifts [finding] that give `logits` the mean probabilities `target_levels`."""
    shifts = np.zeros_like(target_levels)
    for _ in range(MAX_ITERATION_COUNT):
        probabilities = expit(logits + shifts).clip(1e-9, 1 - 1e-9)
        levels = probabilities.mean(axis=0)
        slopes = (probabilities * (1 - probabilities)).mean(axis=0) / (levels * (1 - levels))
        steps = ((logit(target_levels) - logit(levels)) / slopes).clip(-2, 2)
        shifts += steps
        if np.abs(steps).max() < 3e-3:
            break
    return shifts


def has_enough_labels(labels: Matrix, min_class_count: int) -> NDArray[np.bool_]:
    """Return the findings to vote on. Each needs `min_class_count` labels of each class.

    0 lets rare findings reach their quorum. It is not the default, because that quorum then counts
    sites that never saw a case; see journal/learner-recipe.md.
    """
    class_counts = np.array([(labels == 0).sum(axis=0), (labels == 1).sum(axis=0)])
    has_both_classes = class_counts.min(axis=0) >= min_class_count
    return np.asarray(has_both_classes & (class_counts.sum(axis=0) >= MIN_LABEL_COUNT))


class HeadTrainer:
    """Fits a site's heads. A NaN column of a `teacher_head` means that the finding has none."""

    def __init__(
        self, features: Matrix, labels: Matrix, proxy_sample: Matrix, min_class_count: int = 1
    ) -> None:
        """`features` and `labels` are of the private training images, which may be none."""
        self._features, self._labels, self._proxy_sample = features, labels, proxy_sample
        zero_head = np.zeros((features.shape[1], labels.shape[1]))
        self._initial_head = self._fit_private_head(zero_head, INITIAL_VARIANCES)
        self._initial_levels = expit(proxy_sample @ self._initial_head).mean(axis=0)
        scales = _compute_whitening_scales(proxy_sample[:, :-1].var(axis=0), UPLOAD_WHITENING_FLOOR)
        self._upload_variances = UPLOAD_VARIANCES[0] * scales**2, UPLOAD_VARIANCES[1]
        self.has_enough_labels = has_enough_labels(labels, min_class_count)

    def fit_deployed_head(self, teacher_head: Matrix) -> Matrix:
        """A finding with neither a teacher nor enough labels gets a column of NaN."""
        head = self._fit_head(teacher_head, DEPLOYED_VARIANCES)
        return np.where(self.has_enough_labels | ~np.isnan(teacher_head[-1]), head, np.nan)

    def fit_upload_head(self, teacher_head: Matrix) -> Matrix:
        """A finding without enough labels gets NaN, because a vote could only echo the teacher.

        Shrinking the teacher's weights and anchoring the level give the closed loop a fixed point.
        """
        head = self._fit_head(self._shrink_head(teacher_head), self._upload_variances)
        logits = self._proxy_sample @ head
        levels = expit(logits).mean(axis=0)
        levels += LEVEL_ANCHOR_SHARE * (self._initial_levels - levels)
        head[-1] += _solve_intercept_shifts(logits, levels)
        return np.where(self.has_enough_labels, head, np.nan)

    def _fit_head(self, prior_head: Matrix, variances: Variances) -> Matrix:
        head = self._fit_private_head(np.nan_to_num(prior_head), variances)
        return np.where(np.isnan(prior_head[-1]), self._initial_head, head)

    def _fit_private_head(self, prior_head: Matrix, variances: Variances) -> Matrix:
        return fit_private_head(self._features, self._labels, prior_head, variances)

    def _shrink_head(self, head: Matrix) -> Matrix:
        return np.vstack([TEACHER_SHARE * head[:-1], head[-1]])
