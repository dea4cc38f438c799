"""Trained sites, and what a reader can prepare from public data: a basis of likely deviations."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from accuracy_suite.cache import load_or_compute

from petrel.protocol.codes import NAN_CODE, encode_by_finding
from petrel.simulation.populations import Population

SITE_COUNT = 640
"""A network takes its sites and its new models from these."""
SHADOW_COUNT = 128
"""Further sites of the same population, which the reader has trained."""
RANDOM_FEATURE_COUNT = 96


@dataclass(frozen=True)
class Models:
    """One finding that all sites know. Coefficients refer to `basis`."""

    population_name: str
    image_count: int
    seed: int

    @cached_property
    def population(self) -> Population:
        site_count = SITE_COUNT + SHADOW_COUNT
        return Population(self.population_name, site_count, self.image_count, 1, self.seed, 0)

    @cached_property
    def votes(self) -> np.ndarray:
        """Codes [site, 1, image]; the shadow sites are last."""

        def train_sites() -> np.ndarray:
            sites = map(self.population.train_site, range(self.population.site_count))
            return np.array([encode_by_finding(site.predict()) for site in sites])

        return self._load("votes", train_sites)

    @cached_property
    def consensus(self) -> np.ndarray:
        """[2, image]: an orthonormal basis of the constant and the sites' mean code."""

        def compute_consensus() -> np.ndarray:
            sums, counts = np.zeros((2, self.image_count))
            for row in self.votes[:, 0]:
                sums += row * (row != NAN_CODE)
                counts += row != NAN_CODE
            columns = np.stack([np.ones(self.image_count), sums / counts], axis=1)
            return np.linalg.qr(columns)[0].T.astype(np.float32)

        return self._load("consensus", compute_consensus)

    @cached_property
    def basis(self) -> np.ndarray:
        """[coefficient, image]: spans the image features, random ReLU features of them, and the
        shadow sites' deviations. It is orthonormal, and orthogonal to `consensus`."""
        return self._load("basis", self._compute_basis)

    def compute_deviation(self, site_index: int) -> np.ndarray:
        """Return what a site's codes add to the consensus; 0 for an abstention."""
        codes = self.votes[site_index, 0]
        has_voted = codes != NAN_CODE
        regressors = self.consensus * has_voted
        slopes = np.linalg.solve(regressors @ regressors.T, regressors @ codes)
        return (codes - slopes @ regressors) * has_voted

    @cached_property
    def deviations(self) -> np.ndarray:
        """[site, coefficient + 1]; the last column is the norm of the part outside the basis."""

        def project_deviations() -> np.ndarray:
            rows = []
            for indices in np.array_split(range(len(self.votes)), 16):
                block = np.array([self.compute_deviation(index) for index in indices])
                coefficients = block @ self.basis.T
                remainders = np.square(block).sum(axis=1) - np.square(coefficients).sum(axis=1)
                rows.append(np.column_stack([coefficients, np.sqrt(remainders.clip(min=0))]))
            return np.concatenate(rows)

        return self._load("deviations", project_deviations)

    def _compute_basis(self) -> np.ndarray:
        features = self.population.proxy_set[0]
        scores = ((features - features.mean(axis=0)) / (features.std(axis=0) + 1e-6)).T
        shape = (RANDOM_FEATURE_COUNT, len(scores))
        weights = self.population.create_rng("basis").normal(0, len(scores) ** -0.5, shape)
        shadows = [self.compute_deviation(index) for index in range(SITE_COUNT, len(self.votes))]
        rows = np.vstack([scores, np.maximum(weights @ scores, 0), shadows], dtype=np.float32)
        rows /= rows.std(axis=1, keepdims=True) + 1e-6
        rows -= rows @ self.consensus.T @ self.consensus
        eigenvalues, eigenvectors = np.linalg.eigh((rows @ rows.T).astype(np.float64))
        is_kept = eigenvalues > 1e-5 * eigenvalues.max()
        whitening = eigenvectors[:, is_kept] / np.sqrt(eigenvalues[is_kept])
        return whitening.T.astype(np.float32) @ rows

    def _load(self, name, compute) -> np.ndarray:
        prefix = f"{self.population_name}-{self.image_count}-{self.seed}"
        return load_or_compute(f"leak/{prefix}-{name}.npy", compute)
