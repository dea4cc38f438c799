"""4-bit votes: determinism, precision, the reach of one score, and every body type."""

import hashlib
import io

import numpy as np
import pytest
from scipy.special import expit, logit
from scipy.stats import spearmanr

from petrel.placement.geometry import Geometry
from petrel.protocol import vote_formats, votes
from petrel.protocol.codes import ONE_BITS, encode_by_finding
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.upload_body import (
    CODES_MEDIA_TYPE,
    VOTES_MAGIC,
    VOTES_MEDIA_TYPE,
    build_codes_body,
    build_votes_body,
)
from petrel.protocol.vote_formats import EIGHT_BIT_FORMAT, FOUR_BIT_FORMAT
from petrel.server.upload.body_reader import BodyReader

SHAPE = (2101, 4)
PHASES = np.array([votes.get_rounding_phase(index) for index in range(votes.PHASE_COUNT)])
NPY_MEDIA_TYPE = "application/octet-stream"


def generate_probabilities(shape=SHAPE, seed=0):
    """Return [image, finding], with scattered abstentions and none but those in finding 1."""
    generator = np.random.default_rng(seed)
    probabilities = expit(generator.normal(-2, 2, shape)).astype(np.float16)
    probabilities[generator.random(shape) < 0.1] = np.nan
    probabilities[:, 1] = np.nan
    return probabilities


def decode_block(rows, image_count):
    pairs, levels = FOUR_BIT_FORMAT.read_tile(rows)
    return np.take_along_axis(levels, votes.get_votes(pairs, np.arange(image_count)), axis=1)


def quantize_scores(scores):
    """Return the logits [phase, image] of the votes."""
    rows = votes.encode_block(np.tile(scores.astype(np.float16), (len(PHASES), 1)), PHASES)
    return decode_block(rows, len(scores))


def read_slices(body, media_type, geometry, phase=0):
    reader, slices = BodyReader(geometry, media_type, None, phase), []
    for start in range(0, len(body), 777):
        reader.add_chunk(body[start : start + 777])
        while reader.has_shards(1):
            slices.append(reader.read_shard())
    reader.finish_body()
    while reader.has_shards(1):
        slices.append(reader.read_shard())
    assert [rows.size for rows in slices] == [
        geometry.get_slice_size(index) for index in range(geometry.shard_count)
    ]
    return reader, slices


def save_array(array):
    stream = io.BytesIO()
    np.save(stream, array)
    return stream.getvalue()


def test_positions_do_not_depend_on_the_rounding_of_the_logarithm():
    positions = votes.compute_exact_positions()[1:-1]
    assert np.abs(positions - np.rint(positions)).min() > 1e-6


def test_positions_round_to_the_8_bit_codes():
    values = np.arange(ONE_BITS + 1, dtype=np.uint16).view(np.float16)
    codes = (votes.convert_to_positions(values) + 128) >> 8
    assert np.array_equal(codes, encode_by_finding(values[:, None])[0])


def test_body_is_stable_across_releases_and_platforms():
    patterns = np.arange(3 * 5000, dtype=np.uint16).reshape(3, -1) * 7919 % (ONE_BITS + 99)
    patterns[1] = 0x3800 + patterns[1] % 9
    patterns[patterns > ONE_BITS] = 0x7E00
    body = build_votes_body(patterns.view(np.float16), rounding_phase=13)
    assert hashlib.sha256(body).hexdigest()[:16] == "899c10f509db3784"


@pytest.mark.parametrize("image_count", [1, 2, 511, 512, 1301])
@pytest.mark.parametrize("order", ["C", "F"])
def test_kernel_equals_the_reference(image_count, order):
    generator = np.random.default_rng(image_count)
    values = generator.integers(2**16, size=(5, image_count), dtype=np.uint16).view(np.float16)
    thresholds = np.sort(generator.integers(2**15, size=(5, 15), dtype=np.int16))
    values = values.copy(order)
    expected = votes.pack_votes(values, thresholds)
    assert np.array_equal(vote_formats.pack_votes(values, thresholds), expected)


