"""Open bugs: teachers reveal what a single site said, or no bound excludes that.

test_privacy_limits.py keeps the leaks from growing. journal/limits-of-the-rule.md has the measured
values and the failed remedies.
"""

import copy
from bisect import bisect_left
from functools import cache

import numpy as np
import pytest
from scipy.special import expit, logit

from petrel.aggregation import AggregationSettings, Aggregator, choose_network_settings
from petrel.protocol.accounting import build_privacy_report, project_privacy
from petrel.protocol.votes import list_range_images, list_range_indices
from tests.aggregation.synthetic_votes import SECRET
from tests.aggregation.test_raw_predictions import list_unsampled_images
from tests.expected_failures import expect_failure
from tests.privacy.test_privacy_limits import generate_votes, measure_alternation_leak
from tests.protocol.test_votes import quantize_scores


@expect_failure("many images average the noise away, and the secret weights do not hide every site")
@pytest.mark.parametrize("site_count", [12, pytest.param(40, marks=pytest.mark.slow)])
def test_no_departure_reveals_the_model_of_the_site(site_count):
    """The reader regresses the change of the labels on the images' features."""
    rng = np.random.default_rng(0)
    signal, features = rng.normal(-2, 1.5, 20_000), rng.normal(size=(20_000, 128))
    deviations = rng.normal(0, 0.7 / 128**0.5, (site_count, 128))
    deviations -= deviations.mean(axis=0)
    votes = expit(signal + deviations @ features.T)[..., None]
    settings = choose_network_settings(site_count)
    aggregator = Aggregator(site_count, 20_000, 1, settings=settings, secret=SECRET)

    def publish_versions(aggregator, departed_index=None):
        uploads = {index: row for index, row in enumerate(votes) if index != departed_index}
        *_, labels = (aggregator.combine_round(uploads) for _ in range(8))
        return logit(labels[:, 0].astype(float))

    before = publish_versions(aggregator)
    changes = [before - publish_versions(copy.deepcopy(aggregator), index) for index in range(12)]
    estimates = np.linalg.lstsq(features, np.transpose(changes))[0].T

    max_r_squared = np.corrcoef(estimates, deviations[:12]).diagonal(12).max() ** 2
    assert max_r_squared <= 0.15


@expect_failure("a reader averages the secret weights away over repeated absences")
def test_regular_absences_do_not_reveal_the_model_of_the_site():
    assert measure_alternation_leak(1, is_absent=True) <= 0.15


@expect_failure("a correlated group's weight changes between rounds, along its shared error")
def test_teachers_do_not_reveal_the_error_that_a_correlated_group_shares():
    assert measure_alternation_leak(10, is_absent=False) <= 0.15


@expect_failure("the noise that keeps labels accurate bounds no loss for few sites or many rounds")
@pytest.mark.parametrize(("site_count", "version_count"), [(12, 1), (600, 8760)])
def test_every_score_has_an_epsilon_of_at_most_10(site_count, version_count):
    settings = AggregationSettings(**choose_network_settings(site_count))

    report = build_privacy_report(project_privacy(settings, version_count))

    epsilon = max(tier.cumulative_epsilon for tier in report.tiers)
    assert epsilon <= 10


@expect_failure("the site statistics read the secret pool without noise")
def test_one_score_in_the_pool_changes_no_noiseless_statistic():
    votes, statistics = generate_votes(100, 2000), set()
    for probability in (0.0001, 0.99):
        votes[0, 1] = probability
        aggregator = Aggregator(100, 2000, 1, secret=SECRET)
        aggregator.combine_round(dict(enumerate(votes)))
        statistics.add(aggregator.statistics.sites[["gain", "offset"]][0].item())

    assert len(statistics) == 1


@expect_failure("an extreme score on a range image sets the rounding of its whole block")
def test_one_score_on_a_range_image_changes_one_vote():
    scores, decoded_votes = generate_votes(1, 2048).ravel(), []
    for probability in (0.02, 0.99):
        scores[list_range_indices(2048)[0]] = probability
        decoded_votes.append(quantize_scores(scores)[0])

    changed_vote_count = np.sum(decoded_votes[0] != decoded_votes[1])
    assert changed_vote_count == 1


@expect_failure("the collusion scan reads all images without noise")
def test_one_score_outside_the_pool_does_not_decide_which_sites_are_limited():
    """A bisection finds the score of a growing attack at which the scan first limits sites."""
    clean, targets = generate_votes(100, 4000), list_unsampled_images(4000)
    targets = np.setdiff1d(targets, list_range_images(4000, 1))[:40]

    @cache
    def count_limited_sites(score_count):
        votes, (rows, site_indices) = clean.copy(), np.divmod(np.arange(score_count), 15)
        votes[site_indices, targets[rows]] = 0.9
        aggregator = Aggregator(100, 4000, 1, secret=SECRET)
        aggregator.combine_round(dict(enumerate(votes)))
        return len(aggregator.excluded_until)

    score_count = bisect_left(range(15 * 40), 1, lo=1, key=count_limited_sites)

    assert count_limited_sites(score_count) == count_limited_sites(score_count - 1)


@expect_failure("a label is withheld by its exact vote count")
def test_withheld_labels_do_not_reveal_where_a_site_abstained():
    """Site 0 alone knows the probed images, on which `min_contributors` - 1 colluders vote."""
    votes, aggregator = generate_votes(200, 4000), Aggregator(200, 4000, 1, secret=SECRET)
    has_abstained = np.random.default_rng(1).random(200) < 0.5
    votes[aggregator.settings.min_contributors :, :200] = np.nan
    votes[0, np.flatnonzero(has_abstained)] = np.nan

    labels = aggregator.combine_round(dict(enumerate(votes)), include_provisional=True)

    guess_accuracy = np.mean(np.isnan(labels[:200, 0]) == has_abstained)
    assert guess_accuracy <= 0.75
