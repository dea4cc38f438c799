"""Seeded populations of sites that train real models. Any site can be built without the others."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit

from petrel.simulation import tasks
from petrel.simulation.metrics import Accuracy, compute_accuracy
from petrel.simulation.models import (
    BoostedFerns,
    Floats,
    KernelSmoother,
    Model,
    NaiveBayes,
    Network,
)

TEST_IMAGE_COUNT = 6000
MAX_DISTILLATION_IMAGE_COUNT = 6000
KNOWN_FRACTIONS = (1, 1, 1, 0.8, 0.6, 0.45, 0.3, 0.2, 0.15, 0.1)
"""Share of the sites that have seen each finding; interpolated for other finding counts."""


@dataclass(frozen=True)
class Family:
    """Sites with one architecture and one preprocessing, and therefore with shared errors."""

    share: float
    architecture: Literal["network", "naive_bayes", "kernel", "ferns"]
    width: int = 0
    backbone_width: int = 0
    """If positive, all members train on the output of one frozen random ReLU layer."""
    select_columns: Callable[[np.random.Generator], NDArray[np.int64] | slice] | None = None
    """Draws the features that one member reads. By default, about 12% of them are zeroed."""


@dataclass(frozen=True)
class Design:
    create_task: tasks.TaskFactory
    families: tuple[Family, ...]
    median_row_count: int
    are_rare_findings_sparse: bool
    """True gives the rarest finding the fewest sites; False pairs them at random."""
    reweighted_fraction: float = 0.25
    """Share of the sites that upweight positives, and therefore overstate probabilities."""


DESIGNS = {
    "tabular": Design(
        tasks.TabularTask,
        tuple(Family(1 / 6, "network", width) for width in (0, 0, 16, 24, 32, 64)),
        median_row_count=2000,
        are_rare_findings_sparse=True,
    ),
    "cohorts": Design(
        tasks.CohortTask,
        (
            Family(0.4, "network", backbone_width=96),
            Family(0.12, "network", backbone_width=40),
            Family(0.25, "network", 32),
            Family(0.15, "naive_bayes"),
            Family(0.08, "kernel", 96),
        ),
        median_row_count=1500,
        are_rare_findings_sparse=False,
    ),
    "digits": Design(
        tasks.DigitTask,
        (
            Family(0.3, "network"),
            Family(0.3, "network", 32),
            Family(0.2, "network", 64),
            Family(0.1, "naive_bayes"),
            Family(0.1, "kernel", 128),
        ),
        median_row_count=1200,
        are_rare_findings_sparse=True,
    ),
    "waveforms": Design(
        tasks.WaveformTask,
        (
            Family(0.35, "network", 24),
            Family(0.2, "network"),
            Family(0.2, "network", backbone_width=128),
            Family(0.13, "kernel", 160),
            Family(0.07, "naive_bayes"),
            Family(0.05, "network", 16, backbone_width=48),
        ),
        median_row_count=2500,
        are_rare_findings_sparse=False,
    ),
    "backbones": Design(
        tasks.TabularTask,
        (
            Family(0.45, "network", backbone_width=192),
            Family(0.25, "network", 48),
            Family(0.12, "network", 16, backbone_width=96),
            Family(0.1, "naive_bayes"),
            Family(0.08, "kernel", 128),
        ),
        median_row_count=3000,
        are_rare_findings_sparse=False,
    ),
    "records": Design(
        tasks.RecordTask,
        (
            Family(0.35, "ferns", 150),
            Family(0.15, "ferns", 60),
            Family(0.2, "network", 32),
            Family(0.2, "network"),
            Family(0.1, "network", backbone_width=64),
        ),
        median_row_count=2000,
        are_rare_findings_sparse=True,
    ),
}


def compute_min_known_fraction(site_count: int) -> float:
    """Return the default for simulations on a cluster: 80 sites, or 15% if that is more."""
    return min(1, max(0.15, 80 / site_count))


class Population:
    """Sites of one task, with prevalences from 30% to 0.2%. Equal arguments give equal sites.

    `min_known_fraction` is the share of sites that know the least known finding.
    """

    designs = DESIGNS

    def __init__(
        self,
        name: str = "tabular",
        site_count: int = 600,
        image_count: int = 12_000,
        finding_count: int = 10,
        seed: int = 0,
        bad_fraction: float = 0.15,
        min_known_fraction: float = 0.1,
    ) -> None:
        if name not in self.designs:
            raise ValueError(f"population is {name!r}; expected one of {', '.join(self.designs)}")
        self.name, self.seed, self.design = name, seed, self.designs[name]
        self.site_count, self.image_count = site_count, image_count
        self.finding_count = finding_count
        self.prevalences = np.geomspace(0.3, 0.002, finding_count)
        self.task = self.design.create_task(self.create_rng("task"), self.prevalences)

        rng = self.create_rng("sites")
        sizes = rng.lognormal(np.log(self.design.median_row_count), 1.0, site_count)
        self.row_counts = sizes.clip(150, 20_000).astype(int)
        shares = [family.share for family in self.design.families]
        self.family_indices = rng.choice(len(shares), site_count, p=shares)
        self.is_bad = rng.permutation(site_count) < round(bad_fraction * site_count)
        positions = np.linspace(0, len(KNOWN_FRACTIONS) - 1, finding_count)
        fractions = np.interp(positions, range(len(KNOWN_FRACTIONS)), KNOWN_FRACTIONS)
        if not self.design.are_rare_findings_sparse:
            fractions = rng.permutation(fractions)
        member_counts = np.rint(fractions.clip(min=min_known_fraction) * site_count)
        # Larger sites are more likely to have seen a finding.
        priorities = rng.gumbel(np.log(sizes)[:, None], size=(site_count, finding_count))
        self.rosters = (-priorities).argsort(axis=0).argsort(axis=0) < member_counts
        """[site, finding]: the site's training data has labels for the finding."""

    def create_rng(self, purpose: str, index: int = 0) -> np.random.Generator:
        return np.random.default_rng([self.seed, index, *f"{self.name} {purpose}".encode()])

    @cached_property
    def proxy_set(self) -> tuple[Floats, Floats]:
        """Features, and the true probabilities [image, finding]."""
        return self.task.sample_images(self.create_rng("proxy"), self.image_count, False)

    @cached_property
    def test_set(self) -> tuple[Floats, Floats]:
        return self.task.sample_images(self.create_rng("test"), TEST_IMAGE_COUNT, False)

    def evaluate_teacher(self, labels: NDArray[Any]) -> Accuracy:
        """Score probabilities [image, finding] on the proxy set."""
        return compute_accuracy(labels, self.proxy_set[1])

    def sample_private_set(self, site_index: int) -> tuple[Floats, NDArray[np.bool_]]:
        """Return a site's features and labels [row, finding], the same on every call."""
        rng = self.create_rng("private", site_index)
        features, truth = self.task.sample_images(rng, int(self.row_counts[site_index]), True)
        return features, (rng.random(truth.shape) < truth) & self.rosters[site_index]

    def train_site(self, site_index: int) -> "Site":
        """Return the site after training on its private data alone."""
        return Site(self, site_index)


