"""The three representations of a teacher version.

- `codes`: one code per cell, [image, finding], without a header.
- `labels.npy`: the same cells as float16 probabilities.
- `delta`: Zstandard frames of (codes - parent codes) modulo 256.
"""

import io

import numpy as np
import zstandard
from numpy.lib import format as npy_format

from petrel.protocol.codes import Codes
from petrel.protocol.errors import VerificationError

# Differences are mostly noise, where a match costs more bits than it saves. Only the optimal parser
# prices matches; the smallest tables keep it fast (journal/kernel.md).
_COMPRESSION_PARAMETERS = zstandard.ZstdCompressionParameters.from_level(
    1, strategy=zstandard.STRATEGY_BTOPT, min_match=7, hash_log=6, chain_log=6, target_length=64
)


def build_labels_header(image_count: int, finding_count: int) -> bytes:
    """Return the bytes of `labels.npy` before the first value.

    Written out here because manifests sign it, so it must not change with NumPy's padding rules.
    """
    shape = (image_count, finding_count)
    fields = f"{{'descr': '<f2', 'fortran_order': False, 'shape': {shape}, }}".ljust(117) + "\n"
    return npy_format.magic(1, 0) + len(fields).to_bytes(2, "little") + fields.encode()


def compress_delta(codes: Codes, parent_codes: Codes) -> bytes:
    """Return one frame. Frames of consecutive image ranges concatenate to a `delta`."""
    compressor = zstandard.ZstdCompressor(compression_params=_COMPRESSION_PARAMETERS)
    return compressor.compress((codes - parent_codes).tobytes())


def apply_delta(parent_codes: Codes, delta: bytes) -> Codes:
    """Return the child version's codes; raise VerificationError if `delta` is malformed."""
    reader = zstandard.ZstdDecompressor().stream_reader(io.BytesIO(delta), read_across_frames=True)
    try:
        differences = reader.read(parent_codes.size + 1)
    except zstandard.ZstdError as error:
        raise VerificationError(f"the teacher delta is corrupt: {error}") from error
    if len(differences) != parent_codes.size:
        raise VerificationError(f"the teacher delta does not have {parent_codes.size} cells")
    return parent_codes + np.frombuffer(differences, np.uint8).reshape(parent_codes.shape)
