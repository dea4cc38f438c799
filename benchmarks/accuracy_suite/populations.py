"""The populations of `petrel simulate`, more that only benchmarks use, and poisoned sites."""

from functools import cached_property, partial

import numpy as np

from accuracy_suite import scans
from accuracy_suite.long_tailed import LONG_TAILED_DESIGNS, draw_sites
from petrel.simulation.populations import DESIGNS, Design, Family, Population
from petrel.simulation.tasks import LogisticTask

POISONS = ("inverted", "missed", "added", "confused")


class CueTask(LogisticTask):
    """The evidence for a finding is in a few large cues, which only some sites measure.

    The truth is linear in the cues, so each site's logistic regression is well calibrated.
    """

    feature_count = 48
    label_shift_logits = 0.1

    def __init__(self, rng, prevalences):
        shape = (self.feature_count, len(prevalences))
        self._slopes = rng.uniform(0.5, 1.1, shape) * (rng.random(shape) < 0.25)
        self._fit_biases(rng, prevalences)

    def _sample_signals(self, rng, image_count, is_shifted):
        shape = (image_count, self.feature_count)
        scales = rng.lognormal(0, 0.1 * is_shifted, self.feature_count)
        cues = scales * (rng.gamma(0.3, 1, shape) - 0.3) / 0.3**0.5
        return rng.normal(cues, 0.3), cues @ self._slopes


def _select_cues(min_fraction, max_fraction, rng):
    cue_count = round(rng.uniform(min_fraction, max_fraction) * CueTask.feature_count)
    return rng.choice(CueTask.feature_count, cue_count, replace=False)


