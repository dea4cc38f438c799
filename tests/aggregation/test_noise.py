import numpy as np
import pytest
from blake3 import blake3
from scipy import stats

from petrel.aggregation.noise import sample_noise
from petrel.protocol.aggregation_settings import AggregationSettings

NOISE_KEY = bytes(range(32))
DEFAULTS = AggregationSettings()


def compute_distribution(sigma):
    support = np.arange(-int(10 * sigma) - 1, int(10 * sigma) + 2)
    weights = np.exp(-(support**2) / (2 * sigma**2))
    return support, weights / weights.sum()


@pytest.mark.parametrize(
    ("kept_count", "tier"), [(0, 1), (79, 1), (80, 2), (159, 3), (160, 4), (1000, 4)]
)
def test_each_cell_inverts_the_discrete_gaussian_at_its_own_word(kept_count, tier):
    first_cell_index, cell_count = 12_345, 200_000
    stream = blake3(b"petrel teacher noise v1", key=NOISE_KEY).digest(8 * 300_000)
    uniforms = np.frombuffer(stream, "<u8")[first_cell_index:][:cell_count] / 2.0**64
    support, probabilities = compute_distribution(16 * tier * 254 / 18)
    expected = support[np.searchsorted(probabilities.cumsum(), uniforms)]
    kept_counts = np.full(cell_count, kept_count, np.int32)
    kept_counts[::7] = 100

    actual = sample_noise(NOISE_KEY, first_cell_index, kept_counts, DEFAULTS)

    is_in_tier = kept_counts == kept_count
    assert np.array_equal(actual[is_in_tier], expected[is_in_tier])


def test_small_scale_has_the_discrete_distribution():
    settings = AggregationSettings(noise_sigma_logits=0.05)
    noise = sample_noise(NOISE_KEY, 0, np.ones(500_000, np.int32), settings)
    support, probabilities = compute_distribution(0.05 * 254 / 18)
    observed = np.bincount(noise.clip(-2, 2) + 2)
    expected = np.bincount(support.clip(-2, 2) + 2, probabilities) * len(noise)
    assert stats.chisquare(observed, expected).pvalue > 0.001


def test_samples_are_pinned_because_nodes_must_agree_on_them():
    noise = sample_noise(NOISE_KEY, 10**9, np.array([20, 80, 120, 160, 192], np.int32), DEFAULTS)
    assert noise.tolist() == [70, -509, 118, 372, -2599]
