"""Open bugs of networks in which each honest specialist scores one image type."""

import numpy as np
from scipy.special import expit

from tests.aggregation.test_image_types import IMAGE_COUNT, check_versions, generate_logits
from tests.aggregation.test_raw_predictions import combine_rounds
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