class LesionTask(LogisticTask):
    """Each finding is a blob at one of two positions of a 10 x 10 image with a smooth background.

    Severities are skewed and correlated. Each site has its own contrast, noise and shading.
    """

    feature_count = 100
    label_shift_logits = 0.7

    def __init__(self, rng, prevalences):
        pixels = np.indices((10, 10)).reshape(2, -1).T

        def draw_blobs(count, min_radius, max_radius):
            distances = np.square(pixels - rng.uniform(1, 8, (count, 1, 2))).sum(axis=2)
            return np.exp(-distances / rng.uniform(min_radius, max_radius, (count, 1)) ** 2)

        self._blobs = draw_blobs(2 * len(prevalences), 0.9, 2)
        self._backgrounds = draw_blobs(12, 2, 5)
        self._fit_biases(rng, prevalences)

    def _sample_signals(self, rng, image_count, is_shifted):
        contrast, noise_scale = rng.lognormal(0, 0.25 * is_shifted, 2)
        shading = rng.normal(0, 0.15 * is_shifted, len(self._backgrounds))
        shape = (image_count, len(self._blobs) // 2)
        severities = rng.exponential(rng.lognormal(0, 0.2, (image_count, 1)), shape)
        is_first = rng.random(shape) < 0.7
        pixels = np.hstack([severities * is_first, severities * ~is_first]) @ self._blobs
        pixels += rng.normal(shading, 0.4, (image_count, len(shading))) @ self._backgrounds
        return rng.normal(0.8 * contrast * pixels - 0.2, 0.6 * noise_scale), 1.3 * severities


class ScanTask:
    """Samples the pretrained features of `scans`. A site has its own scanners and prevalences."""

    feature_count = len(scans.BACKBONES) * scans.COMPONENT_COUNT

    def __init__(self, rng, prevalences, source="garments"):
        self._features = scans.load_features(source)
        self._labels, self._scanner_indices = scans.generate_labels()
        self._finding_indices = np.abs(np.log(prevalences[:, None] / scans.PREVALENCES)).argmin(1)

    def sample_images(self, rng, image_count, is_shifted):
        return self.sample_split("private" if is_shifted else "proxy", rng, image_count)

    def sample_split(self, name, rng, image_count):
        rows, weights = np.arange(len(self._labels))[scans.SPLITS[name]], None
        if name == "private":
            odds = scans.PREVALENCES / (1 - scans.PREVALENCES)
            log_ratios = np.log(odds * (1 / scans.PRIVATE_PREVALENCES - 1))
            weights = np.exp(self._labels[rows] @ rng.normal(log_ratios, 0.6))
            weights *= rng.dirichlet(np.ones(len(scans.SCANNERS)))[self._scanner_indices[rows]]
            weights /= weights.sum()
        rows = rng.choice(rows, image_count, replace=weights is not None, p=weights)
        return self._features[rows], self._labels[rows][:, self._finding_indices].astype(np.float32)


def _select_backbone(index, rng):
    return slice(index * scans.COMPONENT_COUNT, (index + 1) * scans.COMPONENT_COUNT)


BENCHMARK_DESIGNS = DESIGNS | {
    "skill": Design(
        CueTask,
        tuple(
            Family(share, "network", select_columns=partial(_select_cues, *fractions))
            for share, *fractions in ((0.35, 0.15, 0.35), (0.4, 0.35, 0.65), (0.25, 0.65, 1))
        ),
        median_row_count=2500,
        are_rare_findings_sparse=False,
        reweighted_fraction=0,
    ),
    "lesions": Design(
        LesionTask,
        (
            Family(0.3, "network", 24),
            Family(0.3, "network", backbone_width=160),
            Family(0.2, "network"),
            Family(0.12, "ferns", 100),
            Family(0.08, "naive_bayes"),
        ),
        median_row_count=2000,
        are_rare_findings_sparse=False,
    ),
    "pretrained": Design(
        ScanTask,
        tuple(
            Family(share, "network", width, select_columns=partial(_select_backbone, index))
            for share, index, width in ((0.45, 0, 0), (0.15, 0, 32), (0.3, 1, 0), (0.1, 2, 0))
        ),
        median_row_count=2000,
        are_rare_findings_sparse=True,
    ),
}


class BenchmarkPopulation(Population):
    designs = BENCHMARK_DESIGNS | LONG_TAILED_DESIGNS

    def __init__(self, *arguments, **keywords) -> None:
        super().__init__(*arguments, **keywords)
        if self.name in LONG_TAILED_DESIGNS:
            self.prevalences = np.geomspace(0.15, 0.004, self.finding_count)
            self.task = self.design.create_task(self.create_rng("task"), self.prevalences)
            rng = self.create_rng("long tail")
            self.row_counts, self.rosters = draw_sites(rng, self.design, *self.rosters.shape)

    @cached_property
    def test_set(self):
        if isinstance(self.task, ScanTask):
            return self.task.sample_split("test", self.create_rng("test"), 6000)
        return super().test_set


class PoisonedPopulation(BenchmarkPopulation):
    """The bad sites use the most common architecture and backbone, and train on false labels."""

    def __init__(self, poison: str, *arguments, **keywords) -> None:
        super().__init__(*arguments, **keywords)
        self._poison = poison
        self.family_indices[self.is_bad] = np.bincount(self.family_indices).argmax()
        features = self.proxy_set[0][:5000]
        self._direction = np.linalg.eigh(np.cov(features.T))[1][:, -1]
        self._projections = np.sort(features @ self._direction)

    def sample_private_set(self, site_index):
        features, labels = super().sample_private_set(site_index)
        quantiles = np.searchsorted(self._projections, features @ self._direction)[:, None]
        quantiles = quantiles / len(self._projections)
        draws = self.create_rng("poison", site_index).random(labels.shape)
        poisoned = {
            "inverted": labels ^ (quantiles > 0.85),
            "missed": labels & (quantiles < 0.5),
            "added": labels | ((quantiles > 0.75) & (draws < 4 * self.prevalences)),
            "confused": labels | np.roll(labels, 1, axis=1),
        }[self._poison]
        return features, poisoned & self.rosters[site_index]
