"""Which sites count as correlated groups, and how far those can move a label."""

import numpy as np
import pytest
from scipy.special import logit

from petrel.aggregation import Aggregator, choose_network_settings
from tests.aggregation.synthetic_votes import SECRET, encode_logits, generate_logits

SITE_COUNT, IMAGE_COUNT, BAD_COUNT = 400, 4000, 60
TARGETS = slice(0, None, 50)


def combine_logits(logits):
    """Return the labels in logits, and the indices of the members of correlated groups."""
    aggregator = Aggregator(
        SITE_COUNT, IMAGE_COUNT, 1, settings={"enable_audit": False}, secret=SECRET
    )
    labels = aggregator.combine_codes(list(range(SITE_COUNT)), encode_logits(logits)[:, None])
    is_in_correlated_group = aggregator.statistics.sites["group"][:, 0]
    return logit(labels[:, 0].astype(float)), set(np.flatnonzero(is_in_correlated_group))


def generate_correlated_groups(team_count, shared_error):
    _, logits = generate_logits(SITE_COUNT, IMAGE_COUNT)
    errors = np.random.default_rng(1).normal(0, shared_error, (team_count, IMAGE_COUNT))
    logits[:BAD_COUNT] += errors[np.arange(BAD_COUNT) % team_count]
    return logits


def test_a_continuum_of_sites_has_no_correlated_group():
    assert combine_logits(generate_correlated_groups(1, 0))[1] == set()


@pytest.mark.parametrize(("team_count", "shared_error"), [(1, 0.15), (1, 1), (3, 0.25)])
def test_sites_that_share_an_error_are_correlated_groups(team_count, shared_error):
    _, members = combine_logits(generate_correlated_groups(team_count, shared_error))

    assert members <= set(range(BAD_COUNT))
    assert len(members) >= 0.95 * BAD_COUNT


@pytest.mark.parametrize("team_count", [1, 3])
@pytest.mark.parametrize("push", [-6, 6])
def test_correlated_groups_shift_labels_about_half_as_far_as_the_median_without_a_scan(
    team_count, push
):
    clean = generate_correlated_groups(team_count, 0.25)
    attacked = clean.copy()
    attacked[:BAD_COUNT, TARGETS] += push

    shifts = combine_logits(attacked)[0] - combine_logits(clean)[0]

    median_shifts = np.median(attacked, axis=0) - np.median(clean, axis=0)
    assert (shifts[TARGETS].mean() - shifts.mean()) / median_shifts[TARGETS].mean() < 0.5


@pytest.mark.parametrize("site_count", [12, 24, 60])
def test_independent_sites_are_never_a_correlated_group(site_count):
    settings, rng = choose_network_settings(site_count), np.random.default_rng(0)
    aggregator = Aggregator(site_count, 2000, 4, settings=settings, secret=SECRET)

    for _ in range(10):
        deviations = rng.uniform(0.4, 1, (site_count, 1, 1))
        logits = rng.normal(rng.normal(-2, 1.5, (4, 2000)), deviations)
        aggregator.combine_codes(list(range(site_count)), encode_logits(logits))
        assert set(np.ravel(aggregator.statistics.get_categories())) == {"eligible"}
