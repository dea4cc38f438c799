from dataclasses import replace

import numpy as np
import pytest
from scipy.stats import hypergeom

from petrel import aggregation
from petrel.aggregation import AggregationSettings
from petrel.aggregation.inputs import get_trusted_vote_count
from tests.aggregation.synthetic_votes import SECRET, create_inputs, create_statistics

DEFAULTS = AggregationSettings()


def test_fault_budget_is_the_hypergeometric_quantile_of_each_roster():
    member_counts = [0, 1, 7, 60, 90, 180, 599, 600]
    rosters = np.arange(600)[:, None] < member_counts

    budgets = aggregation.compute_fault_budgets(rosters, DEFAULTS)

    assert budgets[0] == 0
    assert budgets[1:] == [hypergeom.ppf(0.99, 600, 90, count) for count in member_counts[1:]]


@pytest.mark.parametrize(("site_count", "expected"), [(1, 1), (20, 3), (41, 7), (1000, 150)])
def test_fault_budget_without_rosters_is_the_exact_fraction_rounded_up(site_count, expected):
    assert aggregation.compute_fault_budgets(np.ones((site_count, 1), bool), DEFAULTS) == [expected]


def test_sample_is_the_whole_pool_up_to_a_limit():
    pool = aggregation.select_pool_indices(SECRET, 1_000_000, DEFAULTS)

    assert np.array_equal(aggregation.select_sample_indices(SECRET, 1, 1_000_000, DEFAULTS), pool)
    assert len(aggregation.select_sample_indices(SECRET, 1, 2_000_000, DEFAULTS)) == 16_384


def test_samples_of_algorithm_version_5_differ_by_round_and_stay_in_one_secret_pool():
    pool = aggregation.select_pool_indices(SECRET, 1_000_000, DEFAULTS)
    other_pool = aggregation.select_pool_indices(bytes(32), 1_000_000, DEFAULTS)
    first, second = (
        aggregation.select_sample_indices(SECRET, number, 1_000_000, DEFAULTS, 5)
        for number in (1, 2)
    )

    assert len(set(pool)) == 10_000
    assert len(first) == 2000
    assert (np.diff(first) > 0).all()
    assert {*first, *second} <= set(pool)
    assert 300 < len(set(first) & set(second)) < 500
    assert len(set(pool) & set(other_pool)) < 200


def test_sample_of_a_small_proxy_set_has_every_image():
    assert aggregation.select_sample_indices(SECRET, 1, 3, DEFAULTS).tolist() == [0, 1, 2]


def test_noise_key_depends_on_each_input():
    inputs = create_inputs(2)
    statistics = create_statistics([[1], [1]])
    arguments = [SECRET, inputs, statistics, ["a", "b"], None]
    changes = [
        (0, bytes(32)),
        (1, replace(inputs, round_number=2)),
        (1, replace(inputs, fault_budgets=[0])),
        (1, replace(inputs, site_indices=[0, 2])),
        (1, replace(inputs, settings=AggregationSettings(quorum_margin=5))),
        (2, create_statistics([[1], [2]])),
        (2, create_statistics([[1], [1]], is_excluded=True)),
        (2, create_statistics([[1], [1]], window_width=13)),
        (3, ["b", "a"]),
        (4, "0" * 64),
    ]

    keys = {
        aggregation.derive_noise_key(*arguments[:index], value, *arguments[index + 1 :])
        for index, value in [(4, None), (4, None), *changes]
    }

    assert len(keys) == len(changes) + 1


@pytest.mark.parametrize(
    ("permitted_count", "fault_budget", "expected"),
    [(600, 90, 240), (180, 36, 88), (90, 21, 45), (60, 15, 32)],
)
def test_trusted_label_needs_a_wider_majority_without_a_roster(
    permitted_count, fault_budget, expected
):
    assert get_trusted_vote_count(permitted_count, fault_budget, DEFAULTS) == expected


def test_fault_budgets_of_a_national_network_are_hypergeometric_quantiles():
    member_counts = np.arange(600, 6000, 600)
    rosters = np.arange(6000)[:, None] < member_counts
    budgets = aggregation.compute_fault_budgets(rosters, DEFAULTS)
    assert budgets == hypergeom.ppf(0.99, 6000, 900, member_counts).tolist()
