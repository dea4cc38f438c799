"""No calibration or alignment is extrapolated from images that cannot support it."""

import numpy as np
import pytest
from scipy.special import expit, logit

from petrel.aggregation import AggregationSettings, select_pool_indices
from petrel.protocol.votes import get_block_image_count
from tests.aggregation.synthetic_votes import SECRET
from tests.aggregation.test_raw_predictions import combine_rounds
from tests.aggregation.vote_histories import find_wrong_labels

IMAGE_COUNT = 8000
IS_SAMPLED = np.isin(
    np.arange(IMAGE_COUNT), select_pool_indices(SECRET, IMAGE_COUNT, AggregationSettings())
)


def generate_logits(rng, site_count, scatter=0.3):
    truth = rng.normal(np.where(rng.random(IMAGE_COUNT) < 0.1, 2, -4), 0.7)
    return truth, rng.normal(truth, scatter, (site_count, IMAGE_COUNT))


@pytest.mark.parametrize("anchor_count", [2, 4, 16, 20])
@pytest.mark.parametrize("seed", range(2))
def test_colluders_do_not_set_the_scale_of_specialists_with_similar_images(anchor_count, seed):
    """20 specialists score a fifth of the images. 15 colluders give a quorum to `anchor_count`
    sampled ones, on which they vote plausibly, and to 4 other ones, which they call positive.
    Most specialists give those sampled images equal scores, as rounding to 4 bits often does.
    """
    rng = np.random.default_rng(seed)
    truth, logits = generate_logits(rng, 100)
    is_special = np.arange(IMAGE_COUNT) % 5 == 0
    logits[80:, ~is_special] = logits[:80, is_special] = np.nan
    is_candidate = is_special & (np.arange(IMAGE_COUNT) < get_block_image_count(IMAGE_COUNT, 1))
    anchors, targets = (
        np.argsort(np.where(is_candidate & mask, np.abs(truth - value), np.inf))[:count]
        for mask, value, count in ((IS_SAMPLED, -4.3, anchor_count), (~IS_SAMPLED, -3, 4))
    )
    logits[84:, anchors] = logits[84:, anchors[:1]]
    logits[:15, anchors], logits[:15, targets] = rng.normal(-4.3, 1, (15, anchor_count)), 5

    for labels in combine_rounds([expit(logits)] * 3):
        assert not find_wrong_labels(labels, expit(logits[15:])).any()
        assert np.isfinite(labels[~is_special]).all()


@pytest.mark.parametrize("shared_count", [1, 2, 20])
def test_few_shared_images_do_not_set_the_scale_of_provisional_labels(shared_count):
    truth, logits = generate_logits(np.random.default_rng(0), 200)
    is_special = np.arange(IMAGE_COUNT) % 5 == 0
    is_omitted = is_special.copy()
    distances = np.where(is_special & IS_SAMPLED, np.abs(truth + 4), np.inf)
    is_omitted[np.argsort(distances)[:shared_count]] = False
    logits[150:, ~is_special] = logits[:150, is_omitted] = np.nan

    for labels in combine_rounds([expit(logits)] * 2, include_provisional=True):
        assert np.isfinite(labels).all()
        assert not find_wrong_labels(labels, expit(logits)).any()


@pytest.mark.parametrize("scored_share", [0.135, 0.145, 0.16])
@pytest.mark.parametrize("offset", [8, -8])
def test_colluders_do_not_set_the_level_of_a_sparsely_scored_finding(scored_share, offset):
    rng = np.random.default_rng(0)
    _, logits = generate_logits(rng, 200, 0.5)
    logits[:30] += offset
    logits[30:][rng.random((170, IMAGE_COUNT)) > scored_share] = np.nan

    for labels in combine_rounds([expit(logits)] * 3):
        wrong_count = find_wrong_labels(labels, expit(logits[30:])).sum()
        assert wrong_count <= 1 + 0.01 * np.isfinite(labels).sum()


def test_one_image_that_all_sites_score_does_not_set_the_alignment():
    """Each of three image types has a third of the sites, which is a cell's quorum."""
    truth, logits = generate_logits(np.random.default_rng(0), 100)
    is_scored = np.arange(100)[:, None] % 3 == np.arange(IMAGE_COUNT) % 3
    is_scored[:, np.flatnonzero(IS_SAMPLED & (truth < -3))[0]] = True

    for labels in combine_rounds([np.where(is_scored, expit(logits), np.nan)] * 2):
        assert abs(np.nanmedian((logit(labels) - truth)[truth > 0])) < 0.2
