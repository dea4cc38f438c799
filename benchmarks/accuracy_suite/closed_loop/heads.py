"""The logistic heads of all sites that share a feature extractor, trained in one batch."""

from dataclasses import dataclass

import numpy as np

PENALTY = 4
"""The weight of half the squared slopes, in private rows."""


def compute_probabilities(logits: np.ndarray) -> np.ndarray:
    """This form is several times faster than `scipy.special.expit` on float32."""
    return 1 / (1 + np.exp(-logits.clip(-30, 30)))


@dataclass
class Heads:
    """Arrays are float32, and the last feature is the constant 1."""

    site_indices: np.ndarray
    proxy_features: np.ndarray
    """[image, feature]"""
    test_features: np.ndarray
    private_features: np.ndarray
    """[site, row, feature]. A site with fewer rows than the others has rows of zeros."""
    private_labels: np.ndarray
    """[site, row]"""
    feature_masks: np.ndarray
    """[site, feature]: 1 if the site observes the feature, else 0."""

    def __post_init__(self) -> None:
        self.parameters = np.zeros_like(self.feature_masks)
        self._row_counts = self.private_features[..., -1].sum(axis=1, keepdims=True)
        no_labels = np.full(len(self.proxy_features), np.nan, np.float32)
        for _ in range(12):
            self.take_newton_step(no_labels, 1, np.ones(len(self.site_indices), bool))

    def sample_proxy_logits(self, rng: np.random.Generator, noise_logits: float) -> np.ndarray:
        """Return [site, image], from parameters with the fresh error of stochastic training."""
        scale = noise_logits / np.sqrt(self.proxy_features.var(axis=0).sum())
        noise = rng.normal(0, scale, self.parameters.shape).astype(np.float32)
        return (self.parameters + noise * self.feature_masks) @ self.proxy_features.T

    def take_newton_step(
        self, teacher: np.ndarray, private_share: float, is_training: np.ndarray
    ) -> None:
        """Lower the cross-entropy with the private labels and with `teacher` [image].

        The private labels have `private_share` of the loss. A NaN in `teacher` adds no loss.
        """
        gradients, hessians = self._differentiate_private_loss(private_share)
        if not np.isnan(teacher).all():
            features = self.proxy_features
            weights = ~np.isnan(teacher) * np.float32((1 - private_share) / len(teacher))
            scores = compute_probabilities(self.parameters @ features.T)
            gradients += (scores - np.nan_to_num(teacher)) * weights @ features
            # One Hessian for all sites changes the speed of convergence, but not its limit.
            hessians += features.T * (weights * (scores * (1 - scores)).mean(axis=0)) @ features
        masks = self.feature_masks
        hessians *= masks[:, None] * masks[..., None]
        np.einsum("sii->si", hessians)[:] += 1 - masks + 1e-7
        steps = np.linalg.solve(hessians, (gradients * masks)[..., None])[..., 0]
        steps /= np.abs(steps).max(axis=1, keepdims=True).clip(min=1)
        self.parameters[is_training] -= steps[is_training]

    def _differentiate_private_loss(self, private_share: float) -> tuple[np.ndarray, np.ndarray]:
        features = self.private_features
        penalties = np.float32([PENALTY] * (features.shape[2] - 1) + [0])
        scores = compute_probabilities(features @ self.parameters[..., None])
        errors = scores.swapaxes(1, 2) - self.private_labels[:, None]
        gradients = (errors @ features)[:, 0] + penalties * self.parameters
        scaled_rows = map(np.multiply, features, np.sqrt(scores * (1 - scores)))
        hessians = np.array([rows.T @ rows for rows in scaled_rows]) + np.diag(penalties)
        weights = np.float32(private_share) / self._row_counts
        return weights * gradients, weights[..., None] * hessians
