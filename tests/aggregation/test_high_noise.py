"""Noise above the default withholds labels instead of publishing wrong ones."""

import numpy as np
import pytest
from scipy.special import expit, logit

from petrel.aggregation import Aggregator
from petrel.aggregation.network_size import choose_network_settings
from tests.aggregation.synthetic_votes import SECRET


@pytest.mark.parametrize("site_count", [12, 20])
@pytest.mark.parametrize(
    "change", [{"noise_sigma_logits": 64}, {"noise_sigma_logits": 256}, {"clip_radius_logits": 0.1}]
)
def test_high_noise_gives_a_small_network_few_far_trusted_labels(site_count, change):
    rng = np.random.default_rng(0)
    votes = rng.normal(rng.normal(-3, 2, 3000), 0.5, (site_count, 3000))
    settings = choose_network_settings(site_count) | change
    aggregator = Aggregator(site_count, 3000, 1, settings=settings, secret=SECRET)

    probabilities = aggregator.combine_round(dict(enumerate(expit(votes)[..., None])))

    labels = logit(probabilities[:, 0].astype(float))
    assert np.mean((labels > votes.max(axis=0) + 3) | (labels < votes.min(axis=0) - 3)) <= 0.01
