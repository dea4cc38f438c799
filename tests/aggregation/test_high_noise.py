"""Noise above the default withholds labels instead of publishing wrong ones."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit, logit

from petrel.aggregation import AggregationSettings, Aggregator
from petrel.aggregation.network_size import check_noise_level, choose_network_settings
from tests.aggregation.synthetic_votes import SECRET


@pytest.mark.parametrize("site_count", [12, 20])
@pytest.mark.parametrize(
    "change", [{"noise_sigma_logits": 64}, {"noise_sigma_logits": 256}, {"clip_radius_logits": 0.1}]
)
def test_high_noise_gives_a_small_network_few_far_trusted_labels(site_count, change):
    rng = np.random.default_rng(0)
    votes = rng.normal(rng.normal(-3, 2, 3000), 0.5, (site_count, 3000))
    settings = choose_network_settings(site_count)
    aggregator = Aggregator(site_count, 3000, 1, settings=settings, secret=SECRET)
    aggregator.settings = replace(aggregator.settings, **change)  # Only stored ones can be these.

    probabilities = aggregator.combine_round(dict(enumerate(expit(votes)[..., None])))

    labels = logit(probabilities[:, 0].astype(float))
    assert np.mean((labels > votes.max(axis=0) + 3) | (labels < votes.min(axis=0) - 3)) <= 0.01


@pytest.mark.parametrize(("site_count", "min_contributors"), [(4, 3), (8, 3), (12, 5), (20, 18)])
def test_lowered_min_contributors_with_the_default_noise_is_refused(site_count, min_contributors):
    with pytest.raises(ValueError, match=rf"at least 1\d, or lower the noise.*sites {site_count}"):
        Aggregator(site_count, 100, 1, settings={"min_contributors": min_contributors})


def test_settings_for_any_network_size_are_accepted_while_its_sites_enrol():
    for site_count in range(3, 101):
        settings = AggregationSettings(**choose_network_settings(site_count))
        for enrolled_count in range(site_count + 20):
            check_noise_level(enrolled_count, settings)


def test_stored_settings_with_too_much_noise_withhold_every_label():
    rng = np.random.default_rng(0)
    uploads = dict(enumerate(expit(rng.normal(rng.normal(-3, 2, (2000, 1)), 0.5, (8, 2000, 1)))))
    aggregator = Aggregator(8, 2000, 1, settings=choose_network_settings(8), secret=SECRET)
    trusted_labels = aggregator.combine_round(uploads)
    assert np.isfinite(trusted_labels).all()

    aggregator.settings = AggregationSettings(min_contributors=3)

    assert np.isnan(aggregator.combine_round(uploads, include_provisional=True)).all()
