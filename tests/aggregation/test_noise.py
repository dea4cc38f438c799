import numpy as np
import pytest
from blake3 import blake3

from petrel.aggregation.noise import SIGMA, get_sensitivities, sample_noise
from petrel.protocol.aggregation_settings import AggregationSettings

NOISE_KEY = bytes(range(32))


@pytest.mark.parametrize("pass_index", [0, 10])
def test_each_cell_inverts_the_discrete_gaussian_at_its_own_word(pass_index):
    first_cell_index, cell_count = 12_345, 200_000
    stream = blake3(b"petrel teacher noise v2 %d" % pass_index, key=NOISE_KEY).digest(8 * 300_000)
    uniforms = np.frombuffer(stream, "<u8")[first_cell_index:][:cell_count] / 2.0**64
    support = np.arange(-10 * SIGMA, 10 * SIGMA + 1)
    weights = np.exp(-(support**2) / (2 * SIGMA**2))
    expected = support[np.searchsorted(weights.cumsum() / weights.sum(), uniforms)]

    actual = sample_noise(NOISE_KEY, pass_index, first_cell_index, cell_count)

    assert np.array_equal(actual, expected)


@pytest.mark.parametrize("precision", [1, 4, 8])
def test_no_vote_count_or_precision_gives_less_than_the_configured_noise(precision):
    multipliers = SIGMA / get_sensitivities(AggregationSettings(), precision)

    assert multipliers[0] == 16 / (2 * 2)
    assert (np.diff(multipliers) >= 0).all()
    assert multipliers[-1] == pytest.approx(48 / precision, rel=0.02)


def test_samples_are_pinned_because_nodes_must_agree_on_them():
    assert sample_noise(NOISE_KEY, 0, 10**9, 5).tolist() == [958, -185, -1050, -1514, -1542]
