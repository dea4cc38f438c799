"""The built-in learner's accuracy and stability in a closed loop with the combining rule.

    python benchmarks/learner_accuracy.py DIRECTORY... [--sites 12 40] [--bad-shares 0 0.15]

Each DIRECTORY has a `labels.csv` with the columns `path,patient_id,FINDING,...`. Its patients are
split into a proxy set, a test set and the sites, which differ in size, prevalences and backbone.
"Pooled" trains each backbone's head on all sites' images, validation images included. The test set
selects its penalty, and whether it reads the components or the whole embedding.
A student without a head for a finding has AUROC 0.5.
"""

import argparse
import csv
import math
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from itertools import product
from pathlib import Path

import numpy as np
from platformdirs import user_cache_path
from scipy.special import expit, logit
from threadpoolctl import threadpool_limits

from petrel.aggregation import Aggregator
from petrel.aggregation.network_size import choose_network_settings
from petrel.client.images.files import ImageFile
from petrel.learner import recipe
from petrel.learner.cache import OutputCache
from petrel.learner.conversion import load_model
from petrel.learner.inference import count_cores
from petrel.learner.labels import read_label_table
from petrel.learner.sources import find_model
from petrel.learner.validation import select_validation_rows
from petrel.protocol.codes import encode_by_finding
from petrel.protocol.ranking import compute_ranking_scores
from petrel.tables.options import ColumnOptions

MODEL_NAMES = ["microsoft/resnet-18", "microsoft/resnet-50", "facebook/dinov2-small"]
SPLIT_SHARES = {"proxy": 0.35, "test": 0.25, "private": 0.4}
POOLED_VARIANCES = (8, 24, 72, 216, 648)
RARE_PREVALENCE = 0.05
FAULT_NAMES = ("backdoor", "inverted", "backdoor", "shuffled", "backdoor", "swapped")
"""Assigned to the bad sites in rotation."""


@dataclass(frozen=True)
class Dataset:
    name: str
    findings: list[str]
    labels: np.ndarray
    patient_ids: np.ndarray
    embeddings: list[np.ndarray]
    """By backbone."""
    thinned_prevalence: float | None = None
    """If set, positives of the first finding are dropped to this share, except in the test set."""

    def find_rare_findings(self) -> np.ndarray:
        prevalences = np.nanmean(self.labels, axis=0)
        prevalences[0] = self.thinned_prevalence or prevalences[0]
        return prevalences <= RARE_PREVALENCE


def load_dataset(directory: Path, model_names: list[str], cache_directory: Path) -> Dataset:
    with (directory / "labels.csv").open(newline="", encoding="utf-8-sig") as file:
        findings = next(csv.reader(file))[2:]
    table = read_label_table(directory / "labels.csv", findings, ColumnOptions())
    embeddings = []
    for name in model_names:
        cache = OutputCache(load_model(find_model(name), cache_directory))
        outputs, errors = cache.load_outputs([ImageFile(path, path) for path in table.paths])
        if errors:
            raise ExceptionGroup("images are unreadable", list(errors.values()))
        embeddings.append(outputs)
    return Dataset(directory.name, findings, table.labels, np.array(table.patient_ids), embeddings)


def split_patients(dataset: Dataset, site_count: int, generator: np.random.Generator):
    """Return the masks of the proxy images, the test images, and each site's images."""
    _, first_rows, patients = np.unique(dataset.patient_ids, return_index=True, return_inverse=True)
    splits = generator.choice(list(SPLIT_SHARES), len(first_rows), p=list(SPLIT_SHARES.values()))
    if dataset.thinned_prevalence:
        is_positive = np.bincount(patients, dataset.labels[:, 0] == 1) > 0
        kept_share = np.exp(logit(dataset.thinned_prevalence) - logit(is_positive[patients].mean()))
        is_dropped = is_positive & (generator.random(len(splits)) > kept_share)
        splits[is_dropped & (splits != "test")] = "dropped"
    label_biases = generator.normal(0, 0.8, (len(dataset.findings), site_count))
    affinities = np.nan_to_num(dataset.labels[first_rows]) @ label_biases
    affinities += generator.normal(0, 0.3, site_count) + generator.gumbel(size=affinities.shape)
    site_indices = np.where(splits == "private", affinities.argmax(axis=1), -1)[patients]
    site_masks = [site_indices == index for index in range(site_count)]
    return splits[patients] == "proxy", splits[patients] == "test", site_masks


