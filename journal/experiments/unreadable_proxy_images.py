"""The built-in learner's head after most proxy images have become unreadable.

It prints the AUROC on new images of a site without labels, without and with the added axes.
journal/bugs/head-overfits-few-proxy-images.md has the results.
"""

import numpy as np
from scipy.special import expit
from scipy.stats import mannwhitneyu

from petrel.learner import recipe
from petrel.protocol.codes import NAN_CODE, encode_by_finding

DIMENSION, SEED_COUNT, ROUND_COUNT = 768, 3, 20
VARIANTS = ("before", "axes")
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
    empty_head = np.full((features.shape[1], 1), np.nan)
    head = fit_head(empty_head, features, codes[0][rows], image_count - len(features))
    first_head = projection.expand_head(head)
    readable = embeddings if scenario == "withheld" else embeddings[:kept_count]
    aurocs = [measure_auroc(first_head)]
    for variant in VARIANTS:
        kept_head = first_head if variant != "before" and 2 * len(readable) < image_count else None
        component_count = DIMENSION if len(readable) < 256 else 256
        projection = recipe.fit_projection(readable, component_count, kept_head)
        features = projection.project_embeddings(readable)
        head = projection.reduce_head(first_head)
        for each in codes[1:]:
            head = fit_head(head, features, each[: len(readable)], image_count - len(readable))
        aurocs.append(measure_auroc(projection.expand_head(head)))
    return aurocs


def fit_head(
    head: recipe.Matrix, features: recipe.Matrix, codes: recipe.Matrix, unreadable_count: int
) -> recipe.Matrix:
    withheld_counts = np.count_nonzero(codes == NAN_CODE, axis=0)
    return recipe.fit_teacher_head(
        features, codes, head, withheld_counts, unreadable_count=unreadable_count
    )


if __name__ == "__main__":
    for scenario in WRONG_SHARES:
        for counts in [(2000, 200), (2000, 300), (2000, 800), (20_000, 1200), (2000, 2000)]:
            aurocs = np.mean([run_site(seed, *counts, scenario) for seed in range(SEED_COUNT)], 0)
            print(scenario, *counts, aurocs.round(3), flush=True)
