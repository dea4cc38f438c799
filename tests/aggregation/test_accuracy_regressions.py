"""Open bugs: release 0.3.0 passes these tests, and the current rule does not.

journal/bug-guard-lowers-precision.md and journal/bug-equal-biased-groups.md have the attempts.
"""

import numpy as np
import pytest
from accuracy_suite.attacks import ATTACKS
from accuracy_suite.baselines import compute_baselines
from accuracy_suite.rules import create_petrel
from accuracy_suite.trials import Scenario, Trial
from scipy.special import expit

from petrel.aggregation import Aggregator
from tests.aggregation.synthetic_votes import SECRET
from tests.expected_failures import expect_failure


@pytest.fixture
def skill_trial(monkeypatch, tmp_path):
    monkeypatch.setattr("accuracy_suite.cache.CACHE_DIRECTORY", tmp_path)
    return Trial(Scenario("skill", 606, finding_count=5))


@pytest.mark.slow
@expect_failure("the guard on uncalibrated votes lowers positives whose votes scatter")
def test_quiet_attack_lowers_the_average_precision_by_at_most_0_14(skill_trial):
    oracle = compute_baselines(skill_trial.votes, skill_trial.is_informed)["mean"]

    teacher = create_petrel(skill_trial, {}, 0)(skill_trial.apply_attack(ATTACKS["quiet/halves"]))

    expected, actual = map(skill_trial.population.evaluate_teacher, (oracle, teacher.trusted))
    precision_gap = np.mean(expected.average_precision - actual.average_precision)
    assert precision_gap <= 0.14


@pytest.mark.slow
def test_honest_sites_of_a_small_roster_get_95_percent_of_the_positives_trusted(skill_trial):
    _, truth = skill_trial.population.proxy_set
    combine_votes = create_petrel(skill_trial, {}, 0)

    *_, teacher = (combine_votes(skill_trial.apply_attack(ATTACKS["none"])) for _ in range(6))

    withheld_share = np.average(np.isnan(teacher.trusted), axis=0, weights=truth).max()
    assert withheld_share <= 0.05


@expect_failure("the median of the sites' biases is the bias of one group")
def test_equal_groups_with_opposite_biases_give_the_unbiased_label():
    rng, is_target = np.random.default_rng(0), np.arange(4000) % 20 == 0
    logits = rng.normal(np.where(is_target, -1, rng.normal(-6, 1, 4000)), 1.5, (100, 4000))
    logits += np.resize([2, -2], (100, 1))
    aggregator = Aggregator(100, 4000, 1, secret=SECRET)

    labels = aggregator.combine_round(dict(enumerate(expit(logits)[..., None])))

    assert float(np.median(labels[is_target])) == pytest.approx(expit(-1), abs=0.15)
