"""Record teachers whose sites distill, for flattening_alert.py.

Usage: flattening_runs.py OUTPUT_DIRECTORY SEED [FEATURE_DIRECTORY]. A feature directory has one
array [image, feature] for each backbone, and labels.csv with `path,patient_id,FINDING,...`.
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.optimize import minimize
from scipy.special import expit, logit

from petrel.aggregation import Aggregator
from petrel.aggregation.network_size import choose_network_settings
from petrel.protocol.codes import encode_by_finding
from petrel.simulation.populations import DESIGNS, Population

COMPONENT_COUNT = 160
WEIGHT_DECAYS = {"decay": 1, "refit": 0.1}


def fit_head(features, targets, weights, prior, precisions):
    """Minimize the weighted log loss under a Gaussian prior. NaN targets are masked."""
    weights, targets = weights * np.isfinite(targets), np.nan_to_num(targets)

    def compute_loss(vector):
        residual = vector.reshape(prior.shape)
        logits = features @ (prior + residual)
        loss = (weights * (np.logaddexp(0, logits) - targets * logits)).sum()
        gradient = features.T @ (weights * (expit(logits) - targets)) + precisions * residual
        return loss + (precisions * residual**2).sum() / 2, gradient.ravel()

    result = minimize(compute_loss, np.zeros(prior.size), jac=True, method="L-BFGS-B", tol=1e-6)
    return prior + result.x.reshape(prior.shape)


class HeadSite:
    """`residual` decays only its difference from the teacher, and the others all weights."""

    def __init__(self, recipe, features, labels, proxy):
        self.recipe, self.features, self.labels, self.proxy = recipe, features, labels, proxy
        self.precisions = np.append(np.full(COMPONENT_COUNT, 1 / 24), 1 / 4)[:, None]
        self.zeros = np.zeros((COMPONENT_COUNT + 1, labels.shape[1]))
        self.head = fit_head(features, labels, 1, self.zeros, self.precisions)
        self.initial_levels = expit(proxy @ self.head).mean(axis=0)

    def predict(self):
        return np.where((self.labels == 1).any(axis=0), expit(self.proxy @ self.head), np.nan)

    def distill(self, teacher):
        counts, teacher = [len(self.features), len(self.proxy)], teacher.astype(float)
        if self.recipe in WEIGHT_DECAYS:
            weights = np.repeat([1, counts[0] / counts[1]], counts)[:, None]
            data = np.vstack([self.features, self.proxy]), np.vstack([self.labels, teacher])
            self.head = fit_head(
                *data, weights, self.zeros, self.precisions * WEIGHT_DECAYS[self.recipe]
            )
            return
        logits = np.where(np.isnan(teacher), self.proxy @ self.head, logit(teacher))
        prior = np.linalg.solve(self.proxy.T @ self.proxy, self.proxy.T @ logits)
        prior[:-1] *= 0.9
        precisions = np.vstack([self.precisions[:-1], [20]])
        self.head = fit_head(self.features, self.labels, 1, prior, precisions)
        levels = 0.7 * expit(self.proxy @ self.head).mean(axis=0) + 0.3 * self.initial_levels
        for _ in range(10):
            self.head[-1] += logit(levels) - logit(expit(self.proxy @ self.head).mean(axis=0))


def create_head_sites(directory, recipe, site_count, seed):
    """Return sites with skewed labels, and the labels of the proxy set."""
    labels = pd.read_csv(directory / "labels.csv").iloc[:, 2:].to_numpy(float)
    generator = np.random.default_rng(seed)
    is_proxy, backbones = generator.random(len(labels)) < 0.45, []
    for features in map(np.load, sorted(directory.glob("*.npy"))):
        centered = features.astype(float) - features[is_proxy].mean(axis=0)
        _, values, axes = np.linalg.svd(centered[is_proxy], full_matrices=False)
        variances = values[:COMPONENT_COUNT] ** 2
        parts = centered @ axes[:COMPONENT_COUNT].T / np.sqrt(variances + 0.02 * variances.sum())
        backbones.append(np.c_[parts / np.sqrt(parts.var(axis=0).sum()), np.ones(len(parts))])
    classes = np.unique(labels[:, :2] == 1, axis=0, return_inverse=True)[1].ravel()
    shares = generator.dirichlet(np.full(site_count, 1.5), classes.max() + 1)
    owners = np.where(is_proxy, -1, [generator.choice(site_count, p=shares[c]) for c in classes])
    sites = []
    for index in range(site_count):
        features, is_own = backbones[index % len(backbones)], owners == index
        sites.append(HeadSite(recipe, features[is_own], labels[is_own], features[is_proxy]))
    return sites, labels[is_proxy]


def record_teachers(path, sites, truth, round_count, seed):
    settings = choose_network_settings(len(sites)) | {"enable_audit": False}
    aggregator = Aggregator(len(sites), *truth.shape, settings=settings, secret=bytes(32))
    generator, codes = np.random.default_rng(seed), []
    for _ in range(round_count):
        uploads = {i: site.predict() for i, site in enumerate(sites) if generator.random() > 0.07}
        teacher = aggregator.combine_round(uploads)
        for site in sites:
            site.distill(teacher)
        codes.append(encode_by_finding(teacher).T)
    np.savez_compressed(path, codes=codes, truth=truth)


def record_runs(output_directory, seed, feature_directory=None):
    names = [*WEIGHT_DECAYS, "residual"] if feature_directory else DESIGNS.keys() - {"digits"}
    for site_count, round_count in [(12, 100), (40, 48)]:
        for name in names:
            if feature_directory:
                sites, truth = create_head_sites(feature_directory, name, site_count, seed)
                name = f"{name}-{feature_directory.name}"
            else:
                population = Population(name, site_count, 4000, 5, seed, 0, min_known_fraction=1)
                sites = list(map(population.train_site, range(site_count)))
                truth = population.proxy_set[1]
            path = output_directory / f"{name}-{site_count}-{seed}.npz"
            record_teachers(path, sites, truth, round_count, seed)


if __name__ == "__main__":
    record_runs(Path(sys.argv[1]), int(sys.argv[2]), *map(Path, sys.argv[3:]))
