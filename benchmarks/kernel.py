"""Time the combining rule beside NumPy and Flower, on one core and one shard.

Cases alternate within each repeat, and every mean is checked against float64. Flower is included if
`flwr` is installed; use a separate virtual environment for it.
"""

import importlib.util
import os
import time
from collections.abc import Callable
from functools import partial

import click
import numpy as np
from scipy.special import expit
from tabulate import tabulate
from threadpoolctl import threadpool_limits

from petrel import aggregation
from petrel.aggregation.clipped_sums import VARIANTS, ClippedSums, compute_clipped_sums
from petrel.aggregation.windows import get_bounds
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from petrel.protocol.votes import encode_block, get_votes

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"
os.environ["FLWR_DISABLE_UPDATE_CHECK"] = "1"

FINDING_COUNT, IMAGE_COUNT, SAMPLE_IMAGE_COUNT = 20, 8192, 2000
TRIM_FRACTION = 0.15
SECRET = bytes(32)

Case = tuple[Callable[[], object], np.ndarray | None]
"""A function, and the mean per cell that it must return."""


class Shard:
    """The same predictions in each implementation's preferred form; conversions are not timed."""

    def __init__(self, site_count: int) -> None:
        generator = np.random.default_rng(0)
        logits = generator.standard_normal((site_count, FINDING_COUNT * IMAGE_COUNT), np.float32)
        logits *= generator.uniform(0.5, 1.5, (site_count, 1)).astype(np.float32)
        logits += generator.normal(-2, 1.5, logits.shape[1]).astype(np.float32)
        self.probabilities = expit(logits).astype(np.float16)
        rows = FOUR_BIT_FORMAT.encode_block(self.probabilities.reshape(-1, IMAGE_COUNT))
        self.rows = rows.reshape(site_count, FINDING_COUNT, -1)
        self.votes, levels = FOUR_BIT_FORMAT.read_tile(self.rows)
        self.sample = FOUR_BIT_FORMAT.sample_slices(
            [self.rows], IMAGE_COUNT, np.arange(SAMPLE_IMAGE_COUNT)
        )
        rosters, settings = np.ones(self.votes.shape[:2], bool), aggregation.AggregationSettings()
        budgets = aggregation.compute_fault_budgets(rosters, settings)
        self.inputs = aggregation.RoundInputs(
            1, settings, list(range(site_count)), rosters, budgets, ~rosters
        )
        self.empty_state = self.state = np.zeros((IMAGE_COUNT, FINDING_COUNT), np.uint32)
        self.statistics = self.analyze_sample()
        self.tables = self.statistics.build_tables(levels)
        self.state = self.combine(self.empty_state)
        codes = aggregation.get_teacher_codes(self.state).T.astype(np.int32)
        self.bounds = [
            get_bounds(row, *finding.window)
            for row, finding in zip(codes, self.statistics.findings, strict=True)
        ]

    def analyze_sample(self) -> aggregation.SiteStatistics:
        analyses = []
        for index in range(FINDING_COUNT):
            votes, levels = FOUR_BIT_FORMAT.read_sample(self.sample[:, index])
            sample = aggregation.FindingSample(
                votes, self.state[:SAMPLE_IMAGE_COUNT, index], levels
            )
            analyses.append(aggregation.analyze_finding(SECRET, self.inputs, 1, index, sample))
        return aggregation.merge_analyses(self.inputs, analyses)

    def combine(self, parent_state: np.ndarray) -> np.ndarray:
        votes, levels = FOUR_BIT_FORMAT.read_tile(self.rows)
        return aggregation.combine_shard(
            self.inputs, self.statistics, SECRET, 0, votes, parent_state, levels
        )

    def average_with_kernel(self, variant: str) -> np.ndarray:
        means = []
        for index, bounds in enumerate(self.bounds):
            tables, voters = self.tables[:, index], self.statistics.voters[index].counted
            sums = ClippedSums(
                *compute_clipped_sums(self.votes[:, index], tables, voters, *bounds, variant)
            )
            means.append(bounds[0] + sums.weighted_sums / sums.total_weights)
        return np.concatenate(means)

    def average_with_numpy(self, dtype: type) -> np.ndarray:
        """No site abstains, which saves NumPy a mask."""
        means = []
        for index, (lower_bounds, upper_bounds) in enumerate(self.bounds):
            votes = np.take_along_axis(
                self.tables[:, index],
                get_votes(self.votes[:, index], np.arange(IMAGE_COUNT)),
                axis=1,
            )
            votes = np.minimum(np.maximum(votes, lower_bounds), upper_bounds)
            weights = self.statistics.weights[:, index].astype(dtype)
            means.append(weights @ votes.astype(dtype) / weights.sum())
        return np.concatenate(means)


def build_cases(shard: Shard) -> dict[str, Case]:
    expected = shard.average_with_numpy(np.float64)
    cases: dict[str, Case] = {
        f"Petrel, {variant}": (partial(shard.average_with_kernel, variant), expected)
        for variant in VARIANTS
    }
    uploads = shard.probabilities.reshape(-1, IMAGE_COUNT, FINDING_COUNT)
    cases |= {
        "NumPy, the same sums": (partial(shard.average_with_numpy, np.float32), expected),
        "Petrel, with noise and state": (partial(shard.combine, shard.state), None),
        "Petrel, first release": (partial(shard.combine, shard.empty_state), None),
        "Petrel, statistics of a round": (shard.analyze_sample, None),
        "Petrel, encode float16": (
            lambda: [FOUR_BIT_FORMAT.encode_block(rows.T).size for rows in uploads],
            None,
        ),
        "NumPy, encode float16": (lambda: [encode_block(rows.T).size for rows in uploads], None),
    }
    if importlib.util.find_spec("flwr"):
        from flwr.serverapp.strategy.fedtrimmedavg import trim_mean

        trim_count = int(TRIM_FRACTION * len(shard.votes))
        ordered = np.sort(shard.probabilities.T.astype(np.float64), axis=1)
        cases["Flower, trimmed mean"] = (
            partial(trim_mean, shard.probabilities, TRIM_FRACTION),
            ordered[:, trim_count:-trim_count].mean(axis=1),
        )
    return cases


@click.command(help=__doc__)
@click.option("--sites", "site_count", default=600, type=click.IntRange(40))
@click.option("--repeats", "repeat_count", default=9, type=click.IntRange(1))
def main(site_count: int, repeat_count: int) -> None:
    threadpool_limits(1)
    shard = Shard(site_count)
    cases = build_cases(shard)
    durations = {name: [] for name in cases}
    for _ in range(repeat_count):
        for name, (run_case, expected) in cases.items():
            start_time = time.thread_time()
            result = run_case()
            durations[name].append(1000 * (time.thread_time() - start_time))
            if expected is not None:
                np.testing.assert_allclose(result, expected, atol=1e-3, err_msg=name)
    rows = [
        [
            name,
            np.median(values),
            min(values),
            max(values),
            shard.probabilities.size / np.median(values) / 1e6,
        ]
        for name, values in durations.items()
    ]
    click.echo(tabulate(rows, ["CPU ms", "median", "min", "max", "G votes/s"], floatfmt=".4g"))


if __name__ == "__main__":
    main()