@pytest.mark.parametrize("deviation", [0.01, 0.1, 1, 2.5])
def test_error_is_a_small_share_of_any_site_s_deviation(deviation):
    scores = expit(np.random.default_rng(0).normal(-2, deviation, 8192))
    errors = quantize_scores(scores) - logit(scores)
    # A narrow range has only the nine levels that the fixed ones leave.
    assert errors.std(axis=1).max() < (0.2 if deviation >= 1 else 0.23) * deviation
    assert np.abs(errors.mean(axis=1)).max() < 0.03 * deviation


@pytest.mark.parametrize("deviation", [0.1, 1, 1.8])
def test_rounding_errors_of_sites_with_equal_scores_average_out_within_the_range(deviation):
    scores = expit(np.random.default_rng(0).normal(-4, deviation, 8192))
    is_in_range = np.abs(logit(scores) + 4) < 2 * deviation
    errors = (quantize_scores(scores) - logit(scores))[:, is_in_range]
    assert errors.mean(axis=0).std() < 0.25 * errors[0].std()


@pytest.mark.parametrize("values", [(0, 1), (0, 0.001), (0.9, 1), (0.3, 0.3), (np.nan, np.nan)])
def test_every_phase_gives_a_valid_range_at_the_limits(values):
    rows = votes.encode_block(np.tile(np.float16(values), (len(PHASES), 128)), PHASES)
    starts, stops = votes.decode_ranges(votes.get_ranges(rows))
    assert len(set(stops - starts)) == 1
    assert (starts <= stops).all() and (stops <= votes.MAX_POSITION).all()
    assert (rows == votes.build_abstained_row(256)).all() == np.isnan(values[0])


def test_scores_between_0_500_and_0_504_stay_ranked_beside_outliers():
    scores = 0.5 + 0.004 * np.random.default_rng(0).random(8192)
    scores[:2] = 0, 1
    assert all(spearmanr(row, scores).statistic > 0.98 for row in quantize_scores(scores))


def test_rare_extreme_scores_survive_although_no_range_image_has_one():
    scores = np.full(8192, 0.001)
    rare_indices = np.setdiff1d(np.arange(40), votes.list_range_indices(8192))
    scores[rare_indices] = 0.9
    logits = quantize_scores(scores)
    assert (logits[:, rare_indices] > -1).all()
    assert np.allclose(np.delete(logits, rare_indices, axis=1), logit(0.001), atol=0.01)


@pytest.mark.parametrize("deviation", [0, 0.05, 0.6, 1.5, 4])
@pytest.mark.parametrize("mean", [-18, -10.5, -7, -4.6, -2, 0, 2.2, 4.6, 9])
def test_rare_score_is_near_its_vote_whatever_the_range(mean, deviation):
    logits = np.random.default_rng(0).normal(mean, deviation, 8192)
    rare_indices = np.setdiff1d(np.arange(200), votes.list_range_indices(8192))
    logits[rare_indices] = np.linspace(-12, 6, len(rare_indices))
    errors = quantize_scores(expit(logits)).clip(-5, 5) - logits.clip(-5, 5)
    assert np.abs(errors).max() < 1.5


def test_score_outside_the_range_images_changes_no_other_vote():
    values = generate_probabilities((1024, 3)).T
    expected = decode_block(votes.encode_block(values, PHASES[:3]), 1024)
    for index in np.setdiff1d(np.arange(1024), votes.list_range_indices(1024))[::7]:
        for value in (0, 1, np.nan):
            changed = values.copy()
            changed[:, index] = value
            actual = decode_block(votes.encode_block(changed, PHASES[:3]), 1024)
            actual[:, index] = expected[:, index]
            assert np.array_equal(actual, expected, equal_nan=True)