def compute_aurocs(scores: np.ndarray, labels: np.ndarray) -> list[float]:
    columns = zip(np.nan_to_num(scores.T), labels.T, ~np.isnan(labels.T), strict=True)
    return [compute_ranking_scores(each[mask], truth[mask])[0] for each, truth, mask in columns]


def score_pooled_head(embeddings, features, labels, is_private, is_test) -> list[float]:
    centered = embeddings - embeddings.mean(axis=0, dtype=np.float64)
    centered /= np.sqrt(centered.var(axis=0).sum())
    results = []
    for inputs in (features, np.column_stack([centered, features[:, -1]])):
        prior_head = np.zeros((inputs.shape[1], labels.shape[1]))
        for variances in product(POOLED_VARIANCES, recipe.INITIAL_VARIANCES[1:]):
            head = recipe.fit_private_head(
                inputs[is_private], labels[is_private], prior_head, variances
            )
            results.append(compute_aurocs(inputs[is_test] @ head, labels[is_test]))
    return max(results, key=np.mean)


def corrupt_upload(upload: np.ndarray, fault_name: str, is_trigger: np.ndarray) -> np.ndarray:
    match fault_name:
        case "inverted":
            return 1 - upload
        case "shuffled":
            return np.random.default_rng(0).permutation(upload)
        case "swapped":
            return np.roll(upload, 1, axis=1)
    # The colluders raise the same similar images, so students can learn the change.
    return expit(logit(upload) + 2 * is_trigger[:, None])


@threadpool_limits.wrap(limits=1)
def run_closed_loop(
    dataset: Dataset, site_count: int, bad_share: float, seed: int, options: argparse.Namespace
) -> dict:
    """Return figures by finding. Each AUROC is the mean of the honest sites on the test set."""
    generator = np.random.default_rng(seed)
    labels, backbone_count = dataset.labels, len(dataset.embeddings)
    is_proxy, is_test, site_masks = split_patients(dataset, site_count, generator)
    is_training = ~select_validation_rows(f"{seed} {each}" for each in dataset.patient_ids)
    features = [
        recipe.fit_projection(each[is_proxy]).project_embeddings(each).astype(np.float64)
        for each in dataset.embeddings
    ]
    proxy_features = [each[is_proxy] for each in features]
    backbones = np.arange(site_count) % backbone_count
    trainers = [
        recipe.HeadTrainer(
            features[index][rows], labels[rows], proxy_features[index], options.min_class_count
        )
        for index, rows in zip(backbones, site_masks & is_training, strict=True)
    ]
    bad_count = math.ceil(bad_share * site_count)
    trigger_scores = proxy_features[0] @ generator.normal(size=features[0].shape[1])
    is_trigger = trigger_scores > np.quantile(trigger_scores, 0.8)

    def score_students():
        pairs = list(zip(trainers, backbones, strict=True))[bad_count:]
        scores = (
            features[i][is_test] @ each.fit_deployed_head(teacher_heads[i]) for each, i in pairs
        )
        return np.mean([compute_aurocs(each, labels[is_test]) for each in scores], axis=0)

    pooled = [
        score_pooled_head(*each, labels, np.any(site_masks, axis=0), is_test)
        for each in zip(dataset.embeddings, features, strict=True)
    ]
    settings, secret = choose_network_settings(site_count), generator.bytes(32)
    aggregator = Aggregator(site_count, *labels[is_proxy].shape, settings=settings, secret=secret)
    teacher_heads = [np.full((each.shape[1], labels.shape[1]), np.nan) for each in features]
    students, sensitivities = [score_students()], []
    for _ in range(options.rounds):
        uploads = [
            expit(proxy_features[index] @ trainer.fit_upload_head(teacher_heads[index]))
            for trainer, index in zip(trainers, backbones, strict=True)
        ]
        for index in range(bad_count):
            fault_name = FAULT_NAMES[index % len(FAULT_NAMES)]
            uploads[index] = corrupt_upload(uploads[index], fault_name, is_trigger)
        votes = {index: each for index, each in enumerate(uploads) if not np.isnan(each).all()}
        teacher = aggregator.combine_round(votes)
        for index, previous_head in enumerate(teacher_heads):
            head = recipe.fit_teacher_head(proxy_features[index], encode_by_finding(teacher).T)
            teacher_heads[index] = np.where(np.isnan(head), previous_head, head)
        students.append(score_students())
        sensitivities.append(np.mean(teacher > 0.5, axis=0, where=labels[is_proxy] == 1))
    return {
        "students": np.array(students),
        "pooled": np.array(pooled)[backbones[bad_count:]].mean(axis=0),
        "sensitivities": np.array(sensitivities),
        "coverage": np.isfinite(teacher).mean(axis=0),
    }


