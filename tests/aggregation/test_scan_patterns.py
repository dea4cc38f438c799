"""The collusion scan's kernels, against plain NumPy."""

import numpy as np
import pytest

from petrel.aggregation._scan_patterns import add_clipped_cubes, fill_patterns
from petrel.aggregation.collusion_scan import patterns
from petrel.protocol.codes import NAN_CODE


def generate_votes(site_count, image_count):
    """No site votes on image 0, and some votes are the lowest and the highest code."""
    rng = np.random.default_rng(image_count)
    votes = rng.normal(120, 80, (site_count, image_count)).clip(0, NAN_CODE).astype(np.uint8)
    votes[:, :1] = NAN_CODE
    return votes


@pytest.mark.parametrize("image_count", [0, 1, 7, 256, 601])
@pytest.mark.parametrize("order", ["C", "F"])
def test_patterns_equal_the_reference(image_count, order):
    votes = generate_votes(37, image_count).copy(order)
    gains, offsets, scales, weights = np.random.default_rng(0).uniform(0.1, 1, (4, 37, 1))
    gains[0], has_voted = 5, votes != NAN_CODE
    values = gains * votes + offsets
    means = (weights * values * has_voted).sum(0) / ((weights * has_voted).sum(0) + 1e-6)
    expected = (values - means) * scales / 100 * has_voted
    variances = np.square(expected).sum(0) / (has_voted.sum(0) + 1e-6)
    expected /= np.sqrt(variances + patterns.MIN_IMAGE_DEVIATION**2)
    calibration = patterns.Calibration(gains, offsets, scales / 100, weights[:, 0])

    actual, mask = calibration.compute_patterns(votes)

    assert np.array_equal(mask, has_voted)
    assert actual == pytest.approx(expected.clip(-2.5, 2.5), abs=1e-4)


@pytest.mark.parametrize("image_count", [0, 1, 7, 256])
def test_clipped_cubes_equal_the_reference(image_count):
    values = np.random.default_rng(0).standard_normal((37, image_count), np.float32)
    scales = np.linspace(0.5, 3, image_count, dtype=np.float32)

    add_clipped_cubes(values, scales, 2.5, sums := np.zeros_like(scales))

    assert sums == pytest.approx(((values * scales).clip(-2.5, 2.5) ** 3).sum(0), abs=1e-3)


def test_deviations_equal_those_of_the_votes_without_abstentions():
    votes = generate_votes(256, 100)
    expected = np.ma.masked_equal(votes, NAN_CODE).std(axis=0).filled(0)

    assert patterns.compute_deviations(votes) == pytest.approx(expected)


def test_buffers_of_the_wrong_size_are_refused():
    floats = np.zeros((2, 4), np.float32)

    with pytest.raises(ValueError, match="expected uint8 votes"):
        fill_patterns(np.zeros((2, 3), np.uint8), floats, 1, 1, floats.copy())
    with pytest.raises(ValueError, match="expected float32 values"):
        add_clipped_cubes(floats, floats[0], 1, np.zeros(3, np.float32))
