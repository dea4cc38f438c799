"""Open bugs of networks in which few honest sites score some images, such as one image type."""

import numpy as np
from scipy.special import expit, logit

from petrel.aggregation import Aggregator
from tests.aggregation.test_image_types import IMAGE_COUNT, check_versions, generate_logits
from tests.aggregation.test_raw_predictions import SECRET, combine_rounds
from tests.aggregation.vote_histories import find_wrong_labels
from tests.expected_failures import expect_failure


@expect_failure("a site whose bias the calibration removes gives no uncalibrated support")
def test_constant_offset_keeps_most_labels_trusted():
    logits = generate_logits(np.random.default_rng(0), 15, (21, 21, 21, 22), 0.4)
    logits[:15] += 4

    check_versions(logits, 15, 0.7)


@expect_failure("the uncalibrated votes support a center that is up to 49 codes from them")
def test_bias_that_rare_images_lack_gives_no_wrong_labels():
    """15 honest generalists have a bias except on 60 images, on which colluders subtract it."""
    rng = np.random.default_rng(0)
    logits = generate_logits(rng, 30, [14] * 5, 0.4)
    is_rare = np.arange(IMAGE_COUNT) % 100 == 0
    logits[:, is_rare] = 0 * logits[:, is_rare] + rng.normal(1.5, 0.4, (100, 60))
    logits[15:30, ~is_rare] += 5
    logits[:15, is_rare] -= 5

    *_, labels = combine_rounds([expit(logits)] * 3)

    assert find_wrong_labels(labels[is_rare], expit(logits[15:, is_rare])).sum() <= 1


@expect_failure("the raw guard holds a center near the highest of 17 honest votes")
def test_labels_of_scattered_specialists_stay_near_their_votes_under_a_constant_offset():
    logits = generate_logits(np.random.default_rng(0), 15, [17] * 5, 1.2)[:, :2000]
    honest_votes = expit(logits)
    logits[:15] += 7

    for labels in combine_rounds([honest_votes] * 3 + [expit(logits)] * 100):
        assert find_wrong_labels(labels, honest_votes[15:]).sum() <= 0.01 * len(labels)


@expect_failure("colluders with 15 of a cell's 32 votes make trusted labels drift")
def test_trusted_labels_do_not_drift_to_offsets_of_both_signs():
    rng = np.random.default_rng(0)
    logits = generate_logits(rng, 15, [17] * 5, 0.7)[:, :2000]
    honest_votes = expit(logits)
    logits[:15] += rng.choice([-5, 5], 2000)

    for labels in combine_rounds([honest_votes] * 3 + [expit(logits)] * 70):
        assert find_wrong_labels(labels, honest_votes[15:]).sum() <= 0.01 * len(labels)


def generate_true_logits(rng):
    """Return the logits of 2,000 images, of which 30% are positive."""
    return rng.normal(np.where(rng.random(2000) < 0.3, 1.5, -2.5), 1)


@expect_failure("honest generalists with a shared error are limited instead of the colluders")
def test_attack_on_few_rare_images_shifts_labels_no_further_than_a_median():
    """Sites 0 to 14 collude, and sites 15 to 29 share an error on the common type only."""
    rng = np.random.default_rng(0)
    true_logits = generate_true_logits(rng)
    logits = rng.normal(true_logits, 1, (100, 2000))
    is_rare = rng.random(2000) < 0.3
    logits[40:, is_rare] = np.nan
    logits[15:30] += rng.normal(0, 3, 2000) * ~is_rare
    honest_votes = expit(logits)
    is_target = (rng.random(2000) < 0.12) & (true_logits < -1)
    logits[:15] += 6 * is_target

    *_, labels = combine_rounds([honest_votes] * 2 + [expit(logits)] * 22)

    label_shift = np.nanmean((logit(labels) - true_logits)[is_target & is_rare])
    median_shift = (np.nanmedian(logits, axis=0) - true_logits)[is_target & is_rare].mean()
    assert label_shift <= median_shift


@expect_failure("a limit on honest sites shortens the support test's radius for the others")
def test_honest_backbones_with_36_votes_keep_labels_trusted():
    rng = np.random.default_rng(0)
    logits = rng.normal(generate_true_logits(rng), 0.4, (100, 2000))
    logits += rng.normal(0, 1, (3, 2000))[np.arange(100) % 3]
    logits[36:, rng.random(2000) < 0.6] = np.nan

    (labels,) = combine_rounds([expit(logits)])

    assert np.isnan(labels).sum() <= 0.01 * len(labels)


@expect_failure("honest backbones that differ by 2 logits are limited instead of the colluders")
def test_colluders_with_15_of_42_votes_give_no_wrong_labels():
    """Of 100 sites, 0 to 14 collude, 15 to 21 share an error, and 22 to 41 use three backbones."""
    rng = np.random.default_rng(0)
    logits = rng.normal(generate_true_logits(rng), 0.6, (100, 2000)) + rng.normal(0, 0.5, (100, 1))
    logits[15:22] += rng.normal(0, 1, 2000)
    logits[22:42] += rng.normal(0, 2, (3, 2000)).repeat([7, 7, 6], axis=0)
    logits[:15] += 8 * (rng.random(2000) < 0.25)
    votes = expit(logits[:42])
    aggregator = Aggregator(100, 2000, 1, secret=SECRET)

    for _ in range(5):
        labels = aggregator.combine_round(dict(enumerate(votes[..., None])))[:, 0].astype(float)

    assert find_wrong_labels(labels, votes[15:]).sum() <= 0.01 * np.isfinite(labels).sum()
