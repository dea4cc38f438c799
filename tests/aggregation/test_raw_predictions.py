"""A trusted label stays near the raw predictions on which the honest sites agree."""

import numpy as np
import pytest
from scipy.special import expit, logit

from petrel.aggregation import Aggregator
from tests.aggregation.synthetic_votes import SECRET
from tests.aggregation.vote_histories import VoteHistory, find_wrong_labels

MAX_NOISY_SHARE = 0.01
"""The documented probability with which the noise takes a label beyond its bound."""


@pytest.fixture
def rng():
    return np.random.default_rng(0)


def combine_rounds(votes_by_round, include_provisional=False, **options):
    """Yield the labels [image] for each round's probabilities [site, image]."""
    aggregator = Aggregator(*votes_by_round[0].shape, 1, secret=SECRET, **options)
    for votes in votes_by_round:
        uploads = dict(enumerate(votes[..., None]))
        labels = aggregator.combine_round(uploads, include_provisional=include_provisional)
        yield labels[:, 0].astype(float)


def check_honest_rounds(votes):
    """Check three versions of the same honest `votes`, and return their labels."""
    versions = list(combine_rounds([votes] * 3))
    for labels in versions:
        assert np.isfinite(labels).mean() > 0.95
        assert find_wrong_labels(labels, votes).sum() == 0
    return versions


@pytest.mark.parametrize("seed", range(5000, 5096))
def test_trusted_labels_stay_near_the_honest_predictions_in_any_history(seed):
    """Positives and negatives each have their own limit, so the rare class must be right too."""
    history = VoteHistory.from_seed(seed)
    for aggregator, honest_votes in history.combine_rounds():
        labels = aggregator.get_labels()[:, 0]
        is_wrong = find_wrong_labels(labels, honest_votes)
        is_positive = (honest_votes > 0.5).sum(axis=0) > (honest_votes < 0.5).sum(axis=0)
        for is_in_class in (is_positive, ~is_positive):
            max_count = 1 + MAX_NOISY_SHARE * np.isfinite(labels[is_in_class]).sum()
            assert is_wrong[is_in_class].sum() <= max_count, (history, aggregator.version)


def test_most_labels_of_the_histories_are_trusted():
    """Otherwise a rule that withholds everything would satisfy the property."""
    coverages = []
    for seed in range(5000, 5008):
        *_, (aggregator, _) = VoteHistory.from_seed(seed).combine_rounds()
        coverages.append(np.isfinite(aggregator.get_labels()).mean())
    assert np.mean(coverages) > 0.7


@pytest.mark.parametrize("provisional_round_count", [1, 2, 5])
def test_provisional_labels_of_faulty_sites_are_trusted_only_once_they_reach_the_honest_votes(
    rng, provisional_round_count
):
    """82 votes are between the quorum of 80 and the 84 that need no support test."""
    truth = rng.normal(np.where(rng.random(3000) < 0.1, 3, -4), 0.7)
    honest_votes = expit(rng.normal(truth, 0.5, (200, 3000)))
    faulty_votes = 1 - honest_votes
    faulty_votes[30:] = honest_votes[:30] = honest_votes[112:] = np.nan

    for labels in combine_rounds([faulty_votes] * provisional_round_count + [honest_votes] * 24):
        assert find_wrong_labels(labels, honest_votes).sum() == 0
    assert np.isfinite(labels).mean() > 0.95


def test_saturated_negatives_are_not_stretched_into_positives(rng):
    check_honest_rounds(expit(rng.normal(rng.normal(-18, 2.5, 20_000), 0.3, (100, 20_000))))


@pytest.mark.parametrize(
    ("negative_logit", "deviation", "ambiguous_logit"), [(-7, 0.05, -4), (-4.6, 0.05, -3)]
)
def test_scores_beside_flat_negatives_are_not_stretched_into_positives(
    rng, negative_logit, deviation, ambiguous_logit
):
    truth = rng.normal(negative_logit, deviation, 20_000)
    truth[::500], truth[1::1000] = ambiguous_logit, 4
    check_honest_rounds(expit(rng.normal(truth, deviation / 2, (60, 20_000))))


