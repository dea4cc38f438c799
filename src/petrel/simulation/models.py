"""Tiny multi-label models that train on a CPU in milliseconds, from hard or soft targets."""

from collections.abc import Iterator
from typing import Protocol

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit, logit

Floats = NDArray[np.float32]

BATCH_SIZE = 128
STEP_COUNT = 300
LEARNING_RATE = 0.03
FERN_DEPTH = 3
FERN_LEARNING_RATE = 0.35
FERN_PENALTY = 6


class Model(Protocol):
    def fit(self, features: Floats, targets: Floats, weights: Floats) -> None:
        """Train on `targets` in [0, 1] and their `weights`, both [row, finding]."""

    def predict_logits(self, features: Floats) -> Floats:
        """Return logits [row, finding]."""


class Network:
    """A linear model plus `width` ReLU units, trained with Adam. Width 0 is logistic regression.

    A second `fit` continues from the current parameters.
    """

    def __init__(
        self, feature_count: int, finding_count: int, width: int, rng: np.random.Generator
    ) -> None:
        self._rng = rng
        self._penalty = float(rng.lognormal(np.log(6), 0.5))
        self._is_trained = False
        shapes = [(feature_count, finding_count + width), (width, finding_count)]
        sizes = [rows * columns for rows, columns in shapes]
        self._weight_count = sum(sizes)
        self._parameters = np.zeros(self._weight_count + finding_count + width, np.float32)
        first, second, self._biases = np.split(self._parameters, np.cumsum(sizes))
        self._first, self._second = first.reshape(shapes[0]), second.reshape(shapes[1])
        self._first[:, finding_count:] = rng.normal(0, feature_count**-0.5, (feature_count, width))
        self._second[:] = rng.normal(0, 0.05, shapes[1])

    def fit(self, features: Floats, targets: Floats, weights: Floats) -> None:
        if not self._is_trained:
            self._biases[: targets.shape[1]] = logit(_estimate_priors(targets, weights))
            self._is_trained = True
        decay = np.zeros_like(self._parameters)
        decay[: self._weight_count] = self._penalty / len(features)
        momentum, variance = np.zeros_like(decay), np.zeros_like(decay)
        rate = LEARNING_RATE * min(1, (32 / features.shape[1]) ** 0.5)
        batches = self._rng.integers(len(features), size=(STEP_COUNT, BATCH_SIZE))
        for step, rows in enumerate(batches, start=1):
            gradient = self._compute_gradient(features[rows], targets[rows], weights[rows])
            gradient += decay * self._parameters
            momentum += 0.1 * (gradient - momentum)
            variance += 0.01 * (gradient * gradient - variance)
            correction = (1 - 0.99**step) ** 0.5 / (1 - 0.9**step)
            step_size = rate * (1.02 - step / STEP_COUNT) * correction
            self._parameters -= step_size * momentum / (np.sqrt(variance) + 1e-8)

    def predict_logits(self, features: Floats) -> Floats:
        return self._compute_layers(features)[0]

    def _compute_layers(self, features: Floats) -> tuple[Floats, Floats]:
        finding_count = self._second.shape[1]
        outputs = features @ self._first + self._biases
        hidden = np.maximum(outputs[:, finding_count:], 0)
        return outputs[:, :finding_count] + hidden @ self._second, hidden

    def _compute_gradient(self, features: Floats, targets: Floats, weights: Floats) -> Floats:
        logits, hidden = self._compute_layers(features)
        errors = (expit(logits) - targets) * weights / len(features)
        deltas = np.hstack([errors, errors @ self._second.T * (hidden > 0)])
        return np.concatenate(
            [(features.T @ deltas).ravel(), (hidden.T @ errors).ravel(), deltas.sum(axis=0)]
        )


