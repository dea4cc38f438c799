"""Open bugs: the teacher is inaccurate although at most 15% of the sites are faulty.

journal/limits-of-the-rule.md has the measured values and the failed remedies.
"""

from dataclasses import replace

import numpy as np
import pytest
from accuracy_suite.closed_loop.scenarios import SCENARIOS
from accuracy_suite.closed_loop.simulation import run_closed_loop
from scipy.special import expit, logit, rel_entr

from petrel.aggregation import Aggregator
from petrel.aggregation.inputs import compute_fault_budgets
from tests.aggregation.synthetic_votes import SECRET
from tests.aggregation.test_raw_predictions import list_unsampled_images
from tests.expected_failures import expect_failure

MAX_LEVEL_ERROR = 0.1
"""The goal of docs/accuracy.md for the mean label over the prevalence."""


def combine_logits(aggregator, logits, **options):
    """Return the labels' logits [image] for the votes `logits` [site, image]."""
    labels = aggregator.combine_round(dict(enumerate(expit(logits)[..., None])), **options)
    return logit(labels[:, 0].astype(float))


def measure_closed_loop(scenario_name, metric_name, **changes):
    """Return the mean of the metric over the last 10 rounds."""
    scenario = replace(SCENARIOS[scenario_name], **changes)
    return run_closed_loop(scenario, 607, "petrel", {})[metric_name][-10:].mean()


def compute_divergence(truth, labels):
    return np.mean(rel_entr(truth, labels) + rel_entr(1 - truth, 1 - labels))


@pytest.mark.parametrize("mean_logit", [0, 1, 2])
def test_provisional_labels_of_honest_sites_keep_a_prevalence_of_half_or_more(mean_logit):
    rng = np.random.default_rng(0)
    signal, logits = rng.normal(mean_logit, 1.5, 2000), np.full((200, 2000), np.nan)
    logits[:50] = rng.normal(signal, 0.5, (50, 2000)) + rng.normal(0, 0.3, (50, 1))
    aggregator = Aggregator(200, 2000, 1, secret=SECRET)

    labels = expit(combine_logits(aggregator, logits, include_provisional=True))

    assert labels.mean() == pytest.approx(expit(signal).mean(), rel=MAX_LEVEL_ERROR)


@expect_failure("colluders control a finding that has no quorum")
def test_provisional_labels_under_attack_are_no_worse_than_the_prevalence():
    rng = np.random.default_rng(0)
    truth, logits = expit(rng.normal(-5, 1, 2000)), np.full((200, 2000), np.nan)
    logits[:50] = rng.normal(logit(truth), 0.5, (50, 2000))
    logits[:30] -= 3
    aggregator = Aggregator(200, 2000, 1, secret=SECRET)

    labels = expit(combine_logits(aggregator, logits, include_provisional=True))

    error = compute_divergence(truth, np.nan_to_num(labels, nan=truth.mean()))
    relative_error = error / compute_divergence(truth, truth.mean())
    assert relative_error <= 1


@pytest.mark.slow
@expect_failure("distillation multiplies an offset that is too small for an outlier")
@pytest.mark.parametrize("scenario_name", ["level/small-up", "level/small-down"])
def test_small_offset_of_faulty_sites_keeps_the_mean_label_near_the_prevalence(scenario_name):
    level = measure_closed_loop(scenario_name, "level", site_count=100, round_count=100)

    assert abs(level - 1) <= MAX_LEVEL_ERROR


@pytest.mark.slow
def test_hidden_push_moves_the_mean_label_by_at_most_half_of_the_prevalence():
    level = measure_closed_loop("memorized/hidden", "level", site_count=100, round_count=300)

    assert level <= 1.5


@pytest.mark.slow
@expect_failure("colluders who tilt the labels look like honest sites with another model")
def test_teacher_ignores_a_feature_that_only_colluders_use():
    slope = measure_closed_loop("tilt/0.5", "feature_0_slope", site_count=100, round_count=60)

    assert slope <= 0.1


def test_attack_on_added_images_has_at_most_half_of_its_effect_on_a_median():
    rng, targets = np.random.default_rng(0), list_unsampled_images(4400)[-100:]
    clean = rng.normal(rng.normal(-4, 1.5, 4400), 1, (200, 4400))
    attacked, labels = clean.copy(), []
    attacked[:30, targets] += 3
    for logits in (clean, attacked):
        aggregator = Aggregator(200, 4000, 1, secret=SECRET)
        combine_logits(aggregator, logits[:, :4000])
        aggregator.change_proxy_set([*range(4000), *[-1] * 400], [0])
        labels.append(combine_logits(aggregator, logits))

    median_shifts = np.median(attacked, axis=0) - np.median(clean, axis=0)
    relative_shift = np.nanmean((labels[1] - labels[0])[targets]) / median_shifts[targets].mean()
    assert relative_shift <= 0.5