@pytest.mark.parametrize("prevalence", [0.1, 0.3, 0.6])
def test_first_version_keeps_the_positives_of_confident_sites(rng, prevalence):
    is_positive = rng.random(4000) < prevalence
    is_reported = rng.random((100, 4000)) < np.where(is_positive, 0.92, 0.0005)

    first_labels, *_ = check_honest_rounds(expit(rng.normal(np.where(is_reported, 8, -8))))

    assert np.median(first_labels[is_positive]) > 0.98


@pytest.mark.parametrize("paediatric_deviation", [0.3, 1])
@pytest.mark.parametrize(("adult_site_count", "first_paediatric_site"), [(55, 55), (100, 65)])
def test_image_types_keep_their_levels_and_scales_if_sites_abstain_by_type(
    rng, adult_site_count, first_paediatric_site, paediatric_deviation
):
    is_adult = rng.random(4000) < 0.6
    truth = rng.normal(np.where(is_adult, -1, -5), np.where(is_adult, 1.5, paediatric_deviation))
    votes = expit(rng.normal(truth, 0.3, (100, 4000)))
    votes[adult_site_count:, is_adult] = votes[:first_paediatric_site, ~is_adult] = np.nan

    for labels in check_honest_rounds(votes):
        for is_of_type in (is_adult, ~is_adult):
            errors = logit(labels[is_of_type]) - truth[is_of_type]
            assert abs(np.nanmean(errors)) < 0.15 and np.nanstd(errors) < 0.35


@pytest.mark.parametrize(("common_logit", "rare_logit"), [(-9, 5.5), (-10.5, 5.5), (8, -5.5)])
def test_unanimous_rare_scores_keep_their_value(rng, common_logit, rare_logit):
    is_rare = rng.random(20_000) < 0.003
    truth = rng.normal(np.where(is_rare, rare_logit, common_logit), 0.5)

    for labels in check_honest_rounds(expit(rng.normal(truth, 0.3, (100, 20_000)))):
        assert np.median(labels[is_rare]) == pytest.approx(expit(rare_logit), abs=0.01)


@pytest.mark.parametrize("shared_weight", [0, 0.05])
@pytest.mark.parametrize("informed_count", [40, 48])
def test_sites_that_never_saw_a_finding_do_not_outvote_those_that_know_it(
    rng, informed_count, shared_weight
):
    """The quorum is 46. With a `shared_weight`, the flat scores also follow the true ranking."""
    truth = rng.normal(np.where(rng.random(4000) < 0.1, 2, -4))
    flat_logits = rng.normal(-8 + shared_weight * truth, 0.1)
    informed_votes = expit(rng.normal(truth, 0.5, (informed_count, 4000)))
    flat_votes = expit(rng.normal(flat_logits, 0.05, (100 - informed_count, 4000)))

    for labels in combine_rounds([np.vstack([informed_votes, flat_votes])] * 3):
        assert (np.isfinite(labels) == (informed_count >= 46)).all()
        assert find_wrong_labels(labels, informed_votes).sum() == 0


@pytest.mark.parametrize("unscored_share", [0.1, 0.3])
def test_images_without_a_vote_change_no_provisional_label(rng, unscored_share):
    is_positive = rng.random(4000) < 0.1
    votes = expit(rng.normal(rng.normal(np.where(is_positive, 2, -4)), 0.5, (100, 4000)))
    votes[35:] = votes[:, rng.random(4000) < unscored_share] = np.nan

    for labels in combine_rounds([votes] * 3, include_provisional=True):
        assert np.nanmedian(labels[is_positive]) == pytest.approx(expit(2), abs=0.04)
