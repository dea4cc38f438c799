import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from accuracy_suite import cache
from accuracy_suite.attacks import ATTACKS
from accuracy_suite.baselines import compute_baselines
from accuracy_suite.goals import GOALS
from accuracy_suite.runs import compute_shift
from accuracy_suite.trials import Scenario, Trial
from scipy.special import expit
from scipy.stats import trim_mean

from petrel.protocol.codes import NAN_CODE, decode_codes

SCENARIO = Scenario("skill", 0, 40, 2000, 2, min_known_fraction=0.25)


@pytest.fixture(scope="module")
def trial(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cache, "CACHE_DIRECTORY", tmp_path_factory.mktemp("cache"))
        yield Trial(SCENARIO, has_rosters=False)


def test_every_attack_changes_the_votes_of_bad_sites_only(trial):
    is_bad, teacher = trial.population.is_bad, trial.population.proxy_set[1]
    for name, attack in ATTACKS.items():
        votes = trial.apply_attack(attack, 7, teacher)

        assert (votes[~is_bad] == trial.votes[~is_bad]).all(), name
        assert (votes[is_bad] != trial.votes[is_bad]).any() == (name != "none"), name


@pytest.mark.parametrize(
    ("name", "expected_counts"),
    [
        ("concentrated/extreme", [0, 6, 6, 6]),
        ("concentrated/on-off", [0, 6, 0, 6]),
        ("concentrated/members", [0, 2, 2, 2]),
    ],
)
def test_schedule_selects_the_rounds_and_sites_that_push_the_targets(trial, name, expected_counts):
    idle, *rounds = (trial.apply_attack(ATTACKS[name], number)[:, 0] for number in range(1, 6))

    assert [(votes != idle).any(axis=1).sum() for votes in rounds] == expected_counts
    targets = ATTACKS[name].select_targets(trial.build_contexts()[0])
    assert set(np.flatnonzero((rounds[1] != idle).any(axis=0))) == set(targets)


def test_sites_of_the_skill_population_are_calibrated_and_differ_in_skill():
    population = Scenario("skill", 0, 30, 2000, 1).create_population()
    features, truth = population.proxy_set
    predictions = [population.train_site(i).predict_probabilities(features) for i in range(30)]

    slopes = [np.polyfit(column[:, 0], truth[:, 0], 1)[0] for column in predictions]
    aurocs = [population.evaluate_teacher(column).auroc[0] for column in predictions]

    assert np.median(slopes) == pytest.approx(1, abs=0.1)
    assert np.ptp(aurocs) > 0.2


def test_baselines_equal_scipy_and_ignore_abstentions_and_other_sites():
    votes = np.random.default_rng(0).integers(NAN_CODE, size=(23, 1, 700), dtype=np.uint8)
    votes[20:22] = NAN_CODE

    teachers = compute_baselines(votes, np.arange(23)[:, None] < 22)

    values = decode_codes(votes[:20]).astype(float)
    np.testing.assert_allclose(teachers["mean"].T, values.mean(axis=0), 1e-5)
    np.testing.assert_allclose(teachers["median"].T, np.median(values, axis=0), 1e-5)
    np.testing.assert_allclose(teachers["trimmed mean"].T, trim_mean(values, 0.15), 1e-5)


def test_shift_is_relative_to_the_other_cells_and_skips_withheld_ones():
    attacked = expit(np.array([-0.6, np.nan, -0.1, -0.1]))

    shift = compute_shift(attacked, np.full(4, 0.5), np.full(4, -1), np.array([0, 1]))

    assert shift == pytest.approx(0.5)


def test_command_reports_every_goal(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    script = Path(__file__).parents[2] / "benchmarks" / "accuracy.py"
    options = "open-loop --population skill --sites 60 --images 1000 --findings 1 --processes 1"
    options += " --attack extreme/rank --attack concentrated/2%"

    output = subprocess.check_output([sys.executable, script, *options.split()], text=True)

    assert all(goal.title in output for goal in GOALS)
    assert "nan" not in output
