"""What Pillow does not do for PNG files: skipping large metadata, and scaling 16-bit samples."""

import io

import numpy as np
from numpy.typing import NDArray
from PIL import Image

SIGNATURE = b"\x89PNG\r\n\x1a\n"
BIT_DEPTH_OFFSET, COLOR_TYPE_OFFSET = 24, 25
GRAY, RGB, GRAY_ALPHA = 0, 2, 4
COMPRESSED_METADATA_TYPES = (b"iCCP", b"zTXt", b"iTXt")
"""Pillow refuses a file in which one of these exceeds 1 MiB."""
ORIENTATION_KEYWORDS = (b"exif\0", b"Raw profile type exif\0", b"XML:com.adobe.xmp\0")
BYTE_SCALE = 257
"""Converts 8 bits to the whole range of 16."""
MAX_OVERSHOOT = 1 / 64
"""Scaling to 4,096 instead of 4,095, or resampling, leaves a maximum just above its bit count."""

Chunk = tuple[bytes, memoryview]
"""The type, and the whole chunk: length, type, data and CRC."""


def split_chunks(content: bytes) -> list[Chunk]:
    chunks, offset, view = list[Chunk](), len(SIGNATURE), memoryview(content)
    while offset < len(content) and not (chunks and chunks[-1][0] == b"IEND"):
        end = offset + 12 + int.from_bytes(view[offset : offset + 4])
        chunks.append((content[offset + 4 : offset + 8], view[offset:end]))
        offset = end
        if not chunks[-1][0].isalpha():  # Pillow reports the damage.
            break
    return chunks


def join_image_chunks(chunks: list[Chunk]) -> bytes:
    kept_chunks = (
        chunk
        for name, chunk in chunks
        if name not in COMPRESSED_METADATA_TYPES
        or bytes(chunk[8:32]).startswith(ORIENTATION_KEYWORDS)
    )
    return b"".join([SIGNATURE, *kept_chunks])


def has_16_bit_samples(content: bytes) -> bool:
    return content[BIT_DEPTH_OFFSET] == 16


def read_intensities(
    image: Image.Image, content: bytes, chunks: list[Chunk]
) -> NDArray[np.floating]:
    """Return values in which 1 is white, without alpha. `image` is the decoded `content`.

    Exports from DICOM store 10 to 14 bits without scaling them. Unless the chunk sBIT states
    their count, only the maximum shows it.
    """
    values = _read_samples(image, content)
    clipped_bit_count = max(int(values.max() / (1 + MAX_OVERSHOOT)).bit_length(), 8)
    # Odd counts are rare, so a maximum of 2,070 is that of a dark image of 12 bits.
    bit_count = int(values.max()).bit_length() if clipped_bit_count % 2 else clipped_bit_count
    if any(name == b"sBIT" and chunk[8] == clipped_bit_count for name, chunk in chunks):
        bit_count = clipped_bit_count
    if content[COLOR_TYPE_OFFSET] != GRAY:  # Cameras and editors use the whole range.
        has_color = values.ndim == 3 and np.ptp(values, axis=2).any()
        bit_count = 16 if bit_count > (12 if has_color else 14) else bit_count
    if values.max() % BYTE_SCALE == 0 and not (values % BYTE_SCALE).any():
        bit_count = 16
    for name, chunk in chunks:
        if name == b"sBIT" and 8 <= chunk[8] < 16:
            bit_count = chunk[8] if bit_count <= chunk[8] else 16
    return values / np.float32(2**bit_count - 1)


def _read_samples(image: Image.Image, content: bytes) -> NDArray[np.uint16]:
    """With several channels, Pillow keeps only the high bytes. Another raw mode gives the low."""
    if (color_type := content[COLOR_TYPE_OFFSET]) == GRAY:
        return np.asarray(image)
    raw_mode = {GRAY_ALPHA: "RGBA", RGB: "RGB;16L"}.get(color_type, "RGBA;16L")
    second_image = Image.open(io.BytesIO(content), formats=["PNG"])
    second_image.tile = [tile._replace(args=raw_mode) for tile in second_image.tile]
    high_bytes, low_bytes = np.asarray(image).astype(np.uint16), np.asarray(second_image)
    if color_type == GRAY_ALPHA:
        return np.asarray(high_bytes[..., 0] * 256 + low_bytes[..., 1])
    return np.asarray(high_bytes[..., :3] * 256 + low_bytes[..., :3])
