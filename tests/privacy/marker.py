"""Finds any run of one site's predictions in arbitrary bytes, in binary or text form."""

import base64
import re
from collections.abc import Iterator
from contextlib import suppress

import numpy as np
import zstandard

from petrel.protocol.codes import decode_codes, encode_by_finding
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from petrel.protocol.votes import encode_block, get_block_image_count

WINDOW_BYTES = 16


class Marker:
    """Matches 16 consecutive bytes of the predictions as float16, float32, codes or votes."""

    def __init__(self, predictions):
        codes = encode_by_finding(predictions)
        arrays = [
            predictions,
            predictions.astype(np.float32),
            codes,
            decode_codes(codes),
            *_encode_votes(predictions),
        ]
        layouts = [array.tobytes(order) for array in arrays for order in "CF"]
        self._hashes = np.sort(np.concatenate([_hash_windows(data) for data in layouts]))

    def is_in(self, data: bytes) -> bool:
        hashes = np.sort(np.concatenate([_hash_windows(part) for part in _decode(data)]))
        return (self._hashes.take(self._hashes.searchsorted(hashes), mode="clip") == hashes).any()


def _encode_votes(predictions):
    """Return the 4-bit blocks, and the stored sample if it has every image."""
    step = get_block_image_count(*predictions.shape)
    blocks = [encode_block(predictions[i : i + step].T) for i in range(0, len(predictions), step)]
    return [*blocks, FOUR_BIT_FORMAT.sample_slices(blocks, step, np.arange(len(predictions)))]


def _hash_windows(data: bytes):
    if len(data) < WINDOW_BYTES:
        return np.empty(0, np.uint64)
    words = np.ndarray(len(data) - 7, "<u8", data, strides=1)
    return words[:-8] * np.uint64(0x9E3779B97F4A7C15) + words[8:]


def _decode(data: bytes) -> Iterator[bytes]:
    """Yield `data`, and what its decimal, hexadecimal, base64 and Zstandard parts stand for."""
    yield data
    decimals = re.findall(rb"\d\.\d+(?:e-\d+)?", data)
    yield np.array([float(text) for text in decimals]).astype(np.float16).tobytes()
    yield bytes(int(text) % 256 for text in re.findall(rb"\b\d{1,3}\b", data))
    yield b"".join(
        bytes.fromhex(text.decode()) for text in re.findall(rb"(?:[0-9a-f]{2}){16,}", data)
    )
    runs = re.findall(rb"(?:[\w+/-]{4}){6,}", data)
    if decoded := b"".join(base64.urlsafe_b64decode(text) for text in runs):
        yield from _decode(decoded)
    for match in re.finditer(re.escape(zstandard.FRAME_HEADER), data):
        with suppress(zstandard.ZstdError):
            yield zstandard.ZstdDecompressor().decompressobj().decompress(data[match.start() :])