class NaiveBayes:
    """Gaussian naive Bayes with a pooled variance: overconfident on correlated features."""

    def fit(self, features: Floats, targets: Floats, weights: Floats) -> None:
        center = features.mean(axis=0)
        positive, negative = (
            (features - center).T @ mass / (mass.sum(axis=0) + 3)
            for mass in (targets * weights, (1 - targets) * weights)
        )
        self._slopes = (positive - negative) / (features.var(axis=0)[:, None] + 0.1)
        midpoints = center[:, None] + (positive + negative) / 2
        priors = _estimate_priors(targets, weights)
        self._biases = logit(priors) - (self._slopes * midpoints).sum(axis=0)

    def predict_logits(self, features: Floats) -> Floats:
        return np.asarray(features @ self._slopes + self._biases, np.float32)


class KernelSmoother:
    """Averages the targets around random training rows: nonlinear, weak and underconfident."""

    def __init__(self, prototype_count: int, rng: np.random.Generator) -> None:
        self._prototype_count = prototype_count
        self._rng = rng

    def fit(self, features: Floats, targets: Floats, weights: Floats) -> None:
        prototypes = features[self._rng.integers(len(features), size=self._prototype_count)]
        self._directions = prototypes / (np.linalg.norm(prototypes, axis=1, keepdims=True) + 1e-6)
        memberships = self._compute_memberships(features).T
        self._means = (memberships @ (targets * weights) + _estimate_priors(targets, weights)) / (
            memberships @ weights + 1
        )

    def predict_logits(self, features: Floats) -> Floats:
        probabilities = self._compute_memberships(features) @ self._means
        return np.asarray(logit(probabilities.clip(1e-6, 1 - 1e-6)), np.float32)

    def _compute_memberships(self, features: Floats) -> Floats:
        norms = np.linalg.norm(features, axis=1, keepdims=True) + 1e-6
        kernel = np.exp(12 * (features / norms) @ self._directions.T)
        return np.asarray(kernel / kernel.sum(axis=1, keepdims=True), np.float32)


class BoostedFerns:
    """A sum of step functions, each of three features. Unlike the other models' errors, its
    errors are mostly independent between sites."""

    def __init__(self, fern_count: int, rng: np.random.Generator) -> None:
        self._fern_count = fern_count
        self._rng = rng

    def fit(self, features: Floats, targets: Floats, weights: Floats) -> None:
        self._columns = self._rng.integers(features.shape[1], size=(self._fern_count, FERN_DEPTH))
        rows = self._rng.integers(len(features), size=self._columns.shape)
        self._thresholds = features[rows, self._columns]
        self._biases = logit(_estimate_priors(targets, weights)).astype(np.float32)
        self._steps: list[Floats] = []
        logits = np.tile(self._biases, (len(features), 1))
        for leaves in self._compute_leaves(features):
            probabilities = expit(logits)
            memberships = np.eye(2**FERN_DEPTH, dtype=np.float32)[:, leaves]
            gradients = memberships @ ((targets - probabilities) * weights)
            curvatures = memberships @ (probabilities * (1 - probabilities) * weights)
            self._steps.append(FERN_LEARNING_RATE * gradients / (curvatures + FERN_PENALTY))
            logits += self._steps[-1][leaves]

    def predict_logits(self, features: Floats) -> Floats:
        logits = np.tile(self._biases, (len(features), 1))
        for steps, leaves in zip(self._steps, self._compute_leaves(features), strict=True):
            logits += steps.take(leaves, axis=0)
        return logits

    def _compute_leaves(self, features: Floats) -> Iterator[NDArray[np.int64]]:
        by_column = np.ascontiguousarray(features.T)
        for columns, thresholds in zip(self._columns, self._thresholds, strict=True):
            yield 2 ** np.arange(FERN_DEPTH) @ (by_column[columns] > thresholds[:, None])


def _estimate_priors(targets: Floats, weights: Floats) -> Floats:
    return np.asarray(((targets * weights).sum(axis=0) + 0.1) / (weights.sum(axis=0) + 1))
