"""The true AUROC of the checkpoint that each rule selects, on synthetic validation scores."""

import numpy as np
from scipy.stats import norm

from petrel.client.agent.lineage import Checkpoint

ROUND_COUNT, SITE_COUNT, RESAMPLE_COUNT = 100, 300, 200
ROUNDS = np.arange(ROUND_COUNT + 1)
RISE = 0.85 - 0.15 * 0.5**ROUNDS
TRAJECTORIES = {
    "rise": RISE,
    "slow decline": RISE - 0.2 * ROUNDS / ROUND_COUNT,
    "collapse": np.where(ROUNDS > 90, 0.5, RISE),
}


def simulate_checkpoints(true_scores, image_count, generator):
    """Half of a model's error variance is the image's own, and half drifts between rounds."""
    positive_count = round(0.3 * image_count)
    weights = [
        generator.multinomial(count, [1 / count] * count, RESAMPLE_COUNT) / count
        for count in (positive_count, image_count - positive_count)
    ]
    fixed, drifting = generator.normal(size=(2, image_count))
    for number, true_score in enumerate(true_scores):
        correlation = 0.3 if number == 1 else 0.98
        innovation = generator.normal(size=image_count)
        drifting = correlation * drifting + (1 - correlation**2) ** 0.5 * innovation
        scores = (fixed + drifting) / 2**0.5
        positives = scores[:positive_count] + 2**0.5 * norm.ppf(true_score)
        is_ordered = positives[:, None] > scores[positive_count:]
        resampled = ((weights[0] @ is_ordered) * weights[1]).sum(axis=1).tolist()
        yield Checkpoint(number, number, is_ordered.mean(), resampled_scores=resampled)


def select_checkpoints(chain):
    highest = max(reversed(chain), key=lambda each: each.score)
    incumbent = chain[0]
    for each in chain:
        incumbent = incumbent if each.is_significantly_worse(incumbent) else each
    return {
        "highest": max(chain, key=lambda each: each.score),
        "latest": chain[-1],
        "against the incumbent": incumbent,
        "against the highest": next(
            c for c in reversed(chain) if not c.is_significantly_worse(highest)
        ),
    }


if __name__ == "__main__":
    for name, true_scores in TRAJECTORIES.items():
        for image_count in (9, 25, 200):
            generator = np.random.default_rng(image_count)
            selections = [
                select_checkpoints(list(simulate_checkpoints(true_scores, image_count, generator)))
                for _ in range(SITE_COUNT)
            ]
            means = {
                rule: f"{np.mean([true_scores[each[rule].number] for each in selections]):.3f}"
                for rule in selections[0]
            }
            print(name, image_count, means)
