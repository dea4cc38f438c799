"""A cell's window widens while its votes are far away, and only then."""

from dataclasses import replace

import numpy as np
import pytest
from load_suite.check import release_images

from petrel.aggregation import combine_shard
from petrel.aggregation.state import STATE_DTYPE, get_run_lengths
from petrel.aggregation.statistics import MAX_WEIGHT
from petrel.protocol.codes import MAX_CODE
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from tests.aggregation.synthetic_votes import create_inputs, create_statistics


@pytest.mark.parametrize("width", [3, 7, 20, 40])
def test_rounds_after_a_move_of_the_votes_equal_the_reference(width):
    rng, inputs, images = np.random.default_rng(0), create_inputs(100), np.arange(200)
    statistics = create_statistics(rng.integers(1, MAX_WEIGHT + 1, (100, 1)), window_width=width)
    before, after = rng.normal(rng.uniform(0, MAX_CODE, (2, 1, 200)), width / 2, (2, 100, 200))
    state, run_lengths = np.zeros((200, 1), STATE_DTYPE), []
    for round_number, codes in enumerate([before] + [after] * 30, start=1):
        inputs, key = replace(inputs, round_number=round_number), bytes([round_number]) * 32
        rows = FOUR_BIT_FORMAT.encode_block(codes.clip(0, MAX_CODE).astype(np.uint8))[:, None]
        votes, levels = FOUR_BIT_FORMAT.read_tile(rows)
        parts = [FOUR_BIT_FORMAT.extract_votes(rows, images)]

        expected = release_images(inputs, statistics, key, images, parts, state)
        state = combine_shard(inputs, statistics, key, 0, votes, state, levels)

        np.testing.assert_array_equal(state, expected)
        run_lengths.append(get_run_lengths(state))
    assert np.unique(run_lengths).tolist() == list(range(-4, 5))
    assert (np.abs(run_lengths[-1]) < 3).mean() > 0.9
