"""The files of a teacher version.

- `codes`: one code per cell, [image, finding], without a header. Only trusted labels are in it.
- `labels.npy`: the same cells as float16 probabilities.
- `patch`: (codes - parent codes) modulo 256, in little more than their entropy.
- `provisional`: the patch that adds the provisional labels to `codes`.

A patch is a Zstandard stream of *sections*, which cover consecutive cells. A section is
SECTION_HEADER and two byte arrays: one bit per cell, most significant first, that is set if the
cell changes, and the differences of those cells. A difference from -8 to 7 is a nibble, plus
8; the first half of them, rounded up, are the low nibbles, and the rest the high ones.
Any other difference has the nibble of 0, and follows as a byte, modulo 256.

A section of 0 cells starts a *transposed block*. Its arrays are a permutation of the finding
indices, and the block's image count as IMAGE_COUNT. The next sections cover the cells of those
images as [finding, image], with the findings in that order.
"""

import struct
import sys
from collections.abc import Iterator

import numpy as np
from numpy.lib import format as npy_format
from numpy.typing import NDArray

from petrel.protocol.codes import NAN_CODE, Codes
from petrel.protocol.errors import VerificationError
from petrel.protocol.patch_sections import build_arrays

try:
    from petrel.protocol._patch_sections import apply_section
except ModuleNotFoundError:
    from petrel.protocol.patch_sections import apply_section

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

SECTION_HEADER = struct.Struct("<III")
"""The number of cells that the section covers, and the lengths of its two arrays."""
IMAGE_COUNT = struct.Struct("<I")

# The arrays are mostly noise, where a match costs more bits than Huffman codes do.
_FAST_PARSER: dict[int, int] = {
    zstd.CompressionParameter.compression_level: 1,
    zstd.CompressionParameter.min_match: 7,
    zstd.CompressionParameter.hash_log: 6,
}
MAX_PERMUTATION_LENGTH = 256
SINGLE_FINDING = np.zeros(1, np.uint8)
LARGE_DIFFERENCE = 4
"""Exceeds every stride of the published codes (`aggregation/state.py`)."""
CODES_PER_GROUP = 16
MAX_INPUT_BYTES = 2**15
"""Per call of the decompressor, which copies the input that follows each frame."""
MAX_OUTPUT_BYTES = 2**20

Section = tuple[slice, Codes, Codes]


def build_labels_header(image_count: int, finding_count: int) -> bytes:
    """Return the bytes of `labels.npy` before the first value.

    Written out here because manifests sign it, so it must not change with NumPy's padding rules.
    """
    shape = (image_count, finding_count)
    fields = f"{{'descr': '<f2', 'fortran_order': False, 'shape': {shape}, }}".ljust(117) + "\n"
    return npy_format.magic(1, 0) + len(fields).to_bytes(2, "little") + fields.encode()


def build_withheld_codes(shape: tuple[int, ...]) -> Codes:
    """Return the read-only codes of version 0, which is the base of a first download."""
    return np.broadcast_to(np.uint8(NAN_CODE), shape)


def encode_patch(codes: Codes, base_codes: Codes) -> bytes:
    """Return one section. Those of consecutive image ranges concatenate to a patch."""
    return _encode_differences(codes - base_codes)


def encode_patch_by_finding(codes: Codes, base_codes: Codes) -> bytes:
    """Like `encode_patch`, for codes [image, finding], but a transposed block if that is shorter.

    Findings with similar differences then share a section, and so its Huffman tables.
    """
    differences = codes - base_codes
    rows = np.ascontiguousarray(differences.T)
    groups = _group_findings(rows)
    if (groups == groups[0]).all():
        return _encode_differences(differences)
    permutation = np.argsort(groups, kind="stable").astype(np.uint8)
    sections = [encode_section(0, permutation, np.frombuffer(IMAGE_COUNT.pack(len(codes)), "u1"))]
    sections += [_encode_differences(rows[groups == group]) for group in np.unique(groups)]
    if not ((groups > 0) & (groups < LARGE_DIFFERENCE)).any():
        return b"".join(sections)  # As in a first download, whose sites wait for this function.
    return min(_encode_differences(differences), b"".join(sections), key=len)


def apply_patch(codes: Codes, patch: bytes | memoryview) -> None:
    """Change the C-contiguous `codes` in place; raise VerificationError if `patch` is malformed."""
    decoder = PatchDecoder(codes, codes)
    decoder.decode_chunk(patch)
    decoder.require_end()


def encode_section(cell_count: int, first_array: Codes, *second_parts: Codes) -> bytes:
    """The second array joins `second_parts`. Each gets its own frame, and so its Huffman table."""
    second_size = sum(part.size for part in second_parts)
    header = SECTION_HEADER.pack(cell_count, first_array.size, second_size)
    contents = [header + first_array.tobytes(), *(part.tobytes() for part in second_parts)]
    return b"".join(zstd.compress(part, options=_FAST_PARSER) for part in contents if part)


def read_sections(content: bytes | memoryview, cell_count: int) -> Iterator[Section]:
    """Yield each section's cells and arrays. Raises VerificationError."""
    parser = SectionParser(cell_count)
    yield from parser.parse_chunk(content)
    parser.require_end()