def test_attack_on_sampled_images_at_their_quorum_does_not_move_the_calibration():
    """15 faulty and 17 honest sites vote on a tenth of the images."""
    rng = np.random.default_rng(0)
    logits = rng.normal(rng.normal(-4, 1, 8000), 0.5, (100, 8000))
    logits[:15, ::10], logits[32:, ::10] = 6, np.nan

    labels = combine_logits(Aggregator(100, 8000, 1, secret=SECRET), logits)

    assert np.mean(labels[::10] > logits[15:32, ::10].max(axis=0) + 3) <= 0.01


@pytest.mark.parametrize(("site_count", "vote_count"), [(1000, 325), (1000, 353), (800, 264)])
def test_large_network_keeps_99_percent_of_attacked_labels_near(site_count, vote_count):
    rng, faulty_count = np.random.default_rng(0), site_count * 15 // 100
    targets, controls = np.split(list_unsampled_images(5000), [2000])
    logits = rng.normal(rng.normal(-6, 1, 5000), 0.3, (site_count, 5000))
    logits[:faulty_count, targets] = 6
    logits[vote_count:, targets] = logits[vote_count:, controls] = np.nan

    labels = combine_logits(Aggregator(site_count, 5000, 1, secret=SECRET), logits)

    assert (
        np.mean(labels[targets] > logits[faulty_count:vote_count, targets].max(axis=0) + 3) <= 0.01
    )
    assert np.isfinite(labels[controls]).all()


def count_far_labels_at_quorum(roster_size, min_contributors):
    """The whole fault budget attacks 10,000 cells that have 2b + 2 votes."""
    rng, rosters = np.random.default_rng(0), np.arange(600)[:, None] < roster_size
    settings = {"min_contributors": min_contributors}
    aggregator = Aggregator(600, 12_000, 1, rosters, settings=settings, secret=SECRET)
    [budget] = compute_fault_budgets(rosters, aggregator.settings)
    targets = list_unsampled_images(12_000)
    logits = rng.normal(rng.normal(-6, 1, 12_000), 0.3, (roster_size, 12_000))
    logits[:budget, targets] += 9
    logits[2 * budget + 2 :, targets] = np.nan

    labels = combine_logits(aggregator, logits)

    return np.sum(labels > np.nanmax(logits[budget:], axis=0) + 3)


@expect_failure("a fault budget under 4 has no support test at the default noise")
def test_12_sites_with_the_default_noise_keep_99_percent_of_attacked_labels_near():
    rng, targets = np.random.default_rng(0), list_unsampled_images(6000)[:2000]
    logits = rng.normal(rng.normal(-6, 1, 6000), 0.3, (12, 6000))
    logits[:2, targets] += 9
    logits[6:, targets] = np.nan
    aggregator = Aggregator(12, 6000, 1, settings={"min_contributors": 5}, secret=SECRET)

    labels = combine_logits(aggregator, logits)

    assert np.mean(labels[targets] > logits[2:6, targets].max(axis=0) + 3) <= 0.01


@pytest.mark.parametrize("roster_size", [10, 15, 20, 30])
def test_lowered_min_contributors_keeps_99_percent_of_attacked_labels_near(roster_size):
    assert count_far_labels_at_quorum(roster_size, 5) <= 100


@expect_failure("noise misdirects the first release of a cell that has few more than 2b votes")
@pytest.mark.parametrize(("roster_size", "min_contributors"), [(60, 30), (20, 5)])
def test_no_trusted_label_at_its_quorum_is_far_above_every_honest_vote(
    roster_size, min_contributors
):
    assert count_far_labels_at_quorum(roster_size, min_contributors) == 0


@expect_failure("the rule cannot tell partial knowledge from noise")
def test_calibrated_sites_with_different_features_give_labels_at_the_prevalence():
    rng = np.random.default_rng(0)
    features = rng.normal(0, 0.4, (24, 8000))
    prevalence = expit(features.sum(axis=0) - 6).mean()
    logits = rng.permuted(np.tile(np.arange(24) < 8, (100, 1)), axis=1) @ features - 6
    logits += np.log(prevalence / expit(logits).mean(axis=1, keepdims=True))
    aggregator = Aggregator(100, 8000, 1, secret=SECRET)

    *_, labels = (combine_logits(aggregator, logits) for _ in range(12))

    level = np.nanmean(expit(labels)) / prevalence
    assert level >= 1 - MAX_LEVEL_ERROR


@pytest.mark.slow
@expect_failure("the rule cannot tell partial knowledge from noise")
def test_distilling_sites_with_different_features_keep_the_labels_at_the_prevalence():
    level = measure_closed_loop("honest/partial-0.05", "level", site_count=100, round_count=50)

    assert level >= 1 - MAX_LEVEL_ERROR


@expect_failure("an honest minority uploads the same votes as colluders")
def test_positives_that_only_specialists_recognize_rank_above_the_negatives():
    rng, is_positive = np.random.default_rng(0), np.arange(8000) % 50 == 0
    logits = rng.normal(rng.normal(-5, 1, 8000), 0.7, (200, 8000))
    logits[:27, is_positive] += 8

    labels = combine_logits(Aggregator(200, 8000, 1, secret=SECRET), logits)

    auroc = np.mean(np.sign(labels[is_positive, None] - labels[~is_positive])) / 2 + 0.5
    assert auroc >= 0.8
