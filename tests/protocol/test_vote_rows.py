"""The C functions on rows of votes equal their NumPy references."""

import numpy as np
import pytest

from petrel.aggregation.inputs import MIN_VOTE_SHARE
from petrel.protocol._vote_rows import add_vote_counts, fill_rows, fill_selection
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.sparse_votes import SAFE_VOTE_SHARE
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT, VOTE_FORMATS
from petrel.protocol.votes import RANGE_SIZE, get_votes


@pytest.mark.parametrize("block_size", [128, 2**15])
@pytest.mark.parametrize("vote_format", VOTE_FORMATS.values())
def test_counts_are_exact(vote_format, block_size):
    generator, shares = np.random.default_rng(0), np.array([0, 0.002, 0.05, 0.14, 0.16, 0.5, 1])
    is_scored = generator.random((len(shares), 20001)) < shares[:, None]
    values = np.where(is_scored, generator.random(is_scored.shape), np.nan).astype(np.float16)
    counts = np.zeros(len(shares), np.int64)

    for block in np.split(values, range(block_size, 20001, block_size), axis=1):
        vote_format.count_votes(vote_format.encode_block(block.copy()), block.shape[1], counts)

    assert np.array_equal(counts, is_scored.sum(axis=1))


@pytest.mark.parametrize("row_size", [1, 5, 31, 32, 33, 48, 4100])
@pytest.mark.parametrize("column_count", [0, 1, 2, 15, 16, 17, 45])
def test_rows_are_the_transposed_source(row_size, column_count):
    generator = np.random.default_rng(0)
    source = generator.integers(0, 256, (row_size, column_count), np.uint8)
    indices = np.sort(generator.choice(50, column_count, replace=False))
    rows, expected = np.full((2, 50, row_size), 7, np.uint8)
    expected[indices] = source.T
    fill_rows(source.tobytes(), indices, rows, row_size)
    assert np.array_equal(rows, expected)


def test_selection_has_the_range_and_the_votes_of_its_images():
    rows = np.random.default_rng(0).integers(0, 256, (2, 3, RANGE_SIZE + 50), np.uint8)
    indices = np.array([0, 1, 17, 98, 99])
    expected = [rows[..., :RANGE_SIZE], get_votes(rows[..., RANGE_SIZE:], indices)]
    assert np.array_equal(
        FOUR_BIT_FORMAT.extract_votes(rows, indices), np.concatenate(expected, -1)
    )


@pytest.mark.parametrize(
    "call",
    [
        lambda rows: fill_rows(bytes(8), np.array([2]), rows, 8),
        lambda rows: fill_rows(bytes(7), np.array([1]), rows, 8),
        lambda rows: add_vote_counts(rows, 9, np.zeros(2, np.int64)),
        lambda rows: fill_selection(rows, 8, np.array([8]), np.zeros((2, 5), np.uint8)),
        lambda rows: fill_selection(rows, 8, np.array([-1]), np.zeros((2, 5), np.uint8)),
        lambda rows: fill_selection(rows, 8, np.array([0]), np.zeros((2, 4), np.uint8)),
    ],
)
def test_wrong_sizes_and_indices_are_refused(call):
    with pytest.raises(ValueError, match="expected"):
        call(np.zeros((2, 8), np.uint8))


def test_safe_share_passes_screening_on_nearly_every_sample():
    size = AggregationSettings().sample_image_count
    counts = np.random.default_rng(0).binomial(size, SAFE_VOTE_SHARE, 100_000)
    assert (counts < MIN_VOTE_SHARE * size).mean() < 0.001
