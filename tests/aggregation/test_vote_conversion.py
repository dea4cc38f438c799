"""Converted votes of version 1 stay saturated, and withholding reads none of their scores."""

import numpy as np
import pytest
from load_suite.check import release_images
from scipy.special import expit

from petrel.aggregation import combine_shard, saturation
from petrel.aggregation.levels import build_raw_tables
from petrel.aggregation.state import estimate_state
from petrel.aggregation.statistics import MAX_WEIGHT
from petrel.aggregation.vote_conversion import compute_fixed_ranges, round_predictions
from petrel.protocol import split_rows, votes
from petrel.protocol.codes import NAN_CODE
from petrel.protocol.errors import ApiError
from petrel.protocol.upload_body import BodyHeader
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from tests.aggregation.synthetic_votes import create_inputs, create_statistics

IMAGE_INDICES = np.random.default_rng(0).permutation(1024)[:127]
"""The target set has one block, with images of all 8 blocks of the upload."""


def generate_logits(rng, finding_count):
    """Each block has its own level and scale, and one outlying score."""
    means = rng.normal(
        rng.uniform(-10, 5, finding_count),
        rng.choice([0.1, 2, 8], finding_count),
        (8, finding_count),
    )
    deviations = rng.choice([0.02, 0.5, 2], means.shape)
    logits = rng.normal(means.repeat(128, axis=0), deviations.repeat(128, axis=0))
    logits[IMAGE_INDICES[:8]] = rng.uniform(-12, 6, (8, finding_count))
    return logits


def convert_votes(scores, rounding_phase=0):
    ranges = compute_fixed_ranges(scores, rounding_phase, IMAGE_INDICES, range(scores.shape[1]))
    values = round_predictions(scores, rounding_phase, 1)[IMAGE_INDICES]
    return FOUR_BIT_FORMAT.encode_block(values.T, rounding_phase, 1, ranges[0])


@pytest.mark.parametrize("seed", range(5))
def test_every_saturated_vote_is_saturated_after_its_conversion(seed):
    scores = expit(generate_logits(np.random.default_rng(seed), 400))
    blocks = np.array([votes.encode_block(x.T.astype("f2"), 0, 1) for x in np.split(scores, 8)])
    source_pairs, source_levels = FOUR_BIT_FORMAT.read_tile(blocks)

    rows = convert_votes(scores)

    pairs, levels = FOUR_BIT_FORMAT.read_tile(rows)
    is_split = split_rows.select_split_rows(votes.get_ranges(rows))
    is_descending = np.diff(levels[:, : votes.ABSTENTION]) < 0
    np.testing.assert_array_equal(is_descending, np.outer(is_split, np.arange(14) == 5))
    tables = saturation.build_saturation_tables(levels, build_raw_tables(levels))
    for sign, vote in ((-1, 0), (1, 14)):
        is_capped = sign * source_levels[..., vote, None] < split_rows.TAIL_LOGIT
        was_saturated = (votes.get_votes(source_pairs, np.arange(128)) == vote) & is_capped
        was_saturated = np.hstack(was_saturated)[:, IMAGE_INDICES]
        codes = np.take_along_axis(tables[sign], votes.get_votes(pairs, np.arange(127)), axis=1)
        assert was_saturated[is_split].any() and (codes[was_saturated] != NAN_CODE).all()


def test_site_cannot_send_a_split_row():
    rows = convert_votes(expit(generate_logits(np.random.default_rng(0), 20)))
    row = rows[split_rows.select_split_rows(votes.get_ranges(rows))][0]
    header = BodyHeader(0, np.dtype(np.uint8), [0], (127, 1), has_votes=True)

    with pytest.raises(ApiError, match="range of column 0"):
        header.decode_votes(row.tobytes(), range(127))


def test_withholding_does_not_depend_on_the_scores_of_a_split_row():
    rng = np.random.default_rng(0)
    [ranges] = compute_fixed_ranges(expit(generate_logits(rng, 50)), 0, IMAGE_INDICES, range(50))
    inputs, statistics = create_inputs(20, 50), create_statistics(np.full((20, 50), MAX_WEIGHT))
    codes, masks = rng.integers(NAN_CODE, size=(50, 127), dtype=np.uint8), []
    state, counts = estimate_state(codes, codes), np.full(codes.shape, 20)
    for score in (0, 0.1, 1):
        rows = FOUR_BIT_FORMAT.encode_block(np.full(codes.shape, score, "f2"), 0, 1, ranges)
        pairs, levels = FOUR_BIT_FORMAT.read_tile(np.stack([rows] * 20))
        tile = pairs, levels, statistics.build_tables(levels)
        masks.append(
            saturation.select_unknown_cells(state, state == 0, inputs, statistics, *tile, counts)
        )

    assert masks[0].any() and (masks[0] == masks[1:]).all()


def test_rounds_with_split_rows_and_the_return_of_their_labels_equal_the_reference():
    rng = np.random.default_rng(0)
    scores = expit(rng.normal(generate_logits(rng, 6), 0.2, (60, 1024, 6)))
    converted = np.array(list(map(convert_votes, scores)))
    upgraded = np.array([votes.encode_block(x[IMAGE_INDICES].T.astype("f2")) for x in scores])
    inputs, statistics = create_inputs(60, 6), create_statistics(np.full((60, 6), MAX_WEIGHT))
    state, images, saturated_counts = np.zeros((127, 6), np.uint16), np.arange(127), []
    for rows in [converted] * 2 + [upgraded] * 16:
        key, parts = rng.bytes(32), [FOUR_BIT_FORMAT.extract_votes(rows, images)]
        pairs, levels = FOUR_BIT_FORMAT.read_tile(rows)

        expected = release_images(inputs, statistics, key, images, parts, state)
        state = combine_shard(inputs, statistics, key, 0, pairs, state, levels)

        np.testing.assert_array_equal(state, expected)
        saturated_counts.append(saturation.select_saturated_cells(state).sum())
    assert saturated_counts[-1] < saturated_counts[0]
