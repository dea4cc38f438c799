"""What docs/privacy.md says that the teachers reveal, or that its bounds omit.

journal/limits-of-the-rule.md has the measured values and the failed remedies.
"""

import copy
from bisect import bisect_left
from functools import cache

import numpy as np
import pytest
from scipy.special import expit, logit

from petrel.aggregation import Aggregator, choose_network_settings
from petrel.protocol.votes import list_range_images, list_range_indices
from tests.aggregation.synthetic_votes import SECRET
from tests.aggregation.test_raw_predictions import list_unsampled_images
from tests.protocol.test_votes import quantize_scores


def generate_votes(site_count, image_count):
    """Return probabilities [site, image, 1]."""
    rng = np.random.default_rng(0)
    signal = rng.normal(-4, 1.5, (image_count, 1))
    return expit(rng.normal(signal, 0.7, (site_count, image_count, 1)))


@pytest.mark.parametrize("site_count", [12, pytest.param(40, marks=pytest.mark.slow)])
def test_departure_from_a_small_network_reveals_at_most_the_documented_share(site_count):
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
    assert max_r_squared <= 0.7


def measure_alternation_leak(group_size, is_absent):
    """Return the R^2 of site 0's model in the changes of the labels over 48 versions of 40 sites.

    If `is_absent`, site 0 misses every second block of 4 rounds, which the reader knows. Otherwise
    the reader takes the first principal component. The first `group_size` sites share an error.
    """
    rng = np.random.default_rng(0)
    signal, features = rng.normal(-2, 1.5, 8000), rng.normal(size=(8000, 64))
    deviations = rng.normal(0, 0.7 / 8, (40, 64))
    deviations[1:group_size] = deviations[0] + 0.4 * deviations[1:group_size]
    uploads = list(enumerate(expit(signal + deviations @ features.T)[..., None]))
    aggregator = Aggregator(40, 8000, 1, settings=choose_network_settings(40), secret=SECRET)
    absences = np.arange(48) // 4 % 2 * is_absent
    labels = [aggregator.combine_round(dict(uploads[start:]))[:, 0] for start in absences]
    models = np.linalg.lstsq(features, logit(np.array(labels, float)).T)[0].T
    models -= models.mean(axis=0)
    estimate = np.roll(absences, 1) @ models if is_absent else np.linalg.svd(models)[2][0]
    return np.corrcoef(estimate, deviations[0])[0, 1] ** 2


def test_regular_absences_reveal_at_most_the_documented_share():
    assert measure_alternation_leak(1, is_absent=True) <= 0.7


def test_teachers_reveal_the_error_that_a_correlated_group_shares():
    assert measure_alternation_leak(10, is_absent=False) > 0.15


def test_bounds_must_omit_the_pool_because_one_score_changes_a_noiseless_statistic():
    votes, statistics = generate_votes(100, 2000), set()
    for probability in (0.0001, 0.99):
        votes[0, 1] = probability
        aggregator = Aggregator(100, 2000, 1, secret=SECRET)
        aggregator.combine_round(dict(enumerate(votes)))
        statistics.add(aggregator.statistics.sites[["gain", "offset"]][0].item())

    assert len(statistics) == 2


def test_bounds_must_omit_an_extreme_score_on_a_range_image_because_it_changes_other_votes():
    scores, decoded_votes = generate_votes(1, 2048).ravel(), []
    for probability in (0.02, 0.99):
        scores[list_range_indices(2048)[0]] = probability
        decoded_votes.append(quantize_scores(scores)[0])

    changed_vote_count = np.sum(decoded_votes[0] != decoded_votes[1])
    assert changed_vote_count > 1


def test_one_score_outside_the_pool_can_decide_which_sites_are_limited():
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

    assert count_limited_sites(score_count) > count_limited_sites(score_count - 1)


def test_withheld_labels_reveal_to_colluders_where_a_site_abstained():
    """Site 0 alone knows the probed images, on which `min_contributors` - 1 colluders vote."""
    votes, aggregator = generate_votes(200, 4000), Aggregator(200, 4000, 1, secret=SECRET)
    has_abstained = np.random.default_rng(1).random(200) < 0.5
    votes[aggregator.settings.min_contributors :, :200] = np.nan
    votes[0, np.flatnonzero(has_abstained)] = np.nan

    labels = aggregator.combine_round(dict(enumerate(votes)), include_provisional=True)

    guess_accuracy = np.mean(np.isnan(labels[:200, 0]) == has_abstained)
    assert guess_accuracy == 1
