"""The native loops of the site statistics, against NumPy references."""

import numpy as np
import pytest

from petrel.aggregation import group_search, site_rows
from petrel.aggregation.levels import apply_tables, round_to_codes
from petrel.aggregation.site_tables import (
    INWARD_BIAS_DECAY,
    OUTWARD_BIAS_DECAY,
    SHIFT_DECAY_CODES_PER_LOGIT,
    UNLIMITED_BIAS_CODES,
    UNLIMITED_SHIFT_CODES,
    build_site_tables,
)
from petrel.aggregation.statistics import SITE_DTYPE
from petrel.aggregation.windows import get_bounds
from petrel.protocol.codes import CODES_PER_LOGIT, MIN_LOGIT, NAN_CODE

with_shapes = pytest.mark.parametrize("shape", [(1, 1), (3, 31), (66, 100), (301, 2001)])


@pytest.fixture
def generator():
    return np.random.default_rng(0)


def create_votes(generator, shape):
    votes = generator.integers(0, NAN_CODE, shape, np.uint8)
    votes[generator.random(shape) < 0.3] = NAN_CODE
    votes[len(votes) // 2] = votes[len(votes) // 2 - 1]
    votes[:, 1::17] = NAN_CODE
    return votes


def build_reference_tables(levels, sites):
    fields = sites[..., None]
    distances = levels - fields["pivot"]
    unscaled = fields["pivot_code"] + CODES_PER_LOGIT * distances
    decays = SHIFT_DECAY_CODES_PER_LOGIT * np.maximum(np.abs(distances) - fields["radius"], 0)
    limits = np.maximum(fields["max_shift"] - decays, UNLIMITED_SHIFT_CODES)
    codes = (levels * fields["gain"] + fields["offset"]).clip(unscaled - limits, unscaled + limits)

    biases = fields["pivot_code"] - CODES_PER_LOGIT * (fields["pivot"] - MIN_LOGIT)
    max_corrections = np.abs(biases) + fields["max_shift"]
    uncalibrated, is_above = CODES_PER_LOGIT * (levels - MIN_LOGIT), distances > 0
    radii = np.where(is_above, fields["upper_bias_radius"], fields["bias_radius"])
    excesses = CODES_PER_LOGIT * np.maximum(np.abs(distances) - radii, 0)
    outward, inward = (
        np.maximum(max_corrections - decay * excesses, UNLIMITED_BIAS_CODES)
        for decay in (OUTWARD_BIAS_DECAY, INWARD_BIAS_DECAY)
    )
    lower_bounds = uncalibrated - np.where(is_above, inward, outward)
    upper_bounds = uncalibrated + np.where(is_above, outward, inward)
    codes.clip(lower_bounds, upper_bounds, out=codes)
    return round_to_codes(codes)


@pytest.mark.parametrize("shape", [(500, 256), (300, 7, 16)])
def test_site_tables_equal_the_reference(generator, shape):
    sites = np.zeros(shape[:-1], SITE_DTYPE)
    ranges = {"gain": (5, 30), "offset": (100, 220), "pivot": (-8, 2), "pivot_code": (40, 200)}
    ranges |= {"radius": (0, 6), "max_shift": (0, 40), "bias_radius": (0, 6)}
    for name, bounds in (ranges | {"upper_bias_radius": (0, 3)}).items():
        sites[name] = generator.uniform(*bounds, sites.shape)
    sites[:20] = 0
    sites["max_shift"][10:40] = np.inf
    levels = generator.uniform(-16, 9, shape).astype(np.float32)
    levels[::3], levels[..., -1] = np.rint(4 * levels[::3]) / 4, np.nan
    assert np.array_equal(build_site_tables(levels, sites), build_reference_tables(levels, sites))


@with_shapes
def test_mapped_votes_equal_the_reference(generator, shape):
    votes, tables = create_votes(generator, shape), create_votes(generator, (shape[0], 256))
    for view in (votes, votes[:, 1:], votes[:, ::2], np.asfortranarray(votes)):
        assert np.array_equal(apply_tables(tables, view), np.take_along_axis(tables, view, axis=1))


@with_shapes
def test_row_reductions_equal_the_references(generator, shape):
    votes, is_counted = create_votes(generator, shape), generator.random(shape[0]) < 0.9
    columns = generator.integers(-(2**30), 2**30, (shape[1], 3))
    for matrix, integers in [(votes, columns), (votes != NAN_CODE, columns[:, 0])]:
        products = site_rows.multiply_exactly(matrix, integers.astype(np.float64))
        assert np.array_equal(products, matrix @ integers)
    histograms = [np.bincount(row, minlength=256) for row in votes]
    assert np.array_equal(site_rows.count_codes(votes), histograms)
    vote_counts = (votes[is_counted] != NAN_CODE).sum(axis=0)
    assert np.array_equal(site_rows.count_votes(votes, is_counted), vote_counts)


@with_shapes
def test_voter_medians_equal_the_reference(generator, shape):
    has_voted, values = create_votes(generator, shape) != NAN_CODE, generator.random(shape[0])
    weights = np.append(generator.integers(0, 33, shape[0] - 1), 32)
    rows = [row for row in np.argsort(values) if weights[row]]
    totals = (has_voted[rows] * weights[rows, None]).cumsum(axis=0)
    expected = values[rows][(totals > totals[-1] // 2).argmax(axis=0)]
    assert np.array_equal(site_rows.compute_voter_medians(values, weights, has_voted), expected)


@with_shapes
def test_residual_products_equal_the_reference(generator, shape):
    votes, centers = create_votes(generator, shape), generator.integers(0, 255, shape[1], np.int32)
    bounds, amplitudes = get_bounds(centers, 20, 40), generator.integers(0, 80, shape[1]) / 8
    residuals = np.rint((votes.clip(*bounds) - centers) * (votes != NAN_CODE) * amplitudes)
    products = group_search.multiply_residuals(votes, centers, bounds, amplitudes)
    assert np.array_equal(products, residuals @ residuals.T)


@pytest.mark.parametrize("site_count", [6, 33, 625])
def test_candidate_steps_equal_the_references(generator, site_count):
    similarities = generator.integers(-3, 4, (site_count, site_count)).astype(np.float32)
    is_member = generator.random((40, site_count)) < 0.2
    sums = group_search.sum_member_rows(is_member, similarities)
    assert np.array_equal(sums, is_member @ similarities)
    values, sizes = sums.astype(np.float64) / 3, generator.integers(0, site_count, len(sums))
    thresholds = np.sort(values)[np.arange(len(sizes)), -sizes - 1, None]
    assert np.array_equal(group_search.select_largest(values, sizes), values > thresholds)
