"""The built-in learner's head after most proxy images have become unreadable.

It prints the AUROC on new images of a site without labels, for each part of the fix, and the fit's
CPU time. journal/bugs/head-overfits-few-proxy-images.md has the results.
"""

import time

import numpy as np
from scipy.special import expit
from scipy.stats import mannwhitneyu

from petrel.learner import recipe
from petrel.learner.teacher_fits import TeacherFit, update_teacher_fit
from petrel.protocol.codes import NAN_CODE, encode_by_finding

DIMENSION, SEED_COUNT, ROUND_COUNT = 768, 3, 20
VARIANTS = ("before", "axes", "both")
WRONG_SHARES = {
    "constant": lambda index: 0,
    "withheld": lambda index: 0,
    "drifting": lambda index: 0.2 * (1 - index / ROUND_COUNT),
    "improving": lambda index: 0.8**index,
    "never readable": lambda index: 0.8**index,
}


def run_site(seed: int, image_count: int, kept_count: int, scenario: str) -> list[float]:
    """Return the AUROC before the loss, and after ROUND_COUNT rounds of each variant."""
    generator = np.random.default_rng(seed)
    scales = np.arange(1, DIMENSION + 1) ** -0.25
    embeddings, new_embeddings = (
        (generator.normal(size=(count, DIMENSION)) * scales).astype(np.float32)
        for count in (image_count, 10_000)
    )
    true_weights, wrong_weights = generator.normal(0, 0.4, (2, DIMENSION, 1))
    is_positive = generator.random(10_000) < expit(new_embeddings @ true_weights)[:, 0]
    errors = generator.normal(0, 1, (image_count, 1))
    is_late = scenario == "never readable"

    def create_codes(round_index: int) -> recipe.Matrix:
        wrong_share = WRONG_SHARES[scenario](round_index)
        weights = true_weights + wrong_share * (wrong_weights - true_weights)
        logits = embeddings @ weights + generator.normal(errors, 0.2)
        if scenario == "withheld" and round_index:
            logits[kept_count:] = np.nan
        return encode_by_finding(expit(logits)).T

    def measure_auroc(head: recipe.Matrix) -> float:
        scores = new_embeddings @ head[:-1, 0]
        positives, negatives = scores[is_positive], scores[~is_positive]
        return float(mannwhitneyu(positives, negatives).statistic / len(positives) / len(negatives))

    rows = slice(kept_count if is_late else None)
    projection = recipe.fit_projection(embeddings[rows])
    features = projection.project_embeddings(embeddings[rows])
    codes = [create_codes(index) for index in range(ROUND_COUNT + 1)]
    first = update_fit(create_empty_fit(1), features, codes[0][rows], image_count - len(features))
    first_head = projection.expand_head(first.head)
    readable = embeddings if scenario == "withheld" else embeddings[:kept_count]
    aurocs = [measure_auroc(first_head)]
    for variant in VARIANTS:
        kept_head = first_head if variant != "before" and 2 * len(readable) < image_count else None
        component_count = DIMENSION if len(readable) < 256 else 256
        projection = recipe.fit_projection(readable, component_count, kept_head)
        features = projection.project_embeddings(readable)
        variances = first.residual_variances if variant == "both" else np.array([np.nan])
        fit = TeacherFit(projection.reduce_head(first_head), variances)
        for each in codes[1:]:
            fit = update_fit(fit, features, each[: len(readable)], image_count - len(readable))
        aurocs.append(measure_auroc(projection.expand_head(fit.head)))
    return aurocs


def create_empty_fit(finding_count: int) -> TeacherFit:
    return TeacherFit(np.full((257, finding_count), np.nan), np.full(finding_count, np.nan))


def update_fit(
    fit: TeacherFit, features: recipe.Matrix, codes: recipe.Matrix, unreadable_count: int
) -> TeacherFit:
    return update_teacher_fit(fit, features, features, codes, "multilabel", unreadable_count)


def time_fits(image_count: int) -> recipe.Matrix:
    """Return the CPU seconds [run, (before, after)] of alternating fits of 14 findings."""
    generator, seconds = np.random.default_rng(0), []
    features = generator.normal(0, 1 / 16, (image_count, 257)).astype(np.float16)
    features[:, -1] = 1
    sample_features = features[recipe.sample_rows(image_count)].astype(np.float32)
    codes, fit = encode_by_finding(generator.random((image_count, 14))).T, create_empty_fit(14)
    for _ in range(5):
        times = [time.process_time()]
        recipe.fit_teacher_head(features, codes, fit.head, (codes == NAN_CODE).sum(axis=0))
        times.append(time.process_time())
        fit = update_teacher_fit(fit, features, sample_features, codes, "multilabel", 0)
        seconds.append(np.diff([*times, time.process_time()]))
    return np.round(seconds, 3)


if __name__ == "__main__":
    for scenario in WRONG_SHARES:
        for counts in [(2000, 200), (2000, 300), (2000, 800), (20_000, 1200), (2000, 2000)]:
            aurocs = np.mean([run_site(seed, *counts, scenario) for seed in range(SEED_COUNT)], 0)
            print(scenario, *counts, aurocs.round(3), flush=True)
    for count in (2000, 20_000, 1_000_000):
        print(count, time_fits(count).T.tolist())
