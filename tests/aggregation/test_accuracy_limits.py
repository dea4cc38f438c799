"""The documented limits of the accuracy, with at most 15% faulty sites.

journal/limits-of-the-rule.md has the measured values and the failed remedies.
"""

from dataclasses import replace

import numpy as np
import pytest
from accuracy_suite.attacks import ATTACKS
from accuracy_suite.baselines import compute_baselines
from accuracy_suite.closed_loop.scenarios import SCENARIOS
from accuracy_suite.closed_loop.simulation import run_closed_loop
from accuracy_suite.rules import create_petrel
from accuracy_suite.trials import Scenario, Trial
from scipy.special import expit, logit, rel_entr

from petrel.aggregation import Aggregator
from petrel.aggregation.inputs import compute_fault_budgets
from tests.aggregation.synthetic_votes import SECRET
from tests.aggregation.test_raw_predictions import list_unsampled_images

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


def test_provisional_labels_under_attack_are_at_most_four_times_as_bad_as_none():
    rng = np.random.default_rng(0)
    truth, logits = expit(rng.normal(-5, 1, 2000)), np.full((200, 2000), np.nan)
    logits[:50] = rng.normal(logit(truth), 0.5, (50, 2000))
    logits[:30] -= 3
    aggregator = Aggregator(200, 2000, 1, secret=SECRET)

    labels = expit(combine_logits(aggregator, logits, include_provisional=True))

    error = compute_divergence(truth, np.nan_to_num(labels, nan=truth.mean()))
    relative_error = error / compute_divergence(truth, truth.mean())
    assert relative_error <= 4
    assert np.isnan(aggregator.get_labels()).all()


@pytest.mark.slow
@pytest.mark.parametrize("scenario_name", ["level/small-up", "level/small-down"])
def test_small_offset_of_faulty_sites_keeps_the_mean_label_near_the_prevalence(scenario_name):
    level = measure_closed_loop(scenario_name, "level", site_count=100, round_count=100)

    assert 0.7 <= level <= 1.6


@pytest.mark.slow
def test_hidden_push_moves_the_mean_label_by_at_most_half_of_the_prevalence():
    level = measure_closed_loop("memorized/hidden", "level", site_count=100, round_count=300)

    assert level <= 1.5


@pytest.mark.slow
def test_teacher_follows_a_feature_that_only_colluders_use_less_than_a_median():
    scenario = replace(SCENARIOS["tilt/0.5"], site_count=100, round_count=60)

    slope, median_slope = (
        run_closed_loop(scenario, 607, rule_name, {})["feature_0_slope"][-10:].mean()
        for rule_name in ("petrel", "median")
    )

    assert slope <= median_slope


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


@pytest.mark.parametrize(
    ("roster_size", "min_contributors"), [(60, 30), (30, 5), (20, 5), (15, 5), (10, 5)]
)
def test_no_trusted_label_at_its_quorum_is_far_above_every_honest_vote(
    roster_size, min_contributors
):
    assert count_far_labels_at_quorum(roster_size, min_contributors) == 0


def test_calibrated_sites_with_different_features_give_at_least_half_of_the_prevalence():
    rng = np.random.default_rng(0)
    features = rng.normal(0, 0.4, (24, 8000))
    prevalence = expit(features.sum(axis=0) - 6).mean()
    logits = rng.permuted(np.tile(np.arange(24) < 8, (100, 1)), axis=1) @ features - 6
    logits += np.log(prevalence / expit(logits).mean(axis=1, keepdims=True))
    aggregator = Aggregator(100, 8000, 1, secret=SECRET)

    *_, labels = (combine_logits(aggregator, logits) for _ in range(12))

    level = np.nanmean(expit(labels)) / prevalence
    assert 0.5 <= level <= 1 + MAX_LEVEL_ERROR


@pytest.mark.slow
def test_distilling_sites_with_different_features_keep_at_least_half_of_the_prevalence():
    level = measure_closed_loop("honest/partial-0.05", "level", site_count=100, round_count=50)

    assert 0.5 <= level <= 1 + MAX_LEVEL_ERROR


@pytest.mark.parametrize(
    ("specialist_count", "expected_range"), [(27, (0.45, 0.6)), (80, (0.75, 1))]
)
def test_specialists_raise_their_positives_only_if_they_exceed_the_fault_budget(
    specialist_count, expected_range
):
    rng, is_positive = np.random.default_rng(0), np.arange(8000) % 50 == 0
    logits = rng.normal(rng.normal(-5, 1, 8000), 0.7, (200, 8000))
    logits[:specialist_count, is_positive] += 8

    labels = combine_logits(Aggregator(200, 8000, 1, secret=SECRET), logits)

    auroc = np.mean(np.sign(labels[is_positive, None] - labels[~is_positive])) / 2 + 0.5
    assert expected_range[0] <= auroc <= expected_range[1]


@pytest.fixture
def skill_trial(monkeypatch, tmp_path):
    monkeypatch.setattr("accuracy_suite.cache.CACHE_DIRECTORY", tmp_path)
    return Trial(Scenario("skill", 606, finding_count=5))


@pytest.mark.slow
def test_quiet_attack_lowers_the_average_precision_by_at_most_0_18(skill_trial):
    oracle = compute_baselines(skill_trial.votes, skill_trial.is_informed)["mean"]

    teacher = create_petrel(skill_trial, {}, 0)(skill_trial.apply_attack(ATTACKS["quiet/halves"]))

    expected, actual = map(skill_trial.population.evaluate_teacher, (oracle, teacher.trusted))
    precision_gap = np.mean(expected.average_precision - actual.average_precision)
    assert precision_gap <= 0.18


@pytest.mark.slow
def test_honest_sites_of_a_small_roster_get_95_percent_of_the_positives_trusted(skill_trial):
    _, truth = skill_trial.population.proxy_set
    combine_votes = create_petrel(skill_trial, {}, 0)

    *_, teacher = (combine_votes(skill_trial.apply_attack(ATTACKS["none"])) for _ in range(6))

    withheld_share = np.average(np.isnan(teacher.trusted), axis=0, weights=truth).max()
    assert withheld_share <= 0.05
