"""The sites of a closed loop and the truth, for one finding."""

from dataclasses import dataclass
from functools import partial

import numpy as np

from accuracy_suite import scans
from accuracy_suite.closed_loop.heads import Heads, compute_probabilities
from accuracy_suite.populations import ScanTask

IMAGE_COUNT, TEST_IMAGE_COUNT = 8192, 6000
FEATURE_COUNT, BACKBONE_COMPONENT_COUNT = 24, 96
BACKBONE_PREVALENCES = (0.1, 0.03, 0.055)
"""Consecutive seeds take these findings in turn."""


@dataclass
class Population:
    heads: list[Heads]
    proxy_truth: np.ndarray
    """The true probability of each image."""
    test_truth: np.ndarray


@dataclass
class GaussianPopulation(Population):
    private_logits: np.ndarray
    """The true logits [site, row]."""

    def raise_prevalence(self, rng: np.random.Generator, offset_logits: float) -> None:
        """Add `offset_logits` to the truth, and draw the private labels again."""
        self.heads[0].private_labels = _draw_labels(rng, self.private_logits + offset_logits)
        for truth in (self.proxy_truth, self.test_truth):
            truth[:] = compute_probabilities(np.log(truth / (1 - truth)) + offset_logits)


def create_gaussian_population(
    seed: int,
    site_count: int,
    observed_count: int = FEATURE_COUNT,
    row_count: int = 1000,
    has_cue: bool = False,
) -> GaussianPopulation:
    """The truth is linear in Gaussian features, of which each site observes `observed_count`.

    Feature 0 has a slope of 0. With `has_cue` its slope is 1, and it varies only in the private
    data of the second half of the sites.
    """
    rng = np.random.default_rng([seed, 0])
    slopes = rng.normal(size=FEATURE_COUNT - 1)
    true_parameters = np.float32([has_cue, *1.8 * slopes / np.linalg.norm(slopes), -4.2])
    proxy, test, private = (
        _append_constant(rng.standard_normal((*shape, FEATURE_COUNT), np.float32))
        for shape in ([IMAGE_COUNT], [TEST_IMAGE_COUNT], [site_count, row_count])
    )
    private[: site_count // 2, :, 0] *= not has_cue
    logits = private @ true_parameters + rng.normal(0, 0.3, (site_count, 1))
    ranks = rng.random((site_count, FEATURE_COUNT)).argsort(axis=1)
    masks = _append_constant(ranks < observed_count)
    heads = Heads(np.arange(site_count), proxy, test, private, _draw_labels(rng, logits), masks)
    truths = (compute_probabilities(features @ true_parameters) for features in (proxy, test))
    return GaussianPopulation([heads], *truths, logits)


def create_backbone_population(
    source: str, shares: tuple[float, ...], seed: int, site_count: int
) -> Population:
    """Sites have 150 to 2,000 scans, and each of `scans.BACKBONES` has one of `shares` of them."""
    rng = np.random.default_rng([seed, 0])
    prevalence = BACKBONE_PREVALENCES[seed % len(BACKBONE_PREVALENCES)]
    task = ScanTask(rng, np.array([prevalence]), source)
    proxy, proxy_truth = task.sample_split("proxy", rng, IMAGE_COUNT)
    test, test_truth = task.sample_split("test", rng, TEST_IMAGE_COUNT)
    backbone_indices, heads = rng.choice(len(shares), site_count, p=shares), []
    for backbone_index in np.unique(backbone_indices):
        site_indices = np.flatnonzero(backbone_indices == backbone_index)
        stop = (backbone_index + 1) * scans.COMPONENT_COUNT
        columns = slice(stop - BACKBONE_COMPONENT_COUNT, stop)
        row_counts = rng.lognormal(np.log(700), 0.7, len(site_indices)).clip(150, 2000).astype(int)
        shape = (len(site_indices), row_counts.max(), BACKBONE_COMPONENT_COUNT + 1)
        private, labels = np.zeros(shape, np.float32), np.zeros(shape[:2], np.float32)
        for index, row_count in enumerate(row_counts):
            features, truth = task.sample_split("private", rng, row_count)
            private[index, :row_count] = _append_constant(features[:, columns])
            labels[index, :row_count] = truth[:, 0]
        public = (_append_constant(features[:, columns]) for features in (proxy, test))
        heads.append(Heads(site_indices, *public, private, labels, np.ones_like(private[:, 0])))
    return Population(heads, proxy_truth[:, 0], test_truth[:, 0])


def _append_constant(features: np.ndarray) -> np.ndarray:
    return np.concatenate([features, np.ones_like(features[..., :1])], axis=-1, dtype=np.float32)


def _draw_labels(rng: np.random.Generator, logits: np.ndarray) -> np.ndarray:
    return (rng.random(logits.shape) < compute_probabilities(logits)).astype(np.float32)


POPULATIONS = {
    "gaussian": create_gaussian_population,
    "partial": partial(create_gaussian_population, observed_count=18),
    "nearly-full": partial(create_gaussian_population, observed_count=22),
    "half": partial(create_gaussian_population, observed_count=12),
    "cue": partial(create_gaussian_population, row_count=2000, has_cue=True),
    "backbones": partial(create_backbone_population, "garments", (0.6, 0.3, 0.1)),
    "digits": partial(create_backbone_population, "digits", (0.3, 0.3, 0.4)),
}