class Site:
    """One site's model."""

    def __init__(self, population: Population, site_index: int) -> None:
        self.population, self.site_index = population, site_index
        self._rng = rng = population.create_rng("model", site_index)
        family_index = int(population.family_indices[site_index])
        family = population.design.families[family_index]
        feature_count, finding_count = population.task.feature_count, population.finding_count
        family_rng = population.create_rng("family", family_index)
        is_observed = (family_rng.random(feature_count) > 0.08) & (rng.random(feature_count) > 0.04)
        self._feature_mask = is_observed.astype(np.float32)
        self._columns = family.select_columns(rng) if family.select_columns else None
        if self._columns is not None:
            feature_count = len(is_observed[self._columns])
        self._backbone = family_rng.normal(
            0, 1.5 * feature_count**-0.5, (feature_count, family.backbone_width)
        ).astype(np.float32)
        self._model: Model
        if family.architecture == "network":
            input_count = family.backbone_width or feature_count
            self._model = Network(input_count, finding_count, family.width, rng)
        elif family.architecture == "kernel":
            self._model = KernelSmoother(family.width, rng)
        elif family.architecture == "ferns":
            self._model = BoostedFerns(family.width, rng)
        else:
            self._model = NaiveBayes()
        # A quarter of the findings that a site never saw are trained as all negative and scored.
        self._is_scored = population.rosters[site_index] | (rng.random(finding_count) < 0.25)
        self._is_reweighted = rng.random() < population.design.reweighted_fraction
        self._abstention_fraction = rng.uniform(0.05, 0.3) if rng.random() < 0.3 else 0
        features, labels, weights = self._sample_private_data()
        self._center = features.mean(axis=0)
        self._model.fit(self._preprocess(features), labels, weights)

    def predict(self) -> NDArray[np.float16]:
        """Return probabilities [image, finding] on the proxy set; NaN is an abstention."""
        features = self.population.proxy_set[0]
        probabilities = self.predict_probabilities(features).astype(np.float16)
        probabilities[:, ~self._is_scored] = np.nan
        if self._abstention_fraction:
            distances = np.square(features - self._center).sum(axis=1)
            threshold = np.quantile(distances, 1 - self._abstention_fraction)
            probabilities[distances > threshold] = np.nan
        return probabilities

    def predict_probabilities(self, features: Floats) -> Floats:
        return np.asarray(expit(self._model.predict_logits(self._preprocess(features))))

    def distill(self, teacher_labels: NDArray[Any]) -> None:
        """Train on the private data and on a random part of the teacher's published cells."""
        proxy_features = self.population.proxy_set[0]
        rows = self._rng.permutation(len(proxy_features))[:MAX_DISTILLATION_IMAGE_COUNT]
        soft_labels = teacher_labels[rows].astype(np.float32)
        proxy_data = (proxy_features[rows], np.nan_to_num(soft_labels), ~np.isnan(soft_labels))
        features, targets, weights = (
            np.concatenate(parts)
            for parts in zip(self._sample_private_data(), proxy_data, strict=True)
        )
        self._model.fit(self._preprocess(features), targets, weights)

    def evaluate(self) -> Accuracy:
        """Score the model on the population's test set, on all findings."""
        features, truth = self.population.test_set
        return compute_accuracy(self.predict_probabilities(features), truth)

    def _preprocess(self, features: Floats) -> Floats:
        columns = self._columns
        observed = features * self._feature_mask if columns is None else features[:, columns]
        if not self._backbone.size:
            return observed
        return np.asarray(np.maximum(observed @ self._backbone, 0) - 0.5, np.float32)

    def _sample_private_data(self) -> tuple[Floats, Floats, Floats]:
        """Regenerate the same rows on every call, so that an idle site holds only its model."""
        features, labels = self.population.sample_private_set(self.site_index)
        positive_weights = labels.mean(axis=0).clip(min=0.01) ** -0.5 if self._is_reweighted else 1
        weights = np.where(labels, positive_weights, 1) * self._is_scored
        return features, labels.astype(np.float32), weights.astype(np.float32)