@pytest.mark.parametrize("deviation", [0.01, 0.15, 2])
def test_range_image_score_between_the_others_outliers_changes_no_other_vote(deviation):
    scores = expit(np.random.default_rng(0).normal(-2, deviation, 1024)).astype(np.float16)
    range_indices = votes.list_range_indices(1024)
    for index in range_indices:
        others = np.sort(scores[range_indices[range_indices != index]])
        changed = np.tile(scores, (3, 1))
        changed[:, index] = others[[3, 64, -2]]
        logits = np.delete(decode_block(votes.encode_block(changed, 7), 1024), index, axis=1)
        assert (logits == logits[0]).all()


@pytest.mark.parametrize(("shard_image_count", "phase"), [(2, 0), (64, -5), (256, 14)])
def test_every_body_type_gives_the_same_slices(shard_image_count, phase):
    probabilities, geometry = generate_probabilities(), Geometry(*SHAPE, shard_image_count, 16)
    body = build_votes_body(probabilities.T, phase)
    reader, expected = read_slices(body, VOTES_MEDIA_TYPE, geometry)
    for other_body, media_type in [
        (save_array(probabilities), NPY_MEDIA_TYPE),
        (save_array(probabilities.astype(">f4")), NPY_MEDIA_TYPE),
        (build_codes_body(encode_by_finding(probabilities)), CODES_MEDIA_TYPE),
    ]:
        _, slices = read_slices(other_body, media_type, geometry, phase)
        assert all(map(np.array_equal, slices, expected))
    restored = body[: len(VOTES_MAGIC) + SHAPE[1]]
    for index, rows in enumerate(expected):
        offset, data = reader.restore_shard(index, rows.reshape(-1).data)
        assert offset == len(restored)
        restored += data
    assert restored == body


def test_round_of_8_bit_codes_accepts_every_body_type():
    probabilities = generate_probabilities()
    geometry, codes = Geometry(*SHAPE, 333, 16, EIGHT_BIT_FORMAT), encode_by_finding(probabilities)
    for body, media_type in [
        (save_array(probabilities), NPY_MEDIA_TYPE),
        (build_codes_body(codes), CODES_MEDIA_TYPE),
    ]:
        assert np.array_equal(np.hstack(read_slices(body, media_type, geometry)[1]), codes)
    reader, slices = read_slices(build_votes_body(probabilities.T), VOTES_MEDIA_TYPE, geometry)
    assert np.array_equal(np.hstack(slices) == 255, codes == 255)
    assert (np.hstack(slices) - codes.astype(int)).std() < 5
    assert not reader.can_restore


@pytest.mark.parametrize(
    ("declared_range", "code", "detail"),
    [
        (
            (votes.MAX_POSITION + 2, 1),
            ErrorCode.INVALID_VALUE,
            "column 2 in the block from row 256",
        ),
        *(
            (range_, ErrorCode.INVALID_FORMAT, "vote version 1.*Upgrade the Petrel SDK")
            for range_ in [(0, 0), (1000, 2000), (0, votes.MAX_POSITION + 1), (7, 0xFF00)]
        ),
        ((0xFFFF, 0xFF00), ErrorCode.INVALID_VALUE, "column 2"),
    ],
)
def test_invalid_range_is_refused(declared_range, code, detail):
    body = bytearray(build_votes_body(generate_probabilities().T))
    start = len(VOTES_MAGIC) + SHAPE[1] + 3 * votes.get_row_size(256) + 1
    body[start : start + 12 : 3] = np.array(declared_range, "<u2").tobytes()
    with pytest.raises(ApiError, match=detail) as error:
        read_slices(bytes(body), VOTES_MEDIA_TYPE, Geometry(*SHAPE, 256, 16))
    assert error.value.code is code


def test_any_declared_range_gives_ascending_logits_that_an_array_could_hold():
    ranges = np.sort(np.random.default_rng(0).integers(votes.MAX_POSITION + 1, size=(9999, 2)))
    ranges[:3] = (0, 0), (0, votes.MAX_POSITION), (votes.MAX_POSITION, votes.MAX_POSITION)
    ranges = np.add(ranges[:, ::-1], (1, 0))
    levels = votes.compute_levels(ranges.astype(np.uint16))[:, : votes.ABSTENTION]
    assert (np.diff(levels) >= 0).all() and levels.min() >= -12 and levels.max() < 6.001
