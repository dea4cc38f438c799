"""The 8-bit logit code: 255 evenly spaced logits on [-12, 6], and one code for NaN.

The tables are computed in decimal arithmetic, which is identical on every platform.
"""

from decimal import Decimal
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from petrel.protocol.errors import ApiError, ErrorCode

try:
    from petrel.protocol._codes import fill_codes, fill_values
except ModuleNotFoundError:
    from petrel.protocol.code_lookups import fill_codes, fill_values

Codes = NDArray[np.uint8]

MIN_LOGIT = -12
MAX_LOGIT = 6
MAX_CODE = 254
NAN_CODE = 255
"""An abstention in an upload; a withheld cell in a teacher."""
CODES_PER_LOGIT = MAX_CODE / (MAX_LOGIT - MIN_LOGIT)
CODE_TABLE_VERSION = 3
"""How new rounds store votes: a key of `petrel.protocol.vote_formats.VOTE_FORMATS`."""
ONE_BITS = 0x3C00
"""The float16 1.0. The bit patterns of probabilities have the order of their values."""
INFINITY_BITS = 0x7C00
INVALID_ENTRY = 256


def _compute_probability(code: Decimal) -> float:
    logit = MIN_LOGIT + code * (MAX_LOGIT - MIN_LOGIT) / MAX_CODE
    return float(1 / (1 + (-logit).exp()))


@cache
def get_decoding_table() -> NDArray[np.float16]:
    """Return the float16 probability of each of the 256 codes."""
    probabilities = [_compute_probability(Decimal(code)) for code in range(MAX_CODE + 1)]
    return np.array([*probabilities, np.nan], dtype="<f2")


@cache
def get_encoding_table() -> NDArray[np.uint16]:
    """Return the code of each float16 bit pattern, or INVALID_ENTRY outside [0, 1]."""
    boundaries = [_compute_probability(code + Decimal("0.5")) for code in range(MAX_CODE)]
    with np.errstate(invalid="ignore"):
        values = np.arange(2**16, dtype=np.uint16).view(np.float16).astype(np.float64)
    table = np.searchsorted(boundaries, values).astype(np.uint16)
    table[np.isnan(values)] = NAN_CODE
    table[(values < 0) | (values > 1)] = INVALID_ENTRY
    return table


def convert_to_float16(
    probabilities: NDArray[Any], first_row_index: int = 0
) -> NDArray[np.float16]:
    """Raises ApiError for a value outside [0, 1]; its row is counted from `first_row_index`."""
    if probabilities.dtype == np.float16:
        # Bit patterns avoid NumPy's slow float16 arithmetic.
        patterns = probabilities.view(np.uint16)
        if patterns.max(initial=0) <= ONE_BITS:
            return probabilities
        magnitudes = patterns & 0x7FFF
        if ((patterns <= ONE_BITS) | (magnitudes > INFINITY_BITS) | (magnitudes == 0)).all():
            return probabilities
    _check_range(probabilities, first_row_index)
    with np.errstate(invalid="ignore"):
        return probabilities.astype(np.float16)


def encode_by_finding(probabilities: NDArray[Any], first_row_index: int = 0) -> Codes:
    """Map probabilities [image, finding] to C-contiguous codes [finding, image].

    Wider floats are rounded to float16 first, so every dtype of one array gives the same codes.
    Raises ApiError for a value outside [0, 1]; its row is counted from `first_row_index`.
    """
    if probabilities.dtype != np.float16:
        probabilities = convert_to_float16(probabilities, first_row_index)
    codes = np.empty(probabilities.shape[::-1], np.uint8)
    values = np.ascontiguousarray(probabilities)
    if fill_codes(values, len(codes), get_encoding_table(), codes) & INVALID_ENTRY:
        _check_range(probabilities, first_row_index)
    return codes


def decode_codes(codes: Codes) -> NDArray[np.float16]:
    """Map codes of any shape to C-contiguous float16 probabilities."""
    probabilities = np.empty(codes.shape, "<f2")
    fill_values(np.ascontiguousarray(codes), get_decoding_table(), probabilities)
    return probabilities


def _check_range(probabilities: NDArray[Any], first_row_index: int) -> None:
    with np.errstate(invalid="ignore"):
        is_invalid = (probabilities < 0) | (probabilities > 1)
    if is_invalid.any():
        row_index, column_index = np.unravel_index(is_invalid.argmax(), is_invalid.shape)
        is_infinite = np.isinf(probabilities[row_index, column_index])
        raise ApiError(
            ErrorCode.INVALID_VALUE,
            f"the value at row {first_row_index + row_index}, column {column_index} is "
            f"{'infinite' if is_infinite else 'outside [0, 1]'}; expected a probability, or NaN "
            "to abstain",
        )
