"""The level correction lasts while the votes are constant, and distillation cannot multiply it."""

import numpy as np
import pytest
from scipy.special import expit

from petrel.aggregation import Aggregator, choose_network_settings
from tests.aggregation.synthetic_votes import SECRET
from tests.aggregation.test_accuracy_limits import combine_logits


def create_network(site_count, mean_logit=-1.5):
    """Return an aggregator, its sites' logits, and which images are positive."""
    rng = np.random.default_rng(0)
    truth = rng.normal(mean_logit, 1.5, 6000)
    settings = choose_network_settings(site_count)
    aggregator = Aggregator(site_count, 6000, 1, settings=settings, secret=SECRET)
    return aggregator, rng.normal(truth, 1.2, (site_count, 6000)), rng.logistic(truth) > 0


@pytest.mark.parametrize(("site_count", "mean_logit"), [(12, -1.5), (40, -1.5), (12, 1.5)])
def test_constant_uploads_keep_the_sensitivity_and_the_level_for_48_rounds(site_count, mean_logit):
    aggregator, logits, is_positive = create_network(site_count, mean_logit)

    labels = np.array([combine_logits(aggregator, logits) for _ in range(48)])

    sensitivities = (labels[:, is_positive] > 0).mean(axis=1)
    assert np.abs(sensitivities - sensitivities[0]).max() <= 0.02
    assert labels[-1].mean() == pytest.approx(labels[0].mean(), abs=0.1)


@pytest.mark.parametrize("distilled_share", [0.05, 0.3, 1])
def test_sites_that_learn_the_teacher_do_not_multiply_the_correction(distilled_share):
    aggregator, logits, _ = create_network(40)
    labels = first_labels = combine_logits(aggregator, logits)

    for _ in range(30):
        logits += distilled_share * (labels - logits.mean(axis=0))
        labels = combine_logits(aggregator, logits)

    assert not aggregator.statistics.findings[0].has_level_correction
    assert expit(labels).mean() < 1.05 * expit(first_labels).mean()


def test_correction_that_has_ended_does_not_resist_a_later_fall_of_the_votes():
    aggregator, logits, _ = create_network(40)
    has_correction = []

    for offset in (0, 0, 0.3, -1, -1):
        combine_logits(aggregator, logits + offset)
        has_correction.append(aggregator.statistics.findings[0].has_level_correction)

    assert has_correction == [True, True, False, False, False]
