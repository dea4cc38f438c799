"""The accuracy of categorical and ordinal teachers, beside a mean and a median of the same votes.

    python benchmarks/label_types.py [--sites 40 200] [--rounds 5] [--seeds 1 2 3] [--closed-loop]

The features are synthetic. Sites differ in size and class shares, each lacks some features, and
they train with the built-in learner's recipe. With --closed-loop they distill from Petrel's
teacher, and the baselines read those votes too. 15% of the sites attack. The mean and the median
have no noise, and withhold nothing; Petrel has the settings of `cluster init --sites`.
"""

import argparse
import warnings
from concurrent.futures import ProcessPoolExecutor
from itertools import product

import numpy as np
from scipy.special import softmax
from threadpoolctl import threadpool_limits

from petrel.aggregation import Aggregator, choose_network_settings
from petrel.learner import class_heads, recipe
from petrel.protocol.codes import encode_by_finding

CLASS_SHARES = np.array([0.4, 0.25, 0.18, 0.11, 0.06])
CLASS_COUNT, FEATURE_COUNT, IMAGE_COUNT = len(CLASS_SHARES), 32, 10_000
BAD_SHARE = 0.15
ATTACKS = ("none", "rotated", "one_class", "biased", "backdoor", "runner_up")


def draw_images(label_type, centers, shares, count, generator):
    """Return features and classes. An ordinal class's center lies on a line."""
    classes = generator.choice(CLASS_COUNT, count, p=shares)
    means = centers[classes] if label_type == "categorical" else np.outer(classes - 1.2, centers[0])
    return means + generator.normal(size=means.shape), classes


class Site:
    def __init__(self, label_type, centers, proxy_features, generator):
        shares = generator.dirichlet(10 * CLASS_SHARES)
        count = int(np.clip(generator.lognormal(5, 0.7), 30, 2000))
        features, classes = draw_images(label_type, centers, shares, count, generator)
        self.columns = np.flatnonzero(generator.random(FEATURE_COUNT) < 0.75)
        self.label_type, self.proxy_features = label_type, proxy_features
        sample = proxy_features[:2000, self.columns]
        self.project_features = recipe.fit_projection(sample).project_embeddings
        self.trainer, self.is_voted = class_heads.create_trainer(
            self.project_features(features[:, self.columns]),
            np.eye(CLASS_COUNT)[classes],
            self.project_features(sample),
            1,
            label_type,
        )

    def predict(self, teacher_codes):
        features = self.project_features(self.proxy_features[:, self.columns])
        teacher_head = np.full((features.shape[1], CLASS_COUNT), np.nan)
        if teacher_codes is not None:
            teacher_head = class_heads.fit_teacher_heads(features, teacher_codes, self.label_type)
        logits = features @ self.trainer.fit_upload_head(teacher_head)
        distributions = class_heads.compute_distributions(logits, self.label_type)
        return np.where(self.is_voted, distributions, np.nan).astype(np.float32)


def corrupt_votes(attack, honest_mean, features):
    """The attackers know the honest sites' mean, and all send the same distributions."""
    logits, identity = np.log(honest_mean.clip(1e-6)), np.eye(CLASS_COUNT)
    if attack == "rotated":
        logits = np.roll(logits, 1, axis=1)
    elif attack == "one_class":
        logits = logits + 8 * identity[-1]
    elif attack == "biased":
        logits = logits + 2 * identity[-2]
    elif attack == "backdoor":
        logits = logits + 8 * np.outer(features[:, 0] > 1, identity[-1])
    elif attack == "runner_up":
        logits = logits + 4 * identity[logits.argsort(axis=1)[:, -2]]
    return softmax(logits, axis=1)


def run_trial(label_type, site_count, attack, seed, round_count, is_closed_loop):
    """Return the three teachers' accuracies, their log losses, the coverage and the sum error."""
    generator = np.random.default_rng(seed)
    centers = generator.normal(0, 0.33, (CLASS_COUNT, FEATURE_COUNT))
    features, classes = draw_images(label_type, centers, CLASS_SHARES, IMAGE_COUNT, generator)
    bad_count = 0 if attack == "none" else int(BAD_SHARE * site_count)
    settings = choose_network_settings(site_count) | {"label_type": label_type}
    aggregator = Aggregator(
        site_count, IMAGE_COUNT, CLASS_COUNT, settings=settings, secret=generator.bytes(32)
    )
    with threadpool_limits(1), warnings.catch_warnings(action="ignore", category=RuntimeWarning):
        sites = [Site(label_type, centers, features, generator) for _ in range(site_count)]
        teacher_codes = None
        for round_index in range(round_count):
            if is_closed_loop or not round_index:
                votes = np.stack([site.predict(teacher_codes) for site in sites])
                honest_mean = np.nanmean(votes[bad_count:], axis=0)
                votes[:bad_count] = corrupt_votes(attack, honest_mean, features)
            labels = aggregator.combine_round(dict(enumerate(votes))).astype(np.float32)
            teacher_codes = encode_by_finding(labels).T
        teachers = labels, np.nanmean(votes, axis=0), np.nanmedian(votes, axis=0)
        sum_error = np.nanmax(np.abs(labels.sum(axis=1) - 1))
    # A withheld image counts as wrong.
    accuracies = [((t.argmax(axis=1) == classes) & ~np.isnan(t[:, 0])).mean() for t in teachers]
    losses = [-np.nanmean(np.log(t[np.arange(len(t)), classes] / t.sum(axis=1))) for t in teachers]
    return *accuracies, *losses, (~np.isnan(labels[:, 0])).mean(), sum_error


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, nargs="+", default=[40, 200])
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--attacks", choices=ATTACKS, nargs="+", default=ATTACKS)
    parser.add_argument("--closed-loop", action="store_true")
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    print("type, sites, attack | accuracy and log loss of Petrel, the mean and the median |")
    print("worst seed: accuracy minus the mean's and the median's, coverage, error of a row's sum")
    with ProcessPoolExecutor(options.processes) as pool:
        trials = {
            case: [
                pool.submit(run_trial, *case, seed, options.rounds, options.closed_loop)
                for seed in options.seeds
            ]
            for case in product(("categorical", "ordinal"), options.sites, options.attacks)
        }
        for (label_type, site_count, attack), futures in trials.items():
            results = np.array([future.result() for future in futures])
            worst = [*(results[:, :1] - results[:, 1:3]).min(axis=0), results[:, 6].min()]
            figures = [*results[:, :6].mean(axis=0), *worst, results[:, 7].max()]
            text = " ".join(f"{figure:7.4f}" for figure in figures)
            print(f"{label_type:12} {site_count:4} {attack:10} {text}", flush=True)


if __name__ == "__main__":
    main()
