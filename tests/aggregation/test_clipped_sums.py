"""The C kernel against NumPy, on every instruction set of this CPU."""

import numpy as np
import pytest

from petrel.aggregation.clipped_sums import (
    VARIANTS,
    Voters,
    compute_clipped_sums,
    sum_in_two_windows,
    unpack_votes,
)
from petrel.protocol.codes import MAX_CODE, NAN_CODE


def compute_expected_sums(votes, tables, weights, lower_bounds, upper_bounds):
    codes = np.take_along_axis(tables, votes, axis=1).astype(np.int64)
    is_counted = (codes != NAN_CODE) & (weights[:, None] > 0)
    distances = codes.clip(lower_bounds, upper_bounds) - lower_bounds
    terms = (
        weights[:, None] * distances,
        weights[:, None],
        1,
        codes < lower_bounds,
        codes > upper_bounds,
    )
    return np.stack([(term * is_counted).sum(axis=0) for term in terms])


@pytest.mark.parametrize("variant", VARIANTS)
@pytest.mark.parametrize("max_weight", [1, 32])
@pytest.mark.parametrize(
    ("site_count", "image_count"), [(0, 5), (3, 0), (1, 1), (7, 63), (600, 2049), (1500, 130)]
)
def test_kernel_equals_numpy(variant, max_weight, site_count, image_count):
    rng = np.random.default_rng(site_count)
    votes = rng.integers(0, 256, (site_count, 3, image_count + 2), np.uint8)[:, 1, 1:-1]
    tables = rng.integers(0, 256, (site_count, 256), np.uint8)
    tables[::3, 200:] = NAN_CODE
    weights = rng.integers(0, max_weight + 1, site_count)
    bounds = np.sort(rng.integers(0, MAX_CODE + 1, (2, image_count), np.uint8), axis=0)

    actual = compute_clipped_sums(votes, tables, Voters.from_weights(weights), *bounds, variant)

    assert np.array_equal(actual, compute_expected_sums(votes, tables, weights, *bounds))


@pytest.mark.parametrize("variant", VARIANTS)
@pytest.mark.parametrize("max_weight", [1, 32])
@pytest.mark.parametrize(("site_count", "image_count"), [(1, 1), (7, 63), (600, 4227), (1500, 130)])
def test_kernel_equals_numpy_on_4_bit_votes(variant, max_weight, site_count, image_count):
    rng = np.random.default_rng(site_count)
    pairs = rng.integers(0, 256, (site_count, 3, (image_count + 3) // 2), np.uint8)[:, 1, 1:]
    votes = np.stack([pairs & 15, pairs >> 4], axis=2).reshape(site_count, -1)[:, :image_count]
    tables = rng.integers(0, 256, (site_count, 16), np.uint8)
    tables[:, 15] = NAN_CODE
    weights = rng.integers(0, max_weight + 1, site_count)
    bounds = np.sort(rng.integers(0, MAX_CODE + 1, (2, image_count), np.uint8), axis=0)

    actual = compute_clipped_sums(pairs, tables, Voters.from_weights(weights), *bounds, variant)

    assert np.array_equal(actual, compute_expected_sums(votes, tables, weights, *bounds))
    expected_codes = np.take_along_axis(tables, votes, axis=1)
    assert np.array_equal(unpack_votes(pairs, tables, image_count), expected_codes)


@pytest.mark.parametrize("variant", VARIANTS)
@pytest.mark.parametrize("table_size", [16, 256])
@pytest.mark.parametrize("width", [0, 2, 15, 16, 51, 127, 128])
def test_byte_sums_do_not_overflow_in_one_or_two_windows(variant, table_size, width):
    rng = np.random.default_rng(width)
    votes = rng.integers(0, table_size, (300, 4300), np.uint8)
    tables = rng.integers(0, 300, (300, table_size)).clip(max=NAN_CODE).astype(np.uint8)
    stored = votes if table_size == 256 else votes[:, ::2] | votes[:, 1::2] << 4
    weights, lower = rng.integers(0, 4, 300), rng.integers(0, NAN_CODE - width, (2, 4300), np.uint8)
    arguments = stored, tables, Voters.from_weights(weights)
    expected = np.array(
        [compute_expected_sums(votes, tables, weights, x, x + width) for x in lower]
    )

    fields = compute_clipped_sums(*arguments, lower[0], lower[0] + width, variant)
    sums = sum_in_two_windows(*arguments, lower, lower + width, variant)

    assert np.array_equal(fields, expected[0])
    assert np.array_equal(sums, expected[:, 0])


@pytest.mark.parametrize("variant", VARIANTS)
@pytest.mark.parametrize("code", [0, MAX_CODE, NAN_CODE])
@pytest.mark.parametrize("bounds", [(0, MAX_CODE), (100, 101)])
def test_narrow_accumulators_do_not_overflow_on_10_000_equal_votes(variant, code, bounds):
    votes, weights = np.zeros((10_000, 70), np.uint8), np.full(10_000, 32)
    tables = np.full((10_000, 256), code, np.uint8)
    bounds = [np.full(70, bound, np.uint8) for bound in bounds]

    actual = compute_clipped_sums(votes, tables, Voters.from_weights(weights), *bounds, variant)

    assert np.array_equal(actual, compute_expected_sums(votes, tables, weights, *bounds))


@pytest.mark.parametrize(
    ("table_count", "weight_count", "bound_count"), [(3, 4, 9), (4, 5, 9), (4, 4, 8)]
)
def test_arrays_of_other_sizes_are_refused(table_count, weight_count, bound_count):
    tables, bounds = np.zeros((table_count, 256), np.uint8), np.zeros((2, bound_count), np.uint8)
    voters = Voters.from_weights(np.ones(weight_count, int))

    with pytest.raises(ValueError, match="matching size"):
        compute_clipped_sums(np.zeros((4, 9), np.uint8), tables, voters, *bounds)
