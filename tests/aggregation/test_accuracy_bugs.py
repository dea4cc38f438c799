"""Open bugs: the teacher is inaccurate although at most 15% of the sites are faulty.

test_accuracy_limits.py keeps the errors from growing. journal/limits-of-the-rule.md has the
measured values and the failed remedies.
"""

import numpy as np
import pytest
from accuracy_suite.attacks import ATTACKS
from accuracy_suite.baselines import compute_baselines
from accuracy_suite.rules import create_petrel
from accuracy_suite.trials import Scenario, Trial
from scipy.special import expit, logit

from petrel.aggregation import Aggregator
from tests.aggregation.synthetic_votes import SECRET
from tests.aggregation.test_accuracy_limits import (
    MAX_LEVEL_ERROR,
    combine_logits,
    compute_divergence,
    measure_closed_loop,
)
from tests.aggregation.test_raw_predictions import combine_rounds, list_unsampled_images
from tests.aggregation.vote_histories import find_wrong_labels
from tests.expected_failures import expect_failure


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
@expect_failure("colluders who tilt the labels look like honest sites with another model")
def test_teacher_ignores_a_feature_that_only_colluders_use():
    slope = measure_closed_loop("tilt/0.5", "feature_0_slope", site_count=100, round_count=60)

    assert slope <= 0.1


@pytest.mark.slow
@expect_failure("the guard on uncalibrated votes lowers positives whose votes scatter")
def test_quiet_attack_lowers_the_average_precision_by_at_most_0_14(monkeypatch, tmp_path):
    monkeypatch.setattr("accuracy_suite.cache.CACHE_DIRECTORY", tmp_path)
    skill_trial = Trial(Scenario("skill", 606, finding_count=5))
    oracle = compute_baselines(skill_trial.votes, skill_trial.is_informed)["mean"]

    teacher = create_petrel(skill_trial, {}, 0)(skill_trial.apply_attack(ATTACKS["quiet/halves"]))

    expected, actual = map(skill_trial.population.evaluate_teacher, (oracle, teacher.trusted))
    precision_gap = np.mean(expected.average_precision - actual.average_precision)
    assert precision_gap <= 0.14


@expect_failure("an attack on few images gets a step before its scan, and precise sites hide it")
@pytest.mark.parametrize("deviation", [0.7, 0.05])
def test_attack_on_few_images_never_moves_their_labels_further_than_a_median(deviation):
    """The rule's noise would exceed the shifts, so it is off."""
    rng, targets = np.random.default_rng(0), list_unsampled_images(8000)[:40]
    clean = rng.normal(rng.normal(-4, 1.5, 8000), deviation, (200, 8000))
    attacked = clean.copy()
    attacked[:30, targets] += 4
    settings = {"noise_sigma_logits": 1e-6}
    control, aggregator = (
        Aggregator(200, 8000, 1, settings=settings, secret=SECRET) for _ in range(2)
    )

    shifts = [
        (combine_logits(aggregator, logits) - combine_logits(control, clean))[targets].mean()
        for logits in [clean] * 4 + [attacked] * 4
    ]

    median_shift = (np.median(attacked, axis=0) - np.median(clean, axis=0))[targets].mean()
    assert max(shifts) / median_shift <= 1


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


@expect_failure("screening reads only the pool, where all are constant")
def test_rare_finding_is_published_if_the_pool_has_no_positive():
    votes = np.zeros((100, 8000))
    votes[:, list_unsampled_images(8000)[:4]] = 0.99

    [labels] = combine_rounds([votes])

    assert np.isfinite(labels).all()


@expect_failure("the noise delays some labels in the narrow window of a flat finding")
def test_all_changed_labels_of_a_flat_finding_follow_their_votes_within_18_rounds():
    rng, targets = np.random.default_rng(0), list_unsampled_images(8000)[::300]
    for _ in range(8):
        after = rng.normal(rng.normal(-7, 0.05, 8000), 0.025, (60, 8000))
        before = after.copy()
        before[:, targets] = 0

        *_, labels = combine_rounds([expit(before)] * 3 + [expit(after)] * 18)

        assert find_wrong_labels(labels, expit(after)).sum() == 0
