"""The upload body formats. Each is a header followed by rows with one value per finding.

- A `.npy` array of float16 or float32 probabilities, under any media type but the next two.
- CODES_MEDIA_TYPE: CODES_MAGIC, one byte per finding (1 if the rows contain it, 0 if the site
  abstains on it throughout), then the 8-bit codes of the contained findings, one row per image.
- VOTES_MEDIA_TYPE: VOTES_MAGIC, the same flags, then each block of `petrel.protocol.votes`,
  transposed: four rows with the bytes of the ranges, then one row per pair of images.
  SALTED_VOTES_MAGIC and SALT_SIZE ignored bytes may replace VOTES_MAGIC.
"""

import io
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numpy.lib import format as npy_format

from petrel.protocol import votes
from petrel.protocol.codes import NAN_CODE, Codes, convert_to_float16
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.teacher_files import build_labels_header
from petrel.protocol.votes import Probabilities

CODES_MEDIA_TYPE = "application/vnd.petrel.codes"
CODES_MAGIC = b"PETRELC1"
VOTES_MEDIA_TYPE = "application/vnd.petrel.votes"
VOTES_MAGIC = b"PETRELV1"
SALTED_VOTES_MAGIC = b"PETRELV2"
SALT_SIZE = 32
MAGIC_BY_MEDIA_TYPE = {CODES_MEDIA_TYPE: CODES_MAGIC, VOTES_MEDIA_TYPE: VOTES_MAGIC}
MAX_HEADER_BYTES = 4096


