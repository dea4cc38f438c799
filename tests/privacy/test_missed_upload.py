"""A reader regresses the change between two versions on the public images' features."""

import numpy as np
import pytest
from scipy.special import expit

from petrel.aggregation import Aggregator
from petrel.protocol.codes import encode_by_finding

SITE_COUNT, IMAGE_COUNT, FEATURE_COUNT = 36, 100_000, 32
WARM_UP_ROUND_COUNT = 8


def measure_leak(noise_sigma_logits):
    """Each site misses one round. Return the mean R^2 of its deviation, minus the other sites'."""
    rng = np.random.default_rng(3)
    features = rng.normal(size=(IMAGE_COUNT, FEATURE_COUNT + 1)).astype(np.float32)
    signal, features = features[:, 0], features[:, 1:]
    deviations = rng.normal(0, FEATURE_COUNT**-0.5, (SITE_COUNT, FEATURE_COUNT))
    logits = 1.5 * signal - 2 + 0.7 * deviations @ features.T
    votes = np.array([encode_by_finding(expit(row)[:, None]) for row in logits])
    settings = {"noise_sigma_logits": noise_sigma_logits, "enable_audit": False}
    aggregator = Aggregator(SITE_COUNT, IMAGE_COUNT, 1, settings=settings, secret=rng.bytes(32))

    def publish_version(absent_index=None):
        sites = [index for index in range(SITE_COUNT) if index != absent_index]
        return encode_by_finding(aggregator.combine_codes(sites, votes[sites]))[0].astype(float)

    for _ in range(WARM_UP_ROUND_COUNT):
        publish_version()
    changes = [publish_version() - publish_version(index) for index in range(SITE_COUNT)]
    estimates = np.linalg.lstsq(features, np.transpose(changes))[0].T
    correlations = np.corrcoef(estimates, deviations - deviations.mean(axis=0))
    shares = correlations[:SITE_COUNT, SITE_COUNT:].clip(min=0) ** 2
    return shares.diagonal().mean() - shares[~np.eye(SITE_COUNT, dtype=bool)].mean()


@pytest.mark.parametrize("noise_sigma_logits", [16, 5.76], ids=["default", "for-36-sites"])
def test_missed_upload_does_not_reveal_the_sites_model(noise_sigma_logits):
    assert measure_leak(noise_sigma_logits) <= 0.1


def test_reader_succeeds_without_the_secret_weights(monkeypatch):
    monkeypatch.setattr("petrel.aggregation.analysis.draw_secret_factors", lambda *_: 1)
    assert measure_leak(5.76) > 0.3
