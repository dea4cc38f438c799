"""The two upload body formats. Each is a header followed by one row per image.

- A `.npy` array of float16 or float32 probabilities, under any media type but the next.
- CODES_MEDIA_TYPE: CODES_MAGIC, one byte per finding (1 if the rows contain it, 0 if the site
  abstains on it throughout), then the 8-bit codes of the contained findings.
"""

import io
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.lib import format as npy_format

from petrel.protocol.codes import NAN_CODE, Codes, encode_by_finding
from petrel.protocol.errors import ApiError, ErrorCode

CODES_MEDIA_TYPE = "application/vnd.petrel.codes"
CODES_MAGIC = b"PETRELC1"
MAX_HEADER_BYTES = 4096


@dataclass(frozen=True)
class BodyHeader:
    """How to read the rows of one body. `finding_indices` lists the findings of a row."""

    size: int
    dtype: np.dtype[Any]
    finding_indices: list[int]
    finding_count: int

    @property
    def row_size(self) -> int:
        return self.dtype.itemsize * len(self.finding_indices)

    @property
    def is_lossless(self) -> bool:
        return self.dtype.kind != "f"

    def restore_rows(self, codes: memoryview) -> bytes:
        """Invert `decode_rows`; requires `is_lossless`."""
        by_finding = np.frombuffer(codes, np.uint8).reshape(self.finding_count, -1)
        return by_finding[self.finding_indices].T.tobytes()

    def decode_rows(self, data: bytes | memoryview, first_row_index: int, row_count: int) -> Codes:
        """Return codes [finding, image]; raise ApiError for an invalid value."""
        rows = np.frombuffer(data, self.dtype).reshape(row_count, len(self.finding_indices))
        if self.dtype.kind == "f":
            return encode_by_finding(rows, first_row_index)
        codes = np.full((self.finding_count, row_count), NAN_CODE, np.uint8)
        codes[self.finding_indices] = rows.T
        return codes


def get_max_body_size(image_count: int, finding_count: int) -> int:
    return MAX_HEADER_BYTES + image_count * finding_count * np.dtype(np.float32).itemsize


def build_codes_body(codes: Codes) -> bytes:
    """Serialize codes [finding, image] as CODES_MEDIA_TYPE."""
    is_contained = codes.min(axis=1) != NAN_CODE
    return b"".join([CODES_MAGIC, is_contained.tobytes(), codes[is_contained].T.tobytes()])


def parse_header(prefix: bytes, media_type: str, shape: tuple[int, int]) -> BodyHeader:
    """Parse the first MAX_HEADER_BYTES of a body, or all of a shorter one; raise ApiError."""
    if media_type == CODES_MEDIA_TYPE:
        return _parse_codes_header(prefix, finding_count=shape[1])
    return _parse_npy_header(prefix, shape)


def read_npy_header(stream: io.BytesIO) -> tuple[tuple[int, ...], bool, np.dtype[Any]]:
    """Return the shape, whether the order is Fortran's, and the dtype; raise ValueError."""
    try:
        if npy_format.read_magic(stream) == (1, 0):
            return npy_format.read_array_header_1_0(stream)
        return npy_format.read_array_header_2_0(stream)
    except Exception:
        # NumPy evaluates the header, so any type of exception can result. Its message quotes the
        # content, which must not reach a response or a log.
        raise ValueError("the .npy header is invalid") from None


def _parse_codes_header(prefix: bytes, finding_count: int) -> BodyHeader:
    size = len(CODES_MAGIC) + finding_count
    flags = prefix[len(CODES_MAGIC) : size]
    if not prefix.startswith(CODES_MAGIC) or len(flags) < finding_count or max(flags) > 1:
        raise ApiError(
            ErrorCode.INVALID_FORMAT,
            f"a body of type {CODES_MEDIA_TYPE} must start with {CODES_MAGIC.decode()} and "
            f"{finding_count} bytes that are 0 or 1",
        )
    finding_indices = [index for index, flag in enumerate(flags) if flag]
    return BodyHeader(size, np.dtype(np.uint8), finding_indices, finding_count)


def _parse_npy_header(prefix: bytes, expected_shape: tuple[int, int]) -> BodyHeader:
    stream = io.BytesIO(prefix)
    try:
        shape, is_fortran_order, dtype = read_npy_header(stream)
    except ValueError:
        raise ApiError(
            ErrorCode.INVALID_FORMAT,
            "the body has no valid .npy header; write it with numpy.save (pickles, .npz and CSV "
            "are not accepted)",
        ) from None
    if dtype.kind != "f" or dtype.itemsize not in (2, 4):
        name = "object (a pickle)" if dtype.hasobject else dtype.name
        raise ApiError(ErrorCode.INVALID_DTYPE, f"dtype is {name}; expected float16 or float32")
    if shape != expected_shape:
        raise ApiError(
            ErrorCode.INVALID_SHAPE,
            f"shape is {shape}; expected (image_count, finding_count) = {expected_shape}",
        )
    if is_fortran_order and min(shape) > 1:
        raise ApiError(
            ErrorCode.INVALID_FORMAT,
            "the array is stored in Fortran order; save numpy.ascontiguousarray(predictions), or "
            "send the file with `petrel upload`",
        )
    return BodyHeader(stream.tell(), dtype, list(range(shape[1])), shape[1])
