"""An alert names the version with which its change began."""

import math
from types import SimpleNamespace

import numpy as np
import pytest
from scipy.signal import lfilter

from petrel.protocol.operator.history import FindingSummary, TeacherAlert
from petrel.server.history.onsets import find_onset_version


def estimate_onset(kind, field, values, retracted=(), is_baseline_accepted=False):
    versions = [
        SimpleNamespace(
            version=number,
            baseline_version=-1 if is_baseline_accepted and not number else 0,
            is_retracted=number in retracted,
            findings=[FindingSummary("Mass", 1, 0, auroc=0.9, **{field: value})],
        )
        for number, value in enumerate(values)
    ]
    return find_onset_version(TeacherAlert(kind, "Mass", len(values) - 1, ""), versions)


@pytest.mark.parametrize(("healthy_count", "changed_count"), [(30, 1), (30, 8), (5, 8), (500, 100)])
@pytest.mark.parametrize("figure", ["drift", "odds_drift", "auroc_change"])
def test_retraction_from_the_onset_undoes_the_change_and_keeps_most_other_versions(
    figure, healthy_count, changed_count
):
    shares = np.r_[np.zeros(healthy_count), np.arange(1, changed_count + 1) / changed_count]
    onsets = []
    for seed in range(50):
        noise = np.random.default_rng(seed).normal(0, 0.005, len(shares))
        learning = np.sqrt(np.arange(len(shares)) / len(shares))
        kind, values = {
            "drift": ("drift", 0.2 * (shares**2 + 0.1 * learning) * (1 + 10 * noise)),
            "odds_drift": ("drift", np.exp(math.log(11) * (shares + np.abs(noise)))),
            "auroc_change": (
                "falling_score",
                np.diff(0.06 * (learning / 5 - shares**2 + noise), prepend=0),
            ),
        }[figure]
        onsets.append(estimate_onset(kind, figure, values.tolist()))
    assert shares[max(onsets) - 1] ** 2 < 0.1
    assert np.median(onsets) >= 0.9 * healthy_count


def test_change_since_the_baseline_begins_with_its_successor():
    assert estimate_onset("drift", "drift", [index / 20 for index in range(10)]) == 1


def test_retracted_versions_are_skipped():
    assert estimate_onset("drift", "drift", [0, 0, 0.1, 0.3, 0, 0, 0.1, 0.3], retracted={2, 3}) == 6


@pytest.mark.parametrize("healthy_count", [30, 500])
@pytest.mark.parametrize("autocorrelation", [0, 0.6])
def test_noise_of_the_score_does_not_predate_a_sudden_fall(healthy_count, autocorrelation):
    for seed in range(50):
        innovations = np.random.default_rng(seed).normal(0, 0.002, healthy_count + 2)
        scores = lfilter([1], [1, -autocorrelation], innovations)
        scores[-2:] -= [0.05, 0.12]
        changes = np.diff(scores, prepend=0).tolist()
        onset = estimate_onset("falling_score", "auroc_change", changes)
        assert healthy_count - 1 <= onset <= healthy_count


def test_one_low_drift_value_does_not_predate_a_sudden_change():
    drifts = [0.0] + [0.0136] * 30 + [0.2226]
    drifts[27] = 0.0086
    assert estimate_onset("drift", "drift", drifts) == 31


def test_gradual_change_before_a_sudden_one_is_included():
    drifts = [0.0] + [0.0136] * 25 + [0.02, 0.03, 0.04, 0.05, 0.06, 0.27]
    assert estimate_onset("drift", "drift", drifts) == 26


@pytest.mark.parametrize(
    ("figure", "healthy_value", "changed_value"),
    [("drift", 0.005, 0.33), ("odds_drift", 1.05, 11), ("shift_drift", 0.01, 0.4)],
)
def test_accepted_drift_does_not_date_the_next_one(figure, healthy_value, changed_value):
    healthy = healthy_value + np.random.default_rng(0).uniform(0, 0.003, 20)
    values = [2 * changed_value, *healthy, *np.linspace(healthy_value, changed_value, 7)[1:]]
    assert estimate_onset("drift", figure, values, is_baseline_accepted=True) == 21
