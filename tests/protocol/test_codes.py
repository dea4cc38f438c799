"""The C look-ups against NumPy, and the code tables against the logit formula."""

import numpy as np
import pytest
from scipy.special import logit

from petrel.protocol.codes import (
    CODES_PER_LOGIT,
    MAX_CODE,
    MIN_LOGIT,
    NAN_CODE,
    decode_codes,
    encode_by_finding,
    get_decoding_table,
    get_encoding_table,
)
from petrel.protocol.errors import ApiError

ALL_VALUES = np.arange(2**16, dtype=np.uint16).view(np.float16)
with np.errstate(invalid="ignore"):
    IS_INVALID = (ALL_VALUES < 0) | (ALL_VALUES > 1)
VALID_VALUES = ALL_VALUES[~IS_INVALID]


def sample_values(shape):
    return np.random.default_rng(0).choice(VALID_VALUES, shape)


def test_every_probability_gets_the_nearest_code():
    with np.errstate(invalid="ignore"):
        positions = (logit(VALID_VALUES.astype(np.float64)) - MIN_LOGIT) * CODES_PER_LOGIT
    expected = np.where(np.isnan(positions), NAN_CODE, np.rint(positions.clip(0, MAX_CODE)))
    assert np.array_equal(encode_by_finding(VALID_VALUES[:, None])[0], expected)


@pytest.mark.parametrize("shape", [(0, 3), (3, 0), (1, 1), (255, 20), (257, 1), (1031, 7)])
@pytest.mark.parametrize("dtype", ["<f2", ">f2", "<f4", "<f8"])
@pytest.mark.parametrize("order", ["C", "F"])
def test_encoding_equals_the_numpy_look_up(shape, dtype, order):
    values = sample_values(shape)
    with np.errstate(invalid="ignore"):
        codes = encode_by_finding(values.astype(dtype, order=order))
    assert codes.flags.c_contiguous
    assert np.array_equal(codes, get_encoding_table()[values.view(np.uint16)].T)


def test_values_at_an_odd_address_are_encoded():
    values = sample_values((300, 5))
    unaligned = np.frombuffer(b"\0" + values.tobytes(), np.float16, offset=1).reshape(values.shape)
    assert np.array_equal(encode_by_finding(unaligned), encode_by_finding(values))


def test_every_value_outside_the_unit_interval_is_refused():
    for value in ALL_VALUES[IS_INVALID]:
        with pytest.raises(ApiError):
            encode_by_finding(np.array([[value]]))


@pytest.mark.parametrize(("row_index", "column_index"), [(0, 0), (256, 3), (599, 6)])
def test_error_names_the_position_but_not_the_value(row_index, column_index):
    values = sample_values((600, 7))
    values[row_index, column_index] = 1.25
    with pytest.raises(ApiError, match=f"row {1000 + row_index}, column {column_index} ") as error:
        encode_by_finding(values, first_row_index=1000)
    assert "1.25" not in str(error.value)


@pytest.mark.parametrize("view", [np.s_[:], np.s_[:0], np.s_[::-3, 1:], np.s_[:, 2], np.s_[4, 4]])
def test_decoding_equals_the_numpy_look_up(view):
    codes = np.resize(np.arange(256, dtype=np.uint8), (101, 7))[view]
    decoded = decode_codes(codes)
    assert decoded.shape == codes.shape
    assert decoded.tobytes() == get_decoding_table()[codes].tobytes()


def test_decoding_refuses_integers_that_are_not_codes():
    with pytest.raises(ValueError, match="8-bit code"):
        decode_codes(np.zeros(4, np.int64))
