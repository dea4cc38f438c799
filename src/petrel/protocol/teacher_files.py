"""The files of a teacher version.

- `codes`: one code per cell, [image, finding], without a header. Only trusted labels are in it.
- `labels.npy`: the same cells as float16 probabilities.
- `patch`: (codes - parent codes) modulo 256, in little more than their entropy.
- `provisional`: the patch that adds the provisional labels to `codes`.

A patch is a Zstandard stream of *sections*, which cover consecutive cells. A section is
SECTION_HEADER and two byte arrays: one bit per cell, most significant first, that is set if the
cell changes, and the differences of those cells. A difference from -8 to 7 is a nibble, plus
NIBBLE_BIAS; the first half of them, rounded up, are the low nibbles, and the rest the high ones.
Any other difference has the nibble of 0, and follows as a byte, modulo 256.
"""

import io
import struct
import sys
from collections.abc import Iterator

import numpy as np
from numpy.lib import format as npy_format

from petrel.protocol.codes import Codes
from petrel.protocol.errors import VerificationError

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

SECTION_HEADER = struct.Struct("<III")
"""The number of cells that the section covers, and the lengths of its two arrays."""

# The arrays are mostly noise, where a match costs more bits than Huffman codes do.
_FAST_PARSER: dict[int, int] = {
    zstd.CompressionParameter.compression_level: 1,
    zstd.CompressionParameter.min_match: 7,
    zstd.CompressionParameter.hash_log: 6,
}
NIBBLE_BIAS = 8


def build_labels_header(image_count: int, finding_count: int) -> bytes:
    """Return the bytes of `labels.npy` before the first value.

    Written out here because manifests sign it, so it must not change with NumPy's padding rules.
    """
    shape = (image_count, finding_count)
    fields = f"{{'descr': '<f2', 'fortran_order': False, 'shape': {shape}, }}".ljust(117) + "\n"
    return npy_format.magic(1, 0) + len(fields).to_bytes(2, "little") + fields.encode()


def encode_patch(codes: Codes, base_codes: Codes) -> bytes:
    """Return one section. Those of consecutive image ranges concatenate to a patch."""
    differences = (codes - base_codes).reshape(-1)
    is_changed = differences != 0
    changes = differences.take(np.flatnonzero(is_changed))
    return encode_section(codes.size, np.packbits(is_changed), *_pack_differences(changes))


def apply_patch(codes: Codes, patch: bytes | memoryview) -> None:
    """Change the C-contiguous `codes` in place; raise VerificationError if `patch` is malformed."""
    for cell_range, bitmap, packed in read_sections(patch, codes.size):
        cells = codes.reshape(-1, copy=False)[cell_range]
        indices = np.flatnonzero(np.unpackbits(bitmap)[: len(cells)].view(np.bool_))
        cells[indices] = cells.take(indices) + _unpack_differences(packed, len(indices))


def encode_section(cell_count: int, first_array: Codes, *second_parts: Codes) -> bytes:
    """The second array joins `second_parts`. Each gets its own frame, and so its Huffman table."""
    second_size = sum(part.size for part in second_parts)
    header = SECTION_HEADER.pack(cell_count, first_array.size, second_size)
    contents = [header + first_array.tobytes(), *(part.tobytes() for part in second_parts)]
    return b"".join(zstd.compress(part, options=_FAST_PARSER) for part in contents if part)


def read_sections(
    content: bytes | memoryview, cell_count: int
) -> Iterator[tuple[slice, Codes, Codes]]:
    """Yield each section's cells and arrays. Raises VerificationError."""
    reader = zstd.ZstdFile(io.BytesIO(content))
    start = 0
    try:
        while header := reader.read(SECTION_HEADER.size):
            section_cell_count, *lengths = SECTION_HEADER.unpack(header)
            if not max(max(lengths) // 2, 1) <= section_cell_count <= cell_count - start:
                raise VerificationError(
                    f"a section has {section_cell_count} cells and arrays of {lengths} bytes; "
                    f"{cell_count - start} cells remain"
                )
            first, second = (np.frombuffer(reader.read(n), np.uint8, n) for n in lengths)
            yield slice(start, start + section_cell_count), first, second
            start += section_cell_count
    except (zstd.ZstdError, EOFError, struct.error, ValueError) as error:
        raise VerificationError(f"the section at cell {start} is corrupt: {error}") from error
    if start != cell_count:
        raise VerificationError(f"the sections cover {start} cells; expected {cell_count}")


def _pack_differences(differences: Codes) -> tuple[Codes, Codes]:
    """Huffman codes spend whole bits on a byte, which wastes less if it has two differences."""
    nibbles = np.append(differences, np.zeros(len(differences) % 2, np.uint8)) + NIBBLE_BIAS
    large_indices = np.flatnonzero(nibbles > 0x0F)
    nibbles[large_indices] = NIBBLE_BIAS
    first_half, second_half = nibbles.reshape(2, -1)
    return np.asarray(first_half | second_half << 4, np.uint8), differences[large_indices]


def _unpack_differences(packed: Codes, count: int) -> Codes:
    pairs, large_differences = np.split(packed, [(count + 1) // 2])
    differences = np.concatenate([pairs & 0x0F, pairs >> 4])[:count] - NIBBLE_BIAS
    large_indices = np.flatnonzero(differences == 0)
    if (len(differences), len(large_differences)) != (count, len(large_indices)):
        raise VerificationError(f"a section's {len(packed)} bytes are not {count} differences")
    differences[large_indices] = large_differences
    return differences