@dataclass(frozen=True)
class BodyHeader:
    """How to read the rows of one body. `finding_indices` lists the findings of a row."""

    size: int
    dtype: np.dtype[Any]
    finding_indices: list[int]
    shape: tuple[int, int]
    has_votes: bool = False
    """Whether the rows hold 4-bit votes."""

    @cached_property
    def _block_image_count(self) -> int:
        return votes.get_block_image_count(*self.shape)

    def get_offset(self, image_count: int) -> int:
        """Return the size of the body up to the end of its first `image_count` images."""
        row_count = image_count
        if self.has_votes:
            block_count = -(-image_count // self._block_image_count)
            row_count = block_count * votes.RANGE_SIZE + (image_count + 1) // 2
        return self.size + row_count * self.dtype.itemsize * len(self.finding_indices)

    def decode_values(self, data: bytes | memoryview, images: range) -> Probabilities | Codes:
        """Return one block [finding, image]; raise ApiError for an invalid value."""
        rows = np.frombuffer(data, self.dtype).reshape(len(images), len(self.finding_indices))
        if self.dtype.kind == "f":
            return convert_to_float16(rows, images.start).T
        if len(self.finding_indices) == self.shape[1]:
            return rows.T
        codes = np.full((self.shape[1], len(images)), NAN_CODE, np.uint8)
        codes[self.finding_indices] = rows.T
        return codes

    def restore_votes(self, stored_slice: memoryview, images: range) -> bytes:
        """Return the bytes of the body from which the slice of `images` was read."""
        rows = np.frombuffer(stored_slice, np.uint8).reshape(self.shape[1], -1)
        has_range = images.start % self._block_image_count == 0
        return rows[self.finding_indices, 0 if has_range else votes.RANGE_SIZE :].T.tobytes()


def create_upgrade_error(cause: str) -> ApiError:
    """Every released SDK knows this code, and shows the detail without a retry."""
    return ApiError(
        ErrorCode.INVALID_FORMAT,
        f"{cause}. Nothing was saved. Upgrade the Petrel SDK to 0.5.0 or later, keep its state "
        "directory, and upload again",
    )


def get_max_body_size(image_count: int, finding_count: int) -> int:
    """The 4-bit votes of a single image are larger than its float32 values."""
    row_count = max(image_count * np.dtype(np.float32).itemsize, votes.get_row_size(1))
    return MAX_HEADER_BYTES + row_count * finding_count


def build_codes_body(codes: Codes) -> bytes:
    """Serialize codes [finding, image] as CODES_MEDIA_TYPE."""
    is_contained = codes.min(axis=1) != NAN_CODE
    return b"".join([CODES_MAGIC, is_contained.tobytes(), codes[is_contained].T.tobytes()])


def build_votes_body(
    probabilities: Probabilities,
    rounding_phase: int = 0,
    salt: bytes = b"",
    encode_block: Callable[[Probabilities, int], votes.Rows] = votes.encode_block,
) -> bytes:
    """Serialize valid `probabilities` [finding, image] as VOTES_MEDIA_TYPE."""
    is_contained = ~votes.find_abstained_rows(probabilities)
    parts = [SALTED_VOTES_MAGIC + salt if salt else VOTES_MAGIC, is_contained.tobytes()]
    step = votes.get_block_image_count(*probabilities.shape[::-1])
    for start in range(0, probabilities.shape[1], step):
        block = probabilities[is_contained, start : start + step]
        parts.append(encode_block(block, rounding_phase).T.tobytes())
    return b"".join(parts)


def build_array_body(probabilities: Probabilities, salt: bytes = b"") -> bytes:
    """Serialize `probabilities` [finding, image] as `.npy`, in the same bytes with every NumPy."""
    values = np.where(np.isnan(probabilities), np.nan, np.abs(probabilities)).astype("<f2").T
    header = build_labels_header(*values.shape)
    if salt:
        fields = header[header.index(b"{") : -1] + b"# " + salt.hex().ljust(126).encode() + b"\n"
        header = npy_format.magic(1, 0) + len(fields).to_bytes(2, "little") + fields
    return header + values.tobytes()


def get_media_type(body: bytes) -> str:
    """Return the media type of a body that this module has built."""
    if body.startswith(SALTED_VOTES_MAGIC):
        return VOTES_MEDIA_TYPE
    media_types = (name for name, magic in MAGIC_BY_MEDIA_TYPE.items() if body.startswith(magic))
    return next(media_types, "application/octet-stream")


def parse_header(prefix: bytes, media_type: str, shape: tuple[int, int]) -> BodyHeader:
    """Parse the first MAX_HEADER_BYTES of a body, or all of a shorter one; raise ApiError."""
    if media_type in MAGIC_BY_MEDIA_TYPE:
        return _parse_compact_header(prefix, media_type, shape)
    return _parse_npy_header(prefix, shape)


def read_npy_header(stream: io.BytesIO) -> tuple[tuple[int, ...], bool, np.dtype[Any]]:
    """Return the shape, whether the order is Fortran's, and the dtype; raise ValueError."""
    try:
        if npy_format.read_magic(stream) == (1, 0):
            header = npy_format.read_array_header_1_0(stream)
        else:
            header = npy_format.read_array_header_2_0(stream)
        np.array(header[0], np.int64)  # Raises for a dimension that is too long to format.
        return header
    except Exception:
        # NumPy evaluates the header, so any type of exception can result. Its message quotes the
        # content, which must not reach a response or a log.
        raise ValueError("the .npy header is invalid") from None


def _parse_compact_header(prefix: bytes, media_type: str, shape: tuple[int, int]) -> BodyHeader:
    magic, finding_count = MAGIC_BY_MEDIA_TYPE[media_type], shape[1]
    is_salted = media_type == VOTES_MEDIA_TYPE and prefix.startswith(SALTED_VOTES_MAGIC)
    size = len(magic) + (SALT_SIZE if is_salted else 0) + finding_count
    flags = prefix[size - finding_count : size]
    if not (is_salted or prefix.startswith(magic)) or len(flags) < finding_count or max(flags) > 1:
        raise ApiError(
            ErrorCode.INVALID_FORMAT,
            f"a body of type {media_type} must start with {magic.decode()} and "
            f"{finding_count} bytes that are 0 or 1",
        )
    finding_indices = [index for index, flag in enumerate(flags) if flag]
    return BodyHeader(
        size, np.dtype(np.uint8), finding_indices, shape, media_type == VOTES_MEDIA_TYPE
    )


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
    return BodyHeader(stream.tell(), dtype, list(range(shape[1])), expected_shape)
