"""Time the trimmed-sum kernel beside NumPy and Flower, on one core and one shard.

Cases alternate within each repeat. Every trimmed mean is checked against a float64 sort. Flower is
included if `flwr` is installed; use a separate virtual environment for it.
"""

import importlib.util
import os
import time
from collections.abc import Callable
from functools import partial

import click
import numpy as np
from petrel.aggregation.trimmed_sum import VARIANTS, compute_trimmed_sums
from scipy.special import expit
from tabulate import tabulate

from petrel.aggregation import AggregationSettings, release_shard
from petrel.aggregation.release import get_clip_radius_codes
from petrel.protocol.codes import MAX_CODE, decode_codes, encode_by_finding

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"
os.environ["FLWR_DISABLE_UPDATE_CHECK"] = "1"

FINDING_COUNT, IMAGE_COUNT = 20, 6553
TRIM_FRACTION = 0.15
NUMPY_BLOCK_SIZE = 256
SETTINGS = AggregationSettings()

Case = tuple[Callable[[], np.ndarray], np.ndarray | None]
"""A function that returns one mean per cell, and the expected means."""


class Shard:
    """The same predictions in each implementation's preferred form; conversions are not timed."""

    def __init__(self, site_count: int) -> None:
        generator = np.random.default_rng(0)
        logits = generator.standard_normal((site_count, FINDING_COUNT * IMAGE_COUNT), np.float32)
        logits += generator.normal(-2, 1.5, logits.shape[1]).astype(np.float32)
        self.probabilities = expit(logits).astype(np.float16)
        self.votes = encode_by_finding(self.probabilities.T).reshape(-1, FINDING_COUNT, IMAGE_COUNT)
        offsets = generator.integers(-3, 4, (site_count, FINDING_COUNT, 1))
        self.tables = (np.arange(256) + offsets).clip(0, MAX_CODE).astype(np.uint8)
        self.tables[:, :, -1] = 255
        calibrated = np.take_along_axis(self.tables, self.votes, axis=2).reshape(site_count, -1)
        self.calibrated_by_cell = calibrated.T.astype(np.uint16, order="C")
        self.site_count, self.trim_count = site_count, int(TRIM_FRACTION * site_count)
        self.is_eligible = np.ones((site_count, FINDING_COUNT), bool)

    def get_kept_values(self, values_by_cell: np.ndarray) -> np.ndarray:
        ordered = np.sort(values_by_cell.astype(np.float64), axis=1)
        return ordered[:, self.trim_count : self.site_count - self.trim_count]

    def trim_with_kernel(self, bounds: np.ndarray, variant: str) -> np.ndarray:
        trim_counts = np.minimum(
            np.arange(self.site_count + 1, dtype=np.int32) // 2, self.trim_count
        )
        sums = [
            compute_trimmed_sums(
                self.votes[:, index],
                self.is_eligible[:, index],
                self.tables[:, index],
                trim_counts,
                *bounds[:, index],
                variant,
            )[0]
            for index in range(FINDING_COUNT)
        ]
        return np.concatenate(sums) / (self.site_count - 2 * self.trim_count)

    def trim_with_numpy(self, values_by_cell: np.ndarray) -> np.ndarray:
        """Sort cache-sized blocks as uint16, the type that NumPy sorts fastest."""
        sums = []
        for start in range(0, len(values_by_cell), NUMPY_BLOCK_SIZE):
            block = values_by_cell[start : start + NUMPY_BLOCK_SIZE].astype(np.uint16, order="C")
            block.sort(axis=1)
            sums.append(block[:, self.trim_count : -self.trim_count].sum(axis=1, dtype=np.uint32))
        return np.concatenate(sums) / (self.site_count - 2 * self.trim_count)

    def calibrate_and_trim_with_numpy(self) -> np.ndarray:
        calibrated = np.empty((self.site_count, IMAGE_COUNT), np.uint8)
        means = []
        for index in range(FINDING_COUNT):
            rows = zip(self.tables[:, index], self.votes[:, index], calibrated, strict=True)
            for table, votes, row in rows:
                table.take(votes, out=row, mode="wrap")
            means.append(self.trim_with_numpy(calibrated.T))
        return np.concatenate(means)

    def release(self, parent_state: np.ndarray) -> np.ndarray:
        budgets = [self.trim_count] * FINDING_COUNT
        return release_shard(
            self.votes, self.is_eligible, self.tables, budgets, SETTINGS, bytes(32), 0, parent_state
        )


def build_cases(shard: Shard) -> dict[str, Case]:
    kept_codes = shard.get_kept_values(shard.calibrated_by_cell)
    expected = kept_codes.mean(axis=1)
    radius = get_clip_radius_codes(SETTINGS)
    window = (expected + np.array([[-radius], [radius]])).clip(0, MAX_CODE).astype(np.uint8)
    clipped_means = kept_codes.clip(*window[:, :, None]).mean(axis=1)
    window = window.reshape(2, FINDING_COUNT, IMAGE_COUNT)
    full_range = np.stack([np.zeros_like(window[0]), np.full_like(window[0], MAX_CODE)])
    state = shard.release(np.zeros((IMAGE_COUNT, FINDING_COUNT), np.uint16))
    cases: dict[str, Case] = {
        f"Petrel, {variant}": (partial(shard.trim_with_kernel, window, variant), clipped_means)
        for variant in VARIANTS
    }
    cases |= {
        "Petrel, first release": (
            partial(shard.trim_with_kernel, full_range, VARIANTS[0]),
            expected,
        ),
        "Petrel, with noise and smoothing": (partial(shard.release, state), None),
        "NumPy, calibrate and trim": (shard.calibrate_and_trim_with_numpy, expected),
        "NumPy, trim only, transposed beforehand": (
            partial(shard.trim_with_numpy, shard.calibrated_by_cell),
            expected,
        ),
    }
    if importlib.util.find_spec("flwr"):
        from flwr.serverapp.strategy.fedtrimmedavg import trim_mean

        cases["Flower, trim only"] = (
            partial(trim_mean, shard.probabilities, TRIM_FRACTION),
            shard.get_kept_values(shard.probabilities.T).mean(axis=1),
        )
    uploads = shard.probabilities.reshape(-1, IMAGE_COUNT, FINDING_COUNT)
    cases["Petrel, encode float16"] = (
        lambda: [encode_by_finding(rows).size for rows in uploads],
        None,
    )
    cases["Petrel, decode codes"] = (
        lambda: [decode_codes(rows).size for rows in shard.votes],
        None,
    )
    return cases


@click.command(help=__doc__)
@click.option("--sites", "site_count", default=600, type=click.IntRange(10))
@click.option("--repeats", "repeat_count", default=9, type=click.IntRange(1))
def main(site_count: int, repeat_count: int) -> None:
    shard = Shard(site_count)
    cases = build_cases(shard)
    rates = {name: [] for name in cases}
    for _ in range(repeat_count):
        for name, (run_case, expected) in cases.items():
            start_time = time.perf_counter()
            result = run_case()
            rates[name].append(shard.votes.size / (time.perf_counter() - start_time) / 1e9)
            if expected is not None:
                np.testing.assert_allclose(result, expected, atol=1e-3, err_msg=name)
    kernel_rates = np.array(rates[f"Petrel, {VARIANTS[0]}"])
    rows = [
        [name, np.median(values), min(values), max(values), np.median(kernel_rates / values)]
        for name, values in rates.items()
    ]
    headers = ["G values/s", "median", "min", "max", "kernel / case"]
    click.echo(tabulate(rows, headers, floatfmt=".3g"))


if __name__ == "__main__":
    main()
