"""Measure how much of a site's model a reader recovers from the teachers around its departure.

Sites of a simulated population leave in batches, one batch every `--window` rounds. The reader
knows each departure round, undoes the smoothing, subtracts the average teacher after it from the
one before it, and regresses the difference on features of the public images. The score is the
share of the variance (R^2) of the site's deviation from the teacher that the better of two
regressions recovers. The same score for sites that stayed is the chance level. Settings are the
defaults, with one finding that all sites know.
"""

import json
from collections import defaultdict

import click
import numpy as np

from petrel.aggregation import Aggregator
from petrel.protocol.codes import NAN_CODE, encode_by_finding
from petrel.simulation.corruption import corrupt_predictions
from petrel.simulation.populations import DESIGNS, Population

RANDOM_FEATURE_COUNTS = (0, 128)
CONTROL_SITE_COUNT = 30
SETTLING_ROUND_COUNT = 8


class ClosedLoop:
    """Sites that upload every round, and distill from the teacher with a given probability."""

    def __init__(self, population: Population, use_filter: bool) -> None:
        self.population = population
        self.active_indices = list(range(population.site_count))
        self.aggregator = Aggregator(
            population.site_count,
            population.image_count,
            finding_count=1,
            settings={"enable_collusion_filter": use_filter},
            secret=population.create_rng("secret").bytes(32),
        )
        self.teacher = np.zeros(population.image_count)
        self.votes = np.empty((population.site_count, 1, population.image_count), np.uint8)
        self._generator = population.create_rng("retraining")
        self._sites = [population.train_site(index) for index in self.active_indices]
        for index in self.active_indices:
            self._update_votes(index)

    def run_round(self, retraining_probability: float) -> np.ndarray:
        """Return the round's noisy mean in codes, as a reader derives it from two teachers."""
        labels = self.aggregator.combine_codes(self.active_indices, self.votes[self.active_indices])
        parent, self.teacher = self.teacher, encode_by_finding(labels)[0].astype(np.float64)
        for index in self.active_indices:
            if self._generator.random() < retraining_probability:
                self._sites[index].distill(labels)
                self._update_votes(index)
        return parent + (self.teacher - parent) / self.aggregator.settings.smoothing_factor

    def _update_votes(self, index: int) -> None:
        predictions = corrupt_predictions(self.population, index, self._sites[index].predict())
        self.votes[index] = encode_by_finding(predictions)


def build_basis(features: np.ndarray, random_count: int, seed: int) -> np.ndarray:
    """Return an orthonormal basis of the features and `random_count` random ReLU features."""
    scores = (features - features.mean(axis=0)) / (features.std(axis=0) + 1e-6)
    feature_count = scores.shape[1]
    generator = np.random.default_rng(seed)
    weights = generator.normal(0, feature_count**-0.5, (feature_count, random_count))
    basis = np.hstack([scores, np.maximum(scores @ weights.astype(np.float32), 0)])
    basis -= basis.mean(axis=0)
    eigenvalues, eigenvectors = np.linalg.eigh(basis.T @ basis)
    is_kept = eigenvalues > 1e-5 * eigenvalues.max()
    return basis @ (eigenvectors[:, is_kept] / np.sqrt(eigenvalues[is_kept]))


def compute_recovered_share(estimate: np.ndarray, votes: np.ndarray, teacher: np.ndarray) -> float:
    """Return the R^2 between the parts of `estimate` and `votes` that `teacher` leaves open."""
    has_voted = votes != NAN_CODE
    covariance = np.cov([estimate[has_voted], votes[has_voted], teacher[has_voted]])
    precision = np.linalg.inv(covariance)
    partial_correlation = -precision[0, 1] / np.sqrt(precision[0, 0] * precision[1, 1])
    return float(max(partial_correlation, 0) ** 2)


@click.command(help=__doc__)
@click.option("--population", "name", type=click.Choice(list(DESIGNS)), default="tabular")
@click.option("--sites", "site_count", default=600)
@click.option("--images", "image_count", default=1_000_000)
@click.option("--retraining-probability", default=1 / 24, help="Per site and round.")
@click.option("--warm-up", "warm_up_count", default=2, help="Rounds in which all sites distill.")
@click.option("--window", default=6, help="Rounds that the reader averages on each side.")
@click.option("--batch-size", "batch_sizes", default=[1, 10], multiple=True)
@click.option("--repeats", "repeat_count", default=4)
@click.option("--filter/--no-filter", "use_filter", default=True, help="The collusion filter.")
@click.option("--seed", default=0)
def main(
    name: str,
    site_count: int,
    image_count: int,
    retraining_probability: float,
    warm_up_count: int,
    window: int,
    batch_sizes: tuple[int, ...],
    repeat_count: int,
    use_filter: bool,
    seed: int,
) -> None:
    population = Population(name, site_count, image_count, finding_count=1, seed=seed)
    generator = population.create_rng("departures")
    bases = [build_basis(population.proxy_set[0], count, seed) for count in RANDOM_FEATURE_COUNTS]
    loop = ClosedLoop(population, use_filter)
    for probability in [1] * warm_up_count + [retraining_probability] * SETTLING_ROUND_COUNT:
        loop.run_round(probability)

    def run_window() -> np.ndarray:
        return sum(loop.run_round(retraining_probability) for _ in range(window)) / window

    honest_indices = generator.permutation(np.flatnonzero(~population.is_bad)).tolist()
    control_indices = honest_indices[:CONTROL_SITE_COUNT]
    shares = defaultdict(list)
    after = run_window()
    for batch_size in batch_sizes * repeat_count:
        departed_indices = [honest_indices.pop() for _ in range(batch_size)]
        loop.active_indices = sorted(set(loop.active_indices) - set(departed_indices))
        groups = {f"batch of {batch_size}": departed_indices, "stayed": control_indices}
        last_votes = {group: loop.votes[indices, 0] for group, indices in groups.items()}
        before, after = after, run_window()
        estimates = [basis @ ((before - after).astype(np.float32) @ basis) for basis in bases]
        for group, rows in last_votes.items():
            shares[group] += [
                max(compute_recovered_share(estimate, row, before) for estimate in estimates)
                for row in rows
            ]
    for group, values in sorted(shares.items()):
        summary = {"mean_r2": round(np.mean(values), 3), "max_r2": round(max(values), 3)}
        print(json.dumps({"group": group, "site_count": len(values), **summary}))


if __name__ == "__main__":
    main()