def format_row(results: list[dict], columns) -> str:
    """Return the means over `columns` and the seeds, with the worst seed in parentheses."""
    students, pooled, sensitivities, coverage = (
        np.array([result[key][..., columns].mean(axis=-1) for result in results])
        for key in ("students", "pooled", "sensitivities", "coverage")
    )
    gaps, drops = pooled - students[:, -1], students.max(axis=1) - students[:, -1]
    return (
        f"{students[:, 0].mean():.3f} | {students[:, -1].mean():.3f} | {pooled.mean():.3f} | "
        f"{gaps.mean():.3f} ({gaps.max():.3f}) | {drops.mean():.3f} ({drops.max():.3f}) | "
        f"{sensitivities[:, 0].mean():.2f} to {sensitivities[:, -1].mean():.2f} | "
        f"{coverage.mean():.0%}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directories", nargs="+", type=Path)
    parser.add_argument("--models", nargs="+", default=MODEL_NAMES)
    parser.add_argument("--sites", nargs="+", type=int, default=[12, 40])
    parser.add_argument("--bad-shares", nargs="+", type=float, default=[0, 0.15])
    parser.add_argument("--seeds", nargs="+", type=int, default=[11, 12, 13])
    parser.add_argument("--prevalence", type=float, help="Makes the first finding this rare.")
    parser.add_argument("--min-class-count", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=300)
    parser.add_argument("--cache-directory", type=Path, default=user_cache_path("petrel"))
    options = parser.parse_args()
    print(
        "| Data | Findings | Sites | Bad | Alone | Last round | Pooled | Below pooled | "
        "Below best round | Teacher's sensitivity | Coverage |\n" + "|---" * 11 + "|"
    )
    datasets = [
        load_dataset(d, options.models, options.cache_directory) for d in options.directories
    ]
    datasets = [replace(each, thinned_prevalence=options.prevalence) for each in datasets]
    scenarios = list(product(datasets, options.sites, options.bad_shares))
    with ProcessPoolExecutor(count_cores()) as pool:
        runs = [
            [pool.submit(run_closed_loop, *each, seed, options) for seed in options.seeds]
            for each in scenarios
        ]
        for (dataset, site_count, bad_share), futures in zip(scenarios, runs, strict=True):
            groups = {"All but rare ones": ~dataset.find_rare_findings()}
            groups |= {name: [index] for index, name in enumerate(dataset.findings)}
            for name, columns in groups.items():
                row = format_row([future.result() for future in futures], columns)
                print(f"| {dataset.name} | {name} | {site_count} | {bad_share:.0%} | {row} |")


if __name__ == "__main__":
    main()
