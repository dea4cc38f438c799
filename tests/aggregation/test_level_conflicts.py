"""Honest groups that disagree on the level of a finding or of an image type."""

import numpy as np
import pytest
from scipy.special import expit, logit

from petrel.aggregation import Aggregator
from petrel.aggregation.analysis import FindingSample, screen_finding
from petrel.aggregation.statistics import Category
from tests.aggregation.synthetic_votes import SECRET, create_inputs, encode_logits
from tests.aggregation.test_accuracy_limits import combine_logits
from tests.aggregation.test_raw_predictions import combine_rounds, generate_votes_by_image_type
from tests.aggregation.vote_histories import find_wrong_labels


def generate_opposed_logits(rng, upper_site_count, scatter=0.5):
    """The first of 100 sites add 2 logits, and the others subtract 2."""
    truth = np.where(np.arange(2000) % 20 == 0, -1, rng.normal(-6, 1, 2000))
    biases = np.where(np.arange(100) < upper_site_count, 2, -2)
    return rng.normal(truth + biases[:, None], scatter)


@pytest.mark.parametrize("scatter", [0.5, 1.5])
def test_equal_groups_with_opposite_biases_dispute_the_finding_whoever_is_absent(scatter):
    rng, aggregator = np.random.default_rng(0), Aggregator(100, 2000, 1, secret=SECRET)
    logits = generate_opposed_logits(rng, 50, scatter)

    for absent_share in [0] + [0.1] * 8:
        is_absent = rng.random((100, 1)) < absent_share
        assert np.isnan(combine_logits(aggregator, np.where(is_absent, np.nan, logits))).all()
        assert (aggregator.statistics.categories[~is_absent] == Category.DISPUTED).all()


@pytest.mark.parametrize(("upper_site_count", "has_quorum"), [(50, False), (65, True)])
def test_screening_reports_no_quorum_for_a_disputed_finding(upper_site_count, has_quorum):
    votes = encode_logits(generate_opposed_logits(np.random.default_rng(0), upper_site_count))
    sample = FindingSample(votes, np.zeros(votes.shape[1], np.uint32))

    assert screen_finding(SECRET, create_inputs(100), sample, 15).has_quorum == has_quorum


@pytest.mark.parametrize(
    ("roster_size", "upload_count", "upper_site_count"),
    [(100, 100, 15), (100, 100, 40), (100, 46, 15), (75, 32, 14)],
)
def test_minority_or_fault_budget_disputes_nothing(roster_size, upload_count, upper_site_count):
    logits = generate_opposed_logits(np.random.default_rng(0), upper_site_count)[:upload_count]
    aggregator = Aggregator(100, 2000, 1, np.arange(100)[:, None] < roster_size, secret=SECRET)

    combine_logits(aggregator, logits)

    assert aggregator.statistics.is_eligible.all()


@pytest.mark.parametrize("prevalence", [0.02, 0.2, 0.8])
@pytest.mark.parametrize(
    ("positive_logits", "negative_logits"),
    [((2.4, 6), (-8, -8)), ((1, 6), (-14, -14)), ((2.2, 6), (-2.2, -7)), ((2, 5), (-6, -2.5))],
)
def test_equal_groups_that_differ_only_in_confidence_dispute_nothing(
    prevalence, positive_logits, negative_logits
):
    rng = np.random.default_rng(0)
    means = (np.resize(logits, (100, 1)) for logits in (positive_logits, negative_logits))
    logits = np.where(rng.random(2000) < prevalence, *means) + rng.normal(0, 0.3, 2000)
    votes = expit(rng.normal(logits, 0.3)).round(2)

    for labels in combine_rounds([votes] * 2):
        assert np.isfinite(labels).all()
        assert not find_wrong_labels(labels, votes).any()


def test_biased_majority_of_an_image_type_is_reported():
    aggregator = Aggregator(100, 4000, 1, secret=SECRET)
    votes, _ = generate_votes_by_image_type(np.random.default_rng(0))

    combine_logits(aggregator, logit(votes))

    assert aggregator.statistics.findings[0].has_image_type_bias


@pytest.mark.parametrize("faulty_count", [0, 15])
def test_image_type_with_more_disease_is_not_reported(faulty_count):
    rng, aggregator = np.random.default_rng(0), Aggregator(100, 2000, 1, secret=SECRET)
    is_adult = rng.random(2000) < 0.5
    logits = rng.normal(rng.normal(np.where(is_adult, -1, -5)) + rng.normal(size=(100, 1)), 0.5)
    logits[:faulty_count, is_adult] += 3
    logits[65:, is_adult] = logits[30:65, ~is_adult] = np.nan

    assert np.isfinite(combine_logits(aggregator, logits)).all()
    assert not aggregator.statistics.findings[0].has_image_type_bias