class SectionParser:
    """Parses the sections of `cell_count` cells from any chunks. Raises VerificationError."""

    def __init__(self, cell_count: int) -> None:
        self._cell_count = cell_count
        self._parsed_count = 0
        self._frame: zstd.ZstdDecompressor | None = None
        self._buffer = bytearray()

    def parse_chunk(self, chunk: bytes | memoryview) -> Iterator[Section]:
        """Yield the sections that `chunk` completes."""
        content = memoryview(chunk)
        for start in range(0, len(content), MAX_INPUT_BYTES):
            data: bytes | memoryview = content[start : start + MAX_INPUT_BYTES]
            while data or (self._frame is not None and not self._frame.needs_input):
                data = self._decompress_input(data)
                while (section := self._pop_section()) is not None:
                    yield section

    def require_end(self) -> None:
        if self._frame is not None or self._buffer:
            raise VerificationError(f"the section at cell {self._parsed_count} is truncated")
        if self._parsed_count != self._cell_count:
            raise VerificationError(
                f"the sections cover {self._parsed_count} cells; expected {self._cell_count}"
            )

    def _decompress_input(self, data: bytes | memoryview) -> bytes:
        """Return the bytes that belong to the next frames."""
        frame = self._frame or zstd.ZstdDecompressor()
        try:
            self._buffer += frame.decompress(data, MAX_OUTPUT_BYTES)
        except zstd.ZstdError as error:
            raise VerificationError(
                f"the section at cell {self._parsed_count} is corrupt: {error}"
            ) from error
        self._frame = None if frame.eof else frame
        return frame.unused_data

    def _pop_section(self) -> Section | None:
        if len(self._buffer) < SECTION_HEADER.size:
            return None
        cell_count, *lengths = SECTION_HEADER.unpack_from(self._buffer)
        start, size = self._parsed_count, SECTION_HEADER.size + sum(lengths)
        max_length = 2 * cell_count + 1 if cell_count else MAX_PERMUTATION_LENGTH
        if max(lengths) > max_length or cell_count > self._cell_count - start:
            raise VerificationError(
                f"a section has {cell_count} cells and arrays of {lengths} bytes; "
                f"{self._cell_count - start} cells remain"
            )
        if len(self._buffer) < size:
            return None
        arrays = np.frombuffer(self._buffer[SECTION_HEADER.size : size], np.uint8)
        del self._buffer[:size]
        self._parsed_count += cell_count
        return slice(start, start + cell_count), arrays[: lengths[0]], arrays[lengths[0] :]


class PatchDecoder:
    """Writes `base_codes` plus a patch to `codes` as the patch arrives. Raises VerificationError.

    Both arrays have one size and can be flattened without a copy. They may be the same array.
    """

    def __init__(self, base_codes: Codes, codes: Codes) -> None:
        self._base_cells = base_codes.reshape(-1, copy=False)
        self._cells = codes.reshape(-1, copy=False)
        self._parser = SectionParser(codes.size)
        self._decoded_count = 0
        self._block = slice(0, 0)
        """The cells of the last block. A section outside of a transposed block is a block too."""
        self._permutation = SINGLE_FINDING

    def decode_chunk(self, chunk: bytes | memoryview) -> Codes:
        """Return the flat codes that `chunk` completes."""
        start = self._decoded_count
        for cells, first, second in self._parser.parse_chunk(chunk):
            cell_count = cells.stop - cells.start
            if cells.start < self._block.stop:
                self._apply_section(cells, first, second)
            elif cell_count:
                self._start_block(SINGLE_FINDING, cell_count)
                self._apply_section(cells, first, second)
            else:
                self._start_block(first, int.from_bytes(second.data, "little"))
        return self._cells[start : self._decoded_count]

    def require_end(self) -> None:
        self._parser.require_end()

    def _start_block(self, permutation: Codes, image_count: int) -> None:
        start, cell_count = self._decoded_count, image_count * len(permutation)
        is_permutation = set(permutation.data) == set(range(len(permutation)))
        if not 0 < cell_count <= len(self._cells) - start or not is_permutation:
            raise VerificationError(
                f"a transposed block has {image_count} images and the findings {permutation}; "
                f"{len(self._cells) - start} cells remain"
            )
        self._block, self._permutation = slice(start, start + cell_count), permutation
        self._cells[self._block] = self._base_cells[self._block]

    def _apply_section(self, cells: slice, bitmap: Codes, packed: Codes) -> None:
        block, cell_count = self._block, cells.stop - cells.start
        if not cells.start < cells.stop <= block.stop or len(bitmap) != -(-cell_count // 8):
            raise VerificationError(
                f"a section has {cell_count} cells and {len(bitmap)} bitmap bytes; "
                f"{block.stop - cells.start} cells remain in its block"
            )
        offset = cells.start - block.start
        if not apply_section(
            self._cells[block], self._permutation, offset, cell_count, bitmap, packed
        ):
            raise VerificationError(
                f"the {len(packed)} bytes of the section at cell {cells.start} are not one "
                "difference per changed cell"
            )
        if cells.stop == block.stop:
            self._decoded_count = block.stop


def _group_findings(rows: Codes) -> NDArray[np.uint32]:
    """Return a key per finding: its mean step or, if that is large, its mean difference."""
    limits = np.full(rows.shape[1], LARGE_DIFFERENCE, np.uint8)
    steps = np.minimum(np.minimum(rows, -rows), limits)
    counts = np.maximum((rows != 0).view(np.uint8).sum(axis=1, dtype=np.uint32), 1)
    groups: NDArray[np.uint32] = (steps.sum(axis=1, dtype=np.uint32) + counts // 2) // counts
    is_large = groups == LARGE_DIFFERENCE
    sums = rows[is_large].sum(axis=1, dtype=np.uint32)
    groups[is_large] += sums // counts[is_large] // CODES_PER_GROUP
    return groups


def _encode_differences(differences: Codes) -> bytes:
    return encode_section(differences.size, *build_arrays(differences.reshape(-1)))
