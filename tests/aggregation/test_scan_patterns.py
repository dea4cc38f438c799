"""The collusion scan's kernels, against plain NumPy."""

import numpy as np
import pytest

from petrel.aggregation.clipped_sums import VARIANTS
from petrel.aggregation.collusion_scan import patterns
from petrel.aggregation.collusion_scan.model import fit_model
from petrel.aggregation.collusion_scan.selection import gather_votes, score_images
from petrel.protocol.codes import NAN_CODE
from petrel.protocol.votes import get_votes


def generate_votes(site_count, image_count):
    """No site votes on image 0, and some votes are the lowest and the highest code."""
    rng = np.random.default_rng(image_count)
    votes = rng.normal(120, 80, (site_count, image_count)).clip(0, NAN_CODE).astype(np.uint8)
    votes[:, :1] = NAN_CODE
    return votes


@pytest.mark.parametrize("image_count", [0, 1, 7, 256, 601])
@pytest.mark.parametrize("order", ["C", "F"])
@pytest.mark.parametrize("variant", VARIANTS)
def test_patterns_equal_the_reference(image_count, order, variant):
    votes = generate_votes(37, image_count).copy(order)
    gains, offsets, scales, weights = np.random.default_rng(0).uniform(0.1, 1, (4, 37, 1))
    gains[0], has_voted = 5, votes != NAN_CODE
    values = gains * votes + offsets
    means = (weights * values * has_voted).sum(0) / ((weights * has_voted).sum(0) + 1e-6)
    expected = (values - means) * scales / 100 * has_voted
    variances = np.square(expected).sum(0) / (has_voted.sum(0) + 1e-6)
    expected /= np.sqrt(variances + patterns.MIN_IMAGE_DEVIATION**2)
    calibration = patterns.Calibration(gains, offsets, scales / 100, weights[:, 0])

    actual, mask = calibration.compute_patterns(votes, variant)

    assert np.array_equal(mask, has_voted)
    assert actual == pytest.approx(expected.clip(-2.5, 2.5), abs=1e-4)


@pytest.mark.parametrize("variant", VARIANTS)
@pytest.mark.parametrize(("site_count", "image_count"), [(17, 0), (17, 1), (37, 71), (301, 600)])
def test_scores_equal_the_reference(variant, site_count, image_count):
    """The sites share large errors, so the fixed-point products must cancel precisely."""
    rng = np.random.default_rng(0)
    errors = rng.normal(0, 15, (site_count, 3)) @ rng.normal(size=(3, 600))
    sample = rng.normal(rng.normal(120, 30, 600) + errors, 4).clip(0, NAN_CODE).astype(np.uint8)
    sample[rng.random(sample.shape) < rng.choice([0, 0, 0.3, 1], 600)] = NAN_CODE
    model, votes = fit_model(sample, np.arange(site_count), 4, rng), sample[:, :image_count]
    unwhitened, whitened = model.whiten_votes(votes)
    squares = np.square(whitened).sum(0) + 1e-6
    skews = ((whitened * np.sqrt(site_count / squares)).clip(-2.5, 2.5) ** 3).sum(0)
    distances = np.abs(model.directions.T @ whitened)

    scores, deviations = score_images(model, votes, variant)

    # Each site adds one rounded term. Clipping at 2.49 deviations would exceed both limits.
    skew_errors = np.abs(scores[0] - np.abs(skews))
    assert skew_errors.max(initial=0) < 1e-3 * site_count
    assert skew_errors.sum() <= 1e-4 * site_count * image_count
    assert scores[1] == pytest.approx(squares / (np.square(unwhitened).sum(0) + 1e-6), rel=2e-3)
    assert scores[2] == pytest.approx(distances[:2].max(0), abs=0.01)
    assert scores[3] == pytest.approx(distances[2:].max(0), abs=0.01)
    assert deviations == pytest.approx(np.ma.masked_equal(votes, NAN_CODE).std(axis=0).filled(0))


@pytest.mark.parametrize(("row_count", "image_count"), [(1, 0), (8, 1), (37, 50)])
def test_gathered_votes_equal_the_reference(row_count, image_count):
    rng = np.random.default_rng(0)
    pairs = rng.integers(0, 256, (40, 2, 30), np.uint8)[:, 1]
    tables = rng.integers(0, 256, (row_count, 16), np.uint8)
    rows, images = rng.permutation(40)[:row_count], rng.permutation(60)[:image_count]
    expected = np.take_along_axis(tables, get_votes(pairs[rows], images), axis=1)

    assert np.array_equal(gather_votes(pairs, tables, rows, images), expected.T)


@pytest.mark.parametrize(("row", "image", "table_size"), [(2, 0, 16), (0, 6, 16), (0, 0, 15)])
def test_gathering_refuses_indices_and_sizes_out_of_range(row, image, table_size):
    pairs, tables = np.zeros((2, 3), np.uint8), np.zeros((1, table_size), np.uint8)

    with pytest.raises(ValueError, match="expected uint8 pairs"):
        gather_votes(pairs, tables, np.array([row]), np.array([image]))


def test_votes_of_another_site_count_are_refused():
    calibration = patterns.fit_calibration(generate_votes(5, 50))

    with pytest.raises(ValueError, match="expected uint8 votes"):
        calibration.compute_patterns(generate_votes(4, 3))
