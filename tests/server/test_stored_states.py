"""The `residuals` files of this rule and of its versions 3 to 5."""

import numpy as np
from scipy.special import expit

from petrel.aggregation import Aggregator, get_teacher_codes
from petrel.aggregation.state import STATE_DTYPE, has_later_first_release
from petrel.protocol.teacher_files import encode_section
from petrel.server.publishing.teacher_slices import decode_state, encode_slice
from tests.aggregation.synthetic_votes import SECRET
from tests.aggregation.test_raw_predictions import list_unsampled_images
from tests.aggregation.vote_histories import find_wrong_labels


def load_16_bit_state(state):
    codes = get_teacher_codes(state, include_provisional=True)
    high_bytes, low_bytes = (state >> 8).astype(np.uint8), state.astype(np.uint8)
    return decode_state(codes, encode_section(state.size, high_bytes ^ codes, low_bytes))


def test_stored_state_keeps_all_24_bits():
    state = np.random.default_rng(0).integers(2**24, size=(1000, 3), dtype=STATE_DTYPE)
    content = b"".join(encode_slice(part, part).parts["residuals"] for part in np.split(state, [7]))

    decoded = decode_state(get_teacher_codes(state, include_provisional=True).ravel(), content)

    np.testing.assert_array_equal(decoded, state.ravel())


def test_every_16_bit_state_keeps_its_labels():
    stored = np.arange(2**16, dtype=np.uint16)

    state = load_16_bit_state(stored)

    np.testing.assert_array_equal(state[stored % 4 > 0], stored[stored % 4 > 0])
    np.testing.assert_array_equal(get_teacher_codes(state, True), get_teacher_codes(stored, True))


def test_cell_that_version_5_withheld_as_saturated_returns_only_at_its_votes():
    rng, positives = np.random.default_rng(0), list_unsampled_images(4000)[::100]
    truth = rng.normal(-9, 0.5, 4000)
    truth[positives] = 4.5
    votes, aggregator = (
        expit(rng.normal(truth, 0.3, (100, 4000))),
        Aggregator(100, 4000, 1, secret=SECRET),
    )
    uploads = dict(enumerate(votes[..., None]))
    aggregator.combine_round(uploads)
    stored = aggregator._state.ravel().astype(np.uint16)
    stored[positives] = 127 << 8 | 0b101_10_1_00  # Logit -3, once trusted, and tier 0.
    aggregator._state = loaded = load_16_bit_state(stored)[:, None]

    for _ in range(40):
        labels = aggregator.combine_round(uploads)[:, 0]
        assert not find_wrong_labels(labels, votes).any()

    assert np.isfinite(labels).all()
    assert not has_later_first_release(loaded, aggregator._state)


def test_saturated_cell_that_never_had_a_quorum_follows_its_votes_without_one():
    rng, positives = np.random.default_rng(0), list_unsampled_images(4000)[::100]
    truth = rng.normal(-7, 1, 4000)
    truth[positives] = 2
    votes = expit(rng.normal(truth, 0.5, (60, 4000)))
    aggregator, uploads = Aggregator(200, 4000, 1, secret=SECRET), dict(enumerate(votes[..., None]))
    assert np.isnan(aggregator.combine_round(uploads)).all()
    stored = aggregator._state.ravel().astype(np.uint16)
    stored[positives] = 127 << 8 | 0b000_10_0_00  # Logit -3, never trusted, and tier 0.
    aggregator._state = load_16_bit_state(stored)[:, None]

    for _ in range(40):  # A window widens only with a quorum.
        labels = aggregator.combine_round(uploads, include_provisional=True)[:, 0]

    assert labels[positives].min() > 0.5
