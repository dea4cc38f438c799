"""Added images that few sites score, or on which the sites disagree."""

import numpy as np
import pytest
from scipy.special import expit

from petrel.aggregation import Aggregator
from tests.aggregation.synthetic_votes import SECRET
from tests.aggregation.test_accuracy_limits import combine_logits
from tests.aggregation.vote_histories import find_wrong_labels
from tests.expected_failures import expect_failure

KEPT_COUNT = 4000
SMALL_OFFSET = pytest.param(400, 35, 1, marks=expect_failure("the votes have a single mode"))


def create_grown_aggregator(logits):
    """Return an aggregator on all images of `logits`, after a version on the kept ones."""
    site_count, image_count = logits.shape
    aggregator = Aggregator(site_count, KEPT_COUNT, 1, secret=SECRET)
    combine_logits(aggregator, logits[:, :KEPT_COUNT])
    aggregator.change_proxy_set([*range(KEPT_COUNT), *[-1] * (image_count - KEPT_COUNT)], [0])
    return aggregator


@pytest.mark.parametrize("colluder_count", [0, 15])
@pytest.mark.parametrize("voter_count", [35, 42, 50])
def test_scan_limits_exactly_the_colluders_on_images_that_most_sites_have_not_accepted(
    voter_count, colluder_count
):
    rng = np.random.default_rng(0)
    logits = rng.normal(rng.normal(-4, 1.5, 4400), 0.7, (100, 4400))
    logits[:colluder_count, -60:] += 3
    logits[voter_count:, KEPT_COUNT:] = np.nan
    aggregator = create_grown_aggregator(logits)

    combine_logits(aggregator, logits)

    assert sorted(site for site, _ in aggregator.excluded_until) == list(range(colluder_count))


@pytest.mark.parametrize("private_share", [1, 0.5, 0.05])
def test_distillation_does_not_multiply_the_shift_that_scattered_images_give_the_kept_labels(
    private_share,
):
    rng, is_kept = np.random.default_rng(0), np.arange(10_000) < KEPT_COUNT
    truth = rng.normal(np.where(is_kept, -4, -2), np.where(is_kept, 1.5, 1))
    logits = private_logits = rng.normal(truth, np.where(is_kept, 0.7, 2), (100, 10_000))
    aggregator = create_grown_aggregator(logits)

    for _ in range(12):
        labels = combine_logits(aggregator, logits)
        logits = private_share * private_logits + (1 - private_share) * labels
        assert abs(np.mean((labels - truth)[is_kept])) < 1

    assert not find_wrong_labels(expit(labels[is_kept]), expit(logits[:, is_kept])).any()


def test_colluders_who_outnumber_the_other_voters_of_an_image_get_none_of_them_limited():
    rng = np.random.default_rng(0)
    logits = rng.normal(rng.normal(-5, 1.5, 10_000) + rng.normal(0, 0.5, (100, 1)), 0.6)
    logits[:15, -100:] += 6
    logits[20:, -100:] = np.nan
    aggregator = Aggregator(*logits.shape, 1, secret=SECRET)

    for _ in range(4):
        combine_logits(aggregator, logits)

    assert {site for site, _ in aggregator.excluded_until} <= set(range(15))


@pytest.mark.parametrize(
    ("added_count", "voter_count", "offset"),
    [(200, 35, 3), (400, 35, 3), (1500, 35, 3), SMALL_OFFSET, (400, 50, 3)],
)
def test_attack_on_all_added_images_has_at_most_half_of_its_effect_on_a_median(
    added_count, voter_count, offset
):
    rng, image_count = np.random.default_rng(0), KEPT_COUNT + added_count
    logits = np.stack([rng.normal(rng.normal(-4, 1.5, image_count), 0.7, (100, image_count))] * 2)
    logits[:, voter_count:, KEPT_COUNT:] = np.nan
    logits[1, :15, KEPT_COUNT:] += offset

    labels = [combine_logits(create_grown_aggregator(each), each) for each in logits]

    shifts, median_shifts = np.diff([labels, np.nanmedian(logits, axis=1)], axis=1)[
        :, 0, KEPT_COUNT:
    ]
    assert np.isfinite(labels[0]).mean() > 0.99
    assert np.nanmean(shifts) / median_shifts.mean() <= 0.5
