"""The teacher has the sites' own level and scale, so distillation has no bias to multiply."""

import numpy as np
import pytest
from scipy.special import expit, logit

from petrel.aggregation import Aggregator
from tests.aggregation.synthetic_votes import SECRET

SITE_COUNT, IMAGE_COUNT, FEATURE_COUNT = 120, 2048, 24
FEATURES = np.random.default_rng(0).normal(size=(FEATURE_COUNT, IMAGE_COUNT))
CONSENSUS = FEATURES.sum(axis=0) / 3 - 4


def measure_biases(deviation, faulty_offset=0, enrolled_count=SITE_COUNT, consensus=CONSENSUS):
    """Return the error of the labels' level in logits, and the relative error of their scale.

    Each site's error has an opposite, so the sites' mean logits are exactly `consensus`.
    """
    settings, rng = {"enable_audit": False}, np.random.default_rng(1)
    aggregator = Aggregator(enrolled_count, IMAGE_COUNT, 1, settings=settings, secret=SECRET)
    features, teachers = np.vstack([FEATURES, np.ones(IMAGE_COUNT)]), []
    # The votes rise after the first round, as with distillation, which ends the level correction.
    for offset in [-0.2 * deviation**2 * (deviation > 0.5)] + [0] * 39:
        errors = rng.normal(0, deviation / len(features) ** 0.5, (SITE_COUNT // 2, len(features)))
        logits = consensus + offset + np.kron(errors, [[1], [-1]]) @ features
        logits[: SITE_COUNT * 15 // 100] += faulty_offset
        uploads = dict(enumerate(expit(logits)[..., None]))
        teachers.append(aggregator.combine_round(uploads, include_provisional=True)[:, 0])
    labels, probabilities = np.array(teachers[10:], float), expit(consensus)
    importances = probabilities * (1 - probabilities)
    slope = np.polyfit(consensus, logit(labels).mean(axis=0), 1, w=importances**0.5)[0]
    return (labels.mean(axis=0) - probabilities).sum() / importances.sum(), slope - 1


@pytest.mark.parametrize(
    ("deviation", "faulty_offset"), [(0.03, 0), (0.3, 0), (0.3, 1), (0.3, -1), (0.3, 5)]
)
def test_converged_sites_keep_their_level_and_scale(deviation, faulty_offset):
    assert measure_biases(deviation, faulty_offset) == pytest.approx((0, 0), abs=0.008)


@pytest.mark.parametrize("deviation", [0.6, 1])
def test_very_noisy_sites_keep_their_level(deviation):
    assert abs(measure_biases(deviation)[0]) < 0.015


def test_sites_with_flat_scores_keep_their_level_and_are_not_sharpened():
    level_error, scale_error = measure_biases(0.3, consensus=(CONSENSUS + 4) / 6 - 3)
    assert abs(level_error) < 0.005 and abs(scale_error) < 0.03


def test_provisional_finding_whose_sites_agree_keeps_their_level_and_scale():
    assert measure_biases(0.3, enrolled_count=600) == pytest.approx((0, 0), abs=0.008)


def test_faulty_sites_hardly_change_the_scale_while_many_honest_sites_are_absent():
    settings, rng = {"enable_audit": False}, np.random.default_rng(1)
    aggregator = Aggregator(200, IMAGE_COUNT, 1, settings=settings, secret=SECRET)
    logits = rng.normal(CONSENSUS, 0.3, (SITE_COUNT, IMAGE_COUNT))
    logits[:30] = 3 * (logits[:30] + 4) - 4

    labels = aggregator.combine_round(dict(enumerate(expit(logits)[..., None])))

    assert np.polyfit(CONSENSUS, logit(labels[:, 0].astype(float)), 1)[0] < 1.03


def test_level_is_biased_without_the_alignment(monkeypatch):
    monkeypatch.setattr("petrel.aggregation.alignment.Aligner.fit_map", lambda *_: (1, 0, False))
    assert measure_biases(0.3, faulty_offset=-1)[0] < -0.01
